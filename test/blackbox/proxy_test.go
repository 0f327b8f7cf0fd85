//go:build linux

package blackbox

import (
	"context"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"
)

// linkState is the condition of all connections from one party to one node.
type linkState int

const (
	linkUp linkState = iota
	// linkStalled holds back the bytes of both directions until the link is up,
	// or closes the connection after stallTimeout.
	linkStalled
	// linkReset closes each connection at its next byte.
	linkReset
	// linkLosingReplies passes requests, and closes the connection at the next reply.
	linkLosingReplies
	// linkInterrupted ends single connections at random, while the others continue.
	linkInterrupted
	// linkSlow passes slowBytesPerSecond on each connection.
	linkSlow
)

const proxyBufferBytes, slowBytesPerSecond = 16 << 10, 10_000

type link struct{ source, destination string }

// proxySet carries every connection of a run, so that any link can fail.
type proxySet struct {
	ctx    context.Context
	states sync.Map // link to linkState
	// relayStates applies to the connections between two relays, in both directions,
	// unless states has a fault. A key is two domains, or one and anyDomain.
	relayStates sync.Map // [2]string to linkState
}

const anyDomain = "*"

func (p *proxySet) setState(route link, state linkState) { p.states.Store(route, state) }

func (p *proxySet) getState(route link) linkState {
	stored, _ := p.states.Load(route)
	state, _ := stored.(linkState)
	source, _, _ := strings.Cut(route.source, "-")
	destination, _, _ := strings.Cut(route.destination, "-")
	if source == destination || source == clientParty {
		return state
	}
	for _, pair := range [][2]string{{source, destination}, {destination, source}, {source, anyDomain}, {destination, anyDomain}} {
		if stored, found := p.relayStates.Load(pair); found && state == linkUp {
			state = stored.(linkState)
		}
	}
	return state
}

// listen returns a port on host that leads to target over route.
func (p *proxySet) listen(route link, host, target string) int {
	listener := must(net.Listen("tcp", net.JoinHostPort(host, "0")))
	context.AfterFunc(p.ctx, func() { listener.Close() })
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			go p.serveConnection(route, inbound, target)
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}

func (p *proxySet) serveConnection(route link, inbound net.Conn, target string) {
	defer inbound.Close()
	outbound, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go p.copyBytes(route, inbound, outbound, true)
	p.copyBytes(route, outbound, inbound, false)
}

func (p *proxySet) copyBytes(route link, destination, source net.Conn, isReply bool) {
	defer destination.Close()
	buffer := make([]byte, proxyBufferBytes)
	for {
		byteCount, readErr := source.Read(buffer)
		for start := time.Now(); p.getState(route) == linkStalled && p.ctx.Err() == nil && time.Since(start) < *stallTimeout; {
			time.Sleep(20 * time.Millisecond)
		}
		state := p.getState(route)
		if state == linkStalled || state == linkReset || state == linkLosingReplies && isReply {
			return
		}
		if state == linkSlow {
			time.Sleep(time.Duration(byteCount) * time.Second / slowBytesPerSecond)
		}
		// A short read is usually a reply or the end of a request, and is hit most often.
		if state == linkInterrupted && rand.IntN(proxyBufferBytes+byteCount*64) < proxyBufferBytes/5 {
			interruptConnection(destination, source, buffer[:byteCount])
			return
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil || readErr != nil {
			return
		}
	}
}

// interruptConnection loses data after a delay, during which other connections
// overtake it. Or it delivers data late, after source has seen the connection end.
func interruptConnection(destination, source net.Conn, data []byte) {
	delay := rand.N(400 * time.Millisecond)
	if rand.IntN(2) == 0 {
		time.Sleep(delay)
		return
	}
	source.Close()
	time.Sleep(delay)
	_, _ = destination.Write(data) // The connection may be closed already.
	time.Sleep(delay)
}
