package certificate

import (
	"context"
	"errors"
	"io/fs"
	"reflect"
	"slices"
	"testing"

	"github.com/caddyserver/certmagic"

	"example.org/vostok/internal/relay/store"
)

func TestStorageBehavesLikeFileStorage(t *testing.T) {
	database, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer database.Close() //nolint:errcheck // The test has read everything by then.
	observe := func(files certmagic.Storage) (observations []any) {
		ctx := t.Context()
		for _, path := range []string{"a/b/one", "a/b/two", "a/c", "ab/d", "gone/e/f"} {
			observations = append(observations, files.Store(ctx, path, []byte(path)))
		}
		observations = append(observations, files.Delete(ctx, "gone"), files.Delete(ctx, "missing"))
		for _, path := range []string{"a", "a/b", "a/c", "ab/d", "gone/e/f", "a/b/on"} {
			info, err := files.Stat(ctx, path)
			observations = append(observations, path, files.Exists(ctx, path), info.IsTerminal, errors.Is(err, fs.ErrNotExist))
			if content, loadErr := files.Load(ctx, path); info.IsTerminal || err != nil {
				observations = append(observations, string(content), errors.Is(loadErr, fs.ErrNotExist))
			} else {
				paths, err := files.List(ctx, path, false)
				observations = append(observations, slices.Sorted(slices.Values(paths)), err)
			}
		}
		return observations
	}
	if actual, expected := observe(newStorage(database)), observe(&certmagic.FileStorage{Path: t.TempDir()}); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("storage returned\n%v\nexpected\n%v", actual, expected)
	}
}

func TestLockExcludesUntilUnlock(t *testing.T) {
	locks := newStorage(nil)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if locks.Lock(t.Context(), "name") != nil || locks.Lock(cancelled, "name") == nil {
		t.Fatal("expected only the first Lock to succeed")
	}
	if err := errors.Join(locks.Unlock(t.Context(), "name"), locks.Lock(t.Context(), "name")); err != nil {
		t.Fatal(err)
	}
}
