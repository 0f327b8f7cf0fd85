package admission

import (
	"cmp"
	"container/list"
	"fmt"
	"sync"
	"time"

	"github.com/RaduBerinde/btreemap"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/budget"
	"example.org/vostok/internal/relay/ratelimit"
)

const (
	groupTreeDegree = 16
	// maxIdleConnections bounds the HTTP connections that wait for another request.
	maxIdleConnections = 4096
	// A user with several devices has up to maxUserConnections. An owner with no more loses none for
	// the sake of fairness, and a client with more takes no turn in the reserve.
	maxUserConnections = 8
	// reserveTurnInterval follows the end of a client's turn, and bounds the handshakes of those that retry.
	reserveTurnInterval = 2 * time.Minute
)

// connectionTable shares the limit on connections max-min fairly. When it is full,
// a new connection replaces an idle HTTP connection, or else the oldest one of the
// owner that has most, unless its own client has nearly as many.
//
// If more clients want a connection than fit, those that have one keep it, and the others
// take turns in the reserve, which is the last tenth of the table.
type connectionTable struct {
	mutex  sync.Mutex
	limit  int
	groups map[budget.Owner]*connectionGroup
	// ranked has the groups of each class, in the order of eviction.
	ranked [budget.Established + 1]*btreemap.BTreeMap[groupRank, *connectionGroup]
	counts [budget.Established + 1]int
	// clientCounts has the connections of each limited client, whoever their owner is.
	clientCounts map[budget.Owner]int
	sequence     uint64
	// idle has the connections whose closing costs a client only a handshake, oldest first.
	idle list.List
	// reserve has the newest connections, as many as exceed getRegularLimit, oldest first.
	reserve list.List
	// reserveTurns has the sources whose connections were replaced in the reserve.
	reserveTurns *ratelimit.Limiter[budget.Owner]
	// busyCount counts the connections that have logged in and are not idle. Others are cheap to flood with.
	busyCount int
	// accountPeaks has the greatest numbers of established accounts that were connected at once.
	accountPeaks dailyCounts
	// onOverload is called when the limit closes or refuses a connection that is in use.
	onOverload func()
}

// connectionGroup has the connections of one owner, oldest first.
type connectionGroup struct {
	owner       budget.Owner
	connections list.List
	sequence    uint64
}

type groupRank struct {
	count    int
	sequence uint64
}

func (g *connectionGroup) getRank() groupRank { return groupRank{g.connections.Len(), g.sequence} }

func compareRanks(first, second groupRank) int {
	return cmp.Or(cmp.Compare(second.count, first.count), cmp.Compare(first.sequence, second.sequence))
}

func (t *connectionTable) initialize(timeSource *clock.Clock, onOverload func()) {
	t.onOverload, t.reserveTurns = onOverload, ratelimit.New[budget.Owner](timeSource, 1, reserveTurnInterval)
	t.groups, t.clientCounts = map[budget.Owner]*connectionGroup{}, map[budget.Owner]int{}
	for class := range t.ranked {
		t.ranked[class] = btreemap.New[groupRank, *connectionGroup](groupTreeDegree, compareRanks)
	}
}

func (t *connectionTable) setLimit(limit int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.limit = limit
	t.trimReserve()
}

func (t *connectionTable) getRegularLimit() int { return t.limit - t.limit/connectionReserveDivisor }

func (t *connectionTable) countConnections() int {
	return t.counts[budget.Stranger] + t.counts[budget.Peer] + t.counts[budget.Established]
}

// trimReserve makes the oldest connections of the reserve regular ones, as far as there is room.
func (t *connectionTable) trimReserve() {
	for t.reserve.Len() > max(t.countConnections()-t.getRegularLimit(), 0) {
		t.unlinkReserve(t.reserve.Front().Value.(*connection))
	}
}

func (t *connectionTable) unlinkReserve(changed *connection) {
	if changed.reserveElement != nil {
		t.reserve.Remove(changed.reserveElement)
		changed.reserveElement = nil
	}
}

// measureUse returns busyCount, and the peak of connected established accounts
// since yesterday. Counting accounts keeps a few of them from using up the relay's capacity.
func (t *connectionTable) measureUse(now time.Time) (busyCount, peakAccountCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// The figure of the last day with a call may include later days.
	if advanced := t.accountPeaks.advanceTo(now); advanced.day > t.accountPeaks.day {
		t.accountPeaks = dailyCounts{day: advanced.day, yesterday: t.accountPeaks.today}
	} else {
		t.accountPeaks = advanced
	}
	t.recordAccountPeak()
	return t.busyCount, int(max(t.accountPeaks.today, t.accountPeaks.yesterday))
}

func (t *connectionTable) recordAccountPeak() {
	t.accountPeaks.today = max(t.accountPeaks.today, uint64(t.ranked[budget.Established].Len()))
}

func (t *connectionTable) getCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.countConnections()
}

