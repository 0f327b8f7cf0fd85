//go:build linux

package blackbox

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// forgedDomainPrefix starts the domains of forged lists.
	forgedDomainPrefix = "wrong"
	// burstWindow is 10 minutes of protocol time.
	burstWindow = 10 * time.Minute / timeScale
	chunkSize   = 200
	// toleratedOutage is the longest outage that must cause no second set.
	toleratedOutage = 3 * time.Minute / timeScale
)

// verdict is the result of all checks of one history.
type verdict struct {
	// counts has the number of cases per check, and per documented exception.
	counts     map[string]int
	violations map[string][]string
}

// expect counts one case of a check, and records a violation unless isMet.
func (v *verdict) expect(check string, isMet bool, format string, arguments ...any) {
	if v.counts[check]++; !isMet {
		v.violations[check] = append(v.violations[check], fmt.Sprintf(format, arguments...))
	}
}

// formatViolations returns the first few violations of each check, or "" for none.
func (v *verdict) formatViolations() (text string) {
	for _, check := range slices.Sorted(maps.Keys(v.violations)) {
		cases := v.violations[check]
		text += fmt.Sprintf("\n%s: %d violations\n  %s", check, len(cases), strings.Join(cases[:min(len(cases), 6)], "\n  "))
	}
	return text
}

func (h *history) judge(checks ...func(*history, *verdict)) *verdict {
	result := &verdict{counts: map[string]int{}, violations: map[string][]string{}}
	h.update(func(h *history) {
		for _, check := range checks {
			check(h, result)
		}
	})
	return result
}

// check returns the violations of checks as an error.
func (h *history) check(checks ...func(*history, *verdict)) error {
	if text := h.judge(checks...).formatViolations(); text != "" {
		return errors.New(text)
	}
	return nil
}

var allChecks = []func(*history, *verdict){
	checkProcesses, checkDelivery, checkMailboxReads, checkRecords,
	checkConvergence, checkReach, checkOfflineReach, checkNoRegression, checkChat, checkDrainOrders, checkBudget, checkPrivacy,
	checkHandovers, checkDamage, checkStatus,
}

func checkProcesses(h *history, v *verdict) {
	v.expect("no process fails", len(h.FailedProcesses) == 0, "see %v", h.FailedProcesses)
	for domain, defect := range h.StoreDefects {
		v.expect("a store is consistent", defect == "", "%s: %s", domain, defect)
	}
}

func checkHandovers(h *history, v *verdict) {
	for _, handover := range h.Handovers {
		v.expect("another node takes over", !handover.End.IsZero(), "%+v", handover)
	}
}

// checkDamage allows a one-node relay to lose only what it has reported as damaged.
func checkDamage(h *history, v *verdict) {
	for _, outcome := range h.Damages {
		copyCounts, labels := map[string]int{}, map[uint32]string{}
		for _, message := range outcome.Before.Messages {
			labels[message.UID] = message.Label
		}
		for _, message := range outcome.After.Messages {
			copyCounts[message.Label]++
			isNew := message.UID > outcome.Before.getHighestUID()
			v.expect("damage: no UID is reused", outcome.After.UIDValidity != outcome.Before.UIDValidity || isNew || labels[message.UID] == message.Label,
				"after %s and remedy %s, UID %d is %q instead of %q", outcome.Damage, outcome.Remedy, message.UID, message.Label, labels[message.UID])
		}
		for index, label := range outcome.Accepted {
			isOwed := !outcome.IsReported || index == len(outcome.Accepted)-1 || outcome.Remedy == "restore" && index < outcome.BackedUpCount
			v.expect("damage: nothing is lost silently", copyCounts[label] == 1 || copyCounts[label] == 0 && !isOwed,
				"after %s and remedy %s, %q has %d copies", outcome.Damage, outcome.Remedy, label, copyCounts[label])
		}
		v.expect("damage: status reports what a backup finds", outcome.IsReported || !outcome.IsBackupRefused, "after %s", outcome.Damage)
	}
}

func checkStatus(h *history, v *verdict) {
	for _, claim := range h.ServedClaims {
		v.expect("status: served is true", claim.StoredVersion >= claim.ClaimedVersion, "%+v", claim)
	}
}

