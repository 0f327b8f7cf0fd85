package simtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/sim/history"
	"example.org/vostok/internal/simtest/schedule"
	"example.org/vostok/relay"
)

// unfinishedStay is how long an offline user stays online after a command has
// said that its work has not left the device.
const unfinishedStay = 10 * time.Minute

// runAction runs a command of a user. Like the command line, it calls Client.Run
// only if the device is online anyway, or afterwards for the option stay.
func (w *World) runAction(step schedule.Line) error {
	d := w.findMachines(step.Arguments[0])[0].device
	d.addToCounter(&d.commandCount, 1)
	defer d.addToCounter(&d.commandCount, -1)
	stay := time.Duration(0)
	err := d.runCommand(func(run *deviceRun) error {
		isUnfinished, err := d.callClient(run, step)
		if isUnfinished && err == nil {
			stay = unfinishedStay
		}
		return err
	})
	if stay = step.GetDuration("stay", stay); stay > 0 {
		d.addToCounter(&d.onlineCount, 1)
		w.undoAfter(stay, func() { d.addToCounter(&d.onlineCount, -1) })
	}
	return err
}

func (d *device) callClient(run *deviceRun, step schedule.Line) (isUnfinished bool, err error) {
	w := d.world
	switch step.Verb {
	case "move", "add", "remove":
		return d.changeList(run, step)
	case "send":
		return d.sendMessage(run, step)
	case "sync":
		replacedCount := d.replacedCount.Load()
		if err = run.client.Sync(run.ctx); err == nil && d.replacedCount.Load() > replacedCount {
			return d.readStatus(run) // It makes the updates owed without a device.
		}
		return false, err
	case "status":
		return d.readStatus(run)
	}
	peer := w.getAccount(step.Arguments[1])
	switch step.Verb {
	case "block":
		err = run.client.Block(peer.fingerprint)
	case "unblock":
		err = run.client.Unblock(peer.fingerprint)
	default:
		var card []byte
		err = peer.devices[0].runCommand(func(source *deviceRun) (err error) {
			card, err = source.client.ExportContact()
			return err
		})
		if err == nil {
			_, err = run.client.ImportContacts(bytes.NewReader(card))
		}
	}
	if err == nil {
		d.recordRelation(step.Verb, peer)
	}
	return true, err
}

func (d *device) changeList(run *deviceRun, step schedule.Line) (isUnfinished bool, err error) {
	domain := d.world.getRelay(step.Arguments[1]).domain
	var result client.ChangeResult
	d.changeLock <- struct{}{}
	defer func() { <-d.changeLock }()
	finish, start := d.recordChangeRequest(run, step), d.world.getElapsed()
	switch step.Verb {
	case "move":
		result, err = run.client.Move(run.ctx, domain, client.MoveOptions{
			Now: step.HasOption("now"), NoForward: step.HasOption("no_forward"), RetireLocator: step.HasOption("retire_locator"),
		})
	case "add":
		result, err = run.client.AddAddress(run.ctx, domain)
	default:
		var addresses []client.Address
		addresses, err = run.client.ListAddresses()
		if index := slices.IndexFunc(addresses, func(own client.Address) bool { return own.Domain() == domain }); index >= 0 {
			result, err = run.client.RemoveAddress(run.ctx, addresses[index].String())
		} else {
			err = errors.Join(err, fmt.Errorf("%s has no address on %s", d.name, domain))
		}
	}
	if finish(result); step.HasOption("retire_locator") {
		d.recordRetirement(start, err == nil && run.process.isRunning())
	}
	return result.State == client.ChangeStateSaved, err
}

// readStatus records a state past saved as the promise that the change needs no device.
func (d *device) readStatus(run *deviceRun) (isUnfinished bool, err error) {
	requestedAt := d.world.getElapsed()
	status, err := run.client.GetStatus(run.ctx)
	if isUnfinished = status.State == client.ChangeStateSaved; err == nil && !isUnfinished && run.process.isRunning() {
		d.recorder.Record(history.Event{Kind: history.ChangeQueued, Version: status.Version, Reference: requestedAt})
	}
	return isUnfinished, err
}

func (d *device) sendMessage(run *deviceRun, step schedule.Line) (isUnfinished bool, err error) {
	w, chat := d.world, step.Arguments[1]
	draft := client.Draft{Text: fmt.Sprintf("message %d from %s to %s", w.messageCount.Add(1), d.name, chat)}
	if size := step.GetNumber("size", 0); size > 0 {
		draft.File = &client.File{Name: "attachment.bin", Data: make([]byte, size)}
		random := deriveRandom(w.seed, draft.Text)
		for index := range draft.File.Data {
			draft.File.Data[index] = byte(random.Uint32())
		}
	}
	if group, isGroup := w.groups[chat]; isGroup {
		draft.Group = group.id
	} else {
		draft.Contact = w.getAccount(chat).fingerprint
	}
	message, err := run.client.SendDraft(run.ctx, draft)
	return message.State == client.MessageStateQueued, err
}

// publishNotice announces the shutdown of a relay.
func (w *World) publishNotice(step schedule.Line) error {
	notice := &relay.ShutdownNotice{Date: startTime.Add(w.getElapsed() + step.GetDuration("in", 30*24*time.Hour))}
	if step.HasOption("suggest") {
		notice.SuggestedRelays = []string{w.getRelay(step.Options["suggest"]).domain}
	}
	running := w.GetServer(step.Arguments[0])
	if running == nil {
		return fmt.Errorf("%s is stopped", step.Arguments[0])
	}
	_, err := running.SetShutdown(context.Background(), notice)
	return err
}
