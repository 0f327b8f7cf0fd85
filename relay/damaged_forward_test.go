package relay_test

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/relay/queue"
	"example.org/vostok/relay/relaytest"
)

func TestIrreparableForwardsLeaveTheQueueAndAreReported(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	owner, target := relays.CreateAccount(0), relays.CreateAccount(1)
	submitDamagedMail(t, relays, relays.CreateAccount(0), owner.Address)
	streamed := pgpmime.Envelope{
		From: owner.Address, MessageID: pgpmime.NewMessageID(), KeyPackets: [][]byte{{0xc1, 1, 3}},
		Payload: append(binary.BigEndian.AppendUint32([]byte{0xd2, 0xff}, queue.MediumBytes), bytes.Repeat([]byte{1}, queue.MediumBytes)...),
	}.Encode()
	require.NoError(t, relays.SubmitMail(owner, streamed, owner.Address))
	flipStoredByte(t, relays.Config(0).Directory, streamed[len(streamed)-400:][:200])
	status, err := relays.API().PutDrain(t.Context(), owner, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	require.NoError(t, err)
	relays.WaitUntil("no forward is pending", func() bool {
		status, err = relays.API().GetDrain(t.Context(), owner)
		return err == nil && !status.HasBacklog && status.PendingCount == 0
	})
	if !strings.Contains(status.Problem, "554 5.3.0") {
		t.Errorf("the drain's problem is %q, expected a refusal for damage", status.Problem)
	}
}
