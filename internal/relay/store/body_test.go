package store

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func buildRandomBytes(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func TestBodyIsReadWholeByRangeAndAsStream(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	for _, size := range []int{0, 1, ChunkBytes, 2*ChunkBytes + 17} {
		data := buildRandomBytes(1, size)
		body, err := s.WriteBody(t.Context(), iotest.HalfReader(bytes.NewReader(data)))
		require.NoError(t, err)
		require.NoError(t, s.Update(t.Context(), func(tx *Tx) error { return tx.RetainBlob(body.ID, 2) }))
		s.DiscardBody(t.Context(), body)
		stream, err := s.OpenBody(t.Context(), body.ID)
		require.NoError(t, err)
		streamed, err := io.ReadAll(stream)
		require.NoError(t, err)
		require.NoError(t, s.Update(t.Context(), func(tx *Tx) error {
			whole, wholeErr := tx.GetBlob(body.ID)
			part, partErr := tx.GetBlobRange(body.ID, int64(size/3), int64(size/2))
			if body.Size != int64(size) || !bytes.Equal(streamed, data) || !bytes.Equal(whole, data) || !bytes.Equal(part, data[size/3:][:size/2]) {
				t.Errorf("a body of %d bytes was read back differently", size)
			}
			if _, err := tx.GetBlobRange(body.ID, 1, int64(size)); err == nil {
				t.Errorf("a range past the end of %d bytes was read", size)
			}
			return errors.Join(wholeErr, partErr, tx.ReleaseBlob(body.ID, 2))
		}))
		if _, err := s.OpenBody(t.Context(), body.ID); !errors.Is(err, ErrBlobNotFound) {
			t.Errorf("OpenBody of a released body returned %v, expected ErrBlobNotFound", err)
		}
		require.NoError(t, s.Verify(t.Context()))
	}
}

func TestTruncatedSourceIsNoBody(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	source := io.MultiReader(bytes.NewReader(make([]byte, ChunkBytes+1)), iotest.ErrReader(io.ErrUnexpectedEOF))
	if _, err := s.WriteBody(t.Context(), source); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("WriteBody returned %v, expected the error of its source", err)
	}
	require.NoError(t, s.Verify(t.Context()))
}

func TestBodyExpiresUnlessRetained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openTestStore(t, vfs.NewMem())
		writeBody := func() Body {
			body, err := s.WriteBody(t.Context(), bytes.NewReader([]byte("body")))
			require.NoError(t, err)
			return body
		}
		retainBody := func(body Body) error {
			return s.Update(t.Context(), func(tx *Tx) error { return tx.RetainBlob(body.ID, 1) })
		}
		retained, abandoned := writeBody(), writeBody()
		require.NoError(t, retainBody(retained))
		time.Sleep(2 * BodyLifetime)
		writeBody()
		require.NoError(t, retainBody(retained))
		if err := retainBody(abandoned); !errors.Is(err, ErrBlobNotFound) {
			t.Fatalf("retaining an expired body returned %v, expected ErrBlobNotFound", err)
		}
		interrupted := writeBody()
		require.NoError(t, errors.Join(s.DiscardPendingBodies(t.Context()), retainBody(retained)))
		if err := retainBody(interrupted); !errors.Is(err, ErrBlobNotFound) {
			t.Fatalf("retaining a discarded body returned %v, expected ErrBlobNotFound", err)
		}
	})
}

func TestInterruptedMigrationContinuesAtItsCursor(t *testing.T) {
	s := openTestStore(t, vfs.NewMem())
	require.NoError(t, s.Update(t.Context(), func(tx *Tx) error {
		tx.Set(NewKey(tableFormat), []byte{oldestFormatVersion})
		return nil
	}))
	callCount := 0
	migrations := []Migration{{Format: formatVersion, Name: "test", Step: func(tx *Tx, cursor []byte) ([]byte, error) {
		if callCount++; callCount == 2 {
			return nil, errAborted
		}
		if len(cursor) == 3 {
			return nil, nil
		}
		return append(cursor, 0), incrementRow(tx, 0)
	}}}
	if err := s.Migrate(t.Context(), migrations); !errors.Is(err, errAborted) {
		t.Fatalf("Migrate returned %v, expected the step's error", err)
	}
	require.NoError(t, errors.Join(s.Migrate(t.Context(), migrations), s.Migrate(t.Context(), migrations)))
	if rows := readRows(t, s); rows[0] != 3 || callCount != 5 {
		t.Fatalf("%d steps took effect in %d calls, expected 3 in 5", rows[0], callCount)
	}
}
