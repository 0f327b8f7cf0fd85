package population

import (
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"example.org/vostok/internal/sim/scenario"
)

func loadScenario(t testing.TB, name string) *scenario.Scenario {
	t.Helper()
	settings, err := scenario.Load("../../../scenarios/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return settings
}

// drawPopulation returns a small population with two waves and every action.
func drawPopulation(t *rapid.T) *Population {
	communitySize := rapid.IntRange(2, 20).Draw(t, "communitySize")
	accountCount := communitySize * rapid.IntRange(1, 6).Draw(t, "communityCount")
	drawShare := func(name string) float64 { return float64(rapid.IntRange(0, 10).Draw(t, name)) / 10 }
	settings, err := scenario.Parse(fmt.Appendf(nil, `version = 1
name = "random"
seed = %d
relays = { count = %d, first_share = %.1f }
accounts = { count = %d, online_share = 0.4, address_weights = [3, 2, 1, 1, 1], device_weights = [1, 1, 1] }
movers = { online_share = 0.5, returns = { share = 0.5, start = "3s", duration = "2s" } }
hubs = { count = 2, listed_by_share = 0.5 }
contacts = { mean = %d, sigma = 1.0, community_size = %d, community_share = %.1f, same_relay_share = %.1f, stale_share = 0.1, blocked_share = 0.1 }
chat = { messages_per_second = 5, duration = "10s", sigma = 1.0, offline_share = 0.3, late_writer_share = 0.5, late_write_at = "20s", mover_pair_share = 0.5, mover_pair_write_at = "9s" }
[[waves]]
relay = 1
duration = "10s"
curve = "peak"
popular_share = 0.5
popular_relays = [2]
bursts = [{ steps = [{ action = "move" }] }, { steps = [{ action = "add" }, { at = "1s", action = "add", device = "next" }, { at = "9s", action = "remove", device = "random" }] }]
[[waves]]
relay = 2
share = 0.5
start = "5s"
bursts = [{ steps = [{ action = "remove" }, { action = "move" }] }]
`, rapid.Uint32().Draw(t, "seed"), rapid.IntRange(2, 9).Draw(t, "relayCount"), drawShare("firstShare"), accountCount,
		rapid.IntRange(1, accountCount-1).Draw(t, "mean"), communitySize, drawShare("communityShare"), drawShare("sameRelayShare")))
	if err != nil {
		t.Fatal(err)
	}
	return New(settings)
}

func TestContactsAreMutualAndDistinct(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := drawPopulation(t)
		for user := range p.GetUserCount() {
			seen := map[int]bool{user: true}
			for _, contact := range p.ListContacts(user) {
				if seen[contact] || !slices.Contains(p.ListContacts(contact), user) {
					t.Fatalf("contact %d of user %d is repeated or not mutual", contact, user)
				}
				seen[contact] = true
			}
			for other := range p.GetUserCount() {
				if expected := seen[other] && other != user; p.AreContacts(user, other) != expected {
					t.Fatalf("AreContacts(%d, %d) is not %v", user, other, expected)
				}
			}
		}
	})
}

func TestRelaysAndUsersAgreeOnAccounts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := drawPopulation(t)
		expected, actual := map[Account]int{}, map[Account]int{}
		for user := range p.GetUserCount() {
			for _, account := range p.ListAccounts(user) {
				expected[account] = 1
			}
		}
		for relay := 1; relay <= p.scenario.Relays.Count; relay++ {
			for account := range p.ScanRelayAccounts(relay) {
				if account.Address.Domain() == FormatRelayDomain(relay) {
					actual[account]++
				}
			}
		}
		if !maps.Equal(actual, expected) {
			t.Fatalf("relays list %v, users list %v", actual, expected)
		}
	})
}

