package relay_test

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/cert/certtest"
	"example.org/vostok/internal/keyupdate"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

const (
	backlogDestinations = 10
	backlogMailboxes    = 4000
	backlogUploaders    = 16
	// backlogRecipients is the size of each announcement.
	backlogRecipients = 2 * keyupdate.ChunkSize
)

// BenchmarkBacklog is the worst overload: one relay takes uploads as fast as it
// can while all its destinations are down, and then they all return. One
// iteration is one delivery; run it with -benchtime 10000000x. All relays share
// the process, so queued-MiB is an upper bound for the sender.
func BenchmarkBacklog(b *testing.B) {
	if b.N == 1 {
		return // the harness's trial run
	}
	relays := relaytest.Start(b, 1+backlogDestinations, relaytest.Options{
		Configure: func(config *relay.Config) { config.Federation = relay.NewConfig("", "").Federation },
	})
	mailboxes := make([]api.Credentials, backlogMailboxes)
	for index := range mailboxes {
		mailboxes[index] = relays.CreateAccount(1 + index%backlogDestinations)
	}
	owners := make([]api.Credentials, 500)
	for index := range owners {
		owners[index] = relays.CreateAccount(0)
	}
	for index := range backlogDestinations {
		relays.Stop(1 + index)
	}
	b.ResetTimer()
	start, announcementCount := time.Now(), b.N/backlogRecipients
	uploadAnnouncements(b, relays, owners, mailboxes, announcementCount)
	deliveryCount := announcementCount * backlogRecipients
	if queued := int(relays.GetStatus(0).QueuedDeliveries); queued != deliveryCount {
		b.Fatalf("%d deliveries are queued, expected %d", queued, deliveryCount)
	}
	b.ReportMetric(float64(deliveryCount)/time.Since(start).Seconds(), "queued/s")
	start = time.Now()
	relays.Stop(0)
	relays.Restart(0)
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	before := readProcessUsage(b)
	b.ReportMetric(float64(before.Maxrss)/1024, "queued-MiB")

	for index := range backlogDestinations {
		relays.Restart(1 + index)
	}
	relays.Clock().Jump(time.Minute) // ends the backoff
	for start = time.Now(); relays.GetStatus(0).QueuedDeliveries > 0; {
		time.Sleep(200 * time.Millisecond)
	}
	b.ReportMetric(float64(deliveryCount)/time.Since(start).Seconds(), "drained/s")
	after := readProcessUsage(b)
	cpuTime := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	b.ReportMetric(float64(deliveryCount)/cpuTime.Seconds(), "drained/cpu-s")
	b.StopTimer()
	storedCount := 0
	for _, login := range mailboxes {
		count, err := relaytest.CountMail(b.Context(), relays.Network(), login)
		if storedCount += count; err != nil {
			b.Fatal(err)
		}
	}
	if storedCount != deliveryCount {
		b.Fatalf("mailboxes hold %d updates, expected %d", storedCount, deliveryCount)
	}
}

// uploadAnnouncements releases announcements whose packets have real framing and
// random ciphertext.
func uploadAnnouncements(b *testing.B, relays *relaytest.Network, owners, mailboxes []api.Credentials, count int) {
	template := relaytest.NewAnnouncer(b, owners[0].Address).BuildUpload(certtest.InitialVersion+1, 0, mailboxes[0].Address)
	randomizeTail := func(packet []byte) []byte {
		packet = slices.Clone(packet)
		_, _ = rand.Read(packet[len(packet)/4:]) // never fails
		return packet
	}
	var startedCount atomic.Int64
	var uploaders errgroup.Group
	for range backlogUploaders {
		uploaders.Go(func() error {
			client := api.NewClient(relays.Network().NewHTTPTransport())
			for number := int(startedCount.Add(1)); number <= count; number = int(startedCount.Add(1)) {
				chunk := api.Chunk{SEIPDVersion: 2}
				for range backlogRecipients {
					position := mathrand.Float64() // Squaring gives 1% of the mailboxes 10% of the mail.
					chunk.Recipients = append(chunk.Recipients, api.Recipient{
						Address:   mailboxes[int(position*position*backlogMailboxes)].Address,
						KeyPacket: randomizeTail(template.Content.Receipt.KeyPacket),
					})
				}
				upload := api.Announcement{Content: template.Content, Recipients: api.Recipients{Chunks: []api.Chunk{chunk}}}
				upload.Content.Receipt, upload.Content.Payloads.V2 = nil, randomizeTail(template.Content.Payloads.V2)
				id := api.ID(fmt.Sprintf("announcement-%d", number))
				if _, err := client.PutAnnouncement(b.Context(), owners[number%len(owners)], id, upload); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := uploaders.Wait(); err != nil {
		b.Fatal(err)
	}
}

func readProcessUsage(b *testing.B) (usage syscall.Rusage) {
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return usage
}
