package engine

import (
	"context"
	"errors"
	"sync/atomic"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

// DeferredSubmission is for an interactive program that calls Run, and must save its user's input in order
// without waiting for a relay that hangs. The zero value is ready for use with one Client.
type DeferredSubmission struct {
	// client is nil until something is saved.
	client atomic.Pointer[Client]
}

type deferredSubmissionKey struct{}

// deferredCall is the value of deferredSubmissionKey.
type deferredCall struct {
	*DeferredSubmission
	interrupt <-chan struct{}
}

// Attach returns a context under which the methods that send only wait for the downloads that Run has in progress
// from current mailboxes, and then save their work, which Run submits. The end of ctx ends only that wait.
func (d *DeferredSubmission) Attach(ctx context.Context) context.Context {
	return context.WithValue(context.WithoutCancel(ctx), deferredSubmissionKey{}, deferredCall{d, ctx.Done()})
}

// AttachWithoutWait is Attach for work whose recipient no waiting mail can change, which is saved at once.
func (d *DeferredSubmission) AttachWithoutWait(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	return d.Attach(ctx)
}

func (d deferredCall) save(ctx context.Context, c *Client, queue func(context.Context) error) error {
	for _, started := range c.followers.Range {
		f := started.(*follower)
		if round := f.currentFetch.Load(); round != nil && !f.isDraining.Load() {
			_ = round.wait(ctx, d.interrupt) // Run reads the mailbox again before it submits.
		}
	}
	d.client.Store(c)
	return queue(ctx)
}

// Flush submits the saved work that Run has not submitted yet.
func (d *DeferredSubmission) Flush(ctx context.Context) error {
	c := d.client.Load()
	if c == nil {
		return nil
	}
	_, submitErr := c.submitMessages(ctx)
	_, handshakeErr := c.submitHandshakes(ctx)
	if hasWork, err := profile.Read(c.Profile, (*store.Tx).HasOutgoingWork); err != nil || !hasWork && handshakeErr == nil {
		return err
	}
	return errors.Join(submitErr, handshakeErr)
}
