package relay_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

func TestSeededAccountsKeepTheirPasswords(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	relays.Stop(0)
	var accounts []relay.Credentials
	for index := range 10001 {
		accounts = append(accounts, relay.Credentials{Address: fmt.Sprintf("user%d@relay1.test", index), Password: fmt.Sprintf("%032d", index)})
	}
	require.NoError(t, relay.Seed(t.Context(), relays.Config(0), slices.Values(accounts)))
	require.ErrorContains(t, relay.Seed(t.Context(), relays.Config(0), slices.Values(accounts[:1])), "user0@relay1.test")
	relays.Restart(0)
	for _, seeded := range []relay.Credentials{accounts[0], accounts[10000]} {
		_, err := relays.API().CreateAccount(t.Context(), api.Credentials{Address: address.Address(seeded.Address), Password: "x" + seeded.Password})
		require.ErrorContains(t, err, "wrong password")
		_, err = relays.API().CreateAccount(t.Context(), api.Credentials{Address: address.Address(seeded.Address), Password: seeded.Password})
		require.NoError(t, err)
	}
}

func TestAdminSocketAnswersOnlyWhileRelayRuns(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	relays.Stop(0)
	config := relays.Config(0)
	longDirectory := filepath.Join(t.TempDir(), strings.Repeat("d", 120))
	require.NoError(t, os.Rename(config.Directory, longDirectory))
	config.Directory = longDirectory
	if _, err := relay.GetStatus(t.Context(), longDirectory); !errors.Is(err, relay.ErrNotRunning) {
		t.Fatalf("GetStatus returned %v, expected ErrNotRunning", err)
	}
	running, err := relay.Start(t.Context(), config, relay.Options{Network: relays.Network()})
	require.NoError(t, err)
	defer func() { require.NoError(t, running.Close()) }()

	_, err = relay.Start(t.Context(), config, relay.Options{Network: relays.Network()})
	require.ErrorContains(t, err, "lock")
	if status, err := relay.GetStatus(t.Context(), longDirectory); err != nil || status.Domain != config.Domain {
		t.Fatalf("GetStatus returned %+v, %v; expected the status of %s", status, err, config.Domain)
	}
}

func TestStartRefusesStoreOfAnotherDomain(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	relays.Stop(0)
	config := relays.Config(0)
	config.Domain = "other.test"
	_, err := relay.Start(t.Context(), config, relay.Options{Network: relays.Network()})
	require.ErrorContains(t, err, "belongs to relay1.test")
}

// lockedBuffer is a log destination that the test reads while relays write.
type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// The relays restart repeatedly while they release uploads and forward
// the updates of a draining contact.
func TestRestartsNeitherLoseNorRepeatUpdates(t *testing.T) {
	const relayCount, moverCount = 3, 12
	var logs lockedBuffer
	relays := relaytest.Start(t, relayCount, relaytest.Options{
		Logger: slog.New(slog.NewTextHandler(&logs, &slog.HandlerOptions{Level: slog.LevelDebug})),
	})
	oldMailbox, newMailbox := relays.CreateAccount(0), relays.CreateAccount(1)
	_, err := relays.API().PutDrain(t.Context(), oldMailbox, api.DrainRequest{ForwardTo: []address.Address{newMailbox.Address}})
	require.NoError(t, err)
	contact := relays.CreateAccount(2)

	random := rand.New(rand.NewPCG(1, 2))
	for moverIndex := range moverCount {
		mover := relays.CreateAccount(moverIndex % relayCount)
		hold := time.Duration(random.IntN(2)) * time.Minute
		upload := relaytest.NewAnnouncer(t, mover.Address).BuildUpload(certtest.InitialVersion, hold, oldMailbox.Address, contact.Address)
		_, err := relays.API().PutUpload(t.Context(), mover, upload)
		require.NoError(t, err)
		relays.Clock().Jump(time.Minute)
		time.Sleep(time.Duration(random.IntN(10_000)) * time.Microsecond)
		relays.Restart(random.IntN(relayCount))
	}
	relays.WaitUntil("all updates are delivered", func() bool {
		relays.Clock().Jump(10 * time.Second)
		return len(relays.FetchMail(newMailbox)) >= moverCount && len(relays.FetchMail(contact)) >= moverCount &&
			relays.GetStatus(0).IsSettled() && relays.GetStatus(1).IsSettled() && relays.GetStatus(2).IsSettled()
	})
	for _, login := range []api.Credentials{oldMailbox, newMailbox, contact} {
		if updateCount := len(relays.FetchMail(login)); updateCount != moverCount {
			t.Errorf("%s has %d updates, expected %d", login.Address, updateCount, moverCount)
		}
		if text := logs.String(); strings.Contains(text, login.Address.Local()) || strings.Contains(text, login.Password) {
			t.Errorf("logs name %s or its password:\n%s", login.Address, text)
		}
	}
}