// checkDelivery compares each mailbox with what relays accepted for it and for
// the addresses that drain to it. Cancelled and replaced payloads are unexpected.
func checkDelivery(h *history, v *verdict) {
	expected := map[string]map[storedMail]bool{}
	for _, mail := range h.Mail {
		for _, recipient := range mail.Recipients {
			key := storedMail{Label: mail.Label}
			if mail.IsUpdate {
				key.KeyOwner = recipient
			}
			for address := recipient; address != "" && !expected[address][key]; address = h.Forwards[address] {
				if expected[address] == nil {
					expected[address] = map[storedMail]bool{}
				}
				expected[address][key] = true
			}
		}
	}
	for address, messages := range expected {
		copyCounts := map[storedMail]int{}
		for _, message := range h.FinalMailboxes[address].Messages {
			message.UID = 0
			copyCounts[message]++
			v.expect("only accepted mail is stored", messages[message], "%s has %+v", address, message)
		}
		for message := range messages {
			check := "accepted mail is stored once"
			if message.KeyOwner != "" {
				check = "a released update is stored once"
			}
			if isInLoop := h.Forwards[h.Forwards[address]] == address; isInLoop && message.KeyOwner != "" && copyCounts[message] == 2 {
				v.counts["exception: an update went around a forwarding loop once"]++
				continue
			}
			v.expect(check, copyCounts[message] == 1, "%s has %d copies of %+v", address, copyCounts[message], message)
		}
	}
}

// checkMailboxReads compares each read under faults with the final mailbox.
func checkMailboxReads(h *history, v *verdict) {
	localMail := map[string]acceptedMail{}
	for _, mail := range h.Mail {
		for _, recipient := range mail.Recipients {
			if getDomain(recipient) == mail.Domain {
				localMail[recipient+mail.Label] = mail
			}
		}
	}
	for _, read := range h.MailboxReads {
		final := h.FinalMailboxes[read.Address]
		var inRange, missed []storedMail
		for _, message := range final.Messages {
			if message.UID > read.getHighestUID() {
				if mail, isLocal := localMail[read.Address+message.Label]; isLocal && mail.AcceptedAt.Before(read.StartedAt) {
					missed = append(missed, message)
				}
			} else if message.UID > read.AfterUID {
				inRange = append(inRange, message)
			}
		}
		v.expect("UIDs are stable", read.UIDValidity == final.UIDValidity && slices.Equal(read.Messages, inRange),
			"%s served %v above UID %d, and later %v", read.Address, read.Messages, read.AfterUID, inRange)
		v.expect("a mailbox read is not stale", len(missed) == 0, "%s lacked %v at %v", read.Address, missed, read.StartedAt)
	}
}

// checkRecords checks linearizability. Sequence numbers are unique and only grow,
// so they give the only possible order of the writes.
func checkRecords(h *history, v *verdict) {
	type version struct {
		relay    string
		sequence uint64
	}
	writes, successors := map[version]recordOperation{}, map[version]uint64{}
	for _, operation := range h.RecordOperations {
		if operation.Written != 0 {
			writes[version{operation.Relay, operation.Written}] = operation
		}
	}
	answered := slices.DeleteFunc(slices.Clone(h.RecordOperations), func(operation recordOperation) bool { return operation.End.IsZero() })
	for _, operation := range answered {
		isLinearizable := operation.Written == 0 || operation.Observed != operation.IfSequence
		if operation.Observed != 0 {
			write, exists := writes[version{operation.Relay, operation.Observed}]
			replaced := version{operation.Relay, write.IfSequence}
			if successors[replaced] == 0 {
				successors[replaced] = write.Written
			}
			isLinearizable = isLinearizable && exists && write.Start.Before(operation.End) &&
				(write.End.IsZero() || write.Observed == write.Written) && successors[replaced] == write.Written
		}
		isLinearizable = isLinearizable && !slices.ContainsFunc(answered, func(earlier recordOperation) bool {
			return earlier.Observed > operation.Observed && earlier.Relay == operation.Relay && earlier.End.Before(operation.Start)
		})
		v.expect("records are linearizable", isLinearizable, "%+v", operation)
	}
}

// getFinalList returns the newest list on any of the user's devices.
func (h *history) getFinalList(fingerprint string) (list relayList) {
	for _, device := range h.Devices {
		if device.User == fingerprint && device.List.Version > list.Version {
			list = device.List
		}
	}
	return list
}

