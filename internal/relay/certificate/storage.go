package certificate

import (
	"context"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/caddyserver/certmagic"

	"example.org/vostok/internal/relay/store"
)

const tableFiles = store.TableCertificate // path -> time, content

// storage implements certmagic.Storage on the store. Only one process uses a
// store's services at a time, so the locks are in memory.
type storage struct {
	database *store.Store
	locks    sync.Map // name -> chan struct{} with capacity 1
}

func newStorage(database *store.Store) *storage { return &storage{database: database} }

func (s *storage) getLock(name string) chan struct{} {
	lock, _ := s.locks.LoadOrStore(name, make(chan struct{}, 1))
	return lock.(chan struct{})
}

func (s *storage) Lock(ctx context.Context, name string) error {
	select {
	case s.getLock(name) <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *storage) Unlock(_ context.Context, name string) error {
	select {
	case <-s.getLock(name):
	default:
	}
	return nil
}

func buildKey(path string) store.Key { return store.NewKey(tableFiles).AppendString(path) }

func (s *storage) Store(ctx context.Context, path string, content []byte) error {
	return s.database.Update(ctx, func(tx *store.Tx) error {
		tx.Set(buildKey(path), store.NewEncoder(1).PutTime(time.Now()).PutBytes(content).Bytes())
		return nil
	})
}

type file struct {
	path       string
	modifiedAt time.Time
	content    []byte
}

// findFiles returns the file at path, or those below it. The table has only a
// few rows, so it reads them all.
func findFiles(reader store.Reader, path string) (files []file, err error) {
	table := store.NewKey(tableFiles)
	err = reader.Scan(table, table.End(), func(key, value []byte) (bool, error) {
		row := store.NewDecoder(value, 1)
		found := file{store.NewKeyDecoder(key).ReadString(), row.ReadTime(), row.ReadBytes()}
		if path == "" || found.path == path || strings.HasPrefix(found.path, path+"/") {
			files = append(files, found)
		}
		return true, row.Finish()
	})
	return files, err
}

// readFiles is findFiles with fs.ErrNotExist for an empty result.
func (s *storage) readFiles(ctx context.Context, path string) (files []file, err error) {
	err = s.database.View(ctx, func(reader store.Reader) (err error) {
		if files, err = findFiles(reader, path); err == nil && len(files) == 0 {
			return fs.ErrNotExist
		}
		return err
	})
	return files, err
}

func (s *storage) Load(ctx context.Context, path string) ([]byte, error) {
	files, err := s.readFiles(ctx, path)
	if err != nil {
		return nil, err
	}
	if files[0].path != path {
		return nil, fs.ErrNotExist
	}
	return files[0].content, nil
}

func (s *storage) Exists(ctx context.Context, path string) bool {
	_, err := s.readFiles(ctx, path)
	return err == nil
}

func (s *storage) Stat(ctx context.Context, path string) (certmagic.KeyInfo, error) {
	files, err := s.readFiles(ctx, path)
	if err != nil {
		return certmagic.KeyInfo{}, err
	}
	return certmagic.KeyInfo{Key: path, Modified: files[0].modifiedAt, Size: int64(len(files[0].content)), IsTerminal: files[0].path == path}, nil
}

func (s *storage) List(ctx context.Context, directory string, recursive bool) ([]string, error) {
	files, err := s.readFiles(ctx, directory)
	prefix := strings.TrimPrefix(directory+"/", "/")
	var paths []string
	for _, found := range files {
		name := strings.TrimPrefix(found.path, prefix)
		if !recursive {
			name, _, _ = strings.Cut(name, "/")
		}
		if found.path != directory {
			paths = append(paths, prefix+name)
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths), err
}

func (s *storage) Delete(ctx context.Context, path string) error {
	return s.database.Update(ctx, func(tx *store.Tx) error {
		files, err := findFiles(tx, path)
		for _, found := range files {
			tx.Delete(buildKey(found.path))
		}
		return err
	})
}
