package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
)

func TestRunFinishesASlowFetchBeforeItSubmits(t *testing.T) {
	_, alice, bob := startChat(t, 2)
	isDownloaded := make(chan struct{})
	options := bob.buildOptions()
	recordEvent := options.OnEvent
	options.OnEvent = func(event types.Event) {
		if _, isDownload := event.(types.MessageDownloaded); isDownload {
			close(isDownloaded)
			time.Sleep(sendRefreshTimeout + time.Second)
		}
		recordEvent(event)
	}
	bob.adoptClient(Open(bob.directory, options)).startRun()
	alice.sendText(bob, "1", types.MessageStateSubmitted)
	<-isDownloaded
	require.NoError(t, bob.readBeforeSending(t.Context()))
	bob.expectTexts("1")
}
