//go:build linux

package blackbox

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"example.org/vostok/internal/testbinary"
	"example.org/vostok/internal/testutil"
)

var (
	firstSeed     = flag.Uint64("seed", 1, "first seed")
	seedCount     = flag.Uint64("seeds", 1, "number of consecutive seeds")
	faultDuration = flag.Duration("fault-duration", 18*time.Second, "real time of load and faults")
	settleTimeout = flag.Duration("settle-timeout", 3*time.Minute, "real time after which a step that keeps failing ends the run")
	// The product's socket timeouts are in real time. Without stallTimeout, one attempt
	// to reach a silent relay would take hours of protocol time.
	stallTimeout  = flag.Duration("stall-timeout", 5*time.Second, "real time after which a stalled connection is closed")
	onlyFault     = flag.String("fault", "", "the only kind of fault for the relays that can have it, such as \"old disk\"")
	keepDirectory = flag.String("keep", "", "directory that keeps the profiles, logs and history of failed seeds")
)

const (
	// timeScale makes a real second a minute of protocol time.
	timeScale      = 60
	requestTimeout = 20 * time.Second
	day            = 24 * time.Hour
)

func TestMain(m *testing.M) {
	flag.StringVar(&executable, "binary", "", "absolute path of the vostok command under test, instead of a fresh build")
	if flag.Parse(); executable != "" {
		m.Run()
		return
	}
	testbinary.Run(m, &executable)
}

// failureList collects errors from many goroutines.
type failureList struct {
	mutex    sync.Mutex
	failures []error
}

func (l *failureList) add(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failures = append(l.failures, err)
}

func (l *failureList) join() error { return errors.Join(l.failures...) }

// run is the state of one seed.
type run struct {
	*localNetwork
	t         *testing.T
	random    *rand.Rand
	users     []*user
	observers []*observer
}

func forEachSeed(t *testing.T, test func(r *run)) {
	testutil.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { test(startRun(t, seed)) })
	}
}

func TestGuaranteesHoldUnderFaults(t *testing.T) {
	forEachSeed(t, func(r *run) {
		r.runPhase("set-up", r.createPopulation)
		r.runPhase("load and faults", r.applyLoad)
		r.runPhase("reach with devices off", r.waitForOfflineUsers)
		r.runPhase("recovery", r.waitForAllChecks)
		r.runPhase("drain order", r.moveDuringOutage)
		r.runPhase("end of the drain", r.writeOnLastDay)
		r.runPhase("replays and chat", r.exchangeFinalMail)
		r.runPhase("empty caches", r.deliverAfterRestarts)
		r.runPhase("verification of the stores", r.verifyStores)
		r.runPhase("lost accounts", r.deliverToLostAccounts)
	})
}

func startRun(t *testing.T, seed uint64) *run {
	directory := must(os.MkdirTemp(*keepDirectory, fmt.Sprintf("blackbox-%d-", seed)))
	ctx, cancel := context.WithCancel(context.Background())
	r := &run{localNetwork: newLocalNetwork(ctx, directory, newHistory()), t: t, random: rand.New(rand.NewPCG(seed, 0))}
	t.Cleanup(func() {
		r.killAll()
		cancel()
		r.logCounts()
		if t.Failed() && *keepDirectory != "" {
			mustSucceed(os.WriteFile(filepath.Join(directory, "history.json"), must(json.Marshal(r.history)), 0o600))
			t.Log("kept", directory)
		} else {
			mustSucceed(os.RemoveAll(directory))
		}
	})
	return r
}

func (r *run) runPhase(name string, phase func() error) {
	start := time.Now()
	if err := phase(); err != nil {
		r.t.Fatalf("%s: %v", name, err)
	}
	r.t.Logf("phase %s: %.1f s", name, time.Since(start).Seconds())
}

func (r *run) logCounts() {
	counts := r.history.judge(allChecks...).counts
	for _, injected := range r.history.Faults {
		counts["fault: "+injected.Kind]++
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		r.t.Logf("count %7d %s", counts[name], name)
	}
}

func (r *run) listDevices() (devices []*device) {
	for _, u := range r.users {
		devices = append(devices, u.devices...)
	}
	return devices
}

func (r *run) listChatUsers() []*user {
	return slices.DeleteFunc(slices.Clone(r.users), func(u *user) bool { return u.hasNoContacts })
}

