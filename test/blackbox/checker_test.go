//go:build linux

package blackbox

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func atSecond(second int) time.Time { return time.Unix(int64(1000+second), 0) }

func spanSeconds(start, end int) interval { return interval{atSecond(start), atSecond(end)} }

var (
	oldList = relayList{[]string{"a@relay5.test"}, 1}
	newList = relayList{[]string{"a@relay6.test"}, 2}
)

// buildValidHistory has at least one case of every check. User A moves, and B is a contact.
func buildValidHistory() *history {
	h := newHistory()
	const first, second = "first@relay1.test", "second@relay2.test"
	mail, update := storedMail{1, "mail", ""}, storedMail{2, "update", first}
	h.Mail = []acceptedMail{
		{Label: "mail", Recipients: []string{first}, Domain: "relay1.test", AcceptedAt: atSecond(1)},
		{Label: "update", Recipients: []string{first}, IsUpdate: true},
	}
	h.Forwards[first] = second
	h.FinalMailboxes[first] = mailboxRead{Messages: []storedMail{mail, update}}
	h.FinalMailboxes[second] = mailboxRead{Messages: []storedMail{mail, update}}
	h.MailboxReads = []mailboxRead{{Address: first, StartedAt: atSecond(2), Messages: []storedMail{mail}}}
	h.RecordOperations = []recordOperation{
		{interval: spanSeconds(0, 1), Written: 1, Observed: 1},
		{interval: interval{Start: atSecond(2)}, IfSequence: 1, Written: 2},
		{interval: spanSeconds(3, 4), Observed: 2},
		{interval: spanSeconds(5, 6), IfSequence: 1, Written: 3, Observed: 2},
	}
	h.Users["A"] = &userHistory{
		Name: "A", Domains: []string{"relay5.test", "relay6.test"}, HasContacts: true, ReturnedAt: atSecond(20),
		Changes: []change{{interval: spanSeconds(0, 1), Saved: oldList}, {interval: spanSeconds(2, 3), Saved: newList}},
	}
	h.Users["B"] = &userHistory{Name: "B", Domains: []string{"relay1.test"}, HasContacts: true}
	h.Devices["a"] = &deviceHistory{User: "A", List: newList, ChunkCount: 1, Inbox: []string{"text"}}
	h.Devices["b"] = &deviceHistory{
		User: "B", Contacts: map[string]relayList{"A": newList},
		ContactReads: []contactRead{{"A", oldList, spanSeconds(0, 1)}, {"A", newList, spanSeconds(2, 3)}, {"A", newList, spanSeconds(4, 5)}},
	}
	h.Chat = []sentChat{{Text: "text", From: "B", To: "A", IsSaved: true, StartedAt: atSecond(5)}}
	h.DrainOrders = []drainOrder{{"text", []string{"text"}}}
	h.StoreDefects["relay1.test"] = ""
	h.Handovers = []fault{{interval: spanSeconds(0, 1)}}
	h.ServedClaims = []servedClaim{{ClaimedVersion: 2, StoredVersion: 2}}
	h.Damages = []damageOutcome{{
		IsReported: true, Remedy: "restore", Accepted: []string{"early", "late", "last"}, BackedUpCount: 1,
		Before: mailboxRead{Messages: []storedMail{{1, "early", ""}, {2, "late", ""}}},
		After:  mailboxRead{Messages: []storedMail{{1, "early", ""}, {3, "last", ""}}},
	}}
	h.Observers = map[string]bool{"one": true, "two": true, "blocked": false}
	for _, address := range []string{"one", "two"} {
		h.Updates = append(h.Updates, observedUpdate{
			Observer: address, User: "A", List: newList, FetchedAt: atSecond(15), SessionKey: "key", KeyPacket: "key", MessageID: address, KeyPacketCount: 1,
		})
	}
	return h
}

func editMailbox(address string, edit func([]storedMail) []storedMail) func(*history) {
	return func(h *history) {
		h.FinalMailboxes[address] = mailboxRead{Messages: edit(h.FinalMailboxes[address].Messages)}
	}
}

func addUpdate(h *history, observer, sessionKey string) {
	update := h.Updates[0]
	update.Observer, update.SessionKey, update.KeyPacket, update.MessageID = observer, sessionKey, sessionKey, "another"
	h.Updates = append(h.Updates, update)
}

