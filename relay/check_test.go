package relay_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestCheckNamesEachFault(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 4, relaytest.Options{HasPartners: true})
	const dkimName = "vostok._domainkey.relay1.test"
	for name, test := range map[string]struct {
		breakNetwork func(*network.File)
		// expected has a part of the message of each check that is not ok.
		expected map[string]string
	}{
		"correct": {func(*network.File) {}, nil},
		"reformatted key": {func(file *network.File) {
			file.TXTRecords[dkimName] = strings.Replace(file.TXTRecords[dkimName], "p=M", "p= M", 1) + "; h=sha256"
		}, nil},
		"missing key":   {func(file *network.File) { delete(file.TXTRecords, dkimName) }, map[string]string{"dkim": "publish"}},
		"truncated key": {func(file *network.File) { file.TXTRecords[dkimName] = file.TXTRecords[dkimName][:255] }, map[string]string{"dkim": "not exactly"}},
		"other host's certificate": {
			func(file *network.File) {
				file.Relays[0].SMTPPort, file.Relays[0].HTTPSPort = file.Relays[1].SMTPPort, file.Relays[1].HTTPSPort
			},
			map[string]string{"smtp": "not relay1.test", "https": "not relay1.test"},
		},
		"outbound port 25 blocked": {func(file *network.File) {
			file.Relays[1].SMTPPort, file.Relays[2].SMTPPort, file.Relays[3].SMTPPort = 0, 0, 0
		}, map[string]string{"outbound": "port 25"}},
		"one relay without SMTP":   {func(file *network.File) { file.Relays[1].SMTPPort = 0 }, nil},
		"wrong protocol":           {func(file *network.File) { file.Relays[0].IMAPPort = file.Relays[0].SubmissionPort }, map[string]string{"imap": "greeting"}},
		"missing port":             {func(file *network.File) { file.Relays[0].SubmissionPort = 0 }, map[string]string{"submission": "firewall"}},
		"unreachable record relay": {func(file *network.File) { file.Relays = file.Relays[:3] }, map[string]string{"records": "relay4.test", "partners": "partner relay relay4.test"}},
	} {
		file, err := network.ReadFile(relays.NetworkFile())
		require.NoError(t, err)
		test.breakNetwork(&file)
		broken, err := network.FromFile(file)
		require.NoError(t, err)
		actual := map[string]string{}
		for _, finding := range relay.Check(t.Context(), relays.Config(0), broken) {
			if finding.Severity != relay.SeverityOK {
				actual[finding.Check] = finding.Message
			}
		}
		if !maps.EqualFunc(actual, test.expected, strings.Contains) {
			t.Errorf("%s: findings are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestCheckWarnsOfTooFewRecordRelays(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	findings := relay.Check(t.Context(), relays.Config(0), relays.Network())
	if !slices.ContainsFunc(findings, func(finding relay.Finding) bool {
		return finding.Severity == relay.SeverityWarning && strings.Contains(finding.Message, "expected 3")
	}) {
		t.Errorf("findings are %v, expected a warning about the record relays", findings)
	}
}

func TestCheckFindsAFirewallThatBlocksOnlyOtherHosts(t *testing.T) {
	t.Parallel()
	var filtered *network.Network
	relays := relaytest.Start(t, 2, relaytest.Options{ConfigureOptions: func(_ int, options *relay.Options) {
		if filtered != nil {
			options.Network = filtered
		}
	}})
	file, err := network.ReadFile(relays.NetworkFile())
	require.NoError(t, err)
	file.Relays[0].SMTPPort, file.Relays[0].IMAPPort = 0, 0
	filtered, err = network.FromFile(file)
	require.NoError(t, err)
	relays.Restart(1)
	findings := relay.Check(t.Context(), relays.Config(0), relays.Network())
	if !slices.ContainsFunc(findings, func(finding relay.Finding) bool {
		return finding.Severity == relay.SeverityError && strings.Contains(finding.Message, "relay2.test cannot connect to smtp, imap;")
	}) {
		t.Errorf("findings are %v, expected an error about the two blocked ports", findings)
	}
}

func TestInitRefusesAnIPAddressAndAMalformedSelector(t *testing.T) {
	t.Parallel()
	for _, domain := range []string{"127.0.0.1", "[192.0.2.1]", "https://192.0.2.1/", "192.0.2.1.", "3232235777", "2001:db8::1"} {
		if _, err := relay.Init(t.TempDir(), relay.InitOptions{Domain: domain}); err == nil {
			t.Errorf("Init accepted the domain %q", domain)
		}
	}
	for _, selector := range []string{"", "vostok.", ".vostok", "a..b", "a b", strings.Repeat("a", 56)} {
		_, err := relay.Init(t.TempDir(), relay.InitOptions{Domain: "a.test", Configure: func(config *relay.Config) { config.DKIM.Selector = selector }})
		if err == nil || !strings.Contains(err.Error(), "dkim.selector") {
			t.Errorf("Init with the selector %q returned %v, expected an error about dkim.selector", selector, err)
		}
	}
}
