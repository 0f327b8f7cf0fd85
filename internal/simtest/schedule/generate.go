package schedule

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// Profile selects the faults of a generated schedule.
type Profile string

// The profiles. Each from ProfileShort on includes the faults of the one before.
const (
	// ProfileCalm has no faults, and may close a relay politely.
	ProfileCalm Profile = "calm"
	// ProfileShort has faults of under 3 minutes, one at a time, which must cause no repeat.
	ProfileShort Profile = "short"
	// ProfileLong has overlapping faults of up to an hour, wrong clocks and calendar jumps.
	ProfileLong Profile = "long"
	// ProfileLoss also destroys, erases or restores a relay or a device.
	ProfileLoss Profile = "loss"
	// ProfileReplicated is ProfileLong with a three-node relay that loses disks.
	ProfileReplicated Profile = "replicated"
)

// ListProfiles returns the profiles in the proportions of a soak.
func ListProfiles() []Profile {
	return []Profile{ProfileCalm, ProfileShort, ProfileLong, ProfileLoss, ProfileShort, ProfileLoss, ProfileLong, ProfileLoss, ProfileCalm, ProfileReplicated}
}

const (
	activeDuration = 50 * time.Minute
	defaultHold    = 12 * time.Minute
)

var userNames = []string{"alice", "bob", "carol", "dave", "erin", "frank"}

type generatedUser struct {
	name        string
	deviceCount int
	// relays is the list after the changes so far, if all of them succeed.
	relays, earlierRelays []string
	chats                 []string
}

// change is a moment at which faults and messages are most likely to matter.
type change struct {
	at            time.Duration
	user          *generatedUser
	device, relay string
}

type generator struct {
	*rand.Rand
	profile     Profile
	crashPoints []string
	relays      []string
	users       []*generatedUser
	changes     []change
	text        strings.Builder
}

// Generate returns the schedule that its arguments determine. crashPoints are the
// names that the product passes to crashpoint.Reach.
func Generate(seed uint64, profile Profile, crashPoints []string) Schedule {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0x76)), profile: profile, crashPoints: crashPoints}
	g.addLine("settings seed=%d round_trip=%dms sync_delay=%dms %s", seed, pick(g, 10, 60, 60, 300), pick(g, 0, 2, 20), pick(g, "", "", "", "", "", "no_record_relays"))
	for index := range 4 + g.IntN(3) {
		g.relays = append(g.relays, fmt.Sprint("r", index))
		if index == 0 && profile == ProfileReplicated {
			g.addLine("relay r0 nodes=3")
		} else {
			g.addLine("relay r%d", index)
		}
	}
	g.addUsers()
	g.addChanges()
	if hasAutomaticMoves(seed) {
		g.addAutomaticMoves(seed)
	} else if (profile == ProfileCalm || profile == ProfileLong) && g.IntN(3) == 0 {
		g.addShutdown()
	}
	if profile == ProfileLoss {
		g.addLoss()
	}
	if (profile == ProfileLong || profile == ProfileLoss) && g.IntN(6) == 0 {
		g.addAbsence()
	}
	g.addActivity()
	if hasHiddenMove(seed, profile) {
		g.addHiddenMove()
	}
	g.addFaults()
	if g.IntN(2) == 0 {
		g.addLateFetch()
	}
	if profile == ProfileLoss && g.IntN(3) == 0 && !hasAutomaticMoves(seed) {
		g.addLateLoss()
	}
	generated, err := Parse(g.text.String())
	if err != nil {
		panic(fmt.Sprintf("the schedule of seed %d is invalid: %v", seed, err))
	}
	return generated
}

func pick[Value any](g *generator, values ...Value) Value { return values[g.IntN(len(values))] }

func (g *generator) addLine(format string, arguments ...any) {
	fmt.Fprintf(&g.text, format+"\n", arguments...)
}

func (g *generator) addStep(at time.Duration, format string, arguments ...any) {
	g.addLine("%v %s", max(at, 0).Round(10*time.Millisecond), fmt.Sprintf(format, arguments...))
}

// drawDuration is as likely to return seconds as minutes.
func (g *generator) drawDuration(limit time.Duration) time.Duration {
	return time.Second + time.Duration(g.Int64N(int64(limit-time.Second)>>g.IntN(7))).Truncate(time.Second)
}

func (g *generator) drawTime() time.Duration { return time.Duration(g.Int64N(int64(activeDuration))) }