func (u *userHistory) getSavedVersion() (version uint32) {
	for _, saved := range u.Changes {
		version = max(version, saved.Saved.Version)
	}
	return version
}

// isCurrent allows a lower version than the final one, because replacing a record relay is not announced.
func (h *history) isCurrent(fingerprint string, list relayList) bool {
	return list.Version >= h.Users[fingerprint].getSavedVersion() && slices.Equal(list.Addresses, h.getFinalList(fingerprint).Addresses)
}

func checkConvergence(h *history, v *verdict) {
	for name, device := range h.Devices {
		v.expect("devices converge", device.IsAsleep || h.isCurrent(device.User, device.List), "%s has %v, a sibling %v", name, device.List, h.getFinalList(device.User))
	}
}

// groupUpdates returns the updates by user and observer.
func (h *history) groupUpdates() map[[2]string][]observedUpdate {
	groups := map[[2]string][]observedUpdate{}
	for _, update := range h.Updates {
		key := [2]string{update.User, update.Observer}
		groups[key] = append(groups[key], update)
	}
	return groups
}

func (u *userHistory) isAnnouncing() bool { return u.HasContacts && u.getSavedVersion() > 0 }

func checkReach(h *history, v *verdict) {
	updates := h.groupUpdates()
	for fingerprint, user := range h.Users {
		for observer, isEligible := range h.Observers {
			received := updates[[2]string{fingerprint, observer}]
			if !isEligible {
				v.expect("an ineligible contact gets nothing", len(received) == 0, "%s got an update of %s", observer, user.Name)
			} else if user.isAnnouncing() {
				isReached := slices.ContainsFunc(received, func(update observedUpdate) bool { return h.isCurrent(fingerprint, update.List) })
				v.expect("reach: in the mailbox", isReached, "%s lacks the list of %s, and has %d other updates", observer, user.Name, len(received))
			}
		}
		for name, device := range h.Devices {
			owner, stored := h.Users[device.User], device.Contacts[fingerprint]
			if owner != user && owner.HasContacts && (user.HasContacts || h.HasReplayed) {
				v.expect("reach: applied", h.isCurrent(fingerprint, stored), "%s has %v for %s, expected %v", name, stored, user.Name, h.getFinalList(fingerprint))
			}
		}
	}
}

// checkOfflineReach checks that a queued change needs no device.
func checkOfflineReach(h *history, v *verdict) {
	updates := h.groupUpdates()
	for fingerprint, user := range h.Users {
		for observer, isEligible := range h.Observers {
			if isEligible && !user.ReturnedAt.IsZero() && user.isAnnouncing() {
				v.expect("reach: with all devices off", slices.ContainsFunc(updates[[2]string{fingerprint, observer}], func(update observedUpdate) bool {
					return update.List.Version >= user.getSavedVersion() && update.FetchedAt.Before(user.ReturnedAt)
				}), "%s lacked the list of %s", observer, user.Name)
			}
		}
	}
}

func checkNoRegression(h *history, v *verdict) {
	for name, device := range h.Devices {
		earlierReads := map[string][]contactRead{}
		for _, read := range device.ContactReads {
			isRegression := slices.ContainsFunc(earlierReads[read.Contact], func(earlier contactRead) bool {
				return (earlier.End.Before(read.Start) || earlier.Start.Equal(read.Start)) && (earlier.List.Version > read.List.Version ||
					earlier.List.Version == read.List.Version && !slices.Equal(earlier.List.Addresses, read.List.Addresses))
			})
			isForged := strings.Contains(strings.Join(read.List.Addresses, ","), "@"+forgedDomainPrefix)
			v.expect("no regression", !isRegression && !isForged, "%s has %v for %s", name, read.List, h.Users[read.Contact].Name)
			earlierReads[read.Contact] = append(earlierReads[read.Contact], read)
		}
	}
}

// checkChat is the drain promise: most recipients move while they are written to. All
// devices return, so no loss of a relay or its disk exempts a message.
func checkChat(h *history, v *verdict) {
	for name, device := range h.Devices {
		copyCounts := map[string]int{}
		for _, text := range device.Inbox {
			copyCounts[text]++
		}
		for _, chat := range h.Chat {
			if count := copyCounts[chat.Text]; chat.To == device.User && (count > 0 || chat.IsSaved) {
				v.expect("drain: once per device", count == 1, "%s has %d copies of %q (reported as failed: %t)", name, count, chat.Text, chat.IsReportedFailed)
			}
		}
	}
}

