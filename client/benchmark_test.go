package client

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.org/vostok/internal/cert/certtest"
	"example.org/vostok/internal/client/store"
)

func listBenchmarkUsers(b *testing.B, count int) []certtest.User {
	users := make([]certtest.User, count)
	for index := range users {
		users[index] = certtest.NewUser(b, Address(fmt.Sprintf("user%d@old.test", index)))
	}
	return users
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkApplyUpdates measures one update from its fetched bytes to the
// commit, for several numbers of updates per transaction.
func BenchmarkApplyUpdates(b *testing.B) {
	users := listBenchmarkUsers(b, 5000)
	for _, batchSize := range []int{1, 32, 512} {
		b.Run(fmt.Sprint("batch=", batchSize), func(b *testing.B) {
			d := newOfflineDevice(b, users...)
			updates := make([][]byte, b.N)
			for index := range updates {
				updates[index] = d.buildUpdate(users[index*7%len(users)].Certify(b, certtest.InitialVersion+1+uint32(index), "user@new.test"))
			}
			b.ReportAllocs()
			b.ResetTimer()
			start := getProcessCPUTime(b)
			for batch := range slices.Chunk(updates, batchSize) {
				d.receiveMail(batch...)
			}
			b.ReportMetric(float64((getProcessCPUTime(b)-start).Microseconds())/float64(b.N), "cpu-µs/op")
			if len(d.events) != 2*b.N {
				b.Fatalf("%d events for %d updates", len(d.events), b.N)
			}
		})
	}
}

// BenchmarkLargeProfile measures Open, one call and Close on a profile with
// 5,000 contacts and 100,000 messages.
func BenchmarkLargeProfile(b *testing.B) {
	users := listBenchmarkUsers(b, 5000)
	directory := b.TempDir()
	d := seedOfflineDevice(b, directory, users...)
	requireNoError(b, d.store.Update(b.Context(), func(tx *store.Tx) error {
		for index := range 100_000 {
			user := users[index%len(users)]
			_, _, err := tx.InsertMessage(store.Message{
				Contact: user.Identity.Fingerprint(), MessageID: fmt.Sprintf("%026d@localhost", index), State: store.MessageReceived,
				From: user.Address, SentAt: time.Now(), StoredAt: time.Now(), Text: fmt.Sprintf("%080d", index),
			})
			if err != nil {
				return err
			}
		}
		return nil
	}))
	requireNoError(b, d.Close())

	fingerprint := users[0].Identity.Fingerprint()
	for name, call := range map[string]func(*Client) (any, error){
		"ListContacts": func(c *Client) (any, error) { return c.ListContacts() },
		"FindContact":  func(c *Client) (any, error) { return c.FindContact("user4999") },
		"QueueDraft": func(c *Client) (any, error) {
			return c.QueueDraft(b.Context(), Draft{Contact: users[1].Identity.Fingerprint(), Text: "text"})
		},
		"ListAllMessages": func(c *Client) (any, error) { return c.ListMessages(MessageQuery{IncomingOnly: true}) },
		"ListOneChat":     func(c *Client) (any, error) { return c.ListMessages(MessageQuery{Contact: fingerprint}) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				c, err := Open(directory, Options{})
				requireNoError(b, err)
				_, err = call(c)
				requireNoError(b, err)
				requireNoError(b, c.Close())
			}
		})
	}
}
