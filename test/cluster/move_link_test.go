package cluster

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/relay"
	"example.org/vostok/relay/relaytest"
)

// The three nodes are first the suggested relay, and then the closing one. Each time, the leader dies between the sign-up and the SELECT.
func TestMoveLinkOutlastsTheLeaderOfEitherRelay(t *testing.T) {
	n := startThreeNodes(t)
	w := newWorkload(t, n.networkFile)
	for _, domains := range [][2]string{{peerDomain, replicatedDomain}, {replicatedDomain, peerDomain}} {
		setShutdown := func(notice *relay.ShutdownNotice) {
			waitUntil(t, func() error {
				index := peerIndex
				if domains[0] == replicatedDomain {
					index = n.waitUntilRedundant()
				}
				_, err := relay.SetShutdown(t.Context(), n.machines[index].directory, notice)
				return err
			})
		}
		old, current := &testMailbox{Login: w.createAccount(domains[0])}, api.Credentials{}
		w.fillMailbox(old, 1, 1000)
		setShutdown(&relay.ShutdownNotice{Date: time.Now().AddDate(1, 0, 0), SuggestedRelays: domains[1:]})
		waitUntil(t, func() error {
			quotaLines, quotaErr := relaytest.RunIMAPCommands(t.Context(), w.network, old.Login, "GETQUOTAROOT INBOX")
			link, err := relaytest.FetchSignUpLink(t.Context(), w.network, relaytest.FindMoveLink(quotaLines))
			if err == nil {
				current, err = relaytest.SignUpWithLink(t.Context(), w.network, link)
			}
			return errors.Join(quotaErr, err)
		})
		leader := n.machines[n.waitUntilRedundant()]
		n.stop(leader, syscall.SIGKILL)
		w.retry(func(ctx context.Context) error {
			_, err := relaytest.RunIMAPCommands(ctx, w.network, current, "SELECT INBOX", "NOOP")
			return err
		})
		waitUntil(t, func() error {
			if count, err := w.countMissing(&testMailbox{Login: current, Messages: old.Messages}); err != nil || count > 0 {
				return errors.Join(fmt.Errorf("%s lacks the mail of %s", current.Address, old.Login.Address), err)
			}
			return nil
		})
		n.start(leader)
		setShutdown(nil)
	}
}
