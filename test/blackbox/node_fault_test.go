//go:build linux

package blackbox

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// This file has the faults of docs/damage.md and the commands of docs/replication.md.

var (
	damageCount = flag.Int("damage-count", 4, "number of damaged files per relay and seed")
	usesTmpfs   = flag.Bool("tmpfs", false, "mount a tmpfs for each node of a three-node relay, and fill it; run under `unshare -rm`")
)

var (
	damageKinds = []string{"flipped bit", "truncated file", "deleted file"}
	// Users must be served again while these faults of a leader last.
	leaderFaults = []string{"slow links", "failing disk"}
	tmpfsFaults  = []string{"nearly full disk", "full disk"}
	nodeCommands = []string{"node replace", "node continue", "node shrink and grow"}

	fileNumberPattern = regexp.MustCompile(`\d+`)
)

const tmpfsBytes = 2 << 30

// TestThreeNodesLoseNothing applies one fault after another to two three-node relays under load.
func TestThreeNodesLoseNothing(t *testing.T) {
	forEachSeed(t, func(r *run) {
		kinds := slices.Concat(leaderFaults, nodeCommands)
		for index := range *damageCount * len(replicatedDomains) {
			kinds = append(kinds, damageKinds[index%len(damageKinds)])
		}
		if *usesTmpfs {
			kinds = append(kinds, tmpfsFaults...)
			for _, domain := range replicatedDomains {
				forEachParallel(r.listNodes(domain), func(member *node) { member.mountTmpfs(r.t) })
			}
		}
		if *onlyFault != "" {
			kinds = slices.Repeat([]string{*onlyFault}, len(kinds))
		}
		r.random.Shuffle(len(kinds), func(a, b int) { kinds[a], kinds[b] = kinds[b], kinds[a] })
		r.runPhase("set-up", func() error { return errors.Join(r.startRelays(), r.createAccounts(listMailboxes())) })
		r.runPhase("load and faults", func() error { return r.applyNodeFaults(kinds) })
		r.runPhase("recovery", func() error { return r.waitForDelivery(listMailboxes()) })
		r.runPhase("other leaders", func() error {
			return errors.Join(r.restartLeader(replicatedDomains[0]), r.restartLeader(replicatedDomains[1]), r.waitForDelivery(listMailboxes()))
		})
		r.runPhase("history", func() error { return r.history.check(checkMailboxReads, checkRecords, checkHandovers) })
		r.runPhase("verification of the stores", r.verifyStores)
	})
}

// applyNodeFaults divides kinds among the three-node relays, and runs the load until both are done.
func (r *run) applyNodeFaults(kinds []string) error {
	ctx, cancel := context.WithCancel(r.ctx)
	load, faults := taskGroup{random: r.random}, taskGroup{random: r.random}
	for index, domain := range replicatedDomains {
		r.startRelayLoad(ctx, &load, domain, replicatedDomains[1-index])
		faults.start(func(random *rand.Rand) error {
			for next := index; next < len(kinds); next += len(replicatedDomains) {
				if err := r.injectNodeFault(kinds[next], domain, random); err != nil {
					return fmt.Errorf("%s on %s: %w", kinds[next], domain, err)
				}
			}
			return nil
		})
	}
	r.startMailboxLoad(ctx, &load)
	err := faults.wait()
	cancel()
	return errors.Join(err, load.wait())
}

