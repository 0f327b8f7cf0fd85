//go:build linux

package blackbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/client/store/storetest"
)

var (
	changeCrashPoints = []string{
		"client.move.after-sign-up", "client.move.after-save", "client.record.after-exchange", "client.announce.before-upload",
		"client.announce.after-upload", "client.announce.before-amend", "client.announce.after-amend", "client.drain.before-request",
		"client.drain.after-request", "client.move.after-publish", "client.locator.before-write",
	}
	sendCrashPoints = []string{"client.send.after-queue", "client.send.after-submit"}
	runCrashPoints  = []string{"client.fetch.before-store", "client.fetch.after-store", "client.fetch.after-acknowledge", "client.lookup.after-merge"}
)

// userPlan is the role of a user in a run.
type userPlan struct {
	name, home  string
	deviceCount int
	// targets has the relay of each change.
	targets []string
	// delay is the time from the start of the load to the first change.
	delay time.Duration
	// onlyAdds keeps the first address.
	onlyAdds bool
	// removesAll ends the burst with each device removing another address, at the same instant.
	removesAll bool
	// goesOffline turns all devices off once the last change is queued.
	goesOffline bool
	// hasSleepingDevice adds a device that stays off until the faults have ended.
	hasSleepingDevice bool
	hasNoContacts     bool
}

type user struct {
	userPlan
	fingerprint string
	// devices has the sleeping device last.
	devices                []*device
	firstCard, currentCard []byte
}

type device struct {
	daemon
	name, directory string
	// options has the global flags of the device's commands.
	options []string
}

func (n *localNetwork) newDevice(owner *user) *device {
	d := &device{name: fmt.Sprintf("%s.%d", owner.name, len(owner.devices))}
	d.directory = filepath.Join(n.directory, "devices", d.name)
	d.options = []string{"--profile", d.directory, "--network", n.getViewPath(clientParty)}
	d.history, d.logPath, d.arguments = n.history, d.directory+".log", append([]string{"run", "--json"}, d.options...)
	d.onLine = func(line []byte, startedAt time.Time) {
		var event struct{ Contact listedContact }
		if json.Unmarshal(line, &event) == nil && event.Contact.Fingerprint != "" {
			d.recordContacts([]listedContact{event.Contact}, startedAt)
		}
	}
	owner.devices = append(owner.devices, d)
	return d
}

func (d *device) runCommand(ctx context.Context, crashPoint string, result any, arguments ...string) error {
	return runCommand(ctx, crashPoint, result, slices.Concat(arguments, d.options)...)
}

type listedContact struct {
	Fingerprint string
	relayList
}

func (d *device) recordContacts(contacts []listedContact, start time.Time) {
	d.history.update(func(h *history) {
		record := h.Devices[d.name]
		for _, contact := range contacts {
			if fingerprint := strings.ToUpper(contact.Fingerprint); h.Users[fingerprint] != nil {
				record.ContactReads = append(record.ContactReads, contactRead{fingerprint, contact.relayList, interval{start, time.Now()}})
				record.Contacts[fingerprint] = contact.relayList
			}
		}
	})
}

func (d *device) readContacts(ctx context.Context) error {
	var contacts []listedContact
	start := time.Now()
	err := d.runCommand(ctx, "", &contacts, "contact", "list")
	d.recordContacts(contacts, start)
	return err
}

