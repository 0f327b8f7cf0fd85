package budget

import (
	"errors"
	"io"
	"sync"
	"time"
)

// A transfer must move one step, which is a fraction of its reservation, within
// a timeout. Only the time that it spends inside Read or Write counts.
const (
	stepsPerReservation = 32
	// stallTimeout applies while nobody waits for the budget. It lets a
	// reservation of 1 MiB move at 2 kbit/s.
	stallTimeout = 2 * time.Minute
	// contendedStallTimeout applies while another owner waits. It lets a
	// reservation of 1 MiB move at 130 kbit/s.
	contendedStallTimeout = 2 * time.Second
	// maxWriteBytes splits a Write, so that its progress is visible.
	maxWriteBytes = 16 << 10
)

// ErrStalled is the error of a transfer whose reservation has expired.
var ErrStalled = errors.New("the transfer is too slow")

// Reservation is an amount that an owner holds. It is safe for concurrent use.
type Reservation struct {
	budget *Budget
	share  *share
	amount int64 // guarded by budget.mutex
}

// Release returns the amount to the budget. It may be called more than once, and
// on nil.
func (r *Reservation) Release() { r.Shrink(0) }

// Shrink returns all but amount to the budget.
func (r *Reservation) Shrink(amount int64) {
	if r == nil || r.budget == nil {
		return
	}
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if amount = max(amount, 0); amount < r.amount {
		r.budget.charge(r.share, amount-r.amount)
		r.amount = amount
		r.budget.grantWaiters()
	}
}

// Reader returns source with a watchdog. If it stalls, the watchdog calls
// interrupt once, on another goroutine, and Read returns ErrStalled. interrupt
// must make a blocked Read of source return, for example by closing its
// connection. The caller still calls Release.
func (r *Reservation) Reader(source io.Reader, interrupt func()) io.Reader {
	if r.budget == nil {
		return source
	}
	return &watchedReader{source, watchdog{reservation: r, interrupt: interrupt, stepBytes: r.getStepBytes()}}
}

// Writer is like Reader, for a transfer to destination.
func (r *Reservation) Writer(destination io.Writer, interrupt func()) io.Writer {
	if r.budget == nil {
		return destination
	}
	return &watchedWriter{destination, watchdog{reservation: r, interrupt: interrupt, stepBytes: r.getStepBytes()}}
}

func (r *Reservation) getStepBytes() int64 {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	return r.amount / stepsPerReservation
}

// expireAfter reports whether the reservation expires, given that it has been
// blocked for duration in one step.
func (r *Reservation) expireAfter(duration time.Duration) (isExpired bool) {
	b := r.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	isExpired = duration >= stallTimeout
	for index := range b.queues {
		waiting := b.queues[index].byRoom
		// An owner's own waiters do not count: it would only interrupt itself.
		isContended := len(waiting) > 1 || len(waiting) == 1 && waiting[0].owner.ForTransfer() != r.share.owner.ForTransfer()
		isExpired = isExpired || isContended && duration >= contendedStallTimeout
	}
	if isExpired {
		b.expiredCount++
	}
	return isExpired
}

type watchdog struct {
	reservation *Reservation
	interrupt   func()
	stepBytes   int64

	mutex sync.Mutex
	timer *time.Timer
	// blockedAt is the start of the current call, or zero between calls.
	blockedAt time.Time
	// blockedDuration and movedBytes are the sums of the finished calls of this step.
	blockedDuration time.Duration
	movedBytes      int64
	// checkedDuration is how long this step had been blocked at its last check.
	// A check that falls due just as a call returns runs in the next call.
	checkedDuration time.Duration
	isExpired       bool
}

// watch calls transfer with the timer running.
func (w *watchdog) watch(transfer func([]byte) (int, error), buffer []byte) (int, error) {
	w.mutex.Lock()
	if w.isExpired {
		w.mutex.Unlock()
		return 0, ErrStalled
	}
	w.blockedAt = time.Now()
	if delay := w.checkedDuration + contendedStallTimeout - w.blockedDuration; w.timer == nil {
		w.timer = time.AfterFunc(delay, w.checkProgress)
	} else {
		w.timer.Reset(delay)
	}
	w.mutex.Unlock()

	byteCount, err := transfer(buffer)

	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer.Stop()
	w.blockedDuration, w.blockedAt = w.blockedDuration+time.Since(w.blockedAt), time.Time{}
	if w.movedBytes += int64(byteCount); w.movedBytes >= w.stepBytes {
		w.movedBytes, w.blockedDuration, w.checkedDuration = 0, 0, 0
	}
	if w.isExpired {
		err = ErrStalled
	}
	return byteCount, err
}

func (w *watchdog) checkProgress() {
	w.mutex.Lock()
	if w.blockedAt.IsZero() || w.isExpired {
		w.mutex.Unlock()
		return
	}
	w.checkedDuration = w.blockedDuration + time.Since(w.blockedAt)
	expires := w.reservation.expireAfter(w.checkedDuration)
	if expires {
		w.isExpired = true
	} else {
		w.timer.Reset(contendedStallTimeout)
	}
	w.mutex.Unlock()
	if expires {
		w.interrupt()
	}
}

type watchedReader struct {
	source   io.Reader
	watchdog watchdog
}

func (r *watchedReader) Read(buffer []byte) (int, error) {
	return r.watchdog.watch(r.source.Read, buffer)
}

type watchedWriter struct {
	destination io.Writer
	watchdog    watchdog
}

func (w *watchedWriter) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		var partCount int
		partCount, err = w.watchdog.watch(w.destination.Write, data[writtenCount:min(len(data), writtenCount+maxWriteBytes)])
		writtenCount += partCount
	}
	return writtenCount, err
}
