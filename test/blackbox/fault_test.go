//go:build linux

package blackbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

var (
	oneNodeFaults    = []string{"kill", "pause", "stall", "reset", "lose replies", "interrupt links", "crash point", "terminate"}
	replicatedFaults = append([]string{"empty disk", "old disk", "kill all", "old disk in a minority", "stall peers", "replace unnoticed", "late requests"}, oneNodeFaults...)
	relayCrashPoints = []string{
		"relay.inbound.after-commit", "relay.outbox.after-release", "relay.outbox.before-release", "relay.outbox.after-upload",
		"relay.outbox.after-amend", "relay.queue.after-send", "relay.queue.after-record", "relay.submission.after-commit",
		"relay.records.after-write", "relay.store.after-sync", "relay.outbox.before-report", "relay.drain.after-start",
	}
	replicaCrashPoints = []string{"replica.after-commit", "replica.after-log-sync"}
	diskReplacements   = []string{"empty", "backup", "image"}
)

func pickOne[T any](random *rand.Rand, items []T) T { return items[random.IntN(len(items))] }

func pickDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// sleepUnlessDone reports whether ctx is still active after duration.
func sleepUnlessDone(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// injectRelayFaults injects one fault after another into domain, until ctx ends.
// Each starts from a healthy relay, so at most one disk is ever outdated.
func (n *localNetwork) injectRelayFaults(ctx context.Context, random *rand.Rand, domain string) error {
	members, kinds := n.listNodes(domain), oneNodeFaults
	if len(members) > 1 {
		kinds = replicatedFaults
	}
	if slices.Contains(kinds, *onlyFault) {
		kinds = []string{*onlyFault}
	}
	leader, err := n.waitUntilRedundant(domain)
	for err == nil && sleepUnlessDone(ctx, pickDuration(random, 3*time.Second)/time.Duration(len(members))) {
		target, role := leader, "leader"
		if offset := max(0, random.IntN(5)-2) % len(members); offset > 0 {
			target, role = members[(slices.Index(members, leader)+offset)%len(members)], "follower"
		}
		if len(members) == 1 {
			role = "one node"
		}
		kind, start := pickOne(random, kinds), time.Now()
		n.injectFault(kind, target, random)
		leader, err = n.waitUntilRedundant(domain)
		n.history.addFault(kind+", "+role, domain, start)
	}
	return err
}

func (n *localNetwork) injectFault(kind string, target *node, random *rand.Rand) {
	duration := 500*time.Millisecond + pickDuration(random, 3*time.Second)
	members := n.listNodes(target.domain)
	peers := slices.DeleteFunc(slices.Clone(members), func(member *node) bool { return member == target })
	switch kind {
	case "kill":
		target.kill()
		time.Sleep(duration / 2)
	case "terminate":
		<-target.sendSignal(syscall.SIGTERM)
	case "pause":
		target.sendSignal(syscall.SIGSTOP)
		time.Sleep(duration)
		target.sendSignal(syscall.SIGCONT)
	case "stall", "reset":
		n.setLinks(target, n.listParties(), map[string]linkState{"stall": linkStalled, "reset": linkReset}[kind])
		time.Sleep(duration)
	case "stall peers": // Clients still reach a leader that has lost its majority.
		n.setLinks(target, []string{peers[0].name, peers[1].name}, linkStalled)
		time.Sleep(duration + time.Second)
	case "replace unnoticed": // A leader resumes after its successor has written, and cannot hear of it.
		n.setLinks(target, []string{peers[0].name, peers[1].name}, linkStalled)
		target.sendSignal(syscall.SIGSTOP)
		time.Sleep(4 * time.Second)
		target.sendSignal(syscall.SIGCONT)
		time.Sleep(1500 * time.Millisecond)
	case "late requests": // They arrive after the next leader has repeated them.
		n.setLinks(target, faultFreeDomains, linkStalled)
		time.Sleep(300 * time.Millisecond)
		target.sendSignal(syscall.SIGSTOP)
		time.Sleep(4 * time.Second)
		n.setLinks(target, faultFreeDomains, linkUp)
		time.Sleep(200 * time.Millisecond)
		target.sendSignal(syscall.SIGCONT)
	case "lose replies":
		for range 8 {
			n.setLinks(target, n.listParties(), linkLosingReplies)
			time.Sleep(duration / 16)
			n.setLinks(target, n.listParties(), linkUp)
			time.Sleep(duration / 16)
		}
	case "interrupt links":
		n.interruptLinks([2]string{target.domain, anyDomain}, duration+time.Second)
	case "crash point":
		crashPoints := relayCrashPoints
		if len(members) > 1 {
			crashPoints = slices.Concat(relayCrashPoints, replicaCrashPoints)
		}
		target.crashAt(fmt.Sprintf("%s:%d", pickOne(random, crashPoints), 1+random.IntN(4)), duration)
	case "kill all":
		forEachParallel(members, (*node).kill)
	case "empty disk":
		target.kill()
		target.replaceDisk("")
	case "old disk":
		image := target.copyDisk()
		time.Sleep(duration / 2)
		target.kill()
		target.replaceDisk(image)
	case "old disk in a minority":
		// Only target and peers[0] get the latest writes. Then target forgets them,
		// and meets peers[1] while peers[0] is down.
		image := target.copyDisk()
		n.setLinks(peers[1], n.listParties(), linkReset)
		time.Sleep(duration)
		forEachParallel([]*node{target, peers[0]}, (*node).kill)
		target.replaceDisk(image)
		n.setLinks(peers[1], n.listParties(), linkUp)
		target.start("")
		time.Sleep(3 * time.Second)
	}
	n.setLinks(target, n.listParties(), linkUp)
	for _, member := range members {
		member.start("")
	}
}

// setLinks sets the links between target and parties, in both directions. It leaves
// out the links that lead from target to another relay's node, unless that relay is
// fault-free, because that relay's own faults control them.
func (n *localNetwork) setLinks(target *node, parties []string, state linkState) {
	for _, party := range parties {
		n.proxies.setState(link{party, target.name}, state)
		isPeer := slices.ContainsFunc(n.listNodes(target.domain), func(member *node) bool { return member.name == party })
		if isPeer || slices.Contains(faultFreeDomains, party) {
			n.proxies.setState(link{target.name, party}, state)
		}
	}
}

func (n *localNetwork) interruptLinks(domains [2]string, duration time.Duration) {
	n.proxies.relayStates.Store(domains, linkInterrupted)
	time.Sleep(duration)
	n.proxies.relayStates.Delete(domains)
}

func (m *node) listDiskDirectories() []string {
	if slices.Contains(replicatedDomains, m.domain) {
		return []string{"store", "raft"}
	}
	return []string{"store", "store.created"}
}

// copyDisk returns an image of the node's data, taken while the process is stopped.
func (m *node) copyDisk() (image string) {
	m.sendSignal(syscall.SIGSTOP)
	defer m.sendSignal(syscall.SIGCONT)
	for {
		time.Sleep(50 * time.Millisecond) // System calls that were in progress finish.
		image = must(os.MkdirTemp(filepath.Dir(m.directory), "image-"))
		var err error
		for _, name := range m.listDiskDirectories() {
			if err == nil {
				err = os.CopyFS(filepath.Join(image, name), os.DirFS(filepath.Join(m.directory, name)))
			}
		}
		if err == nil {
			return image
		}
	}
}

// replaceDisk replaces the data of a stopped node with image, or with nothing.
func (m *node) replaceDisk(image string) {
	for _, name := range m.listDiskDirectories() {
		mustSucceed(os.RemoveAll(filepath.Join(m.directory, name)))
		if image != "" {
			mustSucceed(os.Rename(filepath.Join(image, name), filepath.Join(m.directory, name)))
		}
	}
}

// killForGood makes deadDomain refuse connections, or accept them and stay silent.
func (n *localNetwork) killForGood(isSilent bool) {
	target, start := n.listNodes(deadDomain)[0], time.Now()
	if isSilent {
		n.setLinks(target, n.listParties(), linkStalled)
	}
	target.kill()
	n.history.addFault(fmt.Sprint("dead for good, silent=", isSilent), deadDomain, start)
}

// loseDisk restarts diskLossDomain after beforeLoss: with an "empty" disk, or from a
// "backup" or a disk "image" taken before that call.
func (n *localNetwork) loseDisk(replacement string, beforeLoss func() error) error {
	target, start := n.listNodes(diskLossDomain)[0], time.Now()
	backupPath, image := filepath.Join(must(os.MkdirTemp(n.directory, "backup-")), "backup.tar"), ""
	if err := runCommand(n.ctx, "", nil, "relay", "backup", "--dir", target.directory, backupPath); err != nil {
		return err
	}
	if replacement == "image" {
		image = target.copyDisk()
	}
	if err := beforeLoss(); err != nil {
		return err
	}
	target.kill()
	target.replaceDisk(image)
	if replacement == "backup" {
		mustSucceed(os.RemoveAll(target.directory))
		if err := runCommand(n.ctx, "", nil, "relay", "restore", "--dir", target.directory, backupPath); err != nil {
			return err
		}
	}
	target.start("")
	_, err := n.waitUntilRedundant(diskLossDomain)
	n.history.addFault("disk lost, then "+replacement, diskLossDomain, start)
	return err
}
