package replica

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"example.org/vostok/internal/relay/store"
)

// A node replaces a damaged blob with a peer's copy. Blobs never change, so any
// copy that passes its checksums is right.
const (
	maxBlobsPerRequest = 1024
	// repairBatchBytes bounds the memory of a repair.
	repairBatchBytes = 8 << 20
	// maxRepairDelay is the longest wait between two attempts.
	maxRepairDelay = time.Minute
)

// blobHeader precedes each blob of the answer.
type blobHeader struct {
	// Size is negative if the peer has no intact copy.
	Size int `json:"size"`
	// IsDamaged tells a damaged copy from one that the peer may still get.
	IsDamaged bool `json:"is_damaged,omitempty"`
}

// runRepairs repairs the blobs of disk until ctx ends.
func (n *Node) runRepairs(ctx context.Context, disk *store.Disk) {
	retryRepairs(ctx, disk.DamageFound(), n.options.TickInterval, func() bool {
		n.repairFromPeers(ctx, disk)
		return disk.GetDamage().BlobCount == 0
	})
}

// retryRepairs calls repair after each value of damageFound, and then with a backoff until it returns true.
func retryRepairs(ctx context.Context, damageFound <-chan struct{}, initialDelay time.Duration, repair func() (isIntact bool)) {
	var retry <-chan time.Time
	for delay := initialDelay; ; {
		select {
		case <-damageFound:
			// New damage starts the backoff again. It is often found before a peer has connected.
			delay = initialDelay
		case <-retry:
		case <-ctx.Done():
			return
		}
		if repair() {
			retry, delay = nil, initialDelay
		} else {
			retry, delay = time.After(delay), min(2*delay, maxRepairDelay)
		}
	}
}

// Repair asks each running peer once for the blobs that are known to be damaged, and returns those that
// still are. With RefuseLoss it returns an error instead if a peer may have an intact copy of one.
func (n *Node) Repair(ctx context.Context, policy LossPolicy) ([]store.BlobID, error) {
	disk := n.GetDisk()
	irreparableCount := n.repairFromPeers(ctx, disk)
	damaged := disk.ListDamagedBlobs()
	if ctx.Err() == nil && policy == RefuseLoss && len(damaged) > irreparableCount {
		return nil, fmt.Errorf("another node may have intact copies of %d damaged messages or parts of them; start all three nodes or, if one is lost, %s",
			len(damaged)-irreparableCount, acceptLossAdvice)
	}
	return damaged, ctx.Err()
}

// repairFromPeers also marks the blobs that both peers have damaged too, and returns
// their number. A growing relay counts on no peer that has not supplied a copy.
func (n *Node) repairFromPeers(ctx context.Context, disk *store.Disk) (irreparableCount int) {
	damagedCopies, requested, hasFailed := map[store.BlobID]int{}, disk.ListDamagedBlobs(), false
	for _, id := range n.ListPeers() {
		if role := n.peers[id].report.Load().Role; role == RoleUnreachable || role == RoleStalled {
			continue
		}
		if count, err := n.repairBlobs(ctx, disk, id, disk.ListDamagedBlobs(), damagedCopies); err != nil {
			hasFailed = true
			n.logger.Debug("could not copy damaged blobs", "node", id, "error", err)
		} else if count > 0 {
			n.logger.Warn("repaired damaged blobs", "count", count, "from_node", id)
		}
	}
	for _, blob := range disk.ListDamagedBlobs() {
		if _, wasRequested := slices.BinarySearch(requested, blob); damagedCopies[blob] == NodeCount-1 || wasRequested && !hasFailed && n.isSoleVoter.Load() {
			disk.MarkIrreparable(blob)
			irreparableCount++
		}
	}
	return irreparableCount
}

// findRepairableDamage reads and repairs the whole store. It describes the damage if a peer may
// have data that this node still cannot read, and otherwise returns an empty string.
func (n *Node) findRepairableDamage(ctx context.Context, _ struct{}) (string, error) {
	disk := n.GetDisk()
	for irreparableCount, previous := 0, []store.BlobID(nil); ; irreparableCount = n.repairFromPeers(ctx, disk) {
		// One pass lists a bounded number of blobs.
		if err := disk.Scrub(ctx); err != nil && !errors.Is(err, store.ErrCorrupt) {
			return "", err
		}
		damage, damaged := disk.GetDamage(), disk.ListDamagedBlobs()
		if damage.Rows == "" && len(damaged) <= irreparableCount {
			return "", nil
		}
		if damage.Rows != "" || slices.Equal(damaged, previous) {
			return damage.String(), nil
		}
		previous = damaged
	}
}

