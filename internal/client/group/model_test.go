package group

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/testutil"
)

// clocks has the readings of the device's clock and of its relay's. The latter is zero while the device is offline.
type clocks struct{ device, relay time.Time }

type modelMail struct {
	content      pgpmime.Message
	sender       cert.Fingerprint
	recipient    int
	latestSeenAt int64
}

// replica is the group of one user.
type replica interface {
	create(members []cert.Fingerprint, now clocks)
	setMember(member cert.Fingerprint, removed bool, now clocks)
	rename(name string, now clocks)
	encode(message *pgpmime.Message)
	merge(mail modelMail, now clocks)
	listMembers() []cert.Fingerprint
	getName() string
	clone() replica
}

type vostokReplica struct {
	self  cert.Fingerprint
	state *Group
}

func (c clocks) getBest() time.Time {
	if c.relay.IsZero() {
		return c.device
	}
	return c.relay
}

func (r vostokReplica) create(members []cert.Fingerprint, _ clocks) {
	r.state.Rename("name", GetCreationTime())
	for _, member := range members {
		r.state.SetMember(member, false, GetCreationTime())
	}
}

func (r vostokReplica) setMember(member cert.Fingerprint, removed bool, now clocks) {
	r.state.SetMember(member, removed, now.getBest())
}
func (r vostokReplica) rename(name string, now clocks)  { r.state.Rename(name, now.getBest()) }
func (r vostokReplica) encode(message *pgpmime.Message) { r.state.EncodeHeaders(message) }
func (r vostokReplica) listMembers() []cert.Fingerprint { return r.state.ListMembers() }
func (r vostokReplica) getName() string                 { return r.state.Name }
func (r vostokReplica) clone() replica                  { return vostokReplica{r.self, r.state.Clone()} }

func (r vostokReplica) merge(mail modelMail, now clocks) {
	view := Decode(mail.content, mail.sender)
	view.LatestSeenAt = mail.latestSeenAt
	r.state.Merge(view, r.self, now.relay, true)
}

// The first permanentCount users stay in the group, and add and remove the others, who can also leave.
const (
	userCount      = 7
	permanentCount = 4
)

// scenario selects the faults of a run. Mail is always delayed and reordered.
type scenario struct {
	deltaChatCount               int
	hasWrongClocks, hasQuietDays bool
	// isSequential delivers to its author all mail before a change, so that no changes are concurrent.
	isSequential bool
}

type modelUser struct {
	replica
	clockOffset  time.Duration
	latestSeenAt int64
}

type model struct {
	scenario
	random    *rand.Rand
	now       time.Time
	users     [userCount]modelUser
	inTransit []modelMail
	// isMember and name are the results of the last changes in real time.
	isMember [userCount]bool
	name     string
}

func newModel(faults scenario, seed uint64) *model {
	m := &model{scenario: faults, random: rand.New(rand.NewPCG(seed, 0)), now: start, name: "name"}
	var members []cert.Fingerprint
	for index, rank := range m.random.Perm(userCount) {
		user, self := &m.users[index], formatFingerprint(index)
		if user.replica = (vostokReplica{self, &Group{ID: testID}}); rank < faults.deltaChatCount {
			user.replica = &deltaChatReplica{self: self}
		}
		if offsets := []time.Duration{-2 * time.Hour, -3 * time.Minute, 3 * time.Minute, 2 * time.Hour}; faults.hasWrongClocks && m.random.IntN(3) == 0 {
			user.clockOffset = offsets[m.random.IntN(len(offsets))]
		}
		if m.isMember[index] = index <= permanentCount; m.isMember[index] {
			members = append(members, self)
		}
	}
	m.users[0].create(members, m.readClocks(0, true))
	m.send(0, map[string]string{})
	m.deliver(func(modelMail) bool { return true })
	return m
}

func (m *model) readClocks(user int, isOnline bool) clocks {
	now := clocks{device: m.now.Add(m.users[user].clockOffset)}
	if isOnline {
		now.relay = m.now
	}
	return now
}

func (m *model) lists(user, member int) bool {
	return slices.Contains(m.users[user].listMembers(), formatFingerprint(member))
}

func (m *model) send(sender int, headers map[string]string) {
	user := &m.users[sender]
	mail := modelMail{content: pgpmime.Message{Date: m.readClocks(sender, true).device, Headers: headers}, sender: formatFingerprint(sender), latestSeenAt: user.latestSeenAt}
	user.encode(&mail.content)
	user.latestSeenAt = max(user.latestSeenAt, mail.content.Date.Unix())
	for mail.recipient = range userCount {
		if mail.recipient != sender && (m.lists(sender, mail.recipient) || GetRemovedMember(headers) == formatFingerprint(mail.recipient)) {
			m.inTransit = append(m.inTransit, mail)
		}
	}
}

