package e2e

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/relay"
)

func TestInitOnARelayWithPartnersCreatesASecondAddress(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	t.Cleanup(func() { _ = exec.Command(executable, "sim", "down", "--dir", directory).Run() })
	runSimUp(t, directory, "--relays", "2", "--partners")
	asUser := func(name string, arguments ...string) []string {
		return append(arguments, "--profile", filepath.Join(directory, name), "--network", filepath.Join(directory, "network.json"))
	}
	requireOutput(t, asUser("alice", "init", "relay1.test"), true, "@relay1.test", "@relay2.test", "sees your IP address")
	requireOutput(t, asUser("bob", "init", "relay1.test", "--single-address"), true, "@relay1.test")
	requireOutput(t, asUser("bob", "status"), true, "'vostok address add RELAY' on one of its partners (relay2.test)")
}

func TestRelayInitNamesPartners(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "relay")
	arguments := []string{"relay", "init", "--dir", directory, "--domain", "chat.example.org", "--partner", "https://One.example.net/"}
	requireOutput(t, append(arguments, "--partner", "chat.example.org"), false, "partner_relays: chat.example.org is this relay")
	requireOutput(t, append(arguments, "--partner", "two.example.com"), true, "Wrote")
	config, err := relay.LoadConfig(directory)
	require.NoError(t, err)
	expected := []string{"one.example.net", "two.example.com"}
	if !slices.Equal(config.PartnerRelays, expected) || !slices.Equal(config.Records.SuggestedRelays, expected) {
		t.Errorf("partner_relays is %q and records.suggested_relays is %q, expected %q for both", config.PartnerRelays, config.Records.SuggestedRelays, expected)
	}
}