// createUsers makes every user a contact of all others, and of all observers.
func (n *localNetwork) createUsers(plans []userPlan, observers []*observer) ([]*user, error) {
	options := client.Options{Network: must(client.LoadNetwork(n.getViewPath(clientParty)))}
	var users []*user
	var profiles sync.Map
	var failures failureList
	for _, plan := range plans {
		users = append(users, &user{userPlan: plan})
	}
	forEachParallel(users, func(u *user) {
		directory := n.newDevice(u).directory
		failures.add(waitUntil(func() error {
			profile, err := client.Create(n.ctx, directory, u.home, options)
			if err == nil {
				profiles.Store(u, profile)
				u.fingerprint, u.firstCard = strings.ToUpper(profile.Fingerprint().String()), must(profile.ExportContact())
			}
			return err
		}))
	})
	if err := failures.join(); err != nil {
		return nil, err
	}
	var observerCards string
	for index, contact := range observers {
		observerCards += contact.formatVCard(time.Now().AddDate(0, 0, -10*index))
		n.history.Observers[contact.address] = index != staleObserverIndex && index != blockedObserverIndex
	}
	forEachParallel(users, func(u *user) {
		stored, _ := profiles.Load(u)
		profile, cards := stored.(*client.Client), observerCards
		for _, other := range users {
			if other != u {
				cards += string(other.firstCard)
			}
		}
		if !u.hasNoContacts {
			mustSucceed(errors.Join(must(profile.ImportContacts(strings.NewReader(cards))).Rejected...))
			mustSucceed(profile.Block(must(profile.FindContact(observers[blockedObserverIndex].address)).Fingerprint))
			stale := must(profile.FindContact(observers[staleObserverIndex].address))
			mustSucceed(storetest.BackdateImport(u.devices[0].directory, stale.Fingerprint, time.Now().AddDate(-3, -1, 0)))
		}
		failures.add(n.linkDevices(u, profile, options))
		mustSucceed(profile.Close())
	})
	for _, u := range users {
		n.history.Users[u.fingerprint] = &userHistory{Name: u.name, Domains: append([]string{u.home}, u.targets...), HasContacts: !u.hasNoContacts}
		for _, d := range u.devices {
			n.history.Devices[d.name] = &deviceHistory{User: u.fingerprint, Contacts: map[string]relayList{}}
		}
	}
	return users, failures.join()
}

func (n *localNetwork) linkDevices(u *user, first *client.Client, options client.Options) error {
	for len(u.devices) < u.deviceCount || u.hasSleepingDevice && len(u.devices) == u.deviceCount {
		d := n.newDevice(u)
		if err := first.ExportDevice(n.ctx, d.directory+".link"); err != nil {
			return err
		}
		linkFile := strings.NewReader(string(must(os.ReadFile(d.directory + ".link"))))
		profile := must(client.ImportDevice(n.ctx, d.directory, linkFile, d.name, options))
		if err := errors.Join(waitUntil(func() error { return profile.Sync(n.ctx) }), profile.Close()); err != nil {
			return err
		}
	}
	return waitUntil(func() error { return first.Sync(n.ctx) })
}

// changeRelays makes the user's changes, each on a random device, at the same
// instant or one after another.
func (n *localNetwork) changeRelays(random *rand.Rand, u *user) error {
	time.Sleep(u.delay)
	var changes sync.WaitGroup
	var failures failureList
	for _, target := range u.targets {
		d, arguments := u.devices[random.IntN(u.deviceCount)], []string{"move", target}
		if random.IntN(5) == 0 {
			arguments = []string{"move", "--no-forward", target}
		}
		if u.onlyAdds || random.IntN(4) == 0 && u.home != deadDomain && u.home != target {
			arguments = []string{"address", "add", target}
		}
		crashPoint := ""
		if random.IntN(2) == 0 {
			crashPoint = pickOne(random, changeCrashPoints)
		}
		changes.Go(func() { failures.add(n.makeChange(u, d, crashPoint, arguments)) })
		if pause := pickDuration(random, time.Second); random.IntN(2) == 0 {
			changes.Wait()
			time.Sleep(pause)
		}
	}
	changes.Wait()
	if u.removesAll {
		failures.add(n.removeAllAddresses(u))
	}
	if u.goesOffline {
		forEachParallel(u.devices, (*device).kill)
	}
	return failures.join()
}

