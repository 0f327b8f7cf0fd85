package relay_test

import (
	"bufio"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/emersion/go-imap/v2/imapclient"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/network"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// startLimitedRelay returns a relay whose limits per client apply to loopback.
func startLimitedRelay(t *testing.T, setLimits func(*relay.LimitsConfig)) *relaytest.Network {
	t.Parallel()
	return relaytest.Start(t, 1, relaytest.Options{Configure: func(config *relay.Config) {
		config.Limits.ExemptNetworks = nil
		setLimits(&config.Limits)
	}})
}

// requireLoginRefused checks the refusal in each protocol.
func requireLoginRefused(t *testing.T, relays *relaytest.Network, login api.Credentials, expected string) {
	t.Helper()
	_, err := relays.API().CreateAccount(t.Context(), login)
	require.ErrorContains(t, err, expected)
	require.ErrorContains(t, relays.SubmitMail(login, nil), expected)
	connection, err := relays.Network().DialTLS(t.Context(), relays.Domain(0), network.IMAP)
	require.NoError(t, err)
	defer connection.Close()
	require.ErrorContains(t, imapclient.New(connection, nil).Login(login.Address.String(), login.Password).Wait(), expected)
}

func TestSignUpLimits(t *testing.T) {
	relays := startLimitedRelay(t, func(limits *relay.LimitsConfig) { limits.SignUpsPerHour, limits.Accounts = 2, 3 })
	existing := relays.CreateAccount(0)
	relays.CreateAccount(0)
	newcomer := api.Credentials{Address: "newcomer@relay1.test", Password: existing.Password}
	requireLoginRefused(t, relays, newcomer, "2 new accounts per hour")
	relays.Clock().Jump(time.Hour)
	relays.CreateAccount(0)
	requireLoginRefused(t, relays, newcomer, "its limit of 3")
	_, err := relays.API().CreateAccount(t.Context(), existing)
	require.NoError(t, err)
}

func TestFailedLoginsDeferFurtherLogins(t *testing.T) {
	relays := startLimitedRelay(t, func(limits *relay.LimitsConfig) { limits.FailedLoginsPerHour = 3 })
	login := api.Credentials{Address: "alice@relay1.test", Password: "a guessable password"} // The limit spares generated ones.
	_, err := relays.API().CreateAccount(t.Context(), login)
	require.NoError(t, err)
	requireLoginRefused(t, relays, api.Credentials{Address: login.Address, Password: "wrong password"}, "wrong password")
	requireLoginRefused(t, relays, login, "3 failed logins per hour")
	relays.Clock().Jump(time.Hour)
	_, err = relays.API().CreateAccount(t.Context(), login)
	require.NoError(t, err)
}

func TestConnectionLimitsRefuseInEachProtocol(t *testing.T) {
	for expected, setLimits := range map[string]func(*relay.LimitsConfig){
		"relay is at its limit of 1":   func(limits *relay.LimitsConfig) { limits.Connections = 1 },
		"address is at its limit of 1": func(limits *relay.LimitsConfig) { limits.ConnectionsPerClient = 1 },
	} {
		t.Run(expected, func(t *testing.T) {
			relays := startLimitedRelay(t, setLimits)
			readGreeting := func(connection net.Conn, err error) string {
				require.NoError(t, err)
				t.Cleanup(func() { connection.Close() })
				greeting, err := bufio.NewReader(connection).ReadString('\n')
				require.NoError(t, err)
				return greeting
			}
			first, err := relays.Network().DialTLS(t.Context(), relays.Domain(0), network.IMAP)
			readGreeting(first, err)
			for prefix, greeting := range map[string]string{
				"* BYE":  readGreeting(relays.Network().DialTLS(t.Context(), relays.Domain(0), network.IMAP)),
				"421 4":  readGreeting(relays.Network().DialTLS(t.Context(), relays.Domain(0), network.Submission)),
				"421 4.": readGreeting(relays.Network().Dial(t.Context(), relays.Domain(0), network.SMTP)),
			} {
				if !strings.HasPrefix(greeting, prefix) || !strings.Contains(greeting, expected) {
					t.Errorf("greeting is %q, expected %q with %q", greeting, prefix, expected)
				}
			}
			_, err = relays.API().GetInfo(t.Context(), relays.Domain(0))
			require.ErrorContains(t, err, expected)

			first.Close()
			relays.WaitUntil("a connection is accepted again", func() bool {
				_, err := relays.API().GetInfo(t.Context(), relays.Domain(0))
				return err == nil
			})
		})
	}
}

func TestRecipientLimitDefersMailAndUploadsOfOneAccount(t *testing.T) {
	relays := startLimitedRelay(t, func(limits *relay.LimitsConfig) { limits.RecipientsPerHour = 2 })
	sender, other := relays.CreateAccount(0), relays.CreateAccount(0)
	upload := relaytest.NewAnnouncer(t, sender.Address).BuildUpload(certtest.InitialVersion, 0, other.Address, "a@relay1.test", "b@relay1.test")
	require.NoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), sender.Address, other.Address))
	require.ErrorContains(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), other.Address), "451")
	if _, err := relays.API().PutUpload(t.Context(), sender, upload); !api.HasCode(err, api.CodeRateLimited) {
		t.Fatalf("upload returned %v, expected rate_limited", err)
	}
	require.NoError(t, relays.SubmitMail(other, relaytest.NewMail(t, other.Address), sender.Address))
	relays.Clock().Jump(time.Hour)
	_, err := relays.API().PutUpload(t.Context(), sender, upload)
	require.NoError(t, err)
}
