package mailbox_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
	"example.org/vostok/internal/relay/store"
)

// manyAccountCount spans several pages of Verify and of VisitAccounts.
const manyAccountCount = 2100

func formatNumberedAddress(index int) address.Address {
	return address.Address(fmt.Sprintf("user%04d@%s", index, mailboxtest.Domain))
}

// createManyMailboxes gives one message to each account with an even index.
func createManyMailboxes(t *testing.T) *mailboxtest.Fixture {
	f := mailboxtest.New(t, mailbox.Limits{})
	f.Update(func(tx *store.Tx) (err error) {
		for index := 0; index < manyAccountCount && err == nil; index++ {
			if err = f.Accounts.Create(tx, formatNumberedAddress(index), mailboxtest.Password); err == nil && index%2 == 0 {
				_, err = f.Mailboxes.Deliver(tx, newChat(fmt.Sprint(index), formatNumberedAddress(index)))
			}
		}
		return err
	})
	return f
}

func TestVerifyCoversEveryPageOfAccounts(t *testing.T) {
	t.Parallel()
	f := createManyMailboxes(t)
	verifyAll := func() (totals mailbox.Totals, err error) {
		f.View(func(reader store.Reader) error {
			totals, err = f.Mailboxes.Verify(reader)
			return nil
		})
		return totals, err
	}
	if totals, err := verifyAll(); err != nil || totals != (mailbox.Totals{Accounts: manyAccountCount, Messages: manyAccountCount / 2}) {
		t.Fatalf("Verify returned %+v and %v, expected %d accounts and half as many messages", totals, err, manyAccountCount)
	}
	owner := formatNumberedAddress(1501)
	f.Update(func(tx *store.Tx) error {
		previousBlob, putErr := tx.PutBlob([]byte("previous"), 1)
		_, err := f.Mailboxes.Deliver(tx, newChat("lost", owner))
		return errors.Join(putErr, err, tx.ReleaseBlob(previousBlob+2, 1)) // The lowest bit is a flag.
	})
	if _, err := verifyAll(); err == nil || !strings.Contains(err.Error(), owner.String()) {
		t.Errorf("Verify returned %v, expected the error of the mailbox without its blob", err)
	}
}

func TestVisitAccountsConcurrentlyVisitsEachOnce(t *testing.T) {
	t.Parallel()
	f := createManyMailboxes(t)
	var mutex sync.Mutex
	messageCounts := make(map[address.Address][]int)
	err := f.Mailboxes.VisitAccountsConcurrently(t.Context(), func(reader store.Reader, holder account.Account) error {
		summary, err := f.Mailboxes.Summarize(reader, holder, 0)
		mutex.Lock()
		defer mutex.Unlock()
		messageCounts[holder.Address] = append(messageCounts[holder.Address], summary.MessageCount)
		return err
	})
	for index := range manyAccountCount {
		if counts := messageCounts[formatNumberedAddress(index)]; err != nil || len(counts) != 1 || counts[0] != 1-index%2 {
			t.Fatalf("the visits of account %d found %v messages with error %v, expected one visit and %d", index, counts, err, 1-index%2)
		}
	}
	errStopped := errors.New("stopped")
	if err := f.Mailboxes.VisitAccountsConcurrently(t.Context(), func(store.Reader, account.Account) error { return errStopped }); !errors.Is(err, errStopped) {
		t.Errorf("VisitAccountsConcurrently returned %v, expected the error of visit", err)
	}
}