func (g *generator) pickDevice(user *generatedUser) string {
	return fmt.Sprintf("%s.%d", user.name, g.IntN(user.deviceCount))
}

func (g *generator) pickRelayExcept(excluded ...string) string {
	candidates := slices.DeleteFunc(slices.Clone(g.relays), func(relay string) bool { return slices.Contains(excluded, relay) })
	if len(candidates) == 0 {
		candidates = g.relays
	}
	return pick(g, candidates...)
}

func (g *generator) addUsers() {
	for _, name := range userNames[:3+g.IntN(len(userNames)-2)] {
		added := &generatedUser{name: name, deviceCount: pick(g, 1, 1, 1, 2, 2, 4), relays: []string{pick(g, g.relays[:3]...)}}
		g.addLine("user %s %s devices=%d %s", name, added.relays[0], added.deviceCount, pick(g, "", "offline"))
		for index, other := range g.users {
			switch kind := g.IntN(12); {
			case kind < 6 || index == 0:
				g.addLine("contacts %s %s", name, other.name)
				added.chats, other.chats = append(added.chats, other.name), append(other.chats, name)
			case kind < 8:
				g.addLine("knows %s %s", name, other.name)
				added.chats = append(added.chats, other.name)
			case kind == 8:
				g.addLine("knows %s %s age=1500d\nknows %[2]s %[1]s", name, other.name)
			case kind == 9:
				g.addLine("blocks %s %s\nknows %[2]s %[1]s", name, other.name)
			}
		}
		g.users = append(g.users, added)
	}
	if g.IntN(4) == 0 {
		g.addLine("group team alice bob carol")
		for _, member := range g.users[:3] {
			member.chats = append(member.chats, "team")
		}
	}
}

// addChanges adds bursts of changes, some of them on several devices at once or at the end of a hold.
func (g *generator) addChanges() {
	var starts []time.Duration
	for range 1 + g.IntN(4) {
		starts = append(starts, g.drawTime()*2/3)
	}
	slices.Sort(starts)
	for _, at := range starts {
		user, holdEnd := pick(g, g.users...), at
		for range pick(g, 1, 1, 2, 3) {
			verb, relay := pick(g, "move", "move", "add", "remove"), g.pickRelayExcept(user.relays...)
			if len(user.earlierRelays) > 0 && g.IntN(4) == 0 {
				relay = pick(g, user.earlierRelays...)
			}
			g.addChange(at, user, verb, relay)
			for holdEnd < at+time.Minute {
				holdEnd += defaultHold
			}
			untilHoldEnd := holdEnd - at + time.Duration(pick[int64](g, -1, 1)*int64(g.drawDuration(time.Minute)))
			at += pick(g, 0, g.drawDuration(4*time.Minute), g.drawDuration(14*time.Minute), 4*time.Minute, untilHoldEnd)
		}
	}
}

func (g *generator) addChange(at time.Duration, user *generatedUser, verb, relay string) {
	user.earlierRelays = append(user.earlierRelays, user.relays...)
	option := ""
	switch {
	case verb == "remove" && len(user.relays) > 1:
		index := g.IntN(len(user.relays))
		relay = user.relays[index]
		user.relays = slices.Delete(user.relays, index, index+1)
	case verb == "move":
		user.relays, option = []string{relay}, pick(g, "", "", "", "", "", "", "", "", "now", "stay=2m")
	default:
		verb, user.relays = "add", append(user.relays, relay)
	}
	device := g.pickDevice(user)
	g.changes = append(g.changes, change{at, user, device, relay})
	g.addStep(at, "%s %s %s %s", verb, device, relay, option)
}

// evacuate moves most of the users whose only address is on relay.
func (g *generator) evacuate(relay string, start time.Duration, share float64) {
	for _, user := range g.users {
		if len(user.relays) == 1 && user.relays[0] == relay && g.Float64() < share {
			g.addChange(start+g.drawDuration(40*time.Minute), user, "move", g.pickRelayExcept(relay))
		}
	}
}

func (g *generator) addShutdown() {
	relay, start := pick(g, g.relays[:3]...), activeDuration
	g.addStep(start, "notice %s in=2h suggest=%s", relay, g.pickRelayExcept(relay))
	g.evacuate(relay, start, 1)
	g.addStep(start+2*time.Hour, "close %s %s", relay, pick(g, "", "no_dns"))
}

