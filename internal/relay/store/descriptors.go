package store

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// spareCount is the number of descriptors that a store holds only to give them up when
// connections have taken all others.
const spareCount = 32

func lacksDescriptor(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// useSpares repeats an operation that lacks a descriptor while it can free one. Another
// goroutine may be quicker to take it.
func (s *storeFS) useSpares(operation func() error) error {
	err := operation()
	for lacksDescriptor(err) && s.closeSpare() {
		err = operation()
	}
	return err
}

func (s *storeFS) closeSpare() (hadOne bool) {
	select {
	case spare := <-s.spares:
		_ = spare.Close() // Nothing was written.
		return true
	default:
		return false
	}
}

func (s *storeFS) refillSpares() {
	for len(s.spares) < spareCount && !s.isClosed.Load() {
		spare, err := s.FS.OpenDir(s.directory)
		if err != nil {
			return
		}
		select {
		case s.spares <- spare:
		default:
			_ = spare.Close() // Nothing was written.
		}
	}
}

// closeSpares is called when no file is open.
func (s *storeFS) closeSpares() {
	s.isClosed.Store(true)
	for hasMore := true; hasMore; {
		hasMore = s.closeSpare()
	}
}

// Open fails if there is no descriptor, which refuses one read.
func (s *storeFS) Open(name string, options ...vfs.OpenOption) (file vfs.File, err error) {
	err = s.useSpares(func() (err error) {
		file, err = s.FS.Open(name, options...)
		return err
	})
	return file, err
}

func (s *storeFS) List(directory string) (names []string, err error) {
	defer s.refillSpares()
	err = s.useSpares(func() (err error) {
		names, err = s.FS.List(directory)
		return err
	})
	return names, err
}
