package admission

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/peer"
)

// saturateProcessors makes all work wait, as during a long yield, until resume is called.
func saturateProcessors(gate *Gate) (resume func()) {
	setYielding := func(isYielding bool) {
		gate.processors.mutex.Lock()
		defer gate.processors.mutex.Unlock()
		gate.processors.isYielding = isYielding
	}
	setYielding(true)
	return func() {
		setYielding(false)
		gate.processors.waitForTurn(nil, nil)
	}
}

// recordingSocket keeps what is written to it.
type recordingSocket struct {
	net.Conn
	written *[]byte
}

func (s recordingSocket) Write(data []byte) (int, error) {
	*s.written = append(*s.written, data...)
	return len(data), nil
}

func (recordingSocket) Close() error { return nil }

func TestStandingQueueRefusesTheOldestHandshakesOfTheBusiestClientFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := New(nil, clock.System(), nil, Limits{})
		config, resume := gate.LimitHandshakes(&tls.Config{}), saturateProcessors(gate)
		var handshakes sync.WaitGroup
		var mutex sync.Mutex
		var refused []string
		var alert []byte
		network.SendOverloadAlert(recordingSocket{written: &alert})
		startHandshake := func(ip string, protocols ...string) {
			accepted, written := newConnection(gate, ip), new([]byte)
			accepted.Conn = recordingSocket{accepted.Conn, written}
			handshakes.Go(func() {
				_, err := config.GetConfigForClient(&tls.ClientHelloInfo{Conn: accepted, SupportedProtos: protocols})
				mutex.Lock()
				defer mutex.Unlock()
				if isRefused := errors.Is(err, net.ErrClosed); isRefused != slices.Equal(*written, alert) {
					t.Errorf("the handshake of %s returned %v after writing %v, expected the alert with a refusal", ip, err, *written)
				} else if isRefused {
					refused = append(refused, ip)
				}
			})
			synctest.Wait()
		}
		const flooder = "192.0.2.1"
		startHandshake("192.0.2.2", peer.Protocol)
		for index := range maxStandingHandshakes - 1 {
			startHandshake(fmt.Sprint("198.51.100.", index))
		}
		for range 1000 {
			startHandshake(flooder)
		}
		if len(refused) > 0 {
			t.Errorf("a burst had %d refusals, expected none", len(refused))
		}
		time.Sleep(2 * maxBurstDuration)
		if startHandshake(flooder); len(refused) > 0 {
			t.Errorf("the burst after the start had %d refusals, expected none", len(refused))
		}
		time.Sleep(startBurstDuration)
		startHandshake("192.0.2.3")
		resume()
		handshakes.Wait()
		slices.Sort(refused)
		if expected := append(slices.Repeat([]string{flooder}, 1000), "198.51.100.0"); !slices.Equal(refused, expected) {
			t.Errorf("%d handshakes of %v were refused, expected 1000 of %s and the oldest other", len(refused), slices.Compact(refused), flooder)
		}
	})
}

func TestQuietConnectionOvertakesBusyOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := New(nil, clock.System(), nil, Limits{})
		resume := saturateProcessors(gate)
		var readers sync.WaitGroup
		startInput := func(reader *connection) {
			readers.Go(func() { reader.admitInput(100, true) })
			synctest.Wait()
		}
		busy, quiet := newConnection(gate, "192.0.2.1"), newConnection(gate, "192.0.2.2")
		for range maxQuietInputs {
			startInput(busy)
			startInput(quiet)
			resume()
			readers.Wait()
			saturateProcessors(gate)
		}
		startInput(busy)
		time.Sleep(time.Millisecond)
		// Only the quiet connection pauses for a round.
		quiet.input.lastAt = quiet.input.lastAt.Add(-minQuietTime)
		startInput(quiet)
		if first := gate.inputs.priority.Front(); gate.inputs.backlog.Len() != 1 || first == nil || first.Value.(*waiter).connection != quiet {
			t.Errorf("%d inputs have priority and %d do not, expected only that of the quiet connection to have it", gate.inputs.priority.Len(), gate.inputs.backlog.Len())
		}
		resume()
		readers.Wait()
	})
}

// Run with -race, it also checks that no waiter is forgotten while the processors yield.
func TestEveryInputGetsItsTurn(t *testing.T) {
	gate := New(nil, clock.System(), nil, Limits{})
	var readers sync.WaitGroup
	for range 200 {
		readers.Go(func() {
			reader := newConnection(gate, "192.0.2.1")
			for range 200 {
				reader.admitInput(100, true)
			}
		})
	}
	readers.Wait()
	if q := &gate.processors; q.isYielding || q.grantedCount != 0 || gate.inputs.countWaiters() != 0 {
		t.Errorf("an idle queue has %d granted turns and %d waiters, expected none", q.grantedCount, gate.inputs.countWaiters())
	}
}

func TestClientsAboveTheLimitTakeTurnsInTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 100
		gate := New(nil, clock.System(), nil, Limits{Connections: limit})
		connect := func(index int) *connection {
			added := newConnection(gate, fmt.Sprintf("2001:db8:%x::1", index))
			if _, reason := gate.connections.add(added, limit); reason != "" {
				return nil
			}
			// Each user has two devices.
			holder := account.Account{Address: address.Address(fmt.Sprint(index/2, "@relay.test")), LastLogin: time.Now()}
			gate.ChargeAccount(gate.ChargeConnection(t.Context(), added), holder)
			return added
		}
		connections, admittedCount := make([]*connection, 3*limit), 0
		reconnectAll := func() {
			for index, open := range connections {
				if open == nil || open.group == nil {
					if connections[index] = connect(index); connections[index] != nil {
						admittedCount++
					}
				}
			}
		}
		reconnectAll()
		incumbents := slices.Clone(connections[:limit*9/10])
		link := newConnection(gate, "192.0.2.1")
		gate.connections.add(link, limit)
		gate.ChargeLink(link, "peer.test")
		for range reserveTurnInterval/time.Second - 1 {
			time.Sleep(time.Second)
			reconnectAll()
		}
		if admittedCount != len(connections) {
			t.Errorf("%d clients were admitted %d times within one interval, expected once each", len(connections), admittedCount)
		}
		if connect(len(connections)) == nil {
			t.Error("a client that has had no turn was refused")
		}
		time.Sleep(2 * time.Second)
		if reconnectAll(); admittedCount < 2*len(connections)-limit-1 {
			t.Errorf("%d clients got a second turn, expected all that had no connection", admittedCount-len(connections))
		}
		if slices.ContainsFunc(append(incumbents, link), func(kept *connection) bool { return kept.group == nil }) || gate.connections.counts[budget.Peer] != 1 {
			t.Error("the link or a connection from before the overload was closed")
		}
	})
}