// add returns the reason for a refusal, or else "" and perhaps a connection that
// the caller must close.
func (t *connectionTable) add(added *connection, clientLimit int) (evicted *connection, reason string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	client := added.origin.client
	if added.origin.isLimited && t.clientCounts[client] >= clientLimit {
		return nil, fmt.Sprintf("your IP address is at its limit of %d connections; try again later", clientLimit)
	}
	mustWait := t.countConnections() >= t.getRegularLimit() && t.reserveTurns.GetDelay(added.origin.source, 1) > 0
	if t.countConnections() >= t.limit || mustWait {
		if t.idle.Len() == 0 {
			t.onOverload()
		}
		if evicted = t.selectEvicted(client, mustWait); evicted == nil {
			return nil, fmt.Sprintf("the relay is at its limit of %d connections; try again later", t.limit)
		}
		t.removeLocked(evicted)
	}
	t.clientCounts[client]++
	t.link(added, client)
	added.reserveElement = t.reserve.PushBack(added)
	t.trimReserve()
	return evicted, ""
}

// selectEvicted returns nil if client has to be refused. mustWait means that it has had its turn in the reserve.
func (t *connectionTable) selectEvicted(client budget.Owner, mustWait bool) *connection {
	if oldest := t.idle.Front(); oldest != nil {
		return oldest.Value.(*connection)
	}
	ownCount := t.clientCounts[client]
	for _, ranked := range t.ranked {
		if rank, largest, found := ranked.Min(); found && rank.count > max(ownCount+1, maxUserConnections) {
			return largest.connections.Front().Value.(*connection)
		}
	}
	if mustWait || ownCount > maxUserConnections || t.reserve.Len() == 0 {
		return nil
	}
	// However many addresses or domains a flood uses, it keeps nobody who is more trusted out of the regular part.
	oldest := t.reserve.Front().Value.(*connection)
	for class := budget.Stranger; class < budget.Established; class++ {
		if _, largest, found := t.ranked[class].Min(); found {
			other := largest.connections.Front().Value.(*connection)
			lacksLogin := class == budget.Stranger && !other.isLoggedIn && oldest.isLoggedIn
			if other.reserveElement == nil && (lacksLogin || oldest.group.owner.Class > class && t.counts[class] > t.limit/2) {
				return other
			}
		}
	}
	t.reserveTurns.Allow(oldest.origin.source, 1)
	return oldest
}

// setIdle returns a connection that the caller must close, or nil.
func (t *connectionTable) setIdle(changed *connection, isIdle bool) (evicted *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer t.updateBusyCount(changed)
	if t.unlinkIdle(changed); !isIdle || changed.group == nil {
		return nil
	}
	if changed.idleElement = t.idle.PushBack(changed); t.idle.Len() > maxIdleConnections {
		evicted = t.idle.Front().Value.(*connection)
		t.removeLocked(evicted)
	}
	return evicted
}

func (t *connectionTable) unlinkIdle(changed *connection) {
	if changed.idleElement != nil {
		t.idle.Remove(changed.idleElement)
		changed.idleElement = nil
	}
}

func (t *connectionTable) recordLogin(changed *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	changed.isLoggedIn = true
	changed.isGated.Store(true)
	t.updateBusyCount(changed)
}

func (t *connectionTable) updateBusyCount(changed *connection) {
	if changed.isBusy {
		t.busyCount--
	}
	if changed.isBusy = changed.isLoggedIn && changed.idleElement == nil && changed.group != nil; changed.isBusy {
		t.busyCount++
	}
}

// transfer charges an open connection to owner.
func (t *connectionTable) transfer(moved *connection, owner budget.Owner) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if moved.group != nil && moved.group.owner != owner {
		t.unlink(moved)
		t.link(moved, owner)
	}
	// A link serves many users, so it takes no turns while links could fill only half of the reserve.
	if owner.Class == budget.Peer && t.counts[budget.Peer] <= (t.limit-t.getRegularLimit())/2 {
		t.unlinkReserve(moved)
	}
}

// remove does nothing for a connection that is not in the table.
func (t *connectionTable) remove(removed *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if removed.group != nil {
		t.removeLocked(removed)
	}
}

func (t *connectionTable) removeLocked(removed *connection) {
	t.unlink(removed)
	t.unlinkIdle(removed)
	t.unlinkReserve(removed)
	t.trimReserve()
	t.updateBusyCount(removed)
	client := removed.origin.client
	if t.clientCounts[client]--; t.clientCounts[client] == 0 {
		delete(t.clientCounts, client)
	}
}

func (t *connectionTable) link(added *connection, owner budget.Owner) {
	group := t.groups[owner]
	if group == nil {
		t.sequence++
		group = &connectionGroup{owner: owner, sequence: t.sequence}
		t.groups[owner] = group
	}
	t.ranked[owner.Class].Delete(group.getRank())
	added.group, added.element = group, group.connections.PushBack(added)
	t.ranked[owner.Class].ReplaceOrInsert(group.getRank(), group)
	t.counts[owner.Class]++
	t.recordAccountPeak()
}

func (t *connectionTable) unlink(removed *connection) {
	group := removed.group
	t.ranked[group.owner.Class].Delete(group.getRank())
	if group.connections.Remove(removed.element); group.connections.Len() > 0 {
		t.ranked[group.owner.Class].ReplaceOrInsert(group.getRank(), group)
	} else {
		delete(t.groups, group.owner)
	}
	removed.group, removed.element = nil, nil
	t.counts[group.owner.Class]--
}
