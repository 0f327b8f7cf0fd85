package admission

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/budget"
)

func TestClientIsAnIPv4AddressOrIPv6Network(t *testing.T) {
	gate := New(nil, clock.System(), nil, Limits{ExemptNetworks: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}})
	for remoteAddress, expected := range map[string]string{
		"192.0.2.1:25":           "192.0.2.1",
		"[::ffff:192.0.2.1]:25":  "192.0.2.1",
		"[2001:db8:0:1:2::3]:25": "2001:db8:0:1::/64",
		"[::ffff:10.1.2.3]:25":   "",
		"":                       "",
	} {
		if from := gate.identifyClient(remoteAddress); from.isLimited != (expected != "") || from.isLimited && from.client.Name != expected {
			t.Errorf("%q is client %v, limited: %t; expected %q", remoteAddress, from.client, from.isLimited, expected)
		}
	}
}

func TestNewAccountsShareTheAllowanceOfTheirClient(t *testing.T) {
	gate := New(nil, clock.System(), nil, Limits{RecipientsPerHour: 100, NewRecipientsPerHour: 150})
	admit := func(client, name string, age time.Duration, count int) error {
		holder := account.Account{Address: address.Address(name + "@relay.test"), LastLogin: time.Unix(0, 0).Add(age), ActiveSince: time.Unix(0, 0)}
		ctx := gate.ChargeAccount(gate.ChargeConnection(t.Context(), newConnection(gate, client)), holder)
		return gate.AdmitRecipients(ctx, holder.Address, count)
	}
	if err := admit("192.0.2.1", "first", 0, 100); err != nil {
		t.Fatal(err)
	}
	limit, _ := errors.AsType[*LimitError](admit("192.0.2.1", "second", 0, 100))
	if limit == nil || limit.RetryAfter.Round(time.Minute) != 20*time.Minute {
		t.Errorf("a second new account got %v, expected a refusal for 20 minutes", limit)
	}
	if err := errors.Join(admit("192.0.2.1", "established", establishedAge, 100), admit("192.0.2.2", "second", 0, 100)); err != nil {
		t.Errorf("an established account, and the refused one from another client: %v", err)
	}
}

func TestConnectedEstablishedAccountsLowerTheCapacityUntilTheDayAfterNext(t *testing.T) {
	timeSource := clock.New(clock.Settings{})
	gate := New(nil, timeSource, nil, Limits{Connections: 100, AccountsPerConnection: 2})
	gate.computeMachineCapacity(dailyCounts{})
	var connections []*connection
	for index := range 40 {
		added := newConnection(gate, "192.0.2.1")
		gate.connections.add(added, 100)
		holder := account.Account{Address: address.Address(fmt.Sprint(index/2, "@relay.test")), LastLogin: time.Unix(0, 0).Add(establishedAge), ActiveSince: time.Unix(0, 0)}
		gate.ChargeAccount(gate.ChargeConnection(t.Context(), added), holder)
		connections = append(connections, added)
	}
	for _, closed := range connections {
		gate.connections.remove(closed)
	}
	if freeCount := gate.computeMachineCapacity(dailyCounts{today: 3, yesterday: 4}); freeCount != 2*(90-20)-7 {
		t.Errorf("after a peak of 20 accounts and 7 sign-ups, the capacity is %d, expected 133", freeCount)
	}
	for range 2 {
		timeSource.Jump(24 * time.Hour)
		gate.computeMachineCapacity(dailyCounts{})
	}
	if freeCount := gate.computeMachineCapacity(dailyCounts{}); freeCount != 2*90 {
		t.Errorf("after two idle days, the capacity is %d, expected 180", freeCount)
	}
}

type stubSocket struct {
	net.Conn
	remote net.Addr
}

func (s stubSocket) RemoteAddr() net.Addr { return s.remote }

func newConnection(gate *Gate, ip string) *connection {
	socket := stubSocket{remote: &net.TCPAddr{IP: net.ParseIP(ip), Port: 1}}
	created := &connection{Conn: socket, gate: gate, origin: gate.identifyClient(socket.remote.String())}
	created.origin.connection = created
	return created
}

