package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.org/vostok/internal/testnet"
)

// reserveAddresses returns loopback addresses with distinct free ports.
func reserveAddresses(t *testing.T, count int) (hosts []Address) {
	t.Helper()
	for range count {
		port, err := testnet.ReservePort()
		if err != nil {
			t.Fatal(err)
		}
		hosts = append(hosts, Address{Host: "127.0.0.1", Port: port})
	}
	return hosts
}

func joinGroup(t *testing.T, options Options) *Group {
	t.Helper()
	group, err := Join(options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = group.Close(t.Context()) })
	return group
}

func TestEveryHostGetsTheMaximumOfEachRound(t *testing.T) {
	for hostCount := 1; hostCount <= 9; hostCount++ {
		hosts := reserveAddresses(t, hostCount)
		var groups []*Group
		for index := range hosts {
			groups = append(groups, joinGroup(t, Options{Hosts: hosts, Index: index, RunID: "run", SilenceTimeout: time.Minute}))
		}
		var workers sync.WaitGroup
		for index, group := range groups {
			workers.Go(func() {
				// Each host holds the maximum in one round, and rounds get smaller values.
				for round := range hostCount {
					actual, err := group.ComputeMaximum(t.Context(), fmt.Sprint(9-round, (index+round)%hostCount))
					if expected := fmt.Sprint(9-round, hostCount-1); err != nil || actual != expected {
						t.Errorf("host %d of %d got %q with error %v, expected %q", index, hostCount, actual, err, expected)
					}
				}
				if err := group.Close(t.Context()); err != nil || len(group.ListLost()) > 0 {
					t.Errorf("host %d of %d: %v", index, hostCount, err)
				}
			})
		}
		workers.Wait()
	}
}

func TestRoundWaitsForAHostThatAnswers(t *testing.T) {
	hosts := reserveAddresses(t, 2)
	first := joinGroup(t, Options{Hosts: hosts, RunID: "run"})
	joinGroup(t, Options{Hosts: hosts, Index: 1, RunID: "run"})
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if value, err := first.ComputeMaximum(ctx, "a"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("got %q with error %v, expected the round to wait for host 1", value, err)
	}
}

func TestSurvivorsAgreeOnLostHostsAndExchangeEvents(t *testing.T) {
	hosts, lost := reserveAddresses(t, 5), []int{0, 3}
	groups := map[int]*Group{}
	for _, index := range []int{1, 2, 4} {
		groups[index] = joinGroup(t, Options{Hosts: hosts, Index: index, RunID: "run", SilenceTimeout: time.Millisecond})
	}
	var workers sync.WaitGroup
	for index, group := range groups {
		workers.Go(func() {
			value, err := group.ComputeMaximum(t.Context(), fmt.Sprint(index))
			if err != nil || value != "4" || !slices.Equal(group.ListLost(), lost) {
				t.Errorf("host %d got %q with error %v and the lost hosts %v, expected \"4\" and %v", index, value, err, group.ListLost(), lost)
			}
			var received []string
			missing, err := group.Exchange(t.Context(), func(host int) [][]byte { return [][]byte{[]byte("for "), fmt.Append(nil, host)} }, func(events []byte) error {
				received = append(received, string(events))
				return nil
			})
			if expected := slices.Repeat([]string{fmt.Sprint("for ", index)}, 2); err != nil || !slices.Equal(received, expected) || !slices.Equal(missing, lost) {
				t.Errorf("host %d received %q with error %v and the missing hosts %v, expected %q and %v", index, received, err, missing, expected, lost)
			}
			received = nil
			isCoordinator, err := group.Gather(t.Context(), fmt.Append(nil, index), func(offer []byte) error {
				received = append(received, string(offer))
				return nil
			})
			slices.Sort(received)
			if expected := map[int][]string{1: {"2", "4"}}[index]; errors.Join(err, group.Close(t.Context())) != nil || isCoordinator != (index == 1) || !slices.Equal(received, expected) {
				t.Errorf("host %d gathered %q with error %v, and isCoordinator is %t; expected %q", index, received, err, isCoordinator, expected)
			}
		})
	}
	workers.Wait()
}

func TestFirstRoundWaitsForAHostThatStartsLate(t *testing.T) {
	first := joinGroup(t, Options{Hosts: reserveAddresses(t, 2), RunID: "run", SilenceTimeout: time.Nanosecond, StartTimeout: time.Hour})
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if value, err := first.ComputeMaximum(ctx, "a"); err == nil {
		t.Errorf("got %q with the lost hosts %v, expected the round to wait for host 1", value, first.ListLost())
	}
}

func TestHostOfAnotherRunIsAnError(t *testing.T) {
	hosts := reserveAddresses(t, 2)
	joinGroup(t, Options{Hosts: hosts, Index: 1, RunID: "other"})
	_, err := joinGroup(t, Options{Hosts: hosts, RunID: "run"}).ComputeMaximum(t.Context(), "a")
	if !errors.Is(err, ErrMismatch) {
		t.Fatalf("error is %v, expected %v", err, ErrMismatch)
	}
}

func TestParseHosts(t *testing.T) {
	actual, err := ParseHosts("\ufeff# hosts\r\nAlpha.example\r\n\r\n  192.0.2.1:8000\tRelay=2  # large\n[::1]:9000 users")
	if expected := []Address{{"alpha.example", DefaultPort, "", 0}, {"192.0.2.1", 8000, RoleRelays, 2}, {"::1", 9000, RoleUsers, 0}}; err != nil || !slices.Equal(actual, expected) {
		t.Errorf("parsed %v with error %v, expected %v", actual, err, expected)
	}
	for text, expected := range map[string]string{
		"# none\n":  "is empty",
		"a\na:7000": "line 2: a:7000 is listed twice",
		"a:http":    `port is "http"`,
		"a/b":       "invalid host name",
		"a b":       `role is "b"`,
		"a relay=0": `role is "relay=0"`,
		"a relays":  "no host of the list runs users",
		"::1":       "too many colons",
	} {
		if _, err := ParseHosts(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected it to contain %q", text, err, expected)
		}
	}
}

func FuzzParseHosts(f *testing.F) {
	f.Add("a\n[::1]:9 # comment\n")
	f.Fuzz(func(t *testing.T, text string) {
		hosts, _ := ParseHosts(text)
		for _, host := range hosts {
			if again, err := ParseHosts(host.String()); err != nil || !slices.Equal(again, []Address{{Host: host.Host, Port: host.Port}}) {
				t.Fatalf("%v parses as %v with error %v", host, again, err)
			}
		}
	})
}