// drawMoment returns a time shortly after a change or around its release, or any time.
func (g *generator) drawMoment() change {
	if g.IntN(4) == 0 {
		user := pick(g, g.users...)
		return change{g.drawTime(), user, g.pickDevice(user), pick(g, g.relays...)}
	}
	moment := pick(g, g.changes...)
	moment.at += pick(g, 0, defaultHold) + time.Duration(g.Int64N(int64(time.Second)<<g.IntN(9))) - time.Duration(g.IntN(2))*2*time.Second
	return moment
}

func (g *generator) addLoss() {
	moment := g.drawMoment()
	relay := pick(g, moment.relay, moment.relay, pick(g, g.relays...), pick(g, g.users...).relays[0])
	switch g.IntN(8) {
	case 0:
		device := pick(g, moment.device, g.pickDevice(pick(g, g.users...)))
		g.addStep(moment.at-g.drawDuration(20*time.Minute), "backup %s", device)
		g.addStep(moment.at+g.drawDuration(20*time.Minute), "restore %s", device)
	case 1:
		g.addStep(moment.at, "destroy %s", moment.device)
	default:
		if restart, returns := g.addRelayLoss(relay, moment.at); returns && g.IntN(3) == 0 {
			g.addRelayLoss(relay, restart+time.Minute+g.drawTime())
		}
	}
}

// addRelayLoss destroys, erases or restores relay, at the given time or soon afterwards.
func (g *generator) addRelayLoss(relay string, at time.Duration) (restart time.Duration, returns bool) {
	switch g.IntN(6) {
	case 0, 1, 2:
		g.addStep(at, "destroy %s %s", relay, pick(g, "", "silent", "no_dns"))
		g.evacuate(relay, at, 0.9)
		return 0, false
	case 3:
		outage := g.drawDuration(10 * time.Minute)
		g.addStep(at, "erase %s for=%v", relay, outage)
		return at + outage, true
	}
	g.addStep(at-g.drawDuration(20*time.Minute), "backup %s", relay)
	at += g.drawDuration(20 * time.Minute)
	outage := g.drawDuration(5 * time.Minute)
	g.addStep(at, "%s %s for=%v", pick(g, "restore", "restore", "rollback"), relay, outage)
	return at + outage, true
}

// addAbsence stops all devices of a sender from shortly after a message until the final
// phase, which a calendar jump moves past day 30.
func (g *generator) addAbsence() {
	at, sender := g.drawMoment().at, pick(g, g.users...)
	g.addStep(at, "send %s %s", g.pickDevice(sender), pick(g, sender.chats...))
	g.addStep(at+2*time.Second+g.drawDuration(5*time.Minute), "kill %s", sender.name)
	g.addStep(5*time.Hour, "jump %s", pick(g, "31d", "45d", "100d"))
}

// addLateFetch adds a user who moves and then stays offline, while contacts who lack the update
// write to the old address. That mail must be forwarded.
func (g *generator) addLateFetch() {
	mover := &generatedUser{name: "mover", deviceCount: pick(g, 1, 1, 2), relays: []string{pick(g, g.relays...)}}
	g.addLine("user mover %s devices=%d offline", mover.relays[0], mover.deviceCount)
	at := g.drawTime() / 2
	for range pick(g, 1, 1, 2) {
		at += g.drawDuration(20 * time.Minute)
		g.addChange(at, mover, "move", g.pickRelayExcept(mover.relays...))
	}
	for _, sender := range g.users[:1+g.IntN(3)] {
		g.addLine("%s %s mover", pick(g, "knows", "contacts"), sender.name)
		for range 1 + g.IntN(3) {
			g.addStep(at+g.drawDuration(15*time.Minute), "send %s mover %s", g.pickDevice(sender), pick(g, "", "", "size=20000"))
		}
	}
	// The checker gives a forward 30 minutes before it requires one.
	g.addStep(at+50*time.Minute, "sync %s", g.pickDevice(mover))
}

// addLateLoss adds a user who fetches nothing for weeks or months, after which the relay
// loses the waiting chat and updates. The senders must still send them again.
func (g *generator) addLateLoss() {
	g.addLine("relay late\nuser sleeper late offline")
	for _, sender := range g.users[:1+g.IntN(3)] {
		g.addLine("contacts %s sleeper", sender.name)
		g.addStep(g.drawTime(), "send %s sleeper", g.pickDevice(sender))
	}
	g.addStep(0, "backup late")
	g.addStep(3*time.Hour, "jump %s", pick(g, "20d", "45d", "200d"))
	lossTime, fault := 3*time.Hour+g.drawDuration(30*time.Minute), pick(g, "erase", "restore", "rollback", "destroy")
	if g.addStep(lossTime, "%s late", fault); fault == "destroy" {
		g.addStep(lossTime+g.drawDuration(20*time.Minute), "move sleeper %s", pick(g, g.relays...))
	}
}