func TestSendersAndRecipientsAgreeOnTraffic(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := drawPopulation(t)
		balance := map[any]int{}
		for user := range p.GetUserCount() {
			for _, message := range p.ListSentMessages(user) {
				balance[message]++
			}
			for _, message := range p.ListReceivedMessages(user) {
				balance[message]--
			}
			for _, announcer := range p.ListAnnouncers(user) {
				balance[[2]int{announcer, user}]--
			}
			for _, contact := range p.ListEligibleContacts(user) {
				if p.IsMover(user) {
					balance[[2]int{user, contact}]++
				}
			}
		}
		for delivery, difference := range balance {
			if difference != 0 {
				t.Fatalf("%+v is sent %d times more than it is received", delivery, difference)
			}
		}
	})
}

func TestChangesAreOrderedAndKeepListsValid(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := drawPopulation(t)
		for user := range p.GetUserCount() {
			previous := Change{Relays: p.appendInitialRelays(nil, user)}
			for _, change := range p.ListChanges(user) {
				distinctCount := len(slices.Compact(slices.Sorted(slices.Values(change.Relays))))
				isRemoval := change.Action == scenario.ActionRemove
				if change.At < previous.At || change.At > p.scenario.GetEnd() || !p.IsActive(user, change.Device) || change.Device >= p.GetDeviceCount(user) ||
					distinctCount != len(change.Relays) || distinctCount == 0 || distinctCount > scenario.MaxAddressCount ||
					slices.Contains(previous.Relays, change.Relay) != isRemoval || slices.Contains(change.Relays, change.Relay) == isRemoval {
					t.Fatalf("user %d: change %+v follows %+v", user, change, previous)
				}
				previous = change
			}
		}
	})
}

func TestSeedDeterminesPopulation(t *testing.T) {
	describeUsers := func(seed uint64) (description []any) {
		settings := loadScenario(t, "smoke")
		settings.Seed = seed
		p := New(settings)
		for user := range p.GetUserCount() {
			description = append(description, p.ListAccounts(user), p.ListContacts(user), p.ListChanges(user), p.ListSentMessages(user))
		}
		return description
	}
	first := describeUsers(1)
	if !reflect.DeepEqual(first, describeUsers(1)) || reflect.DeepEqual(first, describeUsers(2)) {
		t.Fatal("the population is not a function of the seed")
	}
}

func TestEligibilityKeepsTheFreshestContacts(t *testing.T) {
	settings := loadScenario(t, "flood")
	settings.Contacts.HeavyCount, settings.Contacts.StaleShare, settings.Contacts.BlockedShare = 6000, 0.05, 0.05
	p := New(settings)
	user := slices.IndexFunc(p.graph.edges, func(edges []edge) bool { return len(edges) > 5900 })
	candidates := slices.DeleteFunc(p.ListContacts(user), func(contact int) bool { return p.IsBlocked(user, contact) })
	slices.SortFunc(candidates, func(a, b int) int { return int(p.GetContactAge(user, a) - p.GetContactAge(user, b)) })
	expected := slices.Sorted(slices.Values(candidates[:maxEligibleCount]))
	if actual := slices.Sorted(slices.Values(p.ListEligibleContacts(user))); !slices.Equal(actual, expected) {
		t.Fatalf("%d contacts are eligible, expected the freshest %d", len(actual), len(expected))
	}
}

