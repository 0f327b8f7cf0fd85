package ledger

import (
	"cmp"
	"slices"
	"time"

	"example.org/vostok/internal/address"
)

// A relay's size limit can rise, but a large upload is expensive. A delivery that was refused for its size is
// therefore repeated once the relay announces a limit that it fits. Without such a limit, it has blindRetryDelays.

var blindRetryDelays = []time.Duration{7 * day, 21 * day}

// limitCheckCount daily submissions compare a delivery with the limit of the user's own relay, without an upload.
const limitCheckCount = 30

// isBlindRetryDue reports whether to repeat the upload number uploadCount, which was refused at refusedAt.
func (d *decider) isBlindRetryDue(refusedAt time.Time, uploadCount int) bool {
	return uploadCount <= len(blindRetryDelays) && !d.waitUntil(d.computeDueTime(refusedAt, blindRetryDelays[max(uploadCount, 1)-1]))
}

// findSizeLimit returns the limit that the relay of the address to announces, or 0.
func (d *decider) findSizeLimit(to address.Address) (limit int64) {
	for _, answer := range d.input.Answers[to] {
		limit = max(limit, answer.SizeLimit)
	}
	return limit
}

// mayFitNow reports whether to resend to target, which has ProblemTooLarge.
func (d *decider) mayFitNow(target Target) bool {
	limit := d.findSizeLimit(target.Address)
	if limit == 0 {
		return d.isBlindRetryDue(target.SubmittedAt, target.Count)
	}
	// Input.Size is a lower bound, so a repeat can fail under the same limit. Only the device that has planned it knows that limit.
	if target.Count > 1 && target.SizeLimit == 0 {
		d.editTarget(target.Address, func(stored *Target) { stored.SizeLimit = limit })
		return false
	}
	return limit >= d.input.Size && limit > target.SizeLimit
}

// selectRouteForSize returns a working route that has not refused the delivery for its size, or whose next attempt is due.
func (d *decider) selectRouteForSize() (via address.Address, found bool) {
	routes := slices.DeleteFunc(d.input.OwnRelays.ListRoutes(d.Via), func(via address.Address) bool { return !d.input.OwnRelays.IsWorking(via) })
	if index := slices.IndexFunc(routes, func(via address.Address) bool { return !slices.Contains(d.TooLargeFor, via) }); index >= 0 {
		return routes[index], true
	}
	retry := &d.SizeRetry
	if retry.At = cmp.Or(retry.At, d.input.Now); len(routes) == 0 || retry.WasUploaded && !d.isBlindRetryDue(retry.At, retry.Count+1) ||
		!retry.WasUploaded && (retry.Count >= limitCheckCount || d.waitUntil(d.computeDueTime(retry.At, day))) {
		return "", false
	}
	d.TooLargeFor, d.SizeRetry = nil, SizeRetry{Count: retry.Count + 1}
	return routes[0], true
}

// SizeRetry is the schedule of a delivery that the user's own relays have refused for its size.
type SizeRetry struct {
	// At is when the last of them refused it. Count is the number of retries so far.
	At    time.Time `json:"at,omitzero"`
	Count int       `json:"count,omitempty"`
	// WasUploaded is true if a refusal has followed the upload, instead of a comparison with an announced limit.
	WasUploaded bool `json:"was_uploaded,omitempty"`
}

// IsSizeRefusal reports whether reason, the text of a refusal, concerns the size of the mail.
func IsSizeRefusal(reason string) bool { return tooLargePattern.MatchString(reason) }
