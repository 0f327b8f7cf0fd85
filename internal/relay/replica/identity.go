package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"

	"example.org/vostok/internal/relay/store"
)

// Each growth starts its terms and indexes anew, so the stores of two growths cannot be
// compared. A row names the growth, and nodes whose rows differ refuse each other.
var clusterIDKey = store.NewKey(store.TableReplica).AppendString("cluster")

// legacyClusterID stands for any growth by a release that wrote no such row.
const legacyClusterID = "legacy"

func createClusterID(database *store.Store) error {
	return database.Update(context.Background(), func(tx *store.Tx) error {
		tx.Set(clusterIDKey, []byte(rand.Text()))
		return nil
	})
}

// readClusterID returns an empty string if the store is empty or cannot be read. Such a
// store is replaced, whichever cluster it is from.
func readClusterID(log *diskLog) string {
	id, _, err := log.disk.GetRow(clusterIDKey)
	if err != nil || log.applied.GetIndex() == 0 {
		return ""
	}
	return cmp.Or(string(id), legacyClusterID)
}

func (n *Node) checkClusterID(received greeting) error {
	if own := *n.clusterID.Load(); own == "" || received.ClusterID == "" || own == received.ClusterID {
		return nil
	}
	return fmt.Errorf("the stores of nodes %d and %d are from different growths; empty the one from before the last `vostok relay node grow`", n.id, received.Node)
}
