package witness

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/relay/store"
)

// Each seal has a random nonce, so equal records come from one.
func TestCopyIsSealedOnceForAllWitnesses(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *recordNetwork) {
		const valueCount = maxCopiesPerExchange + 1
		r := newTestRelay(t, network, threeWitnesses...).restart()
		r.update(func(tx *store.Tx) (err error) {
			for index := 0; index < valueCount && err == nil; index++ {
				err = r.Put(tx, fmt.Sprint("value ", index), []byte("content"))
			}
			return err
		})
		time.Sleep(time.Minute)
		r.stop()
		require.Len(t, network.records["one.test"], valueCount+1) // The other record is the position.
		require.Equal(t, network.records["one.test"], network.records["two.test"])
		require.Equal(t, network.records["one.test"], network.records["three.test"])
		require.Empty(t, r.seals.young)
	})
}
