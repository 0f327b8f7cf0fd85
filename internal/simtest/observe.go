package simtest

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/simtest/schedule"
)

// Result is the outcome of Run.
type Result struct {
	Violations []string
	// The checksums are equal for two runs with the same segments, and with the
	// same steps and client events.
	SegmentChecksum, EventChecksum uint32
}

// observations is guarded by World.mutex.
type observations struct {
	// expectedTexts holds the messages from and to each user.
	expectedTexts map[client.Fingerprint][]string
}

func (w *World) recordInitialState() {
	w.observations.expectedTexts = map[client.Fingerprint][]string{}
}

func (w *World) recordFault(step schedule.Line, target *machine) (end func()) {
	return func() { w.trace.recordEvent("%s of %s ends", step.Verb, target.name) }
}

func (w *World) recordDestruction(schedule.Line, *machine)             {}
func (w *World) recordDataLoss(schedule.Line, *machine, time.Duration) {}
func (w *World) recordJump(time.Duration)                              {}
func (d *device) recordRelation(string, *account)                      {}
func (d *device) recordPresence(isOnline bool) {
	d.world.trace.recordEvent("%s online: %t", d.name, isOnline)
}

func (d *device) recordChangeRequest(*deviceRun, schedule.Line) func(client.ChangeResult) {
	return func(result client.ChangeResult) { d.world.trace.recordEvent("%s got %+v", d.name, result) }
}

func (d *device) recordEvent(_ *deviceRun, event client.Event) {
	w := d.world
	if w.options.OnEvent != nil {
		w.options.OnEvent(d.name, event)
	}
	switch event := event.(type) {
	case client.ChangeSaved:
		w.trace.recordEvent("%s saved %v, version %d", d.name, event.Addresses, event.Version)
	case client.ContactUpdated:
		w.trace.recordEvent("%s learned %v, version %d, from %s", d.name, event.Contact.Addresses, event.Contact.Version, event.Source)
	case client.MessageQueued:
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if texts := w.observations.expectedTexts; event.Message.Group == "" {
			texts[d.account.fingerprint] = append(texts[d.account.fingerprint], event.Message.Text)
			texts[event.Message.Contact] = append(texts[event.Message.Contact], event.Message.Text)
		}
	case client.MessageSubmitted:
		w.trace.recordEvent("%s submitted %q to %v", d.name, event.Message.Text, event.Recipients)
	case client.MessageStored:
		w.trace.recordEvent("%s stored %q from %s", d.name, event.Message.Text, event.Mailbox)
	case client.MessageSynced:
		w.trace.recordEvent("%s synced %q", d.name, event.Message.Text)
	}
}

// judgeHistory requires that all devices of a user and of their mutual contacts
// hold the user's list, and that each message is once on each device of its
// sender and of its recipient.
func (w *World) judgeHistory() (result Result) {
	lists := map[*account][]client.Address{}
	visitDevices := func(owner *account, visit func(*device, *client.Client)) {
		for _, current := range owner.devices {
			_ = w.UseClient(current.name, func(_ context.Context, profile *client.Client) error { // A destroyed device is not judged.
				visit(current, profile)
				return nil
			})
		}
	}
	for _, owner := range w.accounts {
		visitDevices(owner, func(current *device, profile *client.Client) {
			addresses, copyCounts := must(profile.ListAddresses()), map[string]int{}
			if lists[owner] != nil && !slices.Equal(addresses, lists[owner]) {
				result.Violations = append(result.Violations, fmt.Sprintf("devices_agree: the list of %s differs", current.name))
			}
			lists[owner] = addresses
			for _, message := range must(profile.ListMessages(client.MessageQuery{})) {
				copyCounts[message.Text]++
			}
			for _, text := range w.observations.expectedTexts[owner.fingerprint] {
				if copyCounts[text] != 1 {
					result.Violations = append(result.Violations, fmt.Sprintf("drain: %s has %d copies of %q", current.name, copyCounts[text], text))
				}
			}
		})
	}
	checkContact := func(owner, contact *account) {
		visitDevices(contact, func(current *device, profile *client.Client) {
			if !slices.Equal(must(profile.GetContact(owner.fingerprint)).Addresses, lists[owner]) {
				result.Violations = append(result.Violations, fmt.Sprintf("reach: %s lacks the list of %s", current.name, owner.name))
			}
		})
	}
	for _, declaration := range w.schedule.ListDeclarations("contacts") {
		for _, name := range declaration.Arguments[1:] {
			checkContact(w.getAccount(declaration.Arguments[0]), w.getAccount(name))
			checkContact(w.getAccount(name), w.getAccount(declaration.Arguments[0]))
		}
	}
	result.SegmentChecksum, result.EventChecksum = w.trace.getChecksums()
	return result
}
