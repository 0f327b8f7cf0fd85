package group

import (
	"fmt"
	"maps"
	"os"
	"strconv"

	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
)

// VARIANT selects "counters", or "uncorrected" for authors who never learn the relay's time.
var variant = os.Getenv("VARIANT")

func newVostokReplica(self cert.Fingerprint, faults scenario) replica {
	base := vostokReplica{self, &Group{ID: testID}}
	if variant == "counters" {
		return counterReplica{base, map[cert.Fingerprint]int{}, faults.deltaChatCount > 0}
	}
	return base
}

// counterReplica has a counter per member, which is odd for a current member and merged by maximum. While the
// group has a Delta Chat user, the timestamps decide, and the counters follow them.
type counterReplica struct {
	vostokReplica
	counters map[cert.Fingerprint]int
	isMixed  bool
}

func (r counterReplica) clone() replica {
	return counterReplica{r.vostokReplica.clone().(vostokReplica), maps.Clone(r.counters), r.isMixed}
}

func (r counterReplica) encode(message *pgpmime.Message) {
	r.vostokReplica.encode(message)
	r.followEntries()
	for member, counter := range r.counters {
		message.Headers[fmt.Sprint("counter-", member)] = strconv.Itoa(counter)
	}
}

func (r counterReplica) followEntries() {
	for _, member := range r.state.Members {
		for r.counters[member.Fingerprint] == 0 || (r.counters[member.Fingerprint]%2 == 0) != member.Removed {
			r.counters[member.Fingerprint]++
		}
	}
}

func (r counterReplica) merge(mail modelMail, now clocks) {
	isAllowed := !r.state.HasMember(r.self) || r.state.HasMember(mail.sender)
	if r.vostokReplica.merge(mail, now); r.isMixed || !isAllowed {
		return
	}
	for index := range r.state.Members {
		member := &r.state.Members[index]
		received, _ := strconv.Atoi(mail.content.Headers[fmt.Sprint("counter-", member.Fingerprint)])
		r.counters[member.Fingerprint] = max(r.counters[member.Fingerprint], received)
		member.Removed = r.counters[member.Fingerprint]%2 == 0
	}
}
