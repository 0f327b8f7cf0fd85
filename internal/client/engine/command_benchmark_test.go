package engine

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/internal/testutil"
)

var (
	benchmarkContactCount = flag.Int("contacts", 5000, "number of contacts in the benchmarks that run the binary")
	benchmarkMessageCount = flag.Int("messages", 100_000, "number of messages in BenchmarkCommands")
)

// newTextGenerator returns a source of texts of 80 bytes on average, whose words follow Zipf's law.
func newTextGenerator(random *rand.Rand) func() string {
	const letters = "eeeeeetttttaaaaooooiiiinnnnssshhhrrrddllcumwfgypbvkjxqz"
	words := make([]string, 50_000)
	for index := range words {
		for range 2 + min(index/20, 3) + random.IntN(4) {
			words[index] += string(letters[random.IntN(len(letters))])
		}
	}
	ranks := rand.NewZipf(random, 1.1, 2, uint64(len(words)-1))
	return func() string {
		var text strings.Builder
		for size := random.IntN(154); text.Len() <= size; {
			text.WriteString(words[ranks.Uint64()] + " ")
		}
		return text.String()
	}
}

// storeMessages stores count incoming messages, most of them from a few contacts. One in 1,000 has "Ticket".
func (r *commandRunner) storeMessages(count int) {
	const batchSize = 20_000
	random := rand.New(rand.NewPCG(1, 2))
	generateText, senders := newTextGenerator(random), rand.NewZipf(random, 1.1, 2, uint64(len(r.users)-1))
	for first := 0; first < count; first += batchSize {
		require.NoError(r.b, r.Store.Update(r.b.Context(), func(tx *store.Tx) (err error) {
			for index := first; index < min(first+batchSize, count) && err == nil; index++ {
				user, sentAt := r.users[senders.Uint64()], time.Now().Add(time.Duration(index-count)*time.Minute)
				message := store.Message{
					Contact: user.Identity.Fingerprint(), MessageID: pgpmime.NewMessageID(), State: types.MessageStateReceived,
					From: user.Address, SentAt: sentAt, StoredAt: sentAt, Text: generateText(),
				}
				if index%1000 == 0 {
					message.Text += "Train Ticket"
				}
				_, _, err = tx.InsertMessage(message)
			}
			return err
		}))
	}
}

// BenchmarkCommands measures each command, from process start to exit. NEW is a new profile, and NUMBER counts the runs.
func BenchmarkCommands(b *testing.B) {
	r, directory := newCommandRunner(b), b.TempDir()
	r.storeMessages(*benchmarkMessageCount)
	var cards [][]byte
	for _, user := range r.users {
		cards = append(cards, vcard.Format(vcard.Card{Certificate: user.Certificate}))
	}
	_, err := r.CreateGroup("Hiking", r.users[1].Identity.Fingerprint())
	for name, content := range map[string][]byte{"one.vcf": cards[2], "all.vcf": bytes.Join(cards, nil), "passphrase": []byte("correct horse battery\n")} {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	profile, statErr := os.Stat(store.GetDatabasePath(r.directory))
	require.NoError(b, errors.Join(err, statErr))
	b.Logf("the profile has %d MiB", profile.Size()>>20)

	runCount := 0
	for _, line := range []string{
		"inbox --json", "inbox", "inbox --limit 50", "history", "history --limit 50", "history user7",
		"search absentee", "search ü", "search ticket", "search e --limit 50", "message delete NUMBER",
		"contact list --json", "contact list", "contact export", "contact import DIR:one.vcf", "contact import DIR:all.vcf --profile NEW",
		"contact block user9", "send user8 text", "group send Hiking text", "group list", "sync", "status", "device list",
		"backup DIR:backup --passphrase-file DIR:passphrase", "restore DIR:backup --keep-original --passphrase-file DIR:passphrase --profile NEW",
		"device export DIR:link", "move relay2.test", "status",
	} {
		b.Run(line, func(b *testing.B) {
			var cpuTime time.Duration
			for b.Loop() {
				b.StopTimer()
				runCount++
				newProfile := b.TempDir()
				arguments := strings.Fields(strings.NewReplacer("DIR:", directory+"/", "NEW", newProfile, "NUMBER", fmt.Sprint(runCount)).Replace(line))
				if strings.HasSuffix(line, "vcf --profile NEW") {
					r.runCommand(io.Discard, "init", "relay1.test", "--profile", newProfile)
				}
				b.StartTimer()
				cpuTime += r.runCommand(io.Discard, arguments...)
			}
			b.ReportMetric(float64(cpuTime.Milliseconds())/float64(b.N), "cpu-ms/op")
		})
	}
}

// BenchmarkStoreMessage measures the CPU time of storing one message in its own transaction.
func BenchmarkStoreMessage(b *testing.B) {
	d, generateText := newOfflineDevice(b), newTextGenerator(rand.New(rand.NewPCG(1, 2)))
	start := testutil.MeasureCPUTime()
	for b.Loop() {
		require.NoError(b, d.Store.Update(b.Context(), func(tx *store.Tx) error {
			_, _, err := tx.InsertMessage(store.Message{Contact: "A", MessageID: pgpmime.NewMessageID(), SentAt: time.Now(), StoredAt: time.Now(), Text: generateText()})
			return err
		}))
	}
	b.ReportMetric(float64((testutil.MeasureCPUTime()-start).Microseconds())/float64(b.N), "cpu-µs/op")
}
