package records_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/relay/records"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func listSuggestions(t *testing.T, relays *relaytest.Network, index int) []string {
	info, err := relays.API().GetInfo(t.Context(), relays.Domain(index))
	if err != nil {
		t.Fatal(err)
	}
	return slices.Sorted(slices.Values(info.RecordRelays))
}

// Each operator names one relay, and the last one opts out of the public list.
func TestOneKnownRelayLeadsToTheWholeListWithoutClosingOnes(t *testing.T) {
	t.Parallel()
	known := map[string]string{
		"relay1.test": "relay2.test", "relay2.test": "relay1.test", "relay3.test": "relay2.test", "relay4.test": "relay3.test", "relay5.test": "relay1.test",
	}
	relays := relaytest.Start(t, len(known), relaytest.Options{Configure: func(config *relay.Config) {
		config.Records.SuggestedRelays, config.Records.UsesPublicList = []string{known[config.Domain]}, config.Domain != "relay5.test"
	}})
	// Mail and record traffic put no relay on the list.
	sender, recipient := relays.CreateAccount(4), relays.CreateAccount(0)
	if err := relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), recipient.Address); err != nil {
		t.Fatal(err)
	}
	relays.WaitUntilSettled()
	relays.WaitUntil("each public relay suggests the three others", func() bool {
		relays.Clock().Jump(10 * time.Minute)
		return !slices.ContainsFunc([]int{0, 1, 2, 3}, func(index int) bool { return len(listSuggestions(t, relays, index)) < 3 })
	})
	requireSuggestions := func(index int, expected ...string) {
		t.Helper()
		if actual := listSuggestions(t, relays, index); !slices.Equal(actual, expected) {
			t.Errorf("%s suggests %q, expected %q", relays.Domain(index), actual, expected)
		}
	}
	requireSuggestions(0, "relay2.test", "relay3.test", "relay4.test")
	requireSuggestions(4, "relay1.test")

	if _, err := relays.Server(2).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: relays.Clock().Now().AddDate(0, 2, 0)}); err != nil {
		t.Fatal(err)
	}
	relays.WaitUntil("the closing relay is no longer suggested", func() bool { return len(listSuggestions(t, relays, 0)) == 2 })
	requireSuggestions(0, "relay2.test", "relay4.test")

	// The list survives a restart while the known relay is down.
	relays.Stop(1)
	relays.Restart(0)
	if actual := listSuggestions(t, relays, 0); !slices.Contains(actual, "relay4.test") {
		t.Errorf("the restarted relay suggests %q, expected relay4.test among them", actual)
	}
	relays.WaitUntil("the dead relay is no longer suggested", func() bool {
		relays.Clock().Jump(10 * time.Minute)
		return slices.Equal(listSuggestions(t, relays, 0), []string{"relay4.test"})
	})
}

func TestSuggestionsSpreadOverTheWholeList(t *testing.T) {
	t.Parallel()
	var known []string
	for letter := 'a'; letter <= 'z'; letter++ {
		known = append(known, string(letter)+".test")
	}
	relays := relaytest.Start(t, 1, relaytest.Options{Configure: func(config *relay.Config) { config.Records.SuggestedRelays = known }})
	seen := map[string]bool{}
	for range 100 {
		sample := listSuggestions(t, relays, 0)
		if len(slices.Compact(sample)) != records.SuggestionCount {
			t.Fatalf("the sample is %q, expected %d different relays", sample, records.SuggestionCount)
		}
		for _, domain := range sample {
			seen[domain] = true
		}
	}
	if len(seen) != len(known) {
		t.Errorf("100 samples name %d relays, expected all %d", len(seen), len(known))
	}
}

func TestSignUpsOnOneRelayGetTheSameSuggestionsAndOnAnotherDifferentOnes(t *testing.T) {
	t.Parallel()
	var known []string
	for index := range 100 {
		known = append(known, fmt.Sprintf("other%d.test", index))
	}
	relays := relaytest.Start(t, 2, relaytest.Options{Configure: func(config *relay.Config) { config.Records.SuggestedRelays = known }})
	signUp := func(index int) []string {
		info, err := relays.API().CreateAccount(t.Context(), profile.GenerateCredentials(relays.Domain(index)))
		require.NoError(t, err)
		return slices.Compact(slices.Sorted(slices.Values(info.RecordRelays)))
	}
	first := signUp(0)
	require.Len(t, first, records.SuggestionCount)
	relays.Restart(0)
	require.Equal(t, first, signUp(0))
	require.NotEqual(t, first, signUp(1))
}
