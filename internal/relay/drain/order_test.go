package drain_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/drainorder"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestMailWithAMalformedOrderIsForwarded(t *testing.T) {
	f := newFixture(t)
	f.startDrain(f.first, 1, f.third.Address)
	message := append([]byte("Vostok-Drain-Order: x\r\n"), relaytest.NewMail(t, f.sender.Address)...)
	require.NoError(f.t, f.SubmitMail(f.sender, message, f.first.Address))
	f.requireMail([][]byte{message}, f.third)
}

func TestOrderStartsTheDrainOfAFullMailbox(t *testing.T) {
	f := newFixture(t)
	f.sender = f.CreateAccount(0) // Its mail is delivered before the submission returns.
	f.Reconfigure(0, func(config *relay.Config) {
		config.Limits.ChatQuotaBytes = int64(len(relaytest.NewMail(t, f.sender.Address))) * 5 / 2
	})
	messages := f.sendMail(f.first, 2)
	request := api.DrainRequest{ForwardTo: []address.Address{f.third.Address}, Version: 1}
	field, err := drainorder.FormatField(f.first, request)
	require.NoError(f.t, err)
	require.NoError(f.t, f.SubmitMail(f.sender, append(field, relaytest.NewMail(t, f.sender.Address)...), f.first.Address))
	if status := f.getDrain(f.first); !slices.Equal(status.ForwardTo, request.ForwardTo) {
		t.Fatalf("the drain is %+v, expected the targets %v", status, request.ForwardTo)
	}
	f.waitWithJumps("the mailbox has taken the order", func() bool { return f.GetStatus(0).IsSettled() })
	f.requireMail(messages, f.third)
}
