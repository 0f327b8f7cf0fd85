package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestMinimizeReportsUnfinishedRelayChanges(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	upload := relaytest.NewAnnouncer(t, n.owner.Address).BuildUpload(certtest.InitialVersion+1, 10*time.Minute, n.sender.Address)
	_, err := n.API().PutUpload(t.Context(), n.owner, upload)
	require.NoError(t, err)
	n.requireMinimizeRefusal("0 deliveries and 1 relay changes")
	if summary := n.minimizeAndSwitch(relay.MinimizeOptions{DiscardsQueue: true}); summary.UnfinishedChanges != 1 {
		t.Errorf("the summary is %+v, expected 1 unfinished change", summary)
	}
}
