package check

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/sim/history"
)

func TestRunIsJudgedBeforeAndAfterItsFinalPhase(t *testing.T) {
	markFinalPhase := func(input ...history.Event) events {
		for index := range input {
			input[index].At, input[index].Flags = input[index].At+time.Hour, history.InFinalPhase
		}
		return input
	}
	update, staleSibling := deliverUpdate(13*time.Minute, movedVersion, 1), auditDevice(alice, 1)
	currentSibling := describeList(history.AccountAudited, auditTime, alice, movedVersion, movedList)
	currentSibling.Device = 1
	applied, audited := storeContact(history.ContactUpdated, auditTime, movedVersion, movedList), storeContact(history.ContactAudited, auditTime, movedVersion, movedList)
	chat := history.Event{Kind: history.ChatAudited, At: auditTime, User: bob, Peer: alice, Message: 1}
	for _, test := range []testCase{
		{"sibling agrees in both audits", append(markFinalPhase(currentSibling), update, currentSibling), ""},
		{"sibling agrees only afterwards", append(markFinalPhase(currentSibling), update, staleSibling), "devices_agree"},
		{"sibling agrees only before", append(markFinalPhase(staleSibling), update, currentSibling), "devices_agree"},
		{"applied in the audit", append(markFinalPhase(audited, auditDevice(bob, 0)), update, applied, audited, auditDevice(bob, 0)), ""},
		{"applied only afterwards", append(markFinalPhase(applied, audited, auditDevice(bob, 0)), update, auditDevice(bob, 0)), "reach"},
		{"one message in both audits", append(markFinalPhase(chat), update, chat), ""},
		{"owed afterwards", append(markFinalPhase(auditDevice(carol, 0)), auditDevice(carol, 0), removeRelay("n.test", 5*time.Minute)), "reach"},
	} {
		t.Run(test.name, func(t *testing.T) {
			checker := New(fixedPlan{[]uint32{alice, bob, carol}}, Options{HasFinalPhase: true})
			for _, event := range slices.Concat(moveAlice(), test.events) {
				checker.Add(event)
			}
			requireVerdict(t, checker.Finish(), test.expected)
		})
	}
}