func (r *run) killAll() {
	forEachParallel(r.listDevices(), (*device).kill)
	forEachParallel(r.nodes, (*node).kill)
}

// The times of the one-node relays' losses, from the start of the load.
const deathDelay, diskLossDelay = 3 * time.Second, 6 * time.Second

func planUsers(random *rand.Rand) []userPlan {
	var plans []userPlan
	addPlan := func(role string, plan userPlan, domains []string, changeCount int) {
		plan.name = fmt.Sprint(role, len(plans))
		plan.delay += pickDuration(random, 2*time.Second)
		order := random.Perm(len(domains))
		if plan.home == "" {
			plan.home = domains[order[len(order)-1]]
		}
		for index := range changeCount {
			plan.targets = append(plan.targets, domains[order[index]])
		}
		plans = append(plans, plan)
	}
	// The third change of these users leads back to their first relay.
	addPlan("burst", userPlan{deviceCount: 4}, faultFreeDomains, 3)
	addPlan("burst", userPlan{deviceCount: 2}, faultFreeDomains, 2+random.IntN(2))
	addPlan("burst", userPlan{deviceCount: 3, goesOffline: true}, faultFreeDomains, 3)
	for changeCount := range 3 {
		addPlan("offline", userPlan{deviceCount: 1 + random.IntN(2), goesOffline: true}, faultyDomains, 1+changeCount)
		addPlan("mover", userPlan{deviceCount: 1 + changeCount, hasSleepingDevice: changeCount == 1}, faultyDomains, 1+random.IntN(3))
		addPlan("stranded", userPlan{home: deadDomain, deviceCount: 1 + changeCount%2, hasSleepingDevice: changeCount == 2, delay: deathDelay}, durableDomains, 1)
	}
	addPlan("deadoutbox", userPlan{home: pickOne(random, durableDomains), deviceCount: 1, onlyAdds: true}, []string{deadDomain}, 1)
	// The first holder dies during the hold, and the standby has to release with all devices off.
	addPlan("takeover", userPlan{home: pickOne(random, faultFreeDomains), deviceCount: 1, onlyAdds: true, goesOffline: true}, []string{deadDomain}, 1)
	addPlan("lostoutbox", userPlan{home: pickOne(random, durableDomains), deviceCount: 2, delay: 2 * time.Second}, []string{diskLossDomain}, 1)
	addPlan("lostmailbox", userPlan{home: diskLossDomain, deviceCount: 2, hasSleepingDevice: true}, durableDomains, random.IntN(2))
	addPlan("remover", userPlan{deviceCount: 2, onlyAdds: true, removesAll: true}, durableDomains, 1)
	addPlan("stationary", userPlan{deviceCount: 1}, replicatedDomains, 0)
	addPlan("ordering", userPlan{deviceCount: 1, hasNoContacts: true}, faultyDomains, 0)
	addPlan("unannounced", userPlan{deviceCount: 1, hasSleepingDevice: true, hasNoContacts: true}, faultFreeDomains, 1)
	return plans
}

func (r *run) startRelays() error {
	for _, member := range r.nodes {
		member.start("")
	}
	var failures failureList
	forEachParallel(allDomains, func(domain string) {
		_, err := r.waitUntilRedundant(domain)
		failures.add(err)
	})
	return failures.join()
}

func (r *run) createPopulation() (err error) {
	if err := r.startRelays(); err != nil {
		return err
	}
	addresses := append(listMailboxes(), listBacklogMailboxes()...)
	for _, route := range listBacklogRoutes() {
		addresses = append(addresses, route.getConsumer())
	}
	for index := range observerCount {
		r.observers = append(r.observers, newObserver(index))
		addresses = append(addresses, r.observers[index].address)
	}
	accountErr := r.createAccounts(addresses)
	r.users, err = r.createUsers(planUsers(r.random), r.observers)
	if err == nil {
		r.history.Devices[r.getUnannouncedUser().devices[1].name].IsAsleep = true
	}
	return errors.Join(err, accountErr)
}

