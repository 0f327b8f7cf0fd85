package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/crashpoint"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
)

const (
	// At this scale a burst lasts 10 s, and retry delays are fractions of a second.
	crashTimeScale = 60
	burstWindow    = 10 * time.Minute
	// timerCrashPoint is reached only when the hold ends, so its case waits for that.
	timerCrashPoint = "relay.outbox.before-release"
)

// listCrashPoints returns the points that the moves of crashTest pass.
func listCrashPoints() []string {
	points := []string{
		timerCrashPoint,
		"client.move.after-sign-up", "client.move.after-publish", "client.move.after-save",
		"client.announce.before-upload", "client.announce.after-upload",
		"client.announce.before-amend", "client.announce.after-amend",
		"client.drain.before-request", "client.drain.after-request",
		"client.send.after-queue", "client.send.after-submit",
		"client.fetch.before-store", "client.fetch.after-store", "client.fetch.after-acknowledge",
		"relay.submission.after-commit", "relay.inbound.after-commit",
		"relay.outbox.after-upload", "relay.outbox.after-amend",
		"relay.outbox.after-release", "relay.outbox.before-report",
		"relay.queue.after-send", "relay.queue.after-record", "relay.drain.after-start",
	}
	// These cover the commits that have no name.
	for count := 1; count <= 10; count++ {
		points = append(points, fmt.Sprintf("relay.store.after-sync:%d", count))
	}
	return points
}

func TestCrashDuringMoveLosesAndRepeatsNothing(t *testing.T) {
	testutil.SkipIfShort(t)
	// The cases mostly wait for timers, so more run at once than there are cores.
	slots := make(chan struct{}, 8)
	var cases sync.WaitGroup
	for _, point := range listCrashPoints() {
		slots <- struct{}{}
		cases.Go(func() {
			defer func() { <-slots }()
			t.Run(point, func(t *testing.T) { newCrashTest(t, point, crashTimeScale, nil).run() })
		})
	}
	cases.Wait()
}

// crashTest moves Alice from relay 1 over relay 2 to relay 3 in one burst, while
// mail arrives at her first address. Every client command, or every relay, is
// killed when it reaches the crash point.
type crashTest struct {
	t                *testing.T
	point            string
	environment      []string
	relays           *localnet.Network
	network          *network.Network
	domains          []string
	clientCrashCount int
}

// newCrashTest starts three relays. configure may be nil.
func newCrashTest(t *testing.T, point string, timeScale float64, configure func(*relay.Config)) *crashTest {
	c := &crashTest{t: t, point: point, environment: []string{crashpoint.EnvironmentVariable + "=" + point}, domains: localnet.ListDomains(3)}
	var err error
	c.relays, err = localnet.Create(t.Context(), localnet.Options{
		Directory: t.TempDir(), Executable: executable, Domains: c.domains, TimeScale: timeScale,
		Configure: configure,
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = c.relays.Stop(t.Context()) // A relay may reach its crash point after the last assertion.
		for _, domain := range c.domains {
			if t.Failed() {
				t.Logf("log of %s:\n%s", domain, c.readLog(domain))
			}
		}
	})
	require.NoError(t, c.relays.Start(t.Context()))
	c.network, err = network.Load(c.relays.NetworkFile())
	require.NoError(t, err)
	return c
}

func (c *crashTest) run() {
	t := c.t
	alice := createProfile(t, c.relays.NetworkFile(), "relay1.test")
	bob := createProfile(t, c.relays.NetworkFile(), "relay2.test")
	carol := createProfile(t, c.relays.NetworkFile(), "relay3.test")
	offline := []offlineContact{
		createOfflineContact(t, c.network, "offline@relay1.test"),
		createOfflineContact(t, c.network, "offline@relay2.test"),
	}
	alice.importCards(bob.exportCard(), carol.exportCard(), offline[0].exportCard(), offline[1].exportCard())
	bob.importCards(alice.exportCard())
	carol.importCards(alice.exportCard())
	stopSupervisors := c.superviseRelays()
	defer stopSupervisors()

	c.runWithCrash(bob, "send", alice.Fingerprint, "1 before the move")
	started := c.network.Clock().Now()
	c.moveProfile(alice, "relay2.test")
	c.runWithCrash(bob, "send", alice.Fingerprint, "2 during the hold")
	c.moveProfile(alice, "relay3.test", fmt.Sprintf("--now=%t", c.point != timerCrashPoint))
	isOneBurst := c.network.Clock().Now().Sub(started) <= burstWindow
	c.runWithCrash(carol, "send", alice.Fingerprint, "3 to the old address")

	addresses := alice.listOwnAddresses()
	checkOutcome := func() error {
		return errors.Join(
			compareLists("Alice's inbox", alice.listInbox(), []string{"1 before the move", "2 during the hold", "3 to the old address"}),
			compareLists("Bob's list for Alice", bob.findAddresses(alice), addresses),
			compareLists("Carol's list for Alice", carol.findAddresses(alice), addresses))
	}
	waitUntil(t, func() error {
		for _, device := range []*profile{alice, bob, carol} {
			c.runWithCrash(device, "sync")
		}
		return checkOutcome()
	})

	// Once every retry has happened, a last sync shows any repetition.
	waitUntil(t, c.waitUntilSettled)
	stopSupervisors()
	c.disarmRelays()
	waitUntil(t, c.waitUntilSettled)
	for _, device := range []*profile{bob, carol, alice} {
		device.query(new(any), "sync")
	}
	require.NoError(t, checkOutcome())
	for _, contact := range offline {
		updates := contact.fetchUpdates(t)
		if len(updates) == 0 || isOneBurst && len(updates) > 1 || updates[len(updates)-1].List != history.DigestList(addresses) {
			t.Errorf("%s has the updates %+v, expected one with the list %q", contact.Address, updates, addresses)
		}
	}
	if isOneBurst {
		c.requireCrash()
	}
}