// makeChange repeats a change until it is saved, and then syncs until it is queued.
// After a crash it only syncs, if the status shows that the change was saved. It gives
// up on a relay that may have died.
func (n *localNetwork) makeChange(u *user, d *device, crashPoint string, arguments []string) error {
	entry := change{Device: d.name, Command: strings.Join(arguments, " ") + " " + crashPoint, interval: interval{Start: time.Now()}}
	target := arguments[len(arguments)-1]
	var result struct {
		relayList
		State string
	}
	err := waitUntil(func() error {
		err := d.runCommand(n.ctx, crashPoint, &result, arguments...)
		if err == nil {
			return nil
		}
		hasCrashed := strings.Contains(err.Error(), "killed")
		if hasCrashed {
			n.history.addFault("device: crash during a change", "", time.Now())
		}
		crashPoint, entry.Error = "", err.Error()
		isOnTarget := func(address string) bool { return getDomain(address) == target }
		if d.runCommand(n.ctx, "", &result, "status") == nil && result.State != "unchanged" && slices.ContainsFunc(result.Addresses, isOnTarget) ||
			!hasCrashed && !slices.Contains(durableDomains, target) {
			return nil
		}
		return err
	})
	if result.State != "unchanged" {
		entry.Saved = relayList{slices.Clone(result.Addresses), result.Version}
	}
	if err == nil {
		err = waitUntil(func() error {
			if result.State != "saved" {
				return nil
			}
			syncErr := d.runCommand(n.ctx, "", nil, "sync")
			return errors.Join(fmt.Errorf("%s: the change is not queued", d.name), syncErr, d.runCommand(n.ctx, "", &result, "status"))
		})
	}
	entry.End = time.Now()
	n.history.update(func(h *history) { h.Users[u.fingerprint].Changes = append(h.Users[u.fingerprint].Changes, entry) })
	return err
}

