//go:build linux

package blackbox

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"
)

// TestOneNodeLosesNothingSilently damages a one-node relay under load, and then follows
// docs/damage.md as its operator.
func TestOneNodeLosesNothingSilently(t *testing.T) {
	forEachSeed(t, func(r *run) {
		target := r.listNodes(diskLossDomain)[0]
		target.start("")
		for index := range *damageCount {
			kind := damageKinds[(index+r.random.IntN(len(damageKinds)))%len(damageKinds)]
			r.runPhase(kind, func() error {
				return errors.Join(r.damageOneNode(target, kind, fmt.Sprint("round", index)), r.history.check(checkDamage, checkProcesses))
			})
		}
	})
}

// damageOneNode uses one mailbox in all rounds, so that the mail of earlier rounds is judged too.
func (r *run) damageOneNode(target *node, kind, round string) (err error) {
	entry, address := damageOutcome{}, "damaged@"+target.domain
	if count := len(r.history.Damages); count > 0 {
		for _, message := range r.history.Damages[count-1].After.Messages {
			entry.Accepted = append(entry.Accepted, message.Label)
		}
	}
	backupPath := filepath.Join(r.directory, "one-node.tar")
	sender := submitter{network: r.localNetwork, address: address}
	submit := func(label string) error {
		return sender.submit([]string{address}, formatMail(address, label, append(buildLabeledPacket(keyPacketTag, ""), buildLabeledPacket(payloadTag, label)...)))
	}
	readMailbox := func(result *mailboxRead) func() error {
		return func() (err error) {
			*result, err = r.readMailbox(address, 0)
			return err
		}
	}
	// A restart moves the first messages from the log to Pebble's tables.
	submitBatch := func(prefix string) (err error) {
		for index := 0; index < 10 && err == nil; index++ {
			label := fmt.Sprint(round, prefix, index)
			err = waitUntil(func() error { return submit(label) })
			entry.Accepted = append(entry.Accepted, label)
		}
		return err
	}
	if err := errors.Join(r.createAccount(address), submitBatch("early")); err != nil {
		return err
	}
	if err := runCommand(r.ctx, "", nil, "relay", "backup", "--dir", target.directory, backupPath); err != nil {
		return err
	}
	entry.BackedUpCount = len(entry.Accepted)
	r.injectFault(pickOne(r.random, []string{"terminate", "kill"}), target, r.random)
	if err := errors.Join(submitBatch("late"), waitUntil(readMailbox(&entry.Before))); err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(r.ctx)
	load := taskGroup{random: r.random}
	load.start(func(random *rand.Rand) error {
		for index := 0; sleepUnlessDone(ctx, pickDuration(random, 20*time.Millisecond)); index++ {
			if label := fmt.Sprint(round, "concurrent", index); submit(label) == nil {
				entry.Accepted = append(entry.Accepted, label)
			}
		}
		return nil
	})
	time.Sleep(pickDuration(r.random, 300*time.Millisecond))
	state, file := target.damageFile(kind, r.random)
	cancel()
	mustSucceed(load.wait())
	entry.Damage = fmt.Sprintf("%s %s, %s", kind, file, state)

	// The relay exits, serves, or names a problem. A backup then verifies every checksum.
	target.startProcess("", true)
	if err := waitUntil(func() error {
		var status relayStatus
		err := runCommand(r.ctx, "", &status, "relay", "status", "--dir", target.directory)
		if target.getProcessID() == 0 || status.IsServing || len(status.Problems) > 0 {
			return nil
		}
		return errors.Join(errors.New("the relay runs, does not serve, and names no problem"), err)
	}); err != nil {
		return err
	}
	isRunning := target.getProcessID() != 0
	backupErr := runCommand(r.ctx, "", nil, "relay", "backup", "--dir", target.directory, backupPath+".probe")
	report := target.checkHasNoProblem(r.ctx)
	entry.IsReported = report != nil
	entry.IsBackupRefused = backupErr != nil
	switch {
	case !entry.IsReported:
		entry.Remedy = "none"
	case isRunning && r.random.IntN(2) == 0 && runCommand(r.ctx, "", nil, "relay", "accept-damage", "--dir", target.directory) == nil && target.checkHasNoProblem(r.ctx) == nil:
		entry.Remedy = "accept-damage"
	default:
		entry.Remedy = "restore"
		target.kill()
		target.emptyDirectory()
		if err := runCommand(r.ctx, "", nil, "relay", "restore", "--dir", target.directory, backupPath); err != nil {
			return err
		}
		target.start("")
	}
	r.t.Logf("%s: remedy %s, report %.160q", entry.Damage, entry.Remedy, fmt.Sprint(report))
	lastLabel := round + "last"
	entry.Accepted = append(entry.Accepted, lastLabel)
	err = errors.Join(waitUntil(func() error { return submit(lastLabel) }), waitUntil(readMailbox(&entry.After)))
	r.history.update(func(h *history) { h.Damages = append(h.Damages, entry) })
	r.history.addFault(kind+", "+state+" one node, remedy "+entry.Remedy, target.domain, time.Now())
	return err
}
