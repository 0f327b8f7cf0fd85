package queue

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/envelope"
)

const pacedRecipient address.Address = "user@remote.test"

// submitChat does what the submission server does, and returns how long owner has waited for its turn.
func (f *fixture) submitChat(ctx context.Context, owner address.Address, text string) time.Duration {
	message, start := buildMessage(envelope.Chat, text, 0, pacedRecipient), time.Now()
	f.queue.WaitForTurn(ctx, owner, message, func() {})
	delay := time.Since(start)
	_, err := f.tryAppend(message, Terms{Owner: owner, Origin: Origin{KindDrain, []byte(text)}})
	require.NoError(f.t, err)
	return delay
}

// The destination takes about 320 messages per second, and 50 accounts offer 1,000.
func TestBacklogOfOtherAccountsDoesNotDelayAQuietOne(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.useRemote(pacedRecipient.Domain(), func(r *remote) { r.replyDelay = 200 * time.Millisecond })
		ctx, cancel := context.WithCancel(t.Context())
		var senders sync.WaitGroup
		defer senders.Wait()
		defer cancel()
		for index := range 50 {
			senders.Go(func() {
				for count := 0; ctx.Err() == nil; count++ {
					f.submitChat(ctx, address.Address(fmt.Sprint("busy", index, "@", localDomain)), fmt.Sprint(index, "/", count))
					time.Sleep(50 * time.Millisecond)
				}
			})
		}
		const roundCount = 4
		for round := range roundCount {
			text := fmt.Sprint("quiet", round)
			delay := f.submitChat(ctx, sender, text)
			time.Sleep(2 * time.Second)
			if count := f.countCopies(text, pacedRecipient); delay != 0 || count != 1 {
				t.Errorf("message %d waited %v for its turn and has %d copies after 2 s, expected no wait and 1", round, delay, count)
			}
		}
		f.useRemote(pacedRecipient.Domain(), func(r *remote) {
			if expected := roundCount * 2 * 300; len(r.copyCounts) < expected {
				t.Errorf("the destination has %d messages, expected at least %d", len(r.copyCounts), expected)
			}
		})
	})
}

func TestUnreachableDestinationDelaysNoSubmission(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.useRemote(pacedRecipient.Domain(), func(r *remote) { r.isDead = true })
		f.submitChat(t.Context(), sender, "first")
		time.Sleep(time.Second)
		for index := range 2 * maxChatBacklog {
			if delay := f.submitChat(t.Context(), sender, fmt.Sprint(index)); delay != 0 {
				t.Fatalf("message %d waited %v for a destination that is down", index, delay)
			}
		}
	})
}