// defects maps each check to changes of the valid history that it has to detect.
var defects = map[string][]func(*history){
	"no process fails":                   {func(h *history) { h.FailedProcesses = []string{"relay1.test.log"} }},
	"a store is consistent":              {func(h *history) { h.StoreDefects["relay1.test"] = "blob 3 has no reference" }},
	"drain: starts with all devices off": {func(h *history) { h.DrainOrders[0].Inbox = nil }},
	"another node takes over":            {func(h *history) { h.Handovers[0].End = time.Time{} }},
	"status: served is true":             {func(h *history) { h.ServedClaims[0].StoredVersion = 1 }},
	"damage: no UID is reused":           {func(h *history) { h.Damages[0].After.Messages[1].UID = 2 }},
	"damage: nothing is lost silently": {
		func(h *history) { h.Damages[0].IsReported = false },
		func(h *history) { h.Damages[0].BackedUpCount = 2 },
	},
	"damage: status reports what a backup finds": {func(h *history) { h.Damages[0].IsReported, h.Damages[0].IsBackupRefused = false, true }},
	"accepted mail is stored once": {
		editMailbox("second@relay2.test", func(stored []storedMail) []storedMail { return stored[1:] }),
		editMailbox("first@relay1.test", func(stored []storedMail) []storedMail { return append(stored, stored[0]) }),
	},
	"a released update is stored once": {
		editMailbox("second@relay2.test", func(stored []storedMail) []storedMail { return stored[:1] }),
		editMailbox("first@relay1.test", func(stored []storedMail) []storedMail { return append(stored, stored[1]) }),
	},
	"only accepted mail is stored": {
		func(h *history) { h.Mail = h.Mail[:1] },
		func(h *history) { h.FinalMailboxes["first@relay1.test"].Messages[1].KeyOwner += "another" },
	},
	"UIDs are stable": {
		func(h *history) { h.MailboxReads[0].Messages[0].Label = "rolled back" },
		func(h *history) { h.MailboxReads[0].Messages = h.FinalMailboxes["first@relay1.test"].Messages[1:] },
		func(h *history) { h.MailboxReads[0].UIDValidity++ },
	},
	"a mailbox read is not stale": {func(h *history) { h.MailboxReads[0].Messages = nil }},
	"records are linearizable": {
		func(h *history) { h.RecordOperations[2].Observed = 0 },
		func(h *history) { h.RecordOperations[2].Observed = 3 },
		func(h *history) { h.RecordOperations[3].Observed = 3 },
		func(h *history) { h.RecordOperations[3].IfSequence = 2 },
	},
	"devices converge":                   {func(h *history) { h.Devices["sibling"] = &deviceHistory{User: "A", List: oldList} }},
	"an ineligible contact gets nothing": {func(h *history) { addUpdate(h, "blocked", "key") }},
	"reach: in the mailbox": {
		func(h *history) { h.Updates = h.Updates[1:] },
		func(h *history) { h.Updates[0].List = oldList },
	},
	"reach: applied":              {func(h *history) { h.Devices["b"].Contacts["A"] = oldList }},
	"reach: with all devices off": {func(h *history) { h.Updates[0].FetchedAt = atSecond(21) }},
	"no regression": {
		func(h *history) { h.Devices["b"].ContactReads[2].List = oldList },
		func(h *history) { h.Devices["b"].ContactReads[2].List.Addresses = oldList.Addresses },
		func(h *history) { h.Devices["b"].ContactReads[2].List = relayList{[]string{"a@wrong6.test"}, 3} },
	},
	"drain: once per device": {
		func(h *history) { h.Devices["a"].Inbox = nil },
		func(h *history) { h.Devices["a"].Inbox = []string{"text", "text"} },
		func(h *history) { // The sender has to send it again after the relay's death.
			h.Devices["a"].Inbox, h.Users["A"].Domains[0], h.Faults = nil, deadDomain, []fault{{"dead", deadDomain, spanSeconds(6, 7)}}
		},
	},
	"budget: a set arrives once": {
		func(h *history) { addUpdate(h, "one", "key") },
		func(h *history) { // Another key packet needs an outage.
			addUpdate(h, "one", "key")
			h.Updates[0].KeyPacket = "another"
		},
		func(h *history) { // No outage exempts the same key packet.
			addUpdate(h, "one", "key")
			h.Users["A"].Domains[0], h.Faults = deadDomain, []fault{{"dead", deadDomain, spanSeconds(6, 7)}}
		},
	},
	"budget: one set": {
		func(h *history) { addUpdate(h, "one", "another") },
		func(h *history) { // One fault is on another relay, and the other is too short.
			addUpdate(h, "one", "another")
			h.Faults = []fault{{"kill", "relay1.test", spanSeconds(1, 9)}, {"kill", "relay6.test", spanSeconds(11, 13)}}
		},
	},
	"budget: chunks":     {func(h *history) { h.Devices["a"].ChunkCount = 2 }},
	"an update is valid": {func(h *history) { h.Updates[0].Defect = "invalid signature" }},
	"privacy": {
		func(h *history) { h.Updates[0].KeyPacketCount = 2 },
		func(h *history) { h.Updates[0].HasKeyID = true },
		func(h *history) { h.Updates[0].HasGossip = true },
		func(h *history) { h.Updates[0].NamedObservers = []string{"two"} },
		func(h *history) { h.Updates[0].MessageID = "two" },
	},
}

func TestEveryCheckCanFail(t *testing.T) {
	valid := buildValidHistory().judge(allChecks...)
	if text := valid.formatViolations(); text != "" {
		t.Fatal("the valid history has violations:", text)
	}
	if checks, covered := slices.Sorted(maps.Keys(valid.counts)), slices.Sorted(maps.Keys(defects)); !slices.Equal(checks, covered) {
		t.Errorf("the checks are %q, but defects has %q", checks, covered)
	}
	for check, changes := range defects {
		for index, applyDefect := range changes {
			h := buildValidHistory()
			if applyDefect(h); len(h.judge(allChecks...).violations[check]) == 0 {
				t.Errorf("check %q misses defect %d", check, index)
			}
		}
	}
}

func TestObserverDetectsLeaks(t *testing.T) {
	recipient := newObserver(1)
	certificate := extractCertificate([]byte(recipient.formatVCard(time.Now())))
	var update observedUpdate
	// This update has a key ID, names another observer, and carries no relay list.
	err := recipient.decodeUpdate(buildUpdate("observer2@relay3.test", "id", certificate, certificate), &update)
	if err == nil || !update.HasKeyID || !slices.Contains(update.NamedObservers, "observer2@relay3.test") {
		t.Errorf("decoded %+v with error %v", update, err)
	}
}
