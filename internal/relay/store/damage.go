package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.org/vostok/internal/relay/counter"
	"example.org/vostok/internal/relay/store/segment"
)

// maxDamagedBlobs bounds the list of damaged blobs. The scrubber finds the rest
// once these are gone.
const maxDamagedBlobs = 1 << 16

var repairedBlobCount = counter.New("repaired_blobs", "Damaged blobs that were replaced with another node's copy.")

// Damage is what a Disk knows to be damaged.
type Damage struct {
	// BlobCount is the number of blobs that cannot be read.
	BlobCount int
	// Rows is the first failure to read rows, or empty.
	Rows string
}

// String returns an empty string if nothing is damaged.
func (d Damage) String() string {
	var parts []string
	if d.Rows != "" {
		parts = append(parts, "some rows cannot be read ("+d.Rows+")")
	}
	if d.BlobCount > 0 {
		parts = append(parts, fmt.Sprintf("%d stored messages or parts of them cannot be read", d.BlobCount))
	}
	return strings.Join(parts, "; ")
}

type damageList struct {
	// found wakes the repair, rescan the scrubber, and lost Store.RunLineage.
	found, rescan, lost signal

	mutex sync.Mutex
	// blobs has true for a blob that no other node can repair.
	blobs map[BlobID]bool
	// isIncomplete is set if blobs has been full.
	isIncomplete bool
	rows         string
}

func (l *damageList) removeBlobs(ids ...BlobID) {
	if len(ids) == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, id := range ids {
		delete(l.blobs, id)
	}
	if l.isIncomplete && len(l.blobs) == 0 {
		l.isIncomplete = false
		l.rescan.notify()
	}
}

// MarkIrreparable makes reads of a damaged blob give ErrBlobLost, until it is repaired.
func (d *Disk) MarkIrreparable(id BlobID) {
	d.damage.mutex.Lock()
	defer d.damage.mutex.Unlock()
	if isIrreparable, isListed := d.damage.blobs[id]; isListed && !isIrreparable {
		d.damage.blobs[id] = true
		d.damage.lost.notify()
	}
}

func (d *Disk) reportDamagedBlob(id BlobID, cause error) (isIrreparable bool) {
	l := &d.damage
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.blobs) == 0 {
		d.logger.Error("a stored message is damaged", "error", cause)
		l.rescan.notify() // Its neighbours may be damaged too.
	}
	if len(l.blobs) == maxDamagedBlobs {
		l.isIncomplete = true
	} else if _, isListed := l.blobs[id]; !isListed {
		l.blobs[id] = false
		if l.found.notify(); d.mode != modeNode {
			l.lost.notify()
		}
	}
	return l.blobs[id] || d.mode != modeNode
}

// reportDamagedRows may be called with Pebble's locks held.
func (d *Disk) reportDamagedRows(cause error) {
	l := &d.damage
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.rows == "" {
		l.rows, _, _ = strings.Cut(cause.Error(), "\n")
		d.logger.Error("stored rows are damaged", "error", l.rows)
		d.cancelIntactRows()
		l.found.notify()
	}
}

// classifyError reports an error of Pebble that means damage, and returns it as
// ErrCorrupt. It returns nil for any other.
func (d *Disk) classifyError(err error) error {
	if !pebble.IsCorruptionError(err) && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return nil
	}
	d.reportDamagedRows(err)
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// handleBackgroundError receives the errors of Pebble's own goroutines.
func (d *Disk) handleBackgroundError(err error) {
	if d.getFailure() != nil || d.ctx.Err() != nil {
		return
	}
	if d.classifyError(err) == nil {
		d.logger.Error("background storage work failed", "error", err)
	} else if d.backgroundDamageCount.Add(1) > 2 {
		// Compactions have stopped, so this is the collector of table statistics,
		// which holds no lock and tries again at once.
		select {
		case <-time.After(time.Minute):
		case <-d.ctx.Done():
		}
	}
}

