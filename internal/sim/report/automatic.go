package report

import (
	"fmt"
	"maps"
	"slices"
)

// AutomaticMoves is the outcome of a wave in which no user does anything.
type AutomaticMoves struct {
	// InTime counts the users who are online or return in time, and Late the others.
	InTime MoveCounts `json:"in_time"`
	Late   MoveCounts `json:"late"`
	// SeveralLists counts the users who had more than one new relay list, and SeveralSets those
	// whose contacts fetched more than one version.
	SeveralLists int `json:"users_with_several_lists"`
	SeveralSets  int `json:"users_with_several_sets"`
	// Advertised has the free accounts of each relay before the wave, and Received the addresses that users created there.
	Advertised map[string]uint64 `json:"advertised_accounts"`
	Received   map[string]uint64 `json:"received_accounts"`
	// Examples name some of the users who fail a check.
	Examples []string `json:"examples,omitempty"`
}

// MoveCounts has a number of users, and how many of them had replaced their address when they had to.
type MoveCounts struct {
	Users int `json:"users"`
	Moved int `json:"moved"`
}

const maxMoveExamples = 5

// NewAutomaticMoves returns an outcome without users.
func NewAutomaticMoves() *AutomaticMoves {
	return &AutomaticMoves{Advertised: map[string]uint64{}, Received: map[string]uint64{}}
}

// AddExample keeps the first few examples.
func (m *AutomaticMoves) AddExample(example string) {
	if len(m.Examples) < maxMoveExamples {
		m.Examples = append(m.Examples, example)
	}
}

// addAutomaticMoves adds the outcome of one host, which may be nil.
func (r *Report) addAutomaticMoves(other *AutomaticMoves) {
	if other == nil {
		return
	}
	if r.AutomaticMoves == nil {
		r.AutomaticMoves = NewAutomaticMoves()
	}
	m := r.AutomaticMoves
	m.InTime = MoveCounts{m.InTime.Users + other.InTime.Users, m.InTime.Moved + other.InTime.Moved}
	m.Late = MoveCounts{m.Late.Users + other.Late.Users, m.Late.Moved + other.Late.Moved}
	m.SeveralLists, m.SeveralSets = m.SeveralLists+other.SeveralLists, m.SeveralSets+other.SeveralSets
	maps.Copy(m.Advertised, other.Advertised)
	for domain, count := range other.Received {
		m.Received[domain] += count
	}
	for _, example := range other.Examples {
		m.AddExample(example)
	}
}

// listFailures returns why the outcome fails the run. m may be nil.
func (m *AutomaticMoves) listFailures() (failures []string) {
	if m == nil {
		return nil
	}
	addCount := func(description string, count int) {
		if count > 0 {
			failures = append(failures, fmt.Sprintf("users who %s: %d", description, count))
		}
	}
	addCount("returned in time and did not move", m.InTime.Users-m.InTime.Moved)
	addCount("returned late and did not move", m.Late.Users-m.Late.Moved)
	addCount("made several changes", m.SeveralLists)
	addCount("sent several sets", m.SeveralSets)
	for _, domain := range slices.Sorted(maps.Keys(m.Advertised)) {
		if m.Received[domain] > m.Advertised[domain] {
			failures = append(failures, fmt.Sprintf("%s advertised %d free accounts and received %d", domain, m.Advertised[domain], m.Received[domain]))
		}
	}
	return failures
}

// buildTable has no rows if m is nil.
func (m *AutomaticMoves) buildTable() table {
	result := table{Header: []string{"Automatic moves", "Count", "Of"}}
	if m == nil {
		return result
	}
	userCount := m.InTime.Users + m.Late.Users
	result.addRow("moved, of the users in time", m.InTime.Moved, m.InTime.Users)
	result.addRow("moved, of the late users", m.Late.Moved, m.Late.Users)
	result.addRow("users with several changes", m.SeveralLists, userCount)
	result.addRow("users with several sets", m.SeveralSets, userCount)
	for _, domain := range slices.Sorted(maps.Keys(m.Received)) {
		result.addRow("new accounts on "+domain+", of those advertised", m.Received[domain], m.Advertised[domain])
	}
	return result
}
