package importer_test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/relay"
)

// BenchmarkImport imports one account per iteration; run it with -benchtime 350000x.
// Every fifth account has mail: 1 to 9 compressed messages of 3 kB, and the first
// account 5,000.
func BenchmarkImport(b *testing.B) {
	if b.N == 1 {
		return // the harness's trial run
	}
	source, random := b.TempDir(), rand.NewChaCha8([32]byte{})
	content := make([]byte, 2250)
	_, _ = random.Read(content) // It never fails.
	message := compressText("From: <bob@other.test>\nMessage-ID: <1@localhost>\n\n" + base64.StdEncoding.EncodeToString(content) + "\n")
	expectedCount := 0
	for index := range b.N {
		files, messageCount := map[string]string{"password": passwordHash, "dovecot-uidlist": "3 V1700000000 N1\n"}, 0
		if index == 0 {
			messageCount = 5000
		} else if index%5 == 0 {
			messageCount, files["metadata.json"] = 1+rand.New(random).IntN(9), `{"devicetoken": ["token"]}`
		}
		for uid := 1; uid <= messageCount; uid++ {
			files["dovecot-uidlist"] += fmt.Sprintf("%d :%[1]d.M1\n", uid)
			files[fmt.Sprintf("cur/%d.M1:2,S", uid)] = message
		}
		writeFiles(b, source, address.Address(fmt.Sprintf("%09x@%s", uint32(index)*2654435761, mailboxtest.Domain)), files)
		expectedCount += messageCount
	}
	config, err := relay.Init(b.TempDir(), relay.InitOptions{Domain: mailboxtest.Domain})
	require.NoError(b, err)
	b.ResetTimer()
	summary, err := relay.Import(b.Context(), config.Directory, relay.ImportOptions{MailboxesDirectory: source})
	b.StopTimer()
	if err != nil || summary.NewAccounts != b.N || summary.Messages != expectedCount || summary.ProblemCount > 0 {
		b.Fatalf("summary is %+v with error %v, expected %d accounts and %d messages", summary, err, b.N, expectedCount)
	}
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(b.Elapsed().Seconds(), "seconds")
	b.ReportMetric(float64(expectedCount), "messages")
	b.ReportMetric(float64(usage.Maxrss)/1024, "peak-MiB")
}