func TestFloodHasTheStatedShape(t *testing.T) {
	p := New(loadScenario(t, "flood"))
	var contactCount, maxDegree, moverCount, popularCount, deliveryCount, onlineCount, messageCount, earlyCount int
	for user := range p.GetUserCount() {
		contactCount, maxDegree = contactCount+p.graph.getDegree(user), max(maxDegree, p.graph.getDegree(user))
		if p.IsOnline(user) {
			onlineCount++
			messageCount += len(p.ListSentMessages(user))
		}
		for _, change := range p.ListChanges(user) {
			moverCount++
			deliveryCount += len(p.ListEligibleContacts(user))
			if change.Relay <= 4 {
				popularCount++
			}
			if wave := p.scenario.Waves[0]; change.At < wave.Start.Duration+wave.Duration.Duration/2 {
				earlyCount++
			}
		}
	}
	if deliveryCount < 2_000_000 {
		t.Errorf("flood has %d deliveries, expected at least 2 million", deliveryCount)
	}
	for _, test := range []struct {
		name                        string
		count, total                int
		expected, relativeTolerance float64
	}{
		{"mean contact count", contactCount, p.GetUserCount(), 400, 0.001},
		{"highest contact count", maxDegree, 1, 5000, 0.001},
		{"share of movers", moverCount, p.GetUserCount(), 0.175, 0.001},
		{"share of popular destinations", popularCount, moverCount, 0.7, 0.03},
		{"share of moves in the first half", earlyCount, moverCount, 0.625, 0.03},
		{"share of online users", onlineCount, p.GetUserCount(), 0.01, 0.15},
		{"messages per second", messageCount, 90, 20, 0.3},
	} {
		if actual := float64(test.count) / float64(test.total); math.Abs(actual/test.expected-1) > test.relativeTolerance {
			t.Errorf("%s is %v, expected %v", test.name, actual, test.expected)
		}
	}
}

func TestMoversEitherStayOnlineAndChatOrReturnOnce(t *testing.T) {
	settings := loadScenario(t, "vostok-cascade")
	p := New(settings)
	var moverCount, stayingCount, messageCount int
	for user := 0; user < p.GetUserCount(); user += 97 {
		changes := p.ListChanges(user)
		if len(changes) == 0 || p.IsOnline(user) {
			continue
		}
		moverCount++
		last, messages := changes[len(changes)-1], p.ListSentMessages(user)
		returnTime, returns := p.GetReturnTime(user)
		if last.StayOnline > 0 {
			stayingCount, messageCount = stayingCount+1, messageCount+len(messages)
			if returns || changes[0].StayOnline == 0 {
				t.Fatalf("user %d stays online after the last change, but returns is %t and the changes are %+v", user, returns, changes)
			}
		} else if !returns || returnTime < last.At+settings.Movers.Returns.Start.Duration || returnTime > settings.GetEnd() || len(messages) > 0 {
			t.Fatalf("user %d goes offline at %v, returns at %v and sends %d messages", user, last.At, returnTime, len(messages))
		}
	}
	if share := float64(stayingCount) / float64(moverCount); math.Abs(share-settings.Movers.OnlineShare) > 0.02 || messageCount == 0 {
		t.Errorf("a share of %.3f stays online and sends %d messages, expected a share of %v", share, messageCount, settings.Movers.OnlineShare)
	}
}

func TestCommunitiesCreateTriangles(t *testing.T) {
	countCommonContacts := func(communityShare float64) (count int) {
		settings := loadScenario(t, "flood")
		settings.Accounts.Count, settings.Contacts.CommunityShare = 2_000_000, communityShare
		p := New(settings)
		for user := 0; user < p.GetUserCount(); user += 200_003 {
			contacts := slices.Sorted(slices.Values(p.ListContacts(user)))
			for _, contact := range contacts {
				for _, second := range p.ListContacts(contact) {
					if _, found := slices.BinarySearch(contacts, second); found {
						count++
					}
				}
			}
		}
		return count
	}
	if clustered, random := countCommonContacts(0.3), countCommonContacts(0); clustered < 10*random {
		t.Fatalf("%d common contacts with communities, %d without; expected a ratio of at least 10", clustered, random)
	}
}

func BenchmarkNew(b *testing.B) {
	settings := loadScenario(b, "flood")
	settings.Accounts.Count = 2_000_000
	for b.Loop() {
		New(settings)
	}
}

func BenchmarkListAnnouncers(b *testing.B) {
	settings := loadScenario(b, "flood")
	settings.Accounts.Count = 2_000_000
	p := New(settings)
	for user := 0; b.Loop(); user += 997 {
		p.ListAnnouncers(user % p.GetUserCount())
	}
}
