//go:build linux

package blackbox

import (
	"context"
	"net"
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
)

type link struct{ source, destination string }

// proxySet carries every connection of a run, so that any link can fail.
type proxySet struct {
	ctx    context.Context
	states sync.Map // link to linkState
}

func (p *proxySet) setState(route link, state linkState) { p.states.Store(route, state) }

func (p *proxySet) getState(route link) linkState {
	stored, _ := p.states.Load(route)
	state, _ := stored.(linkState)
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
	buffer := make([]byte, 16<<10)
	for {
		byteCount, readErr := source.Read(buffer)
		for start := time.Now(); p.getState(route) == linkStalled && p.ctx.Err() == nil && time.Since(start) < *stallTimeout; {
			time.Sleep(20 * time.Millisecond)
		}
		if state := p.getState(route); state == linkStalled || state == linkReset || state == linkLosingReplies && isReply {
			return
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil || readErr != nil {
			return
		}
	}
}
