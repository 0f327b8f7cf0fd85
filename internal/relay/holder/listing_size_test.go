package holder

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

func TestListingOfGroupsIsBounded(t *testing.T) {
	f := newFixture(t, "store", store.Options{FS: vfs.NewMem()})
	upload := f.buildUpload(1, 7000, time.Hour)
	keyPacket := append([]byte{0xC1, 255, 0, 0, 8, 0, 6}, make([]byte, 2047)...)
	for index := range upload.Groups[0].Recipients {
		upload.Groups[0].Recipients[index].KeyPacket = keyPacket
	}
	_, err := f.holder.Put(t.Context(), formatOwner(1), upload)
	require.NoError(f.t, err)
	_, err = f.holder.List(t.Context(), formatOwner(1), true)
	if refusal, isRefusal := errors.AsType[*api.Error](err); !isRefusal || refusal.Code != api.CodeTooLarge {
		t.Errorf("List returned %v, expected a refusal of the size", err)
	}
}