// repairBlobs replaces those of ids that node id has, and returns their number. It counts
// those that the node has damaged in damagedCopies.
func (n *Node) repairBlobs(ctx context.Context, disk *store.Disk, id uint64, ids []store.BlobID, damagedCopies map[store.BlobID]int) (count int, err error) {
	if len(ids) == 0 {
		return 0, nil
	}
	connection, err := n.dialPeer(ctx, id, kindBlobs)
	if err != nil {
		return 0, err
	}
	defer closeWhenDone(ctx, connection)()
	stream := newChannel(connection, tls.Client, n.tlsConfig)
	stream.socket.readTimeout = snapshotTimeout
	contents, byteCount := map[store.BlobID][]byte{}, 0
	for request := range slices.Chunk(ids, maxBlobsPerRequest) {
		if err := stream.sendJSON(request); err != nil {
			return count, err
		}
		for _, blob := range request {
			data, header, err := receiveBlob(stream)
			if header.IsDamaged {
				damagedCopies[blob]++
			}
			if err == nil && header.Size >= 0 {
				contents[blob], byteCount, count = data, byteCount+len(data), count+1
			}
			if err == nil && byteCount >= repairBatchBytes {
				err = disk.RepairBlobs(contents)
				contents, byteCount = map[store.BlobID][]byte{}, 0
			}
			if err != nil {
				return count, err
			}
		}
	}
	return count, disk.RepairBlobs(contents)
}

func receiveBlob(stream *channel) (data []byte, header blobHeader, err error) {
	if err := stream.receiveJSON(&header); err != nil || header.Size < 0 {
		return nil, header, err
	}
	if header.Size > maxFrameBytes {
		return nil, header, fmt.Errorf("a blob has %d bytes, and the limit is %d", header.Size, maxFrameBytes)
	}
	data = make([]byte, header.Size)
	_, err = io.ReadFull(stream.reader, data)
	return data, header, err
}

// serveBlobs is the other end of repairBlobs.
func (n *Node) serveBlobs(connection net.Conn) error {
	defer closeWhenDone(n.ctx, connection)()
	stream := newChannel(connection, tls.Server, n.tlsConfig)
	for {
		var request []store.BlobID
		if err := stream.receiveJSON(&request); err != nil {
			return err
		}
		stream.socket.readTimeout, stream.socket.writeTimeout = snapshotTimeout, snapshotTimeout
		for _, id := range request {
			data, err := n.GetDisk().ReadBlob(id)
			header := blobHeader{len(data), errors.Is(err, store.ErrCorrupt) && !errors.Is(err, store.ErrUnreadable)}
			if errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrBlobNotFound) {
				header.Size = -1
			} else if err != nil {
				return err
			}
			if err := stream.sendJSON(header); err != nil {
				return err
			}
			_, _ = stream.writer.Write(data) // The next flush returns the error.
		}
		if err := stream.writer.Flush(); err != nil {
			return err
		}
	}
}

// replaceDamagedRows empties a follower whose rows are damaged, once the other
// nodes can do without it. Until then its log still counts toward a majority.
func (l *loop) replaceDamagedRows() error {
	leaderID := l.raft.BasicStatus().Lead
	if l.damage.Rows == "" || l.node.peers[leaderID] == nil {
		return nil
	}
	thirdID := getThirdNode(l.node.id, leaderID)
	leader, third := l.node.peers[leaderID].report.Load(), l.node.peers[thirdID].report.Load()
	// Two damaged followers take turns.
	isThirdReady := third.hasVote() && (third.Unfit != IneligibleDamaged || l.node.id < thirdID)
	if leader.Role != RoleLeader || leader.Unfit == IneligibleDamaged || !isThirdReady && !l.isGrowing() {
		return nil
	}
	l.node.logger.Warn("copying the store from the other nodes, because it is damaged")
	return l.restartEmpty(l.node.setStoreAside)
}

// restartEmpty calls removeStore, and then does what a start with an empty disk does.
func (l *loop) restartEmpty(removeStore func() error) error {
	if previous := l.leadership; previous != nil {
		l.leadership = nil
		if err := previous.end(); err != nil {
			return err
		}
	}
	l.raft, l.peerLogs, l.floor, l.damage = nil, map[uint64]peerLog{}, voteFloor{}, store.Damage{}
	for _, remote := range l.node.peers {
		remote.inbound.replace(nil)
		remote.outbound.replace(nil)
	}
	if err := l.node.closeDisk(); err != nil {
		return err
	}
	if err := removeStore(); err != nil {
		return err
	}
	log, err := l.node.openDisk()
	if err == nil {
		l.log = log
	}
	return err
}