func (c *crashTest) requireCrash() {
	if c.clientCrashCount+c.countRelayCrashes() == 0 {
		c.t.Error("no process reached the crash point")
	}
}

// runWithCrash runs a command with the crash point armed, and recovers with a
// sync. It ignores other failures, because a relay may be down.
func (c *crashTest) runWithCrash(device *profile, arguments ...string) {
	recovery := []string{"sync"}
	if arguments[0] == "send" {
		// The crash may precede the save, so the user sends again.
		arguments = append(arguments, "--idempotency-key", arguments[len(arguments)-1])
		recovery = arguments
	}
	_, err := device.run(c.environment, arguments...)
	if errors.Is(err, errCrashed) {
		c.clientCrashCount++
		_, err = device.run(nil, recovery...)
	}
	if err != nil {
		c.t.Log(err)
	}
}

// moveProfile repeats the move only while it is not saved, as a user would.
func (c *crashTest) moveProfile(device *profile, domain string, flags ...string) {
	arguments := append([]string{"move", domain}, flags...)
	c.runWithCrash(device, arguments...)
	waitUntil(c.t, func() error {
		var status struct {
			Addresses []string
			State     string
		}
		device.query(&status, "status")
		var err error
		switch {
		case len(status.Addresses) != 1 || !strings.HasSuffix(status.Addresses[0], "@"+domain):
			_, err = device.run(nil, arguments...)
		case status.State == "saved":
			_, err = device.run(nil, "sync")
		default:
			return nil
		}
		return errors.Join(fmt.Errorf("status is %+v after the move to %s", status, domain), err)
	})
}

func (c *crashTest) isRelayPoint() bool { return strings.HasPrefix(c.point, "relay.") }

// superviseRelays arms the crash point in each relay, and restarts a relay
// without it after the crash.
func (c *crashTest) superviseRelays() (stop func()) {
	if !c.isRelayPoint() {
		return func() {}
	}
	stopped := make(chan struct{})
	var supervisors sync.WaitGroup
	for _, domain := range c.domains {
		node := c.relays.ListNodes(domain)[0]
		require.NoError(c.t, node.Kill())
		// An error means that the start itself reached the crash point.
		_ = node.Start(c.t.Context(), c.environment...)
		supervisors.Go(func() {
			select {
			case <-stopped:
			case <-node.Exited():
				if err := errors.Join(node.Kill(), node.Start(c.t.Context())); err != nil {
					c.t.Error(err)
				}
			}
		})
	}
	return sync.OnceFunc(func() {
		close(stopped)
		supervisors.Wait()
	})
}

func (c *crashTest) disarmRelays() {
	for _, domain := range c.domains {
		if node := c.relays.ListNodes(domain)[0]; c.isRelayPoint() {
			require.NoError(c.t, errors.Join(node.Kill(), node.Start(c.t.Context())))
		}
	}
}

func (c *crashTest) waitUntilSettled() error {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	return c.relays.WaitUntilSettled(ctx)
}

func (c *crashTest) readLog(domain string) string {
	log, err := os.ReadFile(filepath.Join(c.relays.ListNodes(domain)[0].Directory(), localnet.LogFileName))
	if err != nil {
		c.t.Error(err)
	}
	return string(log)
}

func (c *crashTest) countRelayCrashes() (count int) {
	for _, domain := range c.domains {
		count += strings.Count(c.readLog(domain), crashpoint.LogPrefix)
	}
	return count
}
