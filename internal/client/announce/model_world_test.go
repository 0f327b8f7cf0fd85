package announce

import (
	"container/heap"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/relay/outbox"
)

// The model is a discrete-event simulation of one account. Devices run the real
// Pass and relays the real outbox.State. Cryptography, storage and the network
// are replaced: a request and its reply are separate events, and either can be
// lost, delayed or overtaken by a crash.

const (
	modelRelayCount      = 7
	modelRestartGrace    = 2 * time.Minute
	modelStragglerWait   = 2 * time.Second
	modelRecheckInterval = 30 * time.Second
	maxTraceSize         = 12 << 10
	// never is the end of a permanent fault.
	never = 1000 * time.Hour
)

var (
	modelStart     = time.Unix(1_800_000_000, 0)
	errUnreachable = errors.New("relay is unreachable")
)

type modelEvent struct {
	at       time.Duration
	sequence int
	run      func()
}

type eventHeap []modelEvent

func (h eventHeap) Len() int { return len(h) }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || (h[i].at == h[j].at && h[i].sequence < h[j].sequence)
}
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)   { *h = append(*h, x.(modelEvent)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

type interval struct{ start, end time.Duration }

func (i interval) contains(instant time.Duration) bool { return i.start <= instant && instant < i.end }

type contentKey struct {
	id      api.ID
	version uint32
}

type world struct {
	settings modelSettings
	source   *rand.ChaCha8
	random   *rand.Rand
	elapsed  time.Duration
	events   eventHeap
	// eventCount orders simultaneous events, and stepCount numbers the points
	// at which a device can crash.
	eventCount, stepCount int

	relays  []*modelRelay
	devices []*modelDevice
	// truth has every saved change.
	truth *account.State
	// contents maps each uploaded version to the state that it was built from.
	contents map[contentKey]*account.State
	history  modelHistory
	trace    *strings.Builder
}

func (w *world) now() time.Time { return modelStart.Add(w.elapsed) }

func (w *world) schedule(delay time.Duration, run func()) {
	w.eventCount++
	heap.Push(&w.events, modelEvent{at: w.elapsed + max(delay, 0), sequence: w.eventCount, run: run})
}

func (w *world) runUntil(end time.Duration) {
	for len(w.events) > 0 && w.events[0].at <= end && w.history.failure == "" {
		event := heap.Pop(&w.events).(modelEvent)
		w.elapsed = event.at
		event.run()
		if w.eventCount > 200_000 {
			w.history.failure = "the devices do not come to rest"
		}
	}
}

func (w *world) logf(format string, arguments ...any) {
	if w.trace != nil && w.trace.Len() < maxTraceSize {
		fmt.Fprintf(w.trace, "%12v %s\n", w.elapsed.Round(time.Millisecond), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func (w *world) drawLatency() time.Duration {
	if w.random.IntN(8) == 0 {
		return w.drawDuration(2 * time.Second)
	}
	return w.drawDuration(100 * time.Millisecond)
}

// computeHangTime returns how long a request runs that one of faults has hit.
func (w *world) computeHangTime(faults ...interval) (hangTime time.Duration) {
	for _, fault := range faults {
		if fault.contains(w.elapsed) {
			hangTime = max(hangTime, fault.end-w.elapsed)
		}
	}
	return min(hangTime, w.settings.hangTime)
}

// scheduleReconnect lets the devices renew their connections after a fault ends.
func (w *world) scheduleReconnect(faultEnd time.Duration) {
	for _, device := range w.devices {
		w.schedule(faultEnd+w.drawDuration(time.Minute), func() {
			device.watchRecord()
			if device.fetchReceipts() {
				device.wake()
			}
		})
	}
}

func (w *world) findRelay(domain string) *modelRelay {
	return w.relays[slices.IndexFunc(w.relays, func(relay *modelRelay) bool { return relay.domain == domain })]
}

type modelRelay struct {
	world   *world
	domain  string
	outage  interval
	restart outbox.Restart

	announcements map[api.ID]outbox.State
	record        *account.State
	sequence      uint64
	receipts      map[address.Address][]string
}

func (r *modelRelay) isUp() bool { return !r.outage.contains(r.world.elapsed) }

// scheduleOutage stops the relay for a time. With losesDisk it returns empty.
func (r *modelRelay) scheduleOutage(outage interval, losesDisk bool) {
	r.outage = outage
	r.world.logf("%s will be down from %v to %v, loses disk: %t", r.domain, outage.start, outage.end, losesDisk)
	r.world.scheduleReconnect(outage.end)
	r.world.schedule(outage.end, func() {
		r.restart = outbox.Restart{At: r.world.now(), Grace: modelRestartGrace}
		ids := make([]api.ID, 0, len(r.announcements))
		for id := range r.announcements {
			ids = append(ids, id)
		}
		slices.Sort(ids)
		if losesDisk {
			r.record, r.sequence = nil, 0
			clear(r.receipts)
			clear(r.announcements)
			r.world.history.lost = append(r.world.history.lost, ids...)
			return
		}
		for _, id := range ids {
			r.advance(id)
		}
	})
}

// store commits a transition, and schedules the one that follows by itself.
func (r *modelRelay) store(id api.ID, state outbox.State) {
	w, previous := r.world, r.announcements[id]
	r.announcements[id] = state
	switch {
	case state.IsReleased() && !previous.IsReleased():
		w.logf("%s releases %.4s at version %d", r.domain, id, state.Version)
		w.history.sets = append(w.history.sets, releasedSet{id: id, relay: r, content: w.contents[contentKey{id, state.Version}], releasedAt: w.elapsed})
		w.schedule(w.drawDuration(30*time.Second), func() { r.advance(id) })
	case state.Stage == api.StateHeld && !state.ReleaseAt.Equal(previous.ReleaseAt):
		w.schedule(state.ReleaseAt.Sub(w.now()), func() {
			if r.announcements[id].Stage == api.StateHeld {
				r.advance(id)
			}
		})
	}
}

// advance releases a due announcement, or delivers a released one.
func (r *modelRelay) advance(id api.ID) {
	w, state := r.world, r.announcements[id]
	switch {
	case !r.isUp():
	case state.Stage == api.StateHeld:
		r.store(id, state.Advance(w.now(), r.restart))
	case state.IsReleased() && !state.IsServed():
		progress := outbox.Progress{Delivered: state.RecipientCount}
		if w.settings.hasDeadContact {
			progress = outbox.Progress{Delivered: state.RecipientCount - 1, Deferred: 1}
		}
		r.announcements[id] = state.AddProgress(progress, w.now())
		w.history.markServed(id, w.elapsed)
		for _, mailbox := range w.contents[contentKey{id, state.Version}].ListAddresses() {
			r.sendReceipt(mailbox, api.FormatReceiptID(id, state.Version, !w.settings.hasDeadContact, r.domain))
		}
		w.cancelStandby(r, id)
	}
}

func (r *modelRelay) sendReceipt(mailbox address.Address, messageID string) {
	w, destination := r.world, r.world.findRelay(mailbox.Domain())
	for _, relay := range []*modelRelay{r, destination} {
		if !relay.isUp() {
			w.schedule(relay.outage.end-w.elapsed+time.Second, func() { r.sendReceipt(mailbox, messageID) })
			return
		}
	}
	destination.receipts[mailbox] = append(destination.receipts[mailbox], messageID)
	for _, device := range w.devices {
		w.schedule(w.drawLatency(), func() {
			if device.fetchReceipts() {
				device.wake()
			}
		})
	}
}

// mergeRecord is the compare-and-swap loop of a device, which is atomic.
func (r *modelRelay) mergeRecord(state *account.State) CopyResult {
	if r.record == nil || !r.record.Includes(state) {
		merged := state.Clone()
		if r.record != nil {
			merged.Merge(r.record)
		}
		r.record = merged
		r.sequence++
		for _, device := range r.world.devices {
			r.world.schedule(r.world.drawLatency(), device.watchRecord)
		}
	}
	return CopyResult{Host: r.domain, State: r.record, Sequence: r.sequence}
}

// handle serves a request about an announcement.
func (r *modelRelay) handle(step Step, digest []byte) (result Result) {
	id, now := step.Announcement.ID, r.world.now()
	state := r.announcements[id]
	recipients := api.Recipients{Digest: digest, Chunks: []api.Chunk{{Recipients: make([]api.Recipient, 2)}}}
	switch step.Action {
	case ActionUpload:
		state, result.Err = state.Upload(api.Announcement{
			Content: api.Content{Version: step.Version}, Recipients: recipients,
			ReleaseAfter: *step.ReleaseAfter, ReleaseDeadline: step.ReleaseDeadline,
		}, now)
	case ActionAmend:
		amendment := api.Amendment{IfRevision: step.IfRevision, ReleaseAfter: step.ReleaseAfter}
		if step.Version != 0 {
			amendment.Content = &api.Content{Version: step.Version}
		}
		if step.Recipients != RecipientsKeep {
			amendment.Recipients = &recipients
		}
		state, result.Err = state.Amend(amendment, now)
	case ActionCancel:
		state = state.Cancel(step.Version, now)
	}
	if !state.Exists() {
		return Result{Err: api.Errorf(api.CodeNotFound, "unknown announcement")}
	}
	r.store(id, state)
	result.Status = state.GetStatus(now)
	return result
}
