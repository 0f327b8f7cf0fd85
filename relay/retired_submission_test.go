package relay_test

import (
	"bytes"
	"testing"

	"github.com/emersion/go-sasl"
	"github.com/emersion/go-smtp"
	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/network"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestRetiredAddressSendsNothingOverAnOpenConnection(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	owner, recipient := relays.CreateAccount(0), relays.CreateAccount(0)
	_, err := relays.Server(0).SetForward(t.Context(), relay.Forward{Address: owner.Address.String(), ForwardTo: []string{recipient.Address.String()}})
	require.NoError(t, err)
	connection, err := relays.Network().DialTLS(t.Context(), relays.Domain(0), network.Submission)
	require.NoError(t, err)
	defer connection.Close()
	session := smtp.NewClient(connection)
	require.NoError(t, session.Auth(sasl.NewPlainClient("", owner.Address.String(), owner.Password)))
	relays.Clock().Jump(31 * day)
	relays.WaitUntil("the address is retired", func() bool {
		info, err := relays.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountShow, Address: owner.Address.String()})
		return err == nil && info.State == "retired"
	})
	err = session.SendMail(owner.Address.String(), []string{recipient.Address.String()}, bytes.NewReader(relaytest.NewMail(t, owner.Address)))
	require.ErrorContains(t, err, "the address is retired")
}
