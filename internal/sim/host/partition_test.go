package host

import (
	"slices"
	"testing"

	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/scenario"
)

func TestPartitionsShareTheContactsEvenly(t *testing.T) {
	settings, err := scenario.Load("../../../scenarios/thousand-hosts")
	if err == nil {
		settings, err = settings.ApplyOverrides([]string{"accounts.count=20000"})
	}
	if err != nil {
		t.Fatal(err)
	}
	users := population.New(settings)
	// The first count is the period of the users' numbers of contacts, and the second leaves a partial block.
	for _, count := range []int{settings.Contacts.CommunitySize, 77} {
		contactCounts, userCount, total := make([]int, count), 0, 0
		for index := range count {
			partition := Partition{Index: index, Count: count}
			for user := range partition.ScanUsers(users) {
				if actual := partition.FindIndex(user); actual != index {
					t.Fatalf("FindIndex(%d) is %d of %d, expected %d", user, actual, count, index)
				}
				contactCount := len(users.ListContacts(user))
				contactCounts[index], userCount, total = contactCounts[index]+contactCount, userCount+1, total+contactCount
			}
		}
		if ratio := float64(slices.Max(contactCounts)*count) / float64(total); ratio > 1.3 || userCount != users.GetUserCount() {
			t.Errorf("%d partitions have %d users, and one has %.2f times the mean of contacts; expected %d and at most 1.3", count, userCount, ratio, users.GetUserCount())
		}
	}
}