// startRelayLoad submits mail and uploads on domain, and writes a record there,
// also through otherDomain.
func (r *run) startRelayLoad(ctx context.Context, tasks *taskGroup, domain, otherDomain string) {
	tasks.start(func(random *rand.Rand) error { return r.submitMail(ctx, random, "sender@"+domain) })
	tasks.start(func(random *rand.Rand) error { return r.sendUploads(ctx, random, domain) })
	for writerIndex, proxy := range []string{domain, domain, otherDomain} {
		tasks.start(func(random *rand.Rand) error {
			return r.exchangeRecords(ctx, random, "writer@"+proxy, domain, uint64(writerIndex))
		})
	}
}

// startMailboxLoad reads all mailboxes, and starts their drains.
func (r *run) startMailboxLoad(ctx context.Context, tasks *taskGroup) {
	for _, address := range listMailboxes() {
		tasks.start(func(random *rand.Rand) error { return r.pollMailbox(ctx, random, address) })
		if target := listForwards()[address]; target != "" {
			tasks.start(func(random *rand.Rand) error {
				time.Sleep(pickDuration(random, *faultDuration))
				return r.startDrain(address, target)
			})
		}
	}
}

// applyLoad runs all workloads and faults at once.
func (r *run) applyLoad() error {
	ctx, cancel := context.WithTimeout(r.ctx, *faultDuration)
	defer cancel()
	tasks := &taskGroup{random: r.random}
	for index, domain := range faultyDomains {
		tasks.start(func(random *rand.Rand) error { return r.injectRelayFaults(ctx, random, domain) })
		r.startRelayLoad(ctx, tasks, domain, faultyDomains[(index+1)%len(faultyDomains)])
	}
	for _, route := range listBacklogRoutes() {
		tasks.start(func(random *rand.Rand) error { return r.uploadBacklog(random, route, *faultDuration/2) })
		tasks.start(func(random *rand.Rand) error { return r.consumeMail(ctx, random, route.getConsumer()) })
		tasks.start(func(random *rand.Rand) error {
			time.Sleep(*faultDuration/3 + pickDuration(random, *faultDuration*2/5))
			return r.drainBacklog(route)
		})
	}
	r.startMailboxLoad(ctx, tasks)
	tasks.start(func(random *rand.Rand) error {
		time.Sleep(deathDelay)
		r.killForGood(random.IntN(3) == 0)
		return nil
	})
	tasks.start(func(random *rand.Rand) error {
		return r.loseDisk(pickOne(random, diskReplacements), func() error {
			time.Sleep(diskLossDelay)
			return nil
		})
	})
	chatUsers := r.listChatUsers()
	for _, u := range r.users {
		tasks.start(func(random *rand.Rand) error { return r.changeRelays(random, u) })
		others := slices.DeleteFunc(slices.Clone(chatUsers), func(other *user) bool { return other == u })
		partners := []*user{pickOne(r.random, others), pickOne(r.random, others), pickOne(r.random, others)}
		for _, d := range u.devices[:u.deviceCount] {
			if d.start(""); !u.goesOffline && !u.hasNoContacts {
				tasks.start(func(random *rand.Rand) error { return r.useDevice(ctx, random, u, d, partners) })
			}
		}
	}
	return tasks.wait()
}

func (r *run) fetchUpdates() error {
	var failures failureList
	forEachParallel(r.observers, func(contact *observer) { failures.add(contact.fetchUpdates(r.localNetwork)) })
	return failures.join()
}

// waitForOfflineUsers turns the remaining devices on only after their queued changes have arrived.
func (r *run) waitForOfflineUsers() error {
	err := waitUntil(func() error {
		err := r.verifyServedClaims()
		r.history.update(func(h *history) {
			for _, u := range r.users {
				if u.goesOffline {
					h.Users[u.fingerprint].ReturnedAt = time.Now()
				}
			}
		})
		return errors.Join(err, r.history.check(checkOfflineReach))
	})
	r.startDevices()
	return err
}

func (r *run) startDevices() {
	for _, d := range r.listDevices() {
		if !r.history.Devices[d.name].IsAsleep {
			d.start("")
		}
	}
}

// getUnannouncedUser returns the user whose contacts know only the first address.
func (r *run) getUnannouncedUser() *user { return r.users[len(r.users)-1] }

