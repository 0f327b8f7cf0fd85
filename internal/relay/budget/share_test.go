package budget_test

import (
	"context"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/budget"
)

var publicClasses = []budget.Class{budget.Stranger, budget.Peer, budget.Established}

func TestEachClassKeepsItsMinimum(t *testing.T) {
	for _, class := range publicClasses {
		memory := budget.New(totalBytes)
		for _, other := range []budget.Class{budget.Internal, budget.Established, budget.Peer, budget.Stranger} {
			if other != class {
				exhaustClass(memory, other, 1000, 1<<20)
			}
		}
		_, err := memory.TryReserve(budget.Owner{Class: class, Name: "new"}, totalBytes/16)
		require.NoError(t, err, "class %d", class)
	}
}

func TestTransfersLeaveEachClassRoomForRequests(t *testing.T) {
	for _, class := range publicClasses {
		memory := budget.New(totalBytes)
		for _, busyClass := range append([]budget.Class{class}, publicClasses...) {
			for index := range 1000 {
				_, _ = memory.TryReserve(budget.Owner{Class: busyClass, Name: strconv.Itoa(index)}.ForTransfer(), 1<<20)
			}
		}
		_, err := memory.TryReserve(budget.Owner{Class: class, Name: "new"}, totalBytes/16)
		require.NoError(t, err, "class %d", class)
	}
}

// startLoad has ownerCount owners of class each hold amount for a second, again and again, until stop is called.
func startLoad(t *testing.T, memory *budget.Budget, class budget.Class, ownerCount int, amount int64) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	for index := range ownerCount {
		group.Go(func() {
			for time.Sleep(time.Duration(index) * time.Second / time.Duration(ownerCount)); ctx.Err() == nil; {
				if reservation, err := memory.Reserve(ctx, budget.Owner{Class: class, Name: strconv.Itoa(index)}, amount); err == nil {
					time.Sleep(time.Second)
					reservation.Release()
				}
			}
		})
	}
	time.Sleep(2 * time.Second)
	return func() { cancel(); group.Wait() }
}

func TestSmallerRequestsDoNotStarveALargeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := budget.New(totalBytes)
		defer startLoad(t, memory, budget.Established, 500, 1<<20)()
		_, err := memory.Reserve(t.Context(), budget.IdentifyAccount("mover@relay.test"), 8<<20)
		require.NoError(t, err)
	})
}

func TestChatPassesALargeWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := budget.New(totalBytes)
		exhaustClass(memory, budget.Established, 1000, 1<<20)
		go func() { _, _ = memory.Reserve(t.Context(), budget.IdentifyAccount("mover@relay.test"), 8<<20) }()
		synctest.Wait()
		_, err := memory.ReserveWithin(t.Context(), time.Millisecond, budget.IdentifyAccount("writer@relay.test"), 64<<10)
		require.NoError(t, err)
	})
}

func TestClassesTakeTurnsInASmallBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := budget.New(4)
		defer startLoad(t, slots, budget.Established, 20, 1)()
		_, err := slots.Reserve(t.Context(), budget.IdentifyClient("192.0.2.1:1"), 1)
		require.NoError(t, err)
	})
}
