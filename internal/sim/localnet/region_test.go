package localnet

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func TestRegionPartitionStallsOnlyRoutesThatLeaveOrEnterTheRegion(t *testing.T) {
	var table linkTable
	table.update(&identifiedLink{1, LinkFault{Region: 2}}, 0)
	for regions, expected := range map[[2]int]bool{{1, 2}: true, {2, 3}: true, {1, 3}: false, {}: false} {
		if isStalled := errors.Is(table.apply(route{Destination: "relay", Regions: regions}, false), errLinkFault); isStalled != expected ||
			table.separatesRegions(route{Regions: regions}) != expected {
			t.Errorf("the route between the regions %v stalls: %v, expected %v", regions, isStalled, expected)
		}
	}
}

func TestLostPacketDelaysItsSegment(t *testing.T) {
	for loss, expected := range map[float64]time.Duration{0: 50 * time.Millisecond, 1: 350 * time.Millisecond} {
		path := RegionPath{RoundTrip: 100 * time.Millisecond, Delay: 50 * time.Millisecond, Loss: loss}
		if delay := path.computeDelay(1); delay != expected {
			t.Errorf("the delay at a loss of %v is %v, expected %v", loss, delay, expected)
		}
	}
}

func TestAttemptAtASilentRelayEndsWhenItsClientGivesUp(t *testing.T) {
	listener, err := net.Listen("tcp", formatLoopback(0))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	var p proxy
	p.links.update(&identifiedLink{1, LinkFault{Name: "relay", StallsOutput: true, StallTimeout: time.Hour}}, 0)
	defer p.links.update(nil, 1)
	go p.serveRoute(listener, route{Target: formatLoopback(0), Destination: "relay"})
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if err := errors.Join(client.(*net.TCPConn).CloseWrite(), client.SetReadDeadline(time.Now().Add(time.Minute))); err != nil {
		t.Fatal(err)
	}
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("Read returned %v, expected the proxy to close the connection", err)
	}
}