// removeAllAddresses needs two devices and two addresses. A device that has seen its
// sibling's removal refuses its own. Otherwise the merge has to keep one address.
func (n *localNetwork) removeAllAddresses(u *user) error {
	var list relayList
	for _, d := range u.devices {
		if err := waitUntil(func() error {
			if err := d.runCommand(n.ctx, "", &list, "status"); err != nil || len(list.Addresses) < 2 {
				return errors.Join(fmt.Errorf("%s has only %v", d.name, list), err)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	forEachParallel([]int{0, 1}, func(index int) {
		d := u.devices[index]
		entry := change{Device: d.name, Command: "address remove", interval: interval{Start: time.Now()}}
		if d.runCommand(n.ctx, "", &entry.Saved, "address", "remove", list.Addresses[index]) == nil {
			entry.End = time.Now()
			n.history.update(func(h *history) { h.Users[u.fingerprint].Changes = append(h.Users[u.fingerprint].Changes, entry) })
		}
	})
	return nil
}

func (u *user) exportCard(ctx context.Context) {
	u.currentCard = must(newCommand(ctx, "", slices.Concat([]string{"contact", "export"}, u.devices[0].options)...).Output())
}

func (n *localNetwork) sendChat(d *device, from, to *user, crashPoint string) (text string) {
	entry := sentChat{Device: d.name, From: from.fingerprint, To: to.fingerprint, StartedAt: time.Now()}
	entry.Text = fmt.Sprintf("%s to %s at %s", d.name, to.name, entry.StartedAt.Format("15:04:05.000000000"))
	entry.IsSaved = d.runCommand(n.ctx, crashPoint, nil, "send", to.fingerprint, entry.Text) == nil
	n.history.update(func(h *history) { h.Chat = append(h.Chat, entry) })
	return entry.Text
}

// useDevice chats with partners, and injects faults into the device, until ctx ends.
// Chat carries the sender's list, so only a few partners get any.
func (n *localNetwork) useDevice(ctx context.Context, random *rand.Rand, u *user, d *device, partners []*user) error {
	for sleepUnlessDone(ctx, pickDuration(random, 2*time.Second)) {
		start, partner, duration := time.Now(), pickOne(random, partners), pickDuration(random, 2*time.Second)
		switch random.IntN(14) {
		case 0:
			d.kill()
			time.Sleep(duration)
			d.start("")
			n.history.addFault("device: kill", "", start)
		case 1:
			d.sendSignal(syscall.SIGSTOP)
			time.Sleep(duration)
			d.sendSignal(syscall.SIGCONT)
			n.history.addFault("device: pause", "", start)
		case 2:
			d.crashAt(pickOne(random, runCrashPoints), duration)
			n.history.addFault("device: crash point", "", start)
		case 3:
			n.sendChat(d, u, partner, pickOne(random, sendCrashPoints))
		case 4:
			if err := d.readContacts(n.ctx); err != nil {
				return err
			}
		case 5:
			path := d.directory + ".vcf"
			mustSucceed(os.WriteFile(path, partner.firstCard, 0o600))
			if err := d.runCommand(n.ctx, "", nil, "contact", "import", path); err != nil {
				return err
			}
			n.history.addFault("device: old vCard", "", start)
		default:
			n.sendChat(d, u, partner, "")
		}
	}
	return nil
}

// verifyServedClaims fetches all updates. If a device has reported the state "served" before,
// the contacts on the fault-free relays must have its list.
func (r *run) verifyServedClaims() error {
	claimedVersions := map[*user]uint32{}
	for _, u := range r.listChatUsers() {
		var status struct{ State string }
		// With one change, the claim cannot be about an earlier version.
		if len(u.targets) == 1 && !u.removesAll && !u.goesOffline && u.devices[0].runCommand(r.ctx, "", &status, "status") == nil && status.State == "served" {
			claimedVersions[u] = r.history.Users[u.fingerprint].getSavedVersion()
		}
	}
	if err := r.fetchUpdates(); err != nil {
		return err
	}
	r.history.update(func(h *history) {
		updates := h.groupUpdates()
		for u, version := range claimedVersions {
			for address, isEligible := range h.Observers {
				claim := servedClaim{Device: u.devices[0].name, Observer: address, ClaimedVersion: version}
				for _, update := range updates[[2]string{u.fingerprint, address}] {
					claim.StoredVersion = max(claim.StoredVersion, update.List.Version)
				}
				if isEligible && slices.Contains(faultFreeDomains, getDomain(address)) {
					h.ServedClaims = append(h.ServedClaims, claim)
				}
			}
		}
	})
	return nil
}

// replayUpdates sends every user the first and a forged certificate of some others.
// It also sends the new certificate of a user without contacts, which proves that
// devices process these updates.
func (n *localNetwork) replayUpdates(random *rand.Rand, users []*user) error {
	sender := submitter{network: n, address: "replayer@" + faultFreeDomains[0]}
	for _, recipient := range users {
		recipientCertificate := extractCertificate(recipient.currentCard)
		_, list, err := verifyRelayList(recipientCertificate)
		mustSucceed(err)
		for _, subject := range users {
			if !subject.hasNoContacts && random.IntN(4) > 0 {
				continue
			}
			first := extractCertificate(subject.firstCard)
			certificates := [][]byte{first, forgeCertificate(first)}
			if subject.hasNoContacts {
				certificates = slices.Insert(certificates, 0, extractCertificate(subject.currentCard))
			}
			for _, certificate := range certificates {
				mail := buildUpdate(sender.address, fmt.Sprint("replay", random.Uint64()), certificate, recipientCertificate)
				if err := waitUntil(func() error { return sender.submit(list.Addresses, mail) }); err != nil {
					return err
				}
				n.history.addFault("replayed or forged update", "", time.Now())
			}
		}
	}
	return nil
}

// readFinalState records the device's list, contacts and messages.
func (d *device) readFinalState(ctx context.Context) error {
	var status struct {
		relayList
		ChunkCount   int      `json:"chunk_count"`
		RecordRelays []string `json:"record_relays"`
	}
	var messages []struct {
		Text, State string
		Outgoing    bool
	}
	if err := errors.Join(d.runCommand(ctx, "", &status, "status"), d.runCommand(ctx, "", &messages, "history"), d.readContacts(ctx)); err != nil {
		return err
	}
	d.history.update(func(h *history) {
		record, failedTexts := h.Devices[d.name], map[string]bool{}
		record.List, record.ChunkCount, record.Inbox = status.relayList, status.ChunkCount, nil
		owner := h.Users[record.User]
		owner.RecordRelays = slices.Compact(slices.Sorted(slices.Values(append(owner.RecordRelays, status.RecordRelays...))))
		for _, message := range messages {
			if failedTexts[message.Text] = message.State == "failed"; !message.Outgoing {
				record.Inbox = append(record.Inbox, message.Text)
			}
		}
		for index, chat := range h.Chat {
			if chat.Device == d.name {
				h.Chat[index].IsReportedFailed = failedTexts[chat.Text]
			}
		}
	})
	return nil
}
