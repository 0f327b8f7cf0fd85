package siblings

import (
	"slices"
	"time"

	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/dsn"
)

const (
	// sizeBounceStateName has the time at which an own mailbox last refused a mail for its size.
	sizeBounceStateName = "sibling_size_bounce"
	// smallMailPeriod is how long history goes in mails of minFragmentSize after that.
	smallMailPeriod = 30 * 24 * time.Hour
)

// ApplyReport starts a comparison in small mails if report says that an own mailbox has refused a mail
// for its size. A relay accepts the submission first, and its quota may be below its size limit.
func (s *Service) ApplyReport(tx *store.Tx, report dsn.Report) error {
	ownRelays, err := tx.LoadOwnRelays()
	if err != nil || !slices.ContainsFunc(report.Recipients, func(reported dsn.Recipient) bool {
		return reported.Action == dsn.Failed && ownRelays.HasRelay(reported.Address) && ledger.IsSizeRefusal(reported.Status+" "+reported.Diagnostic)
	}) {
		return err
	}
	limit, err := s.getMailSizeLimit(tx)
	if err == nil {
		err = profile.SaveJSONState(tx, sizeBounceStateName, s.Clock.Now())
	}
	if err != nil || limit == minFragmentSize { // Another comparison would repeat the same mail.
		return err
	}
	return s.RequestComparison(tx)
}

// getMailSizeLimit returns the bytes of history that one mail may have.
func (s *Service) getMailSizeLimit(tx *store.Tx) (int, error) {
	bouncedAt, err := profile.LoadJSONState[time.Time](tx, sizeBounceStateName)
	if s.Clock.Now().Sub(bouncedAt).Abs() < smallMailPeriod {
		return minFragmentSize, err
	}
	return maxMailSize, err
}
