// Command gossip compares announcements with Autocrypt gossip as ways to spread
// a relay list. It measures the cost of gossip with the real message format, and
// estimates its reach with a model; journal/autocrypt-gossip.md explains both.
package main

import (
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
)

// The model's assumptions. Times are in days, and rates are per day.
const (
	moverCount   = 2000
	contactCount = 400
	groupSize    = 10
	// Each pair and each group has a log-normal message rate, the same for every
	// participant. With this spread, 16% of pairs write weekly and 21% less than yearly.
	medianRate = 1.0 / 60
	rateSigma  = 2.2
	drainDays  = 30
)

func main() {
	fmt.Println("in groups  gossip  30 min  1 day  30 days  1 year  lost after drain")
	for _, groupShare := range []float64{0.25, 0.5, 0.9} {
		printReach(groupShare, false)
		printReach(groupShare, true)
	}
	fmt.Println("\nmembers  gossip  message bytes  decrypt time")
	for _, memberCount := range []int{10, 50, 200} {
		printCost(memberCount, false)
		printCost(memberCount, true)
	}
}

// printReach prints the share of contacts that know the new list at several
// times, and the share whose next message goes to the old address after the drain.
func printReach(groupShare float64, hasGossip bool) {
	random := rand.New(rand.NewPCG(1, 2))
	horizons := [...]float64{30.0 / (24 * 60), 1, drainDays, 365}
	var reached [len(horizons)]float64
	var lost float64
	for range moverCount {
		for _, contact := range simulateMove(random, groupShare, hasGossip) {
			for index, horizon := range horizons {
				if contact.informedAt <= horizon {
					reached[index]++
				}
			}
			if contact.writesAt > drainDays && contact.writesAt < min(contact.informedAt, 3*365) {
				lost++
			}
		}
	}
	const percent = 100.0 / (moverCount * contactCount)
	fmt.Printf("%8.0f%%  %6t  %5.1f%%  %4.1f%%  %6.1f%%  %5.1f%%  %15.1f%%\n", 100*groupShare, hasGossip,
		reached[0]*percent, reached[1]*percent, reached[2]*percent, reached[3]*percent, lost*percent)
}

type contactTimes struct{ informedAt, writesAt float64 }

// simulateMove favours gossip: every group message gossips every key, and the
// mover answers at once any message that arrives during the drain.
func simulateMove(random *rand.Rand, groupShare float64, hasGossip bool) []contactTimes {
	drawRate := func() float64 { return medianRate * math.Exp(rateSigma*random.NormFloat64()) }
	contacts := make([]contactTimes, contactCount)
	for index := range contacts {
		rate := drawRate()
		contact := contactTimes{informedAt: random.ExpFloat64() / rate, writesAt: random.ExpFloat64() / rate}
		if contact.writesAt <= drainDays {
			contact.informedAt = min(contact.informedAt, contact.writesAt)
		}
		contacts[index] = contact
	}
	for start := 0; start+groupSize <= int(groupShare*contactCount); start += groupSize {
		members, rate := contacts[start:start+groupSize], drawRate()
		informedAt := random.ExpFloat64() / rate // The mover's own message to the group.
		for _, member := range members {
			if gossipAt := member.informedAt + random.ExpFloat64()/rate; hasGossip {
				informedAt = min(informedAt, gossipAt)
			}
		}
		for index := range members {
			members[index].informedAt = min(members[index].informedAt, informedAt)
		}
	}
	return contacts
}

// logFailer lets a command use certtest.
type logFailer struct{}

func (logFailer) Helper()                {}
func (logFailer) Fatal(arguments ...any) { log.Fatal(arguments...) }

// printCost prints the size of a short group message, and the mean time that
// a member takes to decrypt it and verify its certificates.
func printCost(memberCount int, hasGossip bool) {
	sender := certtest.NewUser(logFailer{}, "sender@relay1.test")
	message := pgpmime.Message{From: sender.Address, MessageID: pgpmime.NewMessageID(), Date: time.Now(), Text: "hello"}
	var members []certtest.User
	var certificates []*cert.Certificate
	for index := range memberCount {
		member := certtest.NewUser(logFailer{}, address.Address(fmt.Sprintf("member%03d@relay1.test", index)))
		members, certificates = append(members, member), append(certificates, member.Certificate)
		if message.To = append(message.To, member.Address); hasGossip {
			message.Gossip = append(message.Gossip, pgpmime.Gossip{Address: member.Address, Certificate: member.Certificate})
		}
	}
	raw, err := pgpmime.Encrypt(sender.Identity, sender.Certificate, certificates, message)
	if err != nil {
		log.Fatal(err)
	}
	start := time.Now()
	for _, member := range members {
		if _, err := pgpmime.Decrypt(member.Identity, raw, nil); err != nil {
			log.Fatal(err)
		}
	}
	fmt.Printf("%7d  %6t  %13d  %12v\n", memberCount, hasGossip, len(raw), (time.Since(start) / time.Duration(memberCount)).Round(10*time.Microsecond))
}