// addActivity adds messages, sessions of offline users, late contacts, and blocks during a hold.
func (g *generator) addActivity() {
	for range 3 + g.IntN(10) {
		moment, sender := g.drawMoment(), pick(g, g.users...)
		chat := pick(g, sender.chats...)
		if slices.Contains(sender.chats, moment.user.name) {
			chat = pick(g, chat, moment.user.name, moment.user.name)
		}
		g.addStep(moment.at, "send %s %s %s", g.pickDevice(sender), chat, pick(g, "", "", "", "", "", "", "size=20000", "size=600000"))
	}
	for range g.IntN(4) {
		g.addStep(g.drawMoment().at, "online %s for=%v", g.pickDevice(pick(g, g.users...)), g.drawDuration(time.Hour))
	}
	if moment, other := g.drawMoment(), pick(g, g.users...); other != moment.user && g.IntN(4) == 0 {
		g.addStep(moment.at, "%s %s %s", pick(g, "import", "import", "block"), moment.device, other.name)
	}
	if held := pick(g, g.changes...); g.IntN(5) == 0 {
		if contact := pick(g, held.user.chats...); contact != "team" {
			g.addStep(held.at+time.Duration(g.Int64N(int64(defaultHold))), "block %s %s", g.pickDevice(held.user), contact)
		}
	}
}

func (g *generator) addFaults() {
	if g.profile == ProfileCalm {
		return
	}
	var moments []change
	for range 2 + g.IntN(9) {
		moments = append(moments, g.drawMoment())
	}
	slices.SortFunc(moments, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	var end time.Duration
	for _, moment := range moments {
		if g.profile != ProfileShort {
			g.addFault(moment, g.drawDuration(pick(g, 3*time.Minute, time.Hour)))
		} else if duration := g.drawDuration(170 * time.Second); moment.at >= end {
			g.addFault(moment, duration)
			end = moment.at + duration + 2*time.Minute
		}
	}
	if g.profile == ProfileLong && g.IntN(3) == 0 {
		moment := g.drawMoment()
		g.addStep(moment.at, "wrong_clock %s %s for=%v", pick(g, moment.device, moment.relay), pick(g, "3h", "-50h", "400d", "-3650d"), g.drawDuration(time.Hour))
	}
	if sender := pick(g, g.users...); g.profile == ProfileLong && g.IntN(3) == 0 {
		g.addStep(4*time.Hour, "jump %s", pick(g, "10d", "29d", "45d"))
		g.addStep(4*time.Hour+10*time.Minute, "send %s %s", g.pickDevice(sender), pick(g, sender.chats...))
	}
}

func (g *generator) addFault(moment change, duration time.Duration) {
	relay := pick(g, moment.relay, moment.relay, pick(g, g.relays...))
	node := relay
	if g.profile == ProfileReplicated && g.IntN(2) == 0 {
		relay, node = "r0", pick(g, "r0.leader", "r0.leader", "r0.follower")
		if g.IntN(3) == 0 {
			g.addStep(moment.at-g.drawDuration(10*time.Minute), "backup r0")
			g.addStep(moment.at, "%s %s for=%v", pick(g, "erase", "rollback"), node, g.drawDuration(time.Minute))
			return
		}
	}
	fault := pick(g,
		"kill "+node, "kill "+moment.device, "power_loss "+node, "pause "+node, "pause "+moment.device, "partition "+node, "partition "+moment.device,
		"partition "+node+" one_way", "partition "+node+" from="+g.pickRelayExcept(relay), "partition "+moment.user.name+" from="+relay,
		"latency "+node+" 700ms", "full_disk "+node, "no_outbound "+node, "no_dns "+relay, "reset", "crash", "crash", "crash")
	switch {
	case fault == "reset":
		g.addStep(moment.at, "reset %s", pick(g, node, moment.device))
	case fault != "crash":
		g.addStep(moment.at, "%s for=%v", fault, duration)
	case len(g.crashPoints) > 0:
		point := pick(g, g.crashPoints...)
		if strings.HasPrefix(point, "client.") {
			node = moment.device
		}
		g.addStep(moment.at-3*time.Second, "crash %s %s count=%d for=%v", node, point, pick(g, 1, 1, 2, 4), duration)
	}
}