// moveDuringOutage moves a user whose relay is down, and turns the device off. Mail
// that the relay accepts after its return must reach the device through the new relay.
func (r *run) moveDuringOutage() error {
	mover, sender := r.users[len(r.users)-2], r.users[0]
	d, oldNodes, target := mover.devices[0], r.listNodes(mover.home), pickOne(r.random, faultFreeDomains)
	d.kill()
	forEachParallel(oldNodes, (*node).kill)
	if err := r.makeChange(mover, d, "", []string{"move", target}); err != nil {
		return err
	}
	r.listNodes(target)[0].kill()
	if err := r.startRelays(); err != nil {
		return err
	}
	text := r.sendChat(sender.devices[0], sender, mover, "")
	// A forward can pass between the reads of two relays, so one idle round proves nothing.
	if err := waitUntil(func() error { return errors.Join(r.checkIdle(), r.checkIdle(), r.checkIdle()) }); err != nil {
		return err
	}
	forEachParallel(oldNodes, (*node).kill)
	_ = d.runCommand(r.ctx, "", nil, "sync") // It reports the old relay's outage.
	err := d.readFinalState(r.ctx)
	r.history.update(func(h *history) { h.DrainOrders = append(h.DrainOrders, drainOrder{text, h.Devices[d.name].Inbox}) })
	return errors.Join(err, r.history.check(checkDrainOrders))
}

// jumpCalendar kills all processes, and restarts the relays. A relay's drains and queue
// count only the time in which it runs, so the jump must follow the start of every relay.
func (r *run) jumpCalendar(duration time.Duration) error {
	for delay := 3 * time.Second; ; delay *= 2 {
		r.killAll()
		at := time.Now().Add(delay)
		r.jumps = append(r.jumps, map[string]any{"at": at, "by_nanoseconds": duration})
		r.writeViews()
		started := make(chan error, 1)
		go func() { started <- r.startRelays() }()
		select {
		case err := <-started:
			// Each relay saves its clock within this time after the jump.
			time.Sleep(time.Until(at) + 2*time.Second)
			return err
		case <-time.After(delay - time.Second): // The machine is busy: no process may see this jump.
			r.jumps = r.jumps[:len(r.jumps)-1]
			r.killAll()
			r.writeViews()
			if err := errors.Join(r.startRelays(), <-started); err != nil {
				return err
			}
		}
	}
}

// writeOnLastDay has everyone write to an old address on day 29 of its drain. The
// owner's devices return on day 31, one of them without knowing of the move.
func (r *run) writeOnLastDay() error {
	recipient := r.getUnannouncedUser()
	if err := r.jumpCalendar(29 * day); err != nil {
		return err
	}
	forEachParallel(r.listChatUsers(), func(sender *user) { r.sendChat(sender.devices[0], sender, recipient, "") })
	if err := r.jumpCalendar(2 * day); err != nil {
		return err
	}
	if err := waitUntil(func() error {
		_, status, err := r.findLeader(recipient.home)
		if status.RetiredAddresses == 0 {
			return errors.Join(fmt.Errorf("no drain has ended on %s", recipient.home), err)
		}
		return nil
	}); err != nil {
		return err
	}
	r.history.update(func(h *history) { h.Devices[recipient.devices[1].name].IsAsleep = false })
	r.startDevices()
	return nil
}

// waitForAllChecks reads the final state until it passes with idle relays. Waiting
// cannot hide a violation: nothing is ever removed from a mailbox or the history.
func (r *run) waitForAllChecks() error {
	return waitUntil(func() error {
		time.Sleep(time.Second)
		var failures failureList
		failures.add(r.checkIdle())
		forEachParallel(r.listDevices(), func(d *device) { failures.add(d.readFinalState(r.ctx)) })
		failures.add(r.readFinalMailboxes(append(listMailboxes(), listBacklogMailboxes()...)))
		return errors.Join(r.verifyServedClaims(), failures.join(), r.history.check(allChecks...))
	})
}

// exchangeFinalMail replays old lists once all contacts have the new ones. Then
// every user writes to the next, so that a passing check has seen the replays fetched.
func (r *run) exchangeFinalMail() error {
	for _, u := range r.users {
		u.exportCard(r.ctx)
	}
	if err := r.replayUpdates(r.random, r.users); err != nil {
		return err
	}
	r.history.update(func(h *history) { h.HasReplayed = true })
	chatUsers := r.listChatUsers()
	forEachParallel(chatUsers, func(u *user) {
		r.sendChat(u.devices[0], u, chatUsers[(slices.Index(chatUsers, u)+1)%len(chatUsers)], "")
	})
	return r.waitForAllChecks()
}
