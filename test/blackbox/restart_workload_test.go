//go:build linux

package blackbox

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// This file has the phases in which a relay restarts without its caches or without
// some of its accounts.

const (
	// A relay preloads its mailbox and drain states after 2,048 cache misses of each.
	// The early mailboxes cause those, so that the late ones get preloaded states.
	earlyMailboxCount, lateMailboxCount = 2200, 400
	lostAccountCount                    = 32
)

func formatAddresses(prefix, domain string, count int) (addresses []string) {
	for index := range count {
		addresses = append(addresses, fmt.Sprintf("%s%d@%s", prefix, index, domain))
	}
	return addresses
}

func (n *localNetwork) createAccounts(addresses []string) error {
	var failures failureList
	forEachParallel(addresses, func(address string) { failures.add(n.createAccount(address)) })
	return failures.join()
}

// announceInChunks releases one upload on domain for each chunk of recipients. name must be unique.
func (n *localNetwork) announceInChunks(domain, name string, recipients []string) error {
	for index, chunk := range slices.Collect(slices.Chunk(recipients, chunkSize)) {
		label := fmt.Sprintf("%s-%d", name, index)
		if err := n.releaseUpdate(label, domain, label, chunk); err != nil {
			return err
		}
		n.history.update(func(h *history) {
			h.Mail = append(h.Mail, acceptedMail{Label: label, Recipients: chunk, IsUpdate: true})
		})
	}
	return nil
}

// waitForDelivery reads the mailboxes of addresses until checkDelivery passes with idle relays.
func (n *localNetwork) waitForDelivery(addresses []string) error {
	return waitUntil(func() error {
		// A forward can pass between the reads of two relays, so one idle round proves nothing.
		if err := errors.Join(n.checkIdle(), n.checkIdle()); err != nil {
			return err
		}
		return errors.Join(n.readFinalMailboxes(addresses), n.history.check(checkDelivery, checkProcesses))
	})
}

// restartLeader injects a fault after which the node that serves domain has empty caches.
func (r *run) restartLeader(domain string) error {
	leader, err := r.waitUntilRedundant(domain)
	if err != nil {
		return err
	}
	kind, start := pickOne(r.random, []string{"kill", "terminate"}), time.Now()
	r.injectFault(kind, leader, r.random)
	_, err = r.waitUntilRedundant(domain)
	r.history.addFault(kind+", between two phases", domain, start)
	return err
}

// deliverAfterRestarts sends three rounds of updates to mailboxes that hold mail and drain.
// A wrong preloaded state would reuse a UID, or drop or misdirect a forward.
func (r *run) deliverAfterRestarts() error {
	domain, holderDomain := pickOne(r.random, faultyDomains), faultFreeDomains[1]
	owners, targets := formatAddresses("cold", domain, earlyMailboxCount+lateMailboxCount), formatAddresses("copy", faultFreeDomains[2], chunkSize)
	r.random.Shuffle(len(owners), func(a, b int) { owners[a], owners[b] = owners[b], owners[a] })
	early, late := owners[:earlyMailboxCount], owners[earlyMailboxCount:]
	var failures failureList
	startDrains := func(first, end int) {
		forEachParallel(owners[first:end], func(owner string) {
			failures.add(r.startDrain(owner, targets[slices.Index(owners, owner)%len(targets)]))
		})
	}
	// Half of the late mailboxes drain from the start, a quarter from round 1, and the others never.
	initialDrainCount := earlyMailboxCount + lateMailboxCount/2
	failures.add(r.createAccounts(slices.Concat(targets, owners[initialDrainCount:])))
	startDrains(0, initialDrainCount)
	failures.add(r.announceInChunks(holderDomain, "round0", owners))
	for round := 1; round <= 2 && failures.join() == nil; round++ {
		failures.add(r.restartLeader(domain)) // The previous round may still be in flight.
		var drains sync.WaitGroup
		if round == 1 {
			drains.Go(func() { startDrains(initialDrainCount, initialDrainCount+lateMailboxCount/4) })
		}
		failures.add(r.announceInChunks(holderDomain, fmt.Sprint("early", round), early))
		drains.Wait()
		failures.add(waitUntil(r.checkIdle))
		failures.add(r.announceInChunks(holderDomain, fmt.Sprint("late", round), late))
	}
	if err := failures.join(); err != nil {
		return err
	}
	return r.waitForDelivery(slices.Concat(owners, targets))
}

// deliverToLostAccounts sends updates to accounts that their relay has lost with its disk.
// The owners log in 29 days later, after all relays have crashed.
func (r *run) deliverToLostAccounts() error {
	forEachParallel(r.listDevices(), (*device).kill)
	domain, owners := pickOne(r.random, faultyDomains), formatAddresses("lost", diskLossDomain, lostAccountCount)
	if err := r.loseDisk(pickOne(r.random, diskReplacements), func() error { return r.createAccounts(owners) }); err != nil {
		return err
	}
	sender, upload := r.newMover("lost", domain), buildUpload("lost", owners, 0)
	if _, err := sender.putUpload(upload); err != nil {
		return err
	}
	r.history.update(func(h *history) {
		h.Mail = append(h.Mail, acceptedMail{Label: "lost", Recipients: owners, IsUpdate: true})
	})
	if err := sender.waitForDeferrals(len(owners)); err != nil {
		return err
	}
	if err := r.jumpCalendar(29 * day); err != nil {
		return err
	}
	if err := sender.waitForDeferrals(len(owners)); err != nil {
		return err
	}
	// The login to IMAP creates each account again.
	if err := waitUntil(func() error { return r.readFinalMailboxes(owners) }); err != nil {
		return err
	}
	return r.waitForDelivery(owners)
}
