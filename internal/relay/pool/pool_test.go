package pool

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestPoolClosesEachConnectionThatIsNotTaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		closed := make(chan int, 2*maxIdlePerDomain)
		p := New(time.Minute, func(connection int) { closed <- connection })
		p.Put("one.test", 1)
		time.Sleep(40 * time.Second)
		p.Put("one.test", 2)
		p.Put("one.test", 3)
		if connection, _ := p.Take("one.test"); connection != 3 {
			t.Errorf("Take returned %d, expected the latest connection", connection)
		}
		if _, found := p.Take("two.test"); found {
			t.Error("Take returned a connection to another domain")
		}
		time.Sleep(40 * time.Second)
		p.Close()
		p.Put("one.test", 4)
		time.Sleep(time.Hour)
		if order := []int{<-closed, <-closed, <-closed}; !slices.Equal(order, []int{1, 2, 4}) || len(closed) > 0 {
			t.Errorf("closed %v and %d more, expected [1 2 4]", order, len(closed))
		}
	})
}