// deliver delivers the mail that isDue selects, in a random order.
func (m *model) deliver(isDue func(modelMail) bool) {
	m.random.Shuffle(len(m.inTransit), func(a, b int) { m.inTransit[a], m.inTransit[b] = m.inTransit[b], m.inTransit[a] })
	m.inTransit = slices.DeleteFunc(m.inTransit, func(mail modelMail) bool {
		if !isDue(mail) {
			return false
		}
		user := &m.users[mail.recipient]
		user.merge(mail, m.readClocks(mail.recipient, true))
		user.latestSeenAt = max(user.latestSeenAt, mail.content.Date.Unix())
		return true
	})
}

func (m *model) runStep() {
	m.now = m.now.Add(time.Duration(5+m.random.IntN(120)) * time.Second)
	author, subject := m.random.IntN(permanentCount), permanentCount+m.random.IntN(userCount-permanentCount)
	action, isOnline := m.random.IntN(8), m.random.IntN(5) > 0
	if action == 0 && m.isMember[subject] {
		author = subject
	}
	m.deliver(func(mail modelMail) bool { return m.random.IntN(3) == 0 || m.isSequential && mail.recipient == author })
	switch now, removed := m.readClocks(author, isOnline), m.lists(author, subject); {
	case !m.lists(author, author):
	case action < 5:
		m.users[author].setMember(formatFingerprint(subject), removed, now)
		m.send(author, BuildMemberHeaders(formatFingerprint(subject), removed))
		m.isMember[subject] = !removed
	case action == 5:
		m.name = fmt.Sprint(m.random.Uint32())
		m.users[author].rename(m.name, now)
		m.send(author, BuildRenameHeaders("previous"))
	default:
		m.send(author, map[string]string{})
	}
}

// outcome counts runs. A run is misaddressed if a user, having read another's message after all changes had
// arrived, wrote to others than the final members. It is divergent if these end up with different groups,
// and reverted if the result is not that of the last changes in real time.
type outcome struct{ misaddressed, divergent, reverted int }

func (m *model) run(total *outcome) {
	restored := m.random.IntN(permanentCount)
	var backup modelUser
	for step, backupStep := 0, m.random.IntN(12); step < 12; step++ {
		if step == backupStep {
			backup = m.users[restored]
			backup.replica = backup.clone()
		}
		m.runStep()
	}
	m.deliver(func(modelMail) bool { return true })
	if m.hasQuietDays {
		if m.now = m.now.Add(61 * 24 * time.Hour); m.random.IntN(2) == 0 {
			m.users[restored] = backup
		}
	}
	var addressed []string
	for round := range 4 {
		for index, sender := range m.random.Perm(userCount) {
			if m.now = m.now.Add(time.Minute); !m.lists(sender, sender) {
				continue
			}
			if sender < permanentCount && (round > 0 || index > 0) {
				addressed = append(addressed, fmt.Sprint(m.users[sender].listMembers()))
			}
			m.send(sender, map[string]string{})
			m.deliver(func(modelMail) bool { return true })
		}
	}
	members, name := m.users[0].listMembers(), m.users[0].getName()
	isDivergent, isReverted := false, name != m.name
	for index, user := range m.users {
		isDivergent = isDivergent || m.lists(0, index) && (!slices.Equal(user.listMembers(), members) || user.getName() != name)
		isReverted = isReverted || m.lists(0, index) != m.isMember[index]
	}
	for counter, isCounted := range map[*int]bool{
		&total.misaddressed: slices.ContainsFunc(addressed, func(listed string) bool { return listed != fmt.Sprint(members) }),
		&total.divergent:    isDivergent, &total.reverted: isReverted,
	} {
		if isCounted {
			*counter++
		}
	}
}

func runModel(faults scenario, runCount int) (total outcome) {
	for seed := range runCount {
		newModel(faults, uint64(seed)).run(&total)
	}
	return total
}

func TestGroupsConvergeUnderReorderingWrongClocksAndQuietDays(t *testing.T) {
	testutil.SkipIfShort(t)
	const runCount = 200
	for faults, limit := range map[scenario]outcome{
		{isSequential: true, hasWrongClocks: true}:                     {},
		{isSequential: true, hasWrongClocks: true, hasQuietDays: true}: {misaddressed: 10},
		{hasQuietDays: true}:                    {misaddressed: 10},
		{deltaChatCount: 2, isSequential: true}: {},
		{deltaChatCount: 2, hasQuietDays: true}: {misaddressed: 20},
		// The clocks of offline devices order their concurrent changes.
		{hasWrongClocks: true, hasQuietDays: true}: {misaddressed: 15, reverted: 5},
		// Delta Chat ignores some changes under a wrong clock. The merge of 8252bf8 has about 59, 9 and 34.
		{deltaChatCount: 2, hasWrongClocks: true, hasQuietDays: true}: {misaddressed: 30, divergent: 5, reverted: 25},
	} {
		t.Run(fmt.Sprintf("%+v", faults), func(t *testing.T) {
			t.Parallel()
			if actual := runModel(faults, runCount); actual.misaddressed > limit.misaddressed || actual.divergent > limit.divergent || actual.reverted > limit.reverted {
				t.Errorf("%d runs have the outcome %+v, expected at most %+v", runCount, actual, limit)
			}
		})
	}
}
