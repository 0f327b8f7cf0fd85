package store

import (
	"context"
	"errors"
	"fmt"

	"example.org/vostok/internal/relay/store/segment"
)

// copyMemoryBytes is the memory of a checkpoint while it is verified.
const copyMemoryBytes = 20 << 20

// CheckpointPrefix starts the names of the temporary directories inside a store's directory
// that hold checkpoints. They are no part of the store.
const CheckpointPrefix = "checkpoint-"

// Checkpoint writes a consistent, durable copy with an empty log to directory,
// which must not exist. It holds every completed Update and Apply. On the same file
// system, most of its files are hard links.
//
// It then reads the whole copy. Damaged rows are ErrCorrupt. Damaged blobs are
// returned, and are in the copy as they are.
func (d *Disk) Checkpoint(ctx context.Context, directory string) (damaged []BlobID, err error) {
	if err := d.gate.enter(); err != nil {
		return nil, err
	}
	defer d.gate.leave()
	if damaged, err = d.writeCopy(ctx, directory); errors.Is(err, ErrUnreadable) {
		// Opening a copy reads only the end of its log, and the first attempt has begun a new segment.
		if err = d.options.FS.RemoveAll(directory); err == nil {
			damaged, err = d.writeCopy(ctx, directory)
		}
	}
	if errors.Is(err, ErrCorrupt) && !errors.Is(err, ErrUnreadable) { // That comes from a segment, which holds no rows.
		d.reportDamagedRows(err)
	}
	if err != nil {
		return nil, fmt.Errorf("write checkpoint: %w", err)
	}
	for _, id := range damaged {
		_, _ = d.readBlob(d.getRows(), id, 0, wholeBlob, nil) // This reports it, unless it has been repaired.
	}
	return damaged, nil
}

func (d *Disk) writeCopy(ctx context.Context, directory string) (damaged []BlobID, _ error) {
	if err := d.waitUnlessFailed(func() error { return d.linkFiles(directory) }); err != nil {
		return nil, err
	}
	return d.verifyCopy(ctx, directory)
}

func (d *Disk) linkFiles(directory string) error {
	if rows := d.GetDamage().Rows; rows != "" {
		return fmt.Errorf("%w: %s", ErrCorrupt, rows)
	}
	if d.fs.blockedCount.Load() > 0 {
		return ErrDiskFull
	}
	d.fileMutex.lock()
	defer d.fileMutex.unlock()
	if err := d.flush(); err != nil {
		return err
	}
	if err := d.db.Checkpoint(directory); err != nil {
		return describeOpenError(err)
	}
	// The rows refer to nothing after this position.
	var end segment.Position
	if err := d.write(func() error { end = d.log.GetEnd(); return d.log.Rotate() }); err != nil {
		return err
	}
	return d.files.Link(directory, end)
}

func (d *Disk) verifyCopy(ctx context.Context, directory string) (damaged []BlobID, err error) {
	options := Options{FS: d.options.FS, MemoryBytes: min(d.options.MemoryBytes, copyMemoryBytes), MaxOpenFiles: minOpenFiles, FailsWhenFull: d.options.FailsWhenFull}
	copied, err := openDisk(directory, options, modeCopy)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, copied.Close()) }()
	if err := copied.scrub(func(int64) error { return errors.Join(ctx.Err(), d.ctx.Err()) }); err != nil {
		return nil, err
	}
	if rows := copied.GetDamage().Rows; rows != "" {
		return nil, fmt.Errorf("%w: %s", ErrCorrupt, rows)
	}
	position, err := copied.GetPosition()
	if err == nil {
		err = copied.ResetLog(position, 0, 0)
	}
	if err == nil {
		copied.salvagesAbandonedBlobs = true
		// The caller reads each file whole, also the bytes that no blob needs.
		_, err = copied.collectFiles(func(file fileUsage) bool {
			return file.liveBytes == 0 || ctx.Err() == nil && copied.files.HasUnreadableSector(file.id, file.size)
		})
	}
	return copied.ListDamagedBlobs(), err
}
