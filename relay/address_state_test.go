package relay_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/drainorder"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func postRetirement(t *testing.T, relays *relaytest.Network, login api.Credentials, version uint32) error {
	t.Helper()
	signed, err := drainorder.SignRetirement(login, version)
	require.NoError(t, err)
	receipt, err := relays.API().PostDrainOrder(t.Context(), login.Address.Domain(), api.DrainOrder{Signed: signed})
	if err == nil && (receipt.Position == api.Position{} || !bytes.Equal(receipt.Proof, drainorder.ComputeProof(drainorder.DerivePublicKey(login), signed))) {
		t.Errorf("the receipt %+v lacks a position or a valid proof", receipt)
	}
	return err
}

func TestGreaterVersionDecidesTheStateOfAnAddress(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	owner, target := relays.CreateAccount(0), relays.CreateAccount(1)
	for index, step := range []struct {
		asserted string
		version  uint32
		expected string
	}{
		{"retired", 0, "active"}, {"draining", 2, "draining"}, {"active", 1, "draining"}, {"retired", 2, "draining"},
		{"active", 3, "active"}, {"draining", 2, "active"}, {"retired", 3, "active"}, {"draining", 4, "draining"},
		{"retired", 5, "retired"}, {"draining", 6, "retired"}, {"active", 5, "retired"}, {"active", 6, "active"}, {"retired", 5, "active"},
		{"forwarded", 0, "draining"}, {"active", 6, "draining"}, {"active", 7, "active"},
	} {
		var err error
		switch step.asserted {
		case "active":
			err = relays.API().DeleteDrain(t.Context(), owner, step.version)
		case "draining":
			_, err = relays.API().PutDrain(t.Context(), owner, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: step.version})
		case "retired":
			err = postRetirement(t, relays, owner, step.version)
		case "forwarded":
			_, err = relays.Server(0).SetForward(t.Context(), relay.Forward{Address: owner.Address.String(), ForwardTo: []string{target.Address.String()}})
		}
		if api.HasCode(err, api.CodeRetired) && step.expected == "retired" {
			err = nil
		}
		info, showErr := relays.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountShow, Address: owner.Address.String()})
		if err := errors.Join(err, showErr); err != nil || info.State != step.expected {
			t.Fatalf("after step %d, %+v, the address is %s, with the error %v", index, step, info.State, err)
		}
	}
}

func TestOrderWithoutALoginNeedsTheSignatureOfAnUnrestrictedAccount(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	owner := relays.CreateAccount(0)
	for _, login := range []api.Credentials{{Address: owner.Address, Password: "another password"}, {Address: "unknown@relay1.test", Password: owner.Password}} {
		if err := postRetirement(t, relays, login, 1); !api.HasCode(err, api.CodeNotFound) {
			t.Errorf("the order of %s returned %v, expected not_found", login.Address, err)
		}
	}
	if _, err := relays.API().PostDrainOrder(t.Context(), relays.Domain(0), api.DrainOrder{Signed: []byte{1}}); !api.HasCode(err, api.CodeInvalidRequest) {
		t.Errorf("a truncated order returned %v, expected invalid_request", err)
	}
	_, err := relays.Server(0).ManageAccount(t.Context(), relay.AccountRequest{Action: relay.AccountSuspend, Address: owner.Address.String()})
	require.NoError(t, err)
	if err := postRetirement(t, relays, owner, 1); !api.HasCode(err, api.CodeForbidden) || relays.GetStatus(0).RetiredAddresses != 0 {
		t.Errorf("the order of a suspended account returned %v, expected forbidden and no retirement", err)
	}
}

func TestNewerListReactivatesAnAddressAfterADiskRollback(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	owner, target, directory, copyDirectory := relays.CreateAccount(0), relays.CreateAccount(1), relays.Config(0).Directory, t.TempDir()
	_, err := relays.API().PutDrain(t.Context(), owner, api.DrainRequest{ForwardTo: []address.Address{target.Address}, Version: 1})
	require.NoError(t, err)
	relays.Stop(0)
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(directory, "admin")), os.CopyFS(copyDirectory, os.DirFS(directory))))
	relays.Restart(0)
	require.NoError(t, relays.API().DeleteDrain(t.Context(), owner, 2))
	relays.Stop(0)
	require.NoError(t, errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(copyDirectory))))
	relays.RestartWithoutWitnesses(0)
	relays.Clock().Jump(31 * day)
	relays.WaitUntil("the address is retired", func() bool { return relays.GetStatus(0).RetiredAddresses == 1 })
	require.NoError(t, relays.API().DeleteDrain(t.Context(), owner, 2))
	require.NoError(t, relays.SubmitMail(target, relaytest.NewMail(t, target.Address), owner.Address))
	relays.WaitUntil("the mailbox has the message", func() bool { return len(relays.FetchMail(owner)) == 1 })
}

func TestNewerListReactivatesNoAddressOfAMinimalRelay(t *testing.T) {
	n := startClosingNetwork(t, 40*day)
	n.switchToMinimalRelay()
	if err := n.API().DeleteDrain(t.Context(), n.owner, 9); !api.HasCode(err, api.CodeRetired) {
		t.Errorf("DeleteDrain returned %v, expected retired", err)
	}
}

// Release 8252bf8 wrote both stores. On relay1.test, each mailbox has one message, and requested@ is draining,
// with its forward in the queue. The queue of relay2.test has the drain order of ordered@.
func TestDrainAndQueuedOrderOfStoreFormat4Continue(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	installStoreAt(t, relays, 0, "testdata/drains-format4.zip")
	installStoreAt(t, relays, 1, "testdata/order-format4.zip")
	relays.Restart(0)
	relays.Restart(1)
	const password = "ZK3VQ7XWM2LR7TBY5NHC4DFJ6S"
	sender := relays.CreateAccount(0)
	for _, local := range []string{"requested", "ordered"} {
		former := api.Credentials{Address: address.Address(local + "@relay1.test"), Password: password}
		current := api.Credentials{Address: address.Address(local + "@relay2.test"), Password: password}
		relays.WaitUntil("the stored message is forwarded", func() bool { return len(relays.FetchMail(current)) == 1 })
		require.NoError(t, errors.Join(relays.API().DeleteDrain(t.Context(), former, 4), postRetirement(t, relays, former, 5)))
		require.NoError(t, relays.SubmitMail(sender, relaytest.NewMail(t, sender.Address), former.Address))
		relays.WaitUntil("the new message is forwarded", func() bool { return len(relays.FetchMail(current)) == 2 })
	}
}
