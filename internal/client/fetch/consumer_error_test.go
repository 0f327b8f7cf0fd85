package fetch

import (
	"errors"
	"testing"
	"testing/synctest"
)

func TestFetchStopsAtConsumerError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var listed string
		for uid := 1; uid <= 2*maxBatchMessages; uid++ {
			listed += formatListed(uid, "BODY[]<0>", "body")
		}
		session := startScriptedSession(t, "IDLE", 2*maxBatchMessages+1, exchange{"UID FETCH 1:", listed + completion})
		failure, callCount := errors.New("disk full"), 0
		err := session.Fetch(t.Context(), 0, func([]Message) error {
			callCount++
			return failure
		})
		if !errors.Is(err, failure) || callCount != 1 || session.lastUID != 0 {
			t.Errorf("Fetch returned %v after %d batches with lastUID %d, expected %v, 1 and 0", err, callCount, session.lastUID, failure)
		}
	})
}
