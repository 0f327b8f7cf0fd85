package relay_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestRelayReportsTheOutageOfARelayThatHasNamedIt(t *testing.T) {
	t.Parallel()
	// With two relays, the observer can test its network only against itself.
	relays := relaytest.Start(t, 2, relaytest.Options{Configure: func(config *relay.Config) {
		if config.Domain == "relay1.test" {
			config.PartnerRelays = []string{"https://Relay2.test/"}
		}
	}})
	info, err := relays.API().GetInfo(t.Context(), "relay1.test")
	if err != nil || !slices.Equal(info.PartnerRelays, []string{"relay2.test"}) {
		t.Fatalf("GetInfo returned the partners %q and %v, expected relay2.test", info.PartnerRelays, err)
	}
	if _, err := relays.API().GetOutage(t.Context(), "relay2.test", "stranger.test"); !api.HasCode(err, api.CodeNotFound) {
		t.Errorf("GetOutage of a stranger returned %v, expected %q", err, api.CodeNotFound)
	}
	hasOutage := func(minimum, maximum time.Duration) func() bool {
		return func() bool {
			report, err := relays.API().GetOutage(t.Context(), "relay2.test", "relay1.test")
			return err == nil && time.Duration(report.Duration) >= minimum && time.Duration(report.Duration) <= maximum
		}
	}
	relays.WaitUntil("relay1.test has enrolled", hasOutage(0, 0))
	closingDate := relays.Clock().Now().AddDate(0, 2, 0).Truncate(time.Second)
	_, err = relays.Server(0).SetShutdown(t.Context(), &relay.ShutdownNotice{Date: closingDate})
	require.NoError(t, err)
	relays.WaitUntil("the partner knows the closing date before its next round", func() bool {
		report, err := relays.API().GetOutage(t.Context(), "relay2.test", "relay1.test")
		return err == nil && report.ClosingDate.Equal(closingDate)
	})
	relays.Stop(0)
	relays.Clock().Jump(96 * time.Hour)
	relays.WaitUntil("the outage is reported", hasOutage(94*time.Hour, 96*time.Hour))

	relays.Stop(1)
	relays.Clock().Jump(96 * time.Hour)
	relays.RestartWithoutWitnesses(1)
	if !hasOutage(94*time.Hour, 96*time.Hour)() {
		t.Error("the observer's restart has changed the outage")
	}
	relays.Restart(0)
	relays.WaitUntil("the return of relay1.test ends the outage", hasOutage(0, 0))
}

func TestCheckWarnsOfMissingPartners(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 3, relaytest.Options{Configure: func(config *relay.Config) {
		if config.Domain == "relay2.test" {
			config.PartnerRelays = []string{"relay1.test"}
		}
	}})
	for expected, partners := range map[string][]string{
		"partner_relays is empty":   nil,
		"has 1 relay, expected 2":   {"relay2.test"},
		"no partner observes":       {"relay3.test"},
		"partner relay relay9.test": {"relay2.test", "relay9.test"},
	} {
		config := relays.Config(0)
		config.PartnerRelays = partners
		findings := relay.Check(t.Context(), config, relays.Network())
		if !slices.ContainsFunc(findings, func(finding relay.Finding) bool {
			return finding.Check == "partners" && finding.Severity == relay.SeverityWarning && strings.Contains(finding.Message, expected)
		}) {
			t.Errorf("findings for the partners %q are %v, expected a warning with %q", partners, findings, expected)
		}
	}
}

func TestInitRefusesInvalidPartners(t *testing.T) {
	t.Parallel()
	var tooMany []string
	for index := range api.MaxPartners + 1 {
		tooMany = append(tooMany, fmt.Sprintf("r%d.test", index))
	}
	for expected, partners := range map[string][]string{"is this relay": {"A.test"}, "the limit is 16": tooMany, "partner_relays": {"no domain"}} {
		_, err := relay.Init(t.TempDir(), relay.InitOptions{Domain: "a.test", Configure: func(config *relay.Config) { config.PartnerRelays = partners }})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Init with the partners %q returned %v, expected %q", partners, err, expected)
		}
	}
}
