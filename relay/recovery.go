package relay

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/uptime"
	"example.org/vostok/internal/relay/witness"
)

// recordLoss prepares a store that may have lost commits, whatever the cause: the mailboxes skip UIDs, and the
// copies on the witnesses are read. No service may be using the store. See mailbox.BeginIncarnationAfter for the skips.
func recordLoss(tx *store.Tx, lostSkip uint64) (uidSkip uint64, err error) {
	uidSkip, err = mailbox.BeginIncarnationAfter(tx, lostSkip)
	return uidSkip, errors.Join(err, witness.MarkLoss(tx))
}

// recordWitnessedLoss is recordLoss for a loss that a restore may have recorded already, which then skips no further UIDs.
func recordWitnessedLoss(tx *store.Tx, lostSkip uint64) error {
	return errors.Join(mailbox.ContinueAbove(tx, lostSkip), witness.MarkLoss(tx))
}

// recordTakeover is recordLoss for a store that the operator has chosen to replace every other copy.
func recordTakeover(tx *store.Tx, lostSkip uint64) (uidSkip uint64, err error) {
	uidSkip, err = recordLoss(tx, lostSkip)
	return uidSkip, errors.Join(err, witness.MarkTakeover(tx))
}

// migrateWitnessRevisions is the step to store format 6 that dates the values whose copies have no revision in the store.
func migrateWitnessRevisions(tx *store.Tx, _ []byte) (next []byte, _ error) {
	last, uptimeErr := uptime.Load(tx)
	hasLostCommits, err := mailbox.HasLostCommits(tx)
	return nil, errors.Join(uptimeErr, err, witness.MigrateRevisions(tx, last.GetWallTime(), hasLostCommits))
}

// buildCopies must precede the first transaction of set. After a loss, it waits for the settings that the witnesses have.
func (s *Server) buildCopies(ctx context.Context, set *services) error {
	options := witness.CopyOptions{
		Options: s.buildWitnessOptions(), ExpiryClock: set.expiryClock, Exchange: set.records.ExchangeBatch,
		ListRelays: set.records.GetDirectory().ListAll, ListAccounts: set.accounts.ListAddresses,
	}
	options.UIDSkip = set.mailboxes.GetUIDSkip()
	timeout := options.CheckTimeout - time.Duration(s.witnessCheckDuration.Swap(0))
	if s.options.KeepsNoCopies {
		return nil
	}
	set.copies = witness.NewCopies(options)
	set.accounts.KeepCopies(set.copies)
	set.drains.KeepCopies(set.copies, s.options.Clock)
	set.drains.RecoverForMail()
	set.shutdown.KeepCopies(set.copies, func() { set.records.GetDirectory().Announce(); set.partners.Announce() })
	set.gate.KeepCopies(set.copies)
	set.queue.KeepCopies(set.copies)
	set.mailboxes.OnPossiblyLostAccount(set.copies.ReportMissingAccount)
	return set.copies.Load(ctx, timeout)
}

// isRecovering reports whether a witness may know of a later notice, drain or restriction than the store. An error counts as true.
func (s *Server) isRecovering(ctx context.Context) bool {
	var isRecovering bool
	err := s.useServices(func(set *services) error {
		return s.store.ViewLocal(ctx, func(reader store.Reader) (err error) {
			if set.copies != nil {
				isRecovering, err = witness.IsRecovering(reader)
			}
			return err
		})
	})
	return isRecovering || err != nil
}

// listSilentSources returns the witnesses that may have what the store has lost, and do not answer. A follower knows of none.
func (s *Server) listSilentSources() []string {
	set, err := s.getServices()
	if err != nil {
		return nil
	}
	return set.copies.ListSilentSources()
}