// describeOpenError returns ErrCorrupt unless err comes from the system, as a lack
// of permission or of descriptors does. Pebble does not mark every failure to parse
// its files.
func describeOpenError(err error) error {
	if number, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && number != syscall.ENOENT && number != syscall.EIO {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// GetDamage returns what reads and the scrubber have found and nothing has repaired.
func (d *Disk) GetDamage() Damage {
	d.damage.mutex.Lock()
	defer d.damage.mutex.Unlock()
	return Damage{len(d.damage.blobs), d.damage.rows}
}

// DamageFound receives a value after new damage was found. It has one receiver.
func (d *Disk) DamageFound() <-chan struct{} { return d.damage.found }

// ListDamagedBlobs returns the IDs that [Damage.BlobCount] counts, in ascending order.
func (d *Disk) ListDamagedBlobs() []BlobID {
	d.damage.mutex.Lock()
	defer d.damage.mutex.Unlock()
	return slices.Sorted(maps.Keys(d.damage.blobs))
}

// ReadBlob returns a blob that another node's ListDamagedBlobs has named.
func (d *Disk) ReadBlob(id BlobID) ([]byte, error) {
	if err := d.gate.enter(); err != nil {
		return nil, err
	}
	defer d.gate.leave()
	return d.readBlob(d.getRows(), id, 0, wholeBlob, nil)
}

// RepairBlobs durably replaces the contents of blobs, unless they have been deleted.
func (d *Disk) RepairBlobs(contents map[BlobID][]byte) error {
	if len(contents) == 0 {
		return nil
	}
	if err := d.gate.enter(); err != nil {
		return err
	}
	defer d.gate.leave()
	d.fileMutex.lock()
	defer d.fileMutex.unlock()
	var byteCount int64
	for _, data := range contents {
		byteCount += segment.GetStoredSize(int64(len(data)))
	}
	if byteCount > d.measureCopySpace() {
		return fmt.Errorf("%w: a repair needs %d bytes", ErrDiskFull, byteCount)
	}
	archive, err := d.files.CreateArchive()
	if err != nil {
		return err
	}
	ids := slices.Sorted(maps.Keys(contents))
	blobs, destinations := make([]locatedBlob, len(ids)), make([]segment.Location, len(ids))
	for index, id := range ids {
		blobs[index].id = id
		destinations[index] = archive.Add(segment.AppendBlocks(nil, uint64(id), contents[id]), int64(len(contents[id])))
	}
	if err := archive.Close(); err != nil {
		return err
	}
	if err := errors.Join(d.moveBlobs(blobs, destinations, true), d.flush()); err != nil {
		return err
	}
	d.damage.removeBlobs(ids...)
	repairedBlobCount.Add(len(ids))
	return nil
}

// AbandonDamagedBlobs calls AbandonBlobs for all damaged blobs.
func (d *Disk) AbandonDamagedBlobs() (count int, err error) {
	return d.AbandonBlobs(d.ListDamagedBlobs())
}

// AbandonBlobs gives up ids, which ListDamagedBlobs has named, and returns
// their number. They stop counting as damage, and reading a damaged range gives
// ErrBlobLost. The other ranges, which may be other mailboxes' updates, stay readable.
// The next [Store.BeginEpoch] on this Disk begins a new lineage.
func (d *Disk) AbandonBlobs(ids []BlobID) (count int, err error) {
	if err := d.gate.enter(); err != nil {
		return 0, err
	}
	defer d.gate.leave()
	var blobs []locatedBlob
	var destinations []segment.Location
	abandonedRows := make([][]byte, len(ids))
	for index, id := range ids {
		location, found, err := readLocation(d.getRows(), id)
		if err != nil {
			return 0, err
		} else if !found {
			continue
		}
		if abandonedRows[index], err = d.buildAbandonedRow(locatedBlob{id, location}); err != nil {
			return 0, err
		}
		// A file that lacks the first byte lacks all. A read error says nothing about the others.
		if err := d.files.ReadAt(location.File, make([]byte, 1), location.Offset); errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrUnreadable) {
			blobs, destinations = append(blobs, locatedBlob{id, location}), append(destinations, segment.Location{Size: location.Size})
		}
	}
	err = d.replaceRows(len(ids), func(index int) (key, value []byte) {
		return buildLocationKey(ids[index]), nil
	}, func(batch *pebble.Batch, index int) error {
		count++
		return errors.Join(batch.Set(buildAbandonedKey(ids[index]), abandonedRows[index], nil), batch.Set(newAbandonmentKey, nil, nil))
	})
	if err := errors.Join(err, d.moveBlobs(blobs, destinations, false), d.flush()); err != nil {
		return 0, err
	}
	d.damage.removeBlobs(ids...)
	return count, nil
}

// GetLoss describes the confirmed transactions that the relay has lost to damaged logs or empty
// disks. It returns an empty string if there were none, or after AcceptLoss.
func GetLoss(reader Reader) (string, error) {
	description, _, err := reader.Get(lossKey)
	return string(description), err
}

// TakeNewLoss returns true once after each loss that GetLoss describes.
func (tx *Tx) TakeNewLoss() (bool, error) {
	_, found, err := tx.Get(newLossKey)
	if !found {
		return false, err
	}
	tx.Delete(newLossKey)
	description, hasLoss, err := tx.Get(lossKey)
	if hasLoss {
		tx.Set(lossKey, description) // This copies it to the other nodes, which may lead later.
	}
	return true, err
}

// AcceptLoss makes GetLoss return an empty string.
func (tx *Tx) AcceptLoss() { tx.Delete(lossKey) }
