package budget_test

import (
	"context"
	"errors"
	"io"
	"net"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"example.org/vostok/internal/relay/budget"
)

const totalBytes = 256 << 20

// exhaustClass lets ownerCount owners reserve in turns until each is refused.
func exhaustClass(memory *budget.Budget, class budget.Class, ownerCount int, amount int64) {
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for index := range ownerCount {
			_, err := memory.TryReserve(budget.Owner{Class: class, Name: strconv.Itoa(index)}, amount)
			hasProgress = hasProgress || err == nil
		}
	}
}

func TestGreedyOwnersLeaveRoomForTheNext(t *testing.T) {
	memory := budget.New(totalBytes)
	exhaustClass(memory, budget.Stranger, 100, 64<<10)
	if _, err := memory.TryReserve(budget.IdentifyClient("192.0.2.1:1"), 512<<10); err != nil {
		t.Fatalf("a new client beside 100 greedy ones: %v", err)
	}
}

func TestEstablishedAccountsHaveAReservedShare(t *testing.T) {
	memory := budget.New(totalBytes)
	exhaustClass(memory, budget.Stranger, 10_000, 64<<10)
	exhaustClass(memory, budget.Peer, 10_000, 64<<10)
	if _, err := memory.TryReserve(budget.IdentifyAccount("user@relay.test"), totalBytes/8); err != nil {
		t.Fatalf("an established account with %+v: %v", memory.GetStats(), err)
	}
}

func TestHeldAmountEqualsReservationsAndStaysWithinTotal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const total = 1000
		memory, amounts, expectedHeld := budget.New(total), map[*budget.Reservation]int64{}, int64(0)
		var reservations []*budget.Reservation
		for range 200 {
			amount := rapid.Int64Range(1, total/4).Draw(t, "amount")
			if len(reservations) > 0 && rapid.Bool().Draw(t, "shrinks") {
				reservation := reservations[rapid.IntRange(0, len(reservations)-1).Draw(t, "index")]
				remaining := min(amounts[reservation], amount/50)
				reservation.Shrink(amount / 50)
				expectedHeld, amounts[reservation] = expectedHeld-amounts[reservation]+remaining, remaining
			} else {
				owner := budget.Owner{Class: budget.Class(rapid.Int8Range(0, 3).Draw(t, "class")), Name: rapid.SampledFrom([]string{"a", "b"}).Draw(t, "name")}
				if reservation, err := memory.TryReserve(owner, amount); err == nil {
					reservations, amounts[reservation], expectedHeld = append(reservations, reservation), amount, expectedHeld+amount
				}
			}
			if held := memory.GetStats().Held; held != expectedHeld || held > total {
				t.Fatalf("Held is %d, expected %d and at most %d", held, expectedHeld, total)
			}
		}
	})
}

func TestAllWaitersAreServedInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := budget.New(totalBytes)
		var group sync.WaitGroup
		for index := range 100 {
			group.Go(func() {
				reservation, err := memory.Reserve(t.Context(), budget.IdentifyPeer(strconv.Itoa(index%7)), int64(index)<<20)
				if err != nil {
					t.Errorf("reservation %d: %v", index, err)
				}
				time.Sleep(100 * time.Millisecond)
				reservation.Release()
			})
		}
		group.Wait()
		if stats := memory.GetStats(); stats.Held != 0 || stats.WaitingOwners != 0 {
			t.Fatalf("stats are %+v, expected nothing held or waiting", stats)
		}
	})
}

func TestReserveEndsAtMaxWaitOrCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, owner := budget.New(totalBytes), budget.IdentifyPeer("peer.test")
		exhaustClass(memory, budget.Peer, 10, 1<<20)
		if _, err := memory.Reserve(t.Context(), owner, totalBytes); !errors.Is(err, budget.ErrBusy) {
			t.Errorf("error is %v, expected ErrBusy", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := memory.Reserve(ctx, owner, totalBytes); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error is %v, expected that of the context", err)
		}
	})
}

func TestTransferExpiresUnlessItMoves(t *testing.T) {
	for _, test := range []struct {
		name           string
		bytesPerSecond int
		isContended    bool
		expectedError  error
		maxDuration    time.Duration
	}{
		{"slow link", 1 << 10, false, nil, time.Hour},
		{"trickle", 1, false, budget.ErrStalled, 3 * time.Minute},
		{"1 Mbit/s while others wait", 125_000, true, nil, time.Minute},
		{"trickle while others wait", 1, true, budget.ErrStalled, 3 * time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory := budget.New(4 << 20)
				reservation, err := memory.Reserve(t.Context(), budget.IdentifyPeer("slow.test"), 1<<20)
				if err != nil {
					t.Fatal(err)
				}
				var group sync.WaitGroup
				if test.isContended {
					group.Go(func() {
						if _, err := memory.Reserve(t.Context(), budget.IdentifyPeer("other.test"), 1<<20); err != nil {
							t.Errorf("the waiting peer: %v", err)
						}
					})
				}
				local, remote := net.Pipe()
				group.Go(func() {
					for err := error(nil); err == nil; time.Sleep(time.Second) {
						_, err = remote.Write(make([]byte, test.bytesPerSecond))
					}
				})
				start := time.Now()
				_, err = io.CopyN(io.Discard, reservation.Reader(local, func() { local.Close() }), 1<<20)
				if !errors.Is(err, test.expectedError) || time.Since(start) > test.maxDuration {
					t.Errorf("error is %v after %v, expected %v within %v", err, time.Since(start), test.expectedError, test.maxDuration)
				}
				reservation.Release()
				local.Close()
				group.Wait()
			})
		})
	}
}

// pacedReader returns one byte per interval.
type pacedReader struct{ interval time.Duration }

func (r pacedReader) Read([]byte) (int, error) {
	time.Sleep(r.interval)
	return 1, nil
}

// Each Read returns at the instant at which a check is due, and either may run first.
func TestCheckThatCoincidesWithAReadIsNotSkipped(t *testing.T) {
	for range 200 {
		synctest.Test(t, func(t *testing.T) {
			const interval, maxDuration = time.Second, 2*time.Minute + time.Second
			reservation, err := budget.New(4<<20).Reserve(t.Context(), budget.IdentifyPeer("slow.test"), 1<<20)
			if err != nil {
				t.Fatal(err)
			}
			start, reader := time.Now(), reservation.Reader(pacedReader{interval}, func() {})
			for err == nil && time.Since(start) < maxDuration {
				_, err = reader.Read(make([]byte, 1))
				synctest.Wait() // A check that lost the race runs between two calls.
			}
			if !errors.Is(err, budget.ErrStalled) {
				t.Fatalf("error is %v after %v, expected ErrStalled within %v", err, time.Since(start), maxDuration)
			}
		})
	}
}