func TestFullConnectionTableIsSharedFairly(t *testing.T) {
	gate := New(nil, clock.System(), nil, Limits{Connections: 100})
	connect := func(ip string) *connection {
		added := newConnection(gate, ip)
		gate.connections.add(added, gate.limits.Load().ConnectionsPerClient)
		return added
	}
	for range 200 {
		connect("192.0.2.1")
	}
	for range 200 {
		connect("192.0.2.2")
	}
	if count := gate.connections.clientCounts[budget.IdentifyClient("192.0.2.2:1")]; count != 50 {
		t.Errorf("the second client has %d of 100 connections, expected 50", count)
	}
	var established []*connection
	for index := range 5000 {
		added := connect(fmt.Sprintf("2001:db8:%x::1", index))
		if index%125 == 0 {
			holder := account.Account{Address: address.Address(fmt.Sprint(index, "@relay.test")), LastLogin: time.Now()}
			gate.ChargeAccount(gate.ChargeConnection(t.Context(), added), holder)
			established = append(established, added)
		}
	}
	if slices.ContainsFunc(established, func(kept *connection) bool { return kept.group == nil }) || gate.connections.getCount() != 100 {
		t.Errorf("with %d connections, one of an established account was refused or evicted", gate.connections.getCount())
	}
}

func TestThrottleDelaysOnlyTheOwnerThatIsOverItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, start := New(nil, clock.System(), nil, Limits{}), time.Now()
		var connections sync.WaitGroup
		for range 30 {
			connections.Go(func() {
				ctx := gate.ChargeConnection(t.Context(), newConnection(gate, "192.0.2.1"))
				for range workBurst / 10 {
					gate.Throttle(ctx, 1)
				}
			})
		}
		synctest.Wait()
		if gate.Throttle(gate.ChargeConnection(t.Context(), newConnection(gate, "192.0.2.2")), freeWorkBurst); time.Since(start) != 0 {
			t.Errorf("another client waited for %v", time.Since(start))
		}
		if connections.Wait(); time.Since(start).Round(time.Second) != 2*workPeriod {
			t.Errorf("three bursts took %v, expected %v", time.Since(start), 2*workPeriod)
		}
	})
}

func TestStrangersShareOneRateThatSparesLightAndEstablishedOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, start := New(nil, clock.System(), nil, Limits{}), time.Now()
		connect := func(client string) context.Context {
			return gate.ChargeConnection(t.Context(), newConnection(gate, client))
		}
		var strangers sync.WaitGroup
		for index := range 11 * processorCount * sharedWorkRate / workBurst {
			strangers.Go(func() { gate.Throttle(connect(fmt.Sprintf("198.18.%d.%d", index/256, index%256)), workBurst) })
		}
		synctest.Wait()
		gate.Throttle(connect("192.0.2.1"), freeWorkBurst)
		established := account.Account{Address: "user@relay.test", LastLogin: start.Add(establishedAge), ActiveSince: start}
		if gate.Throttle(gate.ChargeAccount(connect("192.0.2.1"), established), workBurst); time.Since(start) != 0 {
			t.Errorf("a light stranger and an established account waited for %v", time.Since(start))
		}
		if strangers.Wait(); time.Since(start).Round(time.Second) != 10*time.Second {
			t.Errorf("11 seconds of the shared rate took %v, expected 10s after the burst", time.Since(start))
		}
	})
}

func TestIdleHTTPConnectionsAreBoundedAndReplacedFirst(t *testing.T) {
	gate := New(nil, clock.System(), nil, Limits{Connections: maxIdleConnections + 2})
	connect := func(isIdle bool) *connection {
		added := newConnection(gate, "192.0.2.1")
		if _, reason := gate.connections.add(added, gate.limits.Load().ConnectionsPerClient); reason != "" {
			t.Fatal(reason)
		}
		gate.connections.setIdle(added, isIdle)
		return added
	}
	active, oldest, second := connect(true), connect(true), connect(true)
	gate.connections.setIdle(active, false)
	for range maxIdleConnections - 1 {
		connect(true)
	}
	if oldest.group != nil || second.group == nil {
		t.Error("expected only the oldest idle connection to be closed")
	}
	connect(false)
	if connect(false); second.group != nil || active.group == nil {
		t.Error("expected a new connection to replace the idle one, and not the active one")
	}
}
