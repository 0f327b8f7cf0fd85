package host

import "time"

// The parts of audit.apply_time by which a user's real client may start behind
// an even pace: baseSlack for every user, and up to relaySlack more for a user
// of small relays. A second fetch from the largest relays delays all hosts.
const baseSlack, relaySlack = 0.01, 0.04

// computeApplyDeadline returns the latest time after the start of the audit at
// which a user still gets an optional real client. progress is the share of the
// host's users before this one. relayLoad is the size of the user's largest
// relay, relative to the largest of all.
//
// A host that falls behind only reads mailboxes until it has caught up. It thus
// finishes at applyTime, unless reading the mailboxes alone takes longer.
func computeApplyDeadline(applyTime time.Duration, progress, relayLoad float64) time.Duration {
	return time.Duration(float64(applyTime) * ((1-baseSlack-relaySlack)*progress + baseSlack + relaySlack*(1-relayLoad)))
}
