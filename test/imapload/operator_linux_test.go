package imapload

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/sim/localnet"
	"example.org/vostok/relay"
)

var (
	operatorAccountCount = flag.Int("accounts", 350_000, "number of accounts in BenchmarkOperator")
	operatorUpdateCount  = flag.Int("updates", 10, "average number of waiting updates per account in BenchmarkOperator")
)

// seedUpdates delivers deliveryCount updates to random accounts, four with each payload.
func seedUpdates(ctx context.Context, database *store.Store, accountCount, deliveryCount int) error {
	const recipientCount, batchSize, payloadSize, keyPacketSize = 4, 250, 1100, 89
	accounts := account.New(account.Dependencies{Store: database, Clock: clock.System(), Domain: domain})
	mailboxes := mailbox.New(mailbox.Dependencies{Store: database, Accounts: accounts, Clock: clock.System()})
	err := mailboxes.Load(ctx)
	for count := 0; count < deliveryCount && err == nil; count += recipientCount * batchSize {
		err = database.Update(ctx, func(tx *store.Tx) (err error) {
			for index := 0; index < batchSize && err == nil; index++ {
				data := make([]byte, payloadSize+keyPacketSize*recipientCount)
				_, _ = rand.Read(data) // never fails
				update := envelope.Envelope{From: address.UpdateSender(domain), Class: envelope.Update, Data: data[:payloadSize]}
				for offset, first := 0, mathrand.IntN(accountCount); offset < recipientCount; offset++ {
					update.Recipients = append(update.Recipients, formatAddress((first+offset*7)%accountCount))
					update.KeyPackets = append(update.KeyPackets, data[payloadSize+keyPacketSize*offset:][:keyPacketSize])
				}
				_, err = mailboxes.Deliver(tx, update)
			}
			return err
		})
	}
	return err
}

// BenchmarkOperator measures the operator's commands on a running relay, from process start to exit. The
// CPU time is that of the command and the relay together.
func BenchmarkOperator(b *testing.B) {
	processes, err := localnet.Create(b.Context(), localnet.Options{
		Directory: b.TempDir(), Executable: executable, Domains: []string{domain},
		Seed: func(ctx context.Context, config relay.Config) error {
			database, err := store.Open(filepath.Join(config.Directory, "store"), store.Options{})
			if err != nil {
				return err
			}
			return errors.Join(seedStore(ctx, database, *operatorAccountCount, 0, nil),
				seedUpdates(ctx, database, *operatorAccountCount, *operatorAccountCount**operatorUpdateCount), database.Close())
		},
	})
	require.NoError(b, err)
	require.NoError(b, processes.Start(b.Context()))
	b.Cleanup(func() { require.NoError(b, processes.Stop(context.Background())) })
	directory, backupPath := processes.ListNodes(domain)[0].Directory(), filepath.Join(b.TempDir(), "backup.tar")
	for _, line := range []string{"status", "account list --limit 100", "account list --sort unfetched --limit 100", "backup FILE", "restore FILE"} {
		b.Run(line, func(b *testing.B) {
			before, beforeErr := processes.MeasureUsage()
			var cpuSeconds float64
			for b.Loop() {
				arguments := append(strings.Fields(strings.ReplaceAll("relay "+line, "FILE", backupPath)), "--json", "--dir", directory)
				if arguments[1] == "restore" {
					arguments[len(arguments)-1] = b.TempDir()
				}
				command := exec.Command(executable, append(arguments, "--network", processes.NetworkFile())...)
				command.Stderr = os.Stderr
				output, err := command.Output()
				require.NoError(b, err)
				if expected := fmt.Sprintf(`"accounts":%d,`, *operatorAccountCount); arguments[1] == "restore" && !strings.Contains(string(output), expected) {
					b.Fatalf("restore printed %s, expected %s", output, expected)
				}
				cpuSeconds += (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds()
			}
			after, afterErr := processes.MeasureUsage()
			require.NoError(b, errors.Join(beforeErr, afterErr))
			b.ReportMetric((cpuSeconds+after.CPUSeconds-before.CPUSeconds)/float64(b.N), "cpu-s/op")
		})
	}
}