func checkDrainOrders(h *history, v *verdict) {
	for _, order := range h.DrainOrders {
		v.expect("drain: starts with all devices off", slices.Contains(order.Inbox, order.Text), "%q is not among %q", order.Text, order.Inbox)
	}
}

// findSecondSetCause returns a documented cause for a second set that the history supports, or "".
func (h *history) findSecondSetCause(user *userHistory) string {
	first := slices.MinFunc(user.Changes, func(a, b change) int { return a.Start.Compare(b.Start) }).Start
	last := slices.MaxFunc(user.Changes, func(a, b change) int { return a.End.Compare(b.End) }).End
	if len(user.Changes) > 1 && last.Sub(first) > burstWindow {
		return "the changes were not queued within 10 minutes"
	}
	return h.findOutageCause(user)
}

// findOutageCause returns a documented outage after which a failover can repeat a set of user, or "".
func (h *history) findOutageCause(user *userHistory) string {
	failedRecordRelays := map[string]bool{}
	for _, outage := range h.Faults {
		endsAfterAChange := slices.ContainsFunc(user.Changes, func(c change) bool { return outage.End.After(c.Start) })
		isLong := endsAfterAChange && outage.End.Sub(outage.Start) > toleratedOutage
		isLoss := outage.Domain == deadDomain || outage.Domain == diskLossDomain
		if (isLong || isLoss) && slices.Contains(user.Domains, outage.Domain) {
			return "a relay of the user lost its data, or was cut off for over 3 minutes"
		}
		if (isLong || isLoss) && slices.Contains(user.RecordRelays, outage.Domain) {
			failedRecordRelays[outage.Domain] = true
		}
	}
	if len(failedRecordRelays) > 1 {
		return "two record relays failed"
	}
	return ""
}

// checkBudget tells sets apart by their session keys. After a documented outage, a set may arrive again
// with another key packet, which only a device that fails over makes. A holder and its standby have the same.
func checkBudget(h *history, v *verdict) {
	updateCounts, copyCounts := map[string]int{}, map[[3]string]int{}
	for key, received := range h.groupUpdates() {
		updateCounts[key[0]] = max(updateCounts[key[0]], len(received))
		user := h.Users[key[0]]
		mayRepeatSet := user != nil && h.findOutageCause(user) != ""
		for _, update := range received {
			copyCounts[[3]string{key[0], key[1], "key packet " + update.KeyPacket}]++
			if !mayRepeatSet {
				copyCounts[[3]string{key[0], key[1], "session key " + update.SessionKey}]++
			}
		}
	}
	for key, count := range copyCounts {
		if user := h.Users[key[0]]; user != nil && !slices.Contains(user.Domains, diskLossDomain) {
			v.expect("budget: a set arrives once", count == 1, "%s got one set of %s %d times, with the %s", key[1], user.Name, count, key[2])
		}
	}
	for fingerprint, user := range h.Users {
		if !user.isAnnouncing() {
			continue
		}
		switch cause := h.findSecondSetCause(user); {
		case cause == "":
			v.expect("budget: one set", updateCounts[fingerprint] <= 1, "%s sent %d sets for %+v", user.Name, updateCounts[fingerprint], user.Changes)
		case updateCounts[fingerprint] > 1:
			v.counts["exception: second set, "+cause]++
		default:
			v.counts["one set, although "+cause]++
		}
	}
	contactCount := len(h.Observers) + len(h.Users)
	for name, device := range h.Devices {
		v.expect("budget: chunks", device.ChunkCount <= (contactCount+chunkSize-1)/chunkSize, "%s reports %d chunks", name, device.ChunkCount)
	}
}

func checkPrivacy(h *history, v *verdict) {
	recipients := map[string]string{}
	for _, update := range h.Updates {
		v.expect("an update is valid", update.Defect == "" && h.Users[update.User] != nil, "%+v", update)
		namesOther := slices.ContainsFunc(update.NamedObservers, func(address string) bool { return address != update.Observer })
		sharesID := recipients[update.MessageID] != "" && recipients[update.MessageID] != update.Observer
		recipients[update.MessageID] = update.Observer
		v.expect("privacy", update.KeyPacketCount == 1 && !update.HasKeyID && !update.HasGossip && !namesOther && !sharesID, "%+v", update)
	}
}
