package holder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
)

func TestDecodingAndPackingAnUploadAllocatesNothingPerRecipient(t *testing.T) {
	body, _, err := api.EncodeBody((&fixture{t: t}).buildUpload(1, 400, 0))
	require.NoError(t, err)
	allocationCount := testing.AllocsPerRun(20, func() {
		var upload api.Upload
		require.NoError(t, api.DecodeBody(body, &upload))
		(&Service{}).discardGroups(t.Context(), []preparedGroup{packGroup(upload.Groups[0])})
		upload.RecycleGroups()
	})
	require.Less(t, allocationCount, 100.0)
}
