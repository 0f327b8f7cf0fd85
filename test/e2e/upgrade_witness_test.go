package e2e

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/testutil"
	"example.org/vostok/relay"
)

// waitForCopies waits until a witness of the relay at formerDomain has each of names.
func (u *upgradeTest) waitForCopies(names ...string) {
	config, configErr := relay.LoadConfig(filepath.Join(u.directory, formerDomain))
	keyPEM, keyErr := os.ReadFile(filepath.Join(config.Directory, config.DKIM.KeyFile))
	signer, signerErr := mailauth.NewSigner(config.Domain, config.DKIM.Selector, keyPEM)
	local, err := network.Load(u.networkFile)
	require.NoError(u.t, errors.Join(configErr, keyErr, signerErr, err))
	transport := local.NewHTTPTransport()
	defer transport.CloseIdleConnections()
	for _, name := range names {
		mac := hmac.New(sha256.New, signer.GetIssuerKey())
		mac.Write([]byte("vostok witness copy " + name + " " + formerDomain))
		key := record.NewSigner([32]byte(mac.Sum(nil))).Key()
		waitUntil(u.t, func() error {
			for _, domain := range []string{holderDomain, offlineDomain} {
				if sealed, _ := api.NewClient(transport).GetRecord(u.t.Context(), domain, key); sealed != nil {
					return nil
				}
			}
			return fmt.Errorf("no witness has the copy %q", name)
		})
	}
}

// Release 013c8072 writes each copy to one witness, and stores no revision.
func TestRestoredRelayReadsTheCopiesOfAnEarlierRelease(t *testing.T) {
	testutil.SkipIfShort(t)
	u := startUpgradeTest(t, releases[4])
	directory, backup := filepath.Join(u.directory, formerDomain), filepath.Join(t.TempDir(), "backup")
	runRelayCommand := func(arguments ...string) ([]byte, error) {
		return runProgram(t, u.program, nil, append(append([]string{"relay"}, arguments...), "--json", "--dir", directory)...)
	}
	requireRelayCommand := func(arguments ...string) {
		_, err := runRelayCommand(arguments...)
		require.NoError(t, err)
	}
	requireRelayCommand("account", "create", "banned")
	requireRelayCommand("backup", backup)
	requireRelayCommand("account", "ban", "banned")
	requireRelayCommand("account", "create", "newer")
	requireRelayCommand("forward", "newer@"+formerDomain, "target@"+holderDomain)
	u.waitForCopies("restriction banned", "address newer")
	u.stopRelays()
	u.program = executable
	require.NoError(t, os.RemoveAll(directory))
	requireRelayCommand("restore", backup)
	u.runCommand("sim", "up", "--dir", u.directory)
	for name, expected := range map[string]string{"banned": "banned", "newer": "draining"} {
		waitUntil(t, func() error {
			var info relay.AccountInfo
			output, err := runRelayCommand("account", "show", name)
			if err = errors.Join(err, json.Unmarshal(output, &info)); err == nil && info.State != expected {
				err = fmt.Errorf("the account %s is %s, expected %s", name, info.State, expected)
			}
			return err
		})
	}
}
