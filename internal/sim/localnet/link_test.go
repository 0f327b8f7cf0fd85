package localnet

import (
	"errors"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestLinkFaultAffectsOnlyItsDirection(t *testing.T) {
	served := route{Source: "client", Destination: "relay"}
	for name, test := range map[string]struct {
		fault LinkFault
		// expected holds whether a request and a reply break.
		expected []bool
	}{
		"output of the server": {LinkFault{Name: "relay", StallsOutput: true}, []bool{false, true}},
		"output of the client": {LinkFault{Name: "client", StallsOutput: true}, []bool{true, false}},
		"input of the server":  {LinkFault{Name: "relay", StallsInput: true}, []bool{true, false}},
		"lost replies":         {LinkFault{Name: "client", ReplyLoss: 1}, []bool{false, true}},
		"another process":      {LinkFault{Name: "other", StallsInput: true, StallsOutput: true, ReplyLoss: 1}, []bool{false, false}},
	} {
		var table linkTable
		table.update(&identifiedLink{1, test.fault}, 0)
		actual := []bool{errors.Is(table.apply(served, false), errLinkFault), errors.Is(table.apply(served, true), errLinkFault)}
		if effectCount := table.update(nil, 1); !slices.Equal(actual, test.expected) || (effectCount > 0) != slices.Contains(actual, true) {
			t.Errorf("%s: broken directions are %v with %d effects, expected %v", name, actual, effectCount, test.expected)
		}
	}
}

func TestStalledSegmentPassesWhenThePartitionEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table linkTable
		table.update(&identifiedLink{1, LinkFault{Name: "relay", StallsInput: true, StallTimeout: time.Hour}}, 0)
		time.AfterFunc(time.Minute, func() { table.update(nil, 1) })
		start := time.Now()
		if err := table.apply(route{Destination: "relay"}, false); err != nil || time.Since(start) != time.Minute {
			t.Errorf("the segment passed after %v with error %v, expected one minute", time.Since(start), err)
		}
	})
}

// scriptedListener fails each Accept with the next of its errors.
type scriptedListener struct {
	net.Listener
	errors []error
}

func (l *scriptedListener) Accept() (net.Conn, error) {
	err := l.errors[0]
	l.errors = l.errors[1:]
	return nil, err
}

func TestProxyOutlastsALackOfDescriptors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p proxy
		exhausted := &net.OpError{Op: "accept", Err: os.NewSyscallError("accept4", syscall.EMFILE)}
		p.serveRoute(&scriptedListener{errors: []error{exhausted, exhausted, net.ErrClosed}}, route{})
		if err := *p.acceptErr.Load(); !errors.Is(err, net.ErrClosed) {
			t.Errorf("the route ended with %v, expected %v", err, net.ErrClosed)
		}
	})
}