// injectNodeFault starts from a healthy relay, and returns once it is healthy again.
func (r *run) injectNodeFault(kind, domain string, random *rand.Rand) error {
	leader, err := r.waitUntilRedundant(domain)
	if err != nil {
		return err
	}
	time.Sleep(pickDuration(random, time.Second))
	members, target, role, start := r.listNodes(domain), leader, "leader", time.Now()
	if (slices.Contains(damageKinds, kind) || kind == "node replace") && random.IntN(2) == 0 {
		target, role = members[(slices.Index(members, leader)+1+random.IntN(2))%len(members)], "follower"
	}
	peers := slices.DeleteFunc(slices.Clone(members), func(member *node) bool { return member == target })
	switch kind {
	case "slow links":
		r.setLinks(target, []string{peers[0].name, peers[1].name}, linkSlow)
		err = r.waitForHandover(kind, target)
		r.setLinks(target, r.listParties(), linkUp)
	case "failing disk": // Every further write to a file fails with EFBIG.
		target.allowFailure()
		mustSucceed(unix.Prlimit(target.getProcessID(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
		err = r.waitForHandover(kind, target)
		target.kill()
	case "nearly full disk", "full disk":
		target.limitTmpfs(map[string]uint64{"nearly full disk": 100 << 20}[kind])
		err = r.waitForHandover(kind, target)
		target.limitTmpfs(tmpfsBytes)
	case "node replace":
		err = r.replaceNode(target, peers[0])
	case "node continue":
		forEachParallel(members, (*node).kill)
		forEachParallel(peers, func(member *node) { member.start("") })
		err = waitUntil(func() error {
			return runCommand(r.ctx, "", nil, "relay", "node", "continue", "--disks-are-current", "--dir", pickOne(random, peers).directory)
		})
		err = errors.Join(err, r.waitForHandover(kind, target))
	case "node shrink and grow":
		err = r.shrinkAndGrow(members)
	default:
		state, file := target.damageFile(kind, random)
		r.t.Logf("%s: %s %s, %s %s", target.name, kind, file, state, role)
		role = state + " " + role
	}
	if err == nil {
		err = waitUntil(func() error {
			forEachParallel(members, func(member *node) { member.start("") })
			_, err := r.checkRedundant(domain)
			for _, member := range members {
				err = errors.Join(err, member.checkHasNoProblem(r.ctx))
			}
			return err
		})
	}
	r.history.addFault(kind+", "+role, domain, start)
	return err
}

// waitForHandover waits until another node than faulty serves, and the relay accepts a write.
func (n *localNetwork) waitForHandover(kind string, faulty *node) error {
	start := time.Now()
	err := waitUntil(func() error {
		for _, member := range n.listNodes(faulty.domain) {
			var status relayStatus
			if member != faulty && runCommand(n.ctx, "", &status, "relay", "status", "--dir", member.directory) == nil && status.IsServing {
				api := n.newAPIClient(fmt.Sprintf("probe%d@%s", rand.Uint32(), faulty.domain))
				defer api.client.CloseIdleConnections()
				return api.call("PUT", "/account", struct{}{}, nil)
			}
		}
		return fmt.Errorf("no other node than %s serves", faulty.name)
	})
	entry := fault{kind, faulty.domain, interval{Start: start}}
	if err == nil {
		entry.End = time.Now()
	}
	n.history.update(func(h *history) { h.Handovers = append(h.Handovers, entry) })
	return err
}

// checkHasNoProblem fails while `relay status` reports a problem.
func (m *node) checkHasNoProblem(ctx context.Context) error {
	var status relayStatus
	err := runCommand(ctx, "", &status, "relay", "status", "--dir", m.directory)
	if len(status.Problems) > 0 {
		return fmt.Errorf("%s: %q", m.name, status.Problems)
	}
	return err
}

// replaceNode gives the number of target to an empty machine at the same address.
func (n *localNetwork) replaceNode(target, peer *node) error {
	target.kill()
	var membership struct{ Node int }
	mustSucceed(json.Unmarshal(must(os.ReadFile(filepath.Join(target.directory, "cluster.json"))), &membership))
	number := membership.Node
	err := waitUntil(func() error {
		return runCommand(n.ctx, "", nil, "relay", "node", "replace", strconv.Itoa(number), target.addresses["cluster"], "--dir", peer.directory)
	})
	if err != nil {
		return err
	}
	return n.joinNode(target, filepath.Join(peer.directory, fmt.Sprintf("node%d.join", number)))
}

func (n *localNetwork) joinNode(target *node, joinPath string) error {
	target.emptyDirectory()
	err := runCommand(n.ctx, "", nil, "relay", "node", "join", joinPath, "--dir", target.directory)
	if err == nil {
		target.editConfig()
	}
	return err
}

// shrinkAndGrow makes the leader a one-node relay, and then node 1 of three.
func (n *localNetwork) shrinkAndGrow(members []*node) error {
	var leader *node
	forEachParallel(members, (*node).allowFailure)
	err := waitUntil(func() (err error) {
		if leader, _, err = n.findLeader(members[0].domain); err != nil {
			return err
		}
		return runCommand(n.ctx, "", nil, "relay", "node", "shrink", "--stop-others", "--dir", leader.directory)
	})
	if err != nil {
		return err
	}
	peers := slices.DeleteFunc(slices.Clone(members), func(member *node) bool { return member == leader })
	err = waitUntil(func() error {
		if peers[0].getProcessID() != 0 || peers[1].getProcessID() != 0 {
			return errors.New("a node still runs after `node shrink`")
		}
		return runCommand(n.ctx, "", nil, "relay", "node", "grow", "--dir", leader.directory,
			leader.addresses["cluster"], peers[0].addresses["cluster"], peers[1].addresses["cluster"])
	})
	for index, peer := range peers {
		if err == nil {
			err = n.joinNode(peer, filepath.Join(leader.directory, fmt.Sprintf("node%d.join", index+2)))
		}
	}
	return err
}

func (m *node) emptyDirectory() {
	for _, entry := range must(os.ReadDir(m.directory)) {
		mustSucceed(os.RemoveAll(filepath.Join(m.directory, entry.Name())))
	}
}

// damageFile damages one file of the store, and leaves the node stopped. A running
// node gets a second to notice. It returns the state of the process, and the file.
func (m *node) damageFile(kind string, random *rand.Rand) (state, file string) {
	switch state = pickOne(random, []string{"stopped", "killed", "running"}); state {
	case "stopped":
		<-m.sendSignal(syscall.SIGTERM)
	case "killed":
		m.kill()
	case "running":
		m.allowFailure()
		defer m.kill()
		defer time.Sleep(time.Second)
	}
	for {
		// The kind of file is drawn first, and those with mail or rows are the most likely.
		filesByKind := map[string][]string{}
		_ = filepath.WalkDir(filepath.Join(m.directory, "store"), func(path string, entry fs.DirEntry, err error) error {
			if info, statErr := os.Stat(path); err == nil && statErr == nil && info.Mode().IsRegular() && (info.Size() > 0 || kind == "deleted file") {
				fileKind := fileNumberPattern.ReplaceAllString(entry.Name(), "")
				filesByKind[fileKind] = append(filesByKind[fileKind], path)
			}
			return nil // A running node may have removed the file.
		})
		path := pickOne(random, filesByKind[pickOne(random, slices.Sorted(maps.Keys(filesByKind)))])
		if dataFiles := filesByKind[pickOne(random, []string{".seg", ".seg", ".sst", ".arc", "none", "none"})]; dataFiles != nil {
			path = pickOne(random, dataFiles)
		}
		offset, err := applyDamage(kind, path, random)
		if !errors.Is(err, fs.ErrNotExist) {
			mustSucceed(err)
			return state, fmt.Sprintf("%s at %d", filepath.Base(path), offset)
		}
	}
}

func applyDamage(kind, path string, random *rand.Rand) (offset int64, err error) {
	if kind == "deleted file" {
		return 0, os.Remove(path)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	// A segment can end in preallocated zeros, in which damage would have no effect.
	offset = random.Int64N(int64(max(len(strings.TrimRight(string(content), "\x00")), 1)))
	if kind == "truncated file" {
		return offset, os.Truncate(path, offset)
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return 0, err
	}
	_, err = file.WriteAt([]byte{content[offset] ^ 1<<random.IntN(8)}, offset)
	return offset, errors.Join(err, file.Close())
}

// mountTmpfs moves the directory of the stopped node to a tmpfs, until the end of t.
func (m *node) mountTmpfs(t *testing.T) {
	original := m.directory + ".original"
	mustSucceed(errors.Join(os.Rename(m.directory, original), os.Mkdir(m.directory, 0o700)))
	mustSucceed(unix.Mount("tmpfs", m.directory, "tmpfs", 0, fmt.Sprint("mode=700,size=", tmpfsBytes)))
	mustSucceed(os.RemoveAll(filepath.Join(original, "admin")))
	mustSucceed(os.CopyFS(m.directory, os.DirFS(original)))
	t.Cleanup(func() {
		m.kill()
		mustSucceed(unix.Unmount(m.directory, unix.MNT_DETACH))
	})
}

// limitTmpfs leaves freeBytes of free space.
func (m *node) limitTmpfs(freeBytes uint64) {
	mustSucceed(waitUntil(func() error { // The remount fails if the node has just written more.
		var usage unix.Statfs_t
		mustSucceed(unix.Statfs(m.directory, &usage))
		size := (usage.Blocks-usage.Bfree)*uint64(usage.Bsize) + freeBytes
		return unix.Mount("tmpfs", m.directory, "tmpfs", unix.MS_REMOUNT, fmt.Sprint("size=", size))
	}))
}

// taskGroup runs tasks, each with its own random source.
type taskGroup struct {
	random   *rand.Rand
	tasks    sync.WaitGroup
	failures failureList
}

func (g *taskGroup) start(task func(random *rand.Rand) error) {
	random := rand.New(rand.NewPCG(g.random.Uint64(), 0))
	g.tasks.Go(func() { g.failures.add(task(random)) })
}

func (g *taskGroup) wait() error {
	g.tasks.Wait()
	return g.failures.join()
}
