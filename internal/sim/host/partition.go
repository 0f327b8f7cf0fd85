package host

import (
	"iter"

	"example.org/vostok/internal/sim/population"
)

// Partition selects the users whose index is Index modulo Count. Interleaving
// gives every partition the same mix of relays.
type Partition struct{ Index, Count int }

// Contains reports whether the user belongs to the partition.
func (p Partition) Contains(user int) bool { return user%p.Count == p.Index }

// Split returns count partitions that together equal p.
func (p Partition) Split(count int) []Partition {
	parts := make([]Partition, count)
	for index := range parts {
		parts[index] = Partition{Index: p.Index + index*p.Count, Count: p.Count * count}
	}
	return parts
}

// ScanUsers yields the users of the partition.
func (p Partition) ScanUsers(users *population.Population) iter.Seq[int] {
	return func(yield func(int) bool) {
		for user := p.Index; user < users.GetUserCount() && yield(user); {
			user += p.Count
		}
	}
}

// isActive reports whether a device of the user runs before the audit.
func isActive(users *population.Population, user int) bool {
	return users.IsOnline(user) || users.IsMover(user) || len(users.ListSentMessages(user)) > 0
}
