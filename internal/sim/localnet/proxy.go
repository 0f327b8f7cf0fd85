package localnet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	proxyBufferSize  = 64 << 10
	acceptRetryDelay = 100 * time.Millisecond
)

// route forwards the connections to one address to another.
type route struct {
	Listen, Target string
	// Source and Destination are the names that a LinkFault matches. Source is empty
	// for a route that many relays share.
	Source, Destination string
	// Relay is the domain of Destination, for the route of a view.
	Relay string
	// HasNoRoundTrip is set between the nodes of a relay, and if the next hop is another host's proxy.
	HasNoRoundTrip bool
	// IsUncounted excludes the route from the federation bytes.
	IsUncounted bool
	// Regions has those of Source and Destination, if they differ. Path connects them.
	Regions [2]int
	Path    RegionPath
}

type proxyRequest struct {
	// Routes are added to the existing ones.
	Routes []route
	// AddedLink takes effect, and the fault with the ID RemovedLink ends.
	AddedLink   *identifiedLink
	RemovedLink int64
}

type proxyResponse struct {
	// ForwardedBytes is the total of the counted routes, in both directions.
	ForwardedBytes int64
	// Ports holds the listening port of each added route.
	Ports []int
	// EffectCount is how often the removed fault affected a connection.
	EffectCount int64
}

type proxy struct {
	forwardedBytes atomic.Int64
	acceptErr      atomic.Pointer[error]
	buffers        sync.Pool
	links          linkTable
}

// ServeProxy is the body of `vostok sim proxy`, the child process that carries
// and counts the traffic between relays. It answers each JSON request from
// input on output, and returns at the end of input. Parent and child are the
// same binary, so the requests have no version.
func ServeProxy(input io.Reader, output io.Writer) error {
	p := &proxy{buffers: sync.Pool{New: func() any { return new([proxyBufferSize]byte) }}}
	for requests := json.NewDecoder(input); ; {
		var request proxyRequest
		if err := requests.Decode(&request); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read proxy request: %w", err)
		}
		if err := p.acceptErr.Load(); err != nil {
			return *err
		}
		response := proxyResponse{ForwardedBytes: p.forwardedBytes.Load(), EffectCount: p.links.update(request.AddedLink, request.RemovedLink)}
		for _, added := range request.Routes {
			listener, err := net.Listen("tcp", added.Listen)
			if err != nil {
				return err
			}
			defer listener.Close()
			response.Ports = append(response.Ports, listener.Addr().(*net.TCPAddr).Port)
			go p.serveRoute(listener, added)
		}
		if err := json.NewEncoder(output).Encode(response); err != nil {
			return fmt.Errorf("write proxy response: %w", err)
		}
	}
}

func (p *proxy) serveRoute(listener net.Listener, served route) {
	for {
		source, err := listener.Accept()
		if errors.Is(err, syscall.EMFILE) {
			// The connections that a partition holds back free their descriptors when it ends.
			time.Sleep(acceptRetryDelay)
			continue
		} else if err != nil {
			p.acceptErr.Store(&err)
			return
		}
		go p.forward(source.(*net.TCPConn), served)
	}
}

func (p *proxy) forward(source *net.TCPConn, served route) {
	defer net.Conn(source).Close()
	var dialer net.Dialer
	targetAddress := served.Target
	if strings.HasPrefix(targetAddress, ":") {
		targetAddress = loopbackHost + targetAddress
	}
	if strings.HasPrefix(targetAddress, "127.") {
		dialer.LocalAddr = chooseSourceAddress()
	}
	connection, err := net.Conn(nil), errLinkFault
	if !p.links.separatesRegions(served) {
		connection, err = dialer.Dial("tcp", targetAddress)
	}
	if err != nil {
		// A silent relay gets many attempts, which must not keep their descriptors after the client has given up.
		go func() {
			_, _ = io.Copy(io.Discard, source)
			_ = source.Close()
		}()
		_ = p.links.apply(served, true) // A partition hides the refusal too.
		_ = source.SetLinger(0)         // A reset is the closest match to a refused connection.
		return
	}
	defer connection.Close()
	target := connection.(*net.TCPConn)
	var group sync.WaitGroup
	group.Go(func() { p.copyStream(source, target, served, true) })
	p.copyStream(target, source, served, false)
	group.Wait()
}

// copyStream passes on the end of the stream as a half close, and any failure
// by closing both connections.
func (p *proxy) copyStream(destination, source *net.TCPConn, served route, isReply bool) {
	raw, err := source.SyscallConn()
	var line *delayLine
	for err == nil {
		var buffer *[proxyBufferSize]byte
		var length int
		buffer, length, err = p.readBuffer(raw)
		if linkErr := p.links.apply(served, isReply); linkErr != nil {
			err = linkErr
		}
		if err == nil {
			if !served.IsUncounted {
				p.forwardedBytes.Add(int64(length))
			}
			delay := p.links.getPropagationDelay(served) + served.Path.computeDelay(length)
			if delay > 0 && line == nil {
				line = startDelayLine(destination)
			}
			if line != nil {
				line.segments <- delayedSegment{bytes.Clone(buffer[:length]), time.Now().Add(delay)}
			} else {
				_, err = destination.Write(buffer[:length])
			}
			p.buffers.Put(buffer)
		}
	}
	if line != nil {
		line.close()
	}
	if !errors.Is(err, io.EOF) || destination.CloseWrite() != nil {
		_, _ = source.Close(), destination.Close()
	}
}

// readBuffer takes a buffer only when data is ready, so that tens of thousands
// of idle connections hold none.
func (p *proxy) readBuffer(source syscall.RawConn) (buffer *[proxyBufferSize]byte, length int, err error) {
	waitErr := source.Read(func(descriptor uintptr) (isDone bool) {
		buffer = p.buffers.Get().(*[proxyBufferSize]byte)
		for err = syscall.EINTR; errors.Is(err, syscall.EINTR); {
			length, err = syscall.Read(int(descriptor), buffer[:])
		}
		if length <= 0 {
			p.buffers.Put(buffer)
		}
		return !errors.Is(err, syscall.EAGAIN)
	})
	switch {
	case waitErr != nil:
		return nil, 0, waitErr
	case err == nil && length == 0:
		return nil, 0, io.EOF
	}
	return buffer, length, err
}
