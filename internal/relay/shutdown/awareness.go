package shutdown

import (
	"context"
	"errors"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

// Awareness divides the users who have not moved. Each is in the first group that applies.
type Awareness struct {
	// HasOtherAddress counts those whose Vostok device or subscribed key has reported an address on another relay.
	HasOtherAddress uint64 `json:"has_other_address"`
	// Notified counts those who have downloaded the current notice with an app that shows it, or have opened their move link.
	Notified uint64 `json:"notified"`
	// Unnotified counts those whose app will show the notice once it connects.
	Unnotified uint64 `json:"unnotified"`
	// Unnotifiable counts those with neither a Vostok device nor a subscription. Their app shows only the quota line.
	Unnotifiable uint64 `json:"unnotifiable"`
}

// AddUser counts owner, who has not moved.
func (a *Awareness) AddUser(reader store.Reader, announced *api.ShutdownNotice, owner address.Address, hasDevices bool) error {
	_, hasOtherAddress, addressErr := reader.Get(buildOwnerKey(tableOtherAddresses, owner))
	isNotified, err := isNotified(reader, announced, owner)
	certificate, _ := subscribers.loadCertificate(reader, owner) // An unusable key gets no notice.
	if hasOtherAddress = hasOtherAddress && hasDevices; certificate != nil {
		for _, listed := range certificate.RelayList().Addresses {
			hasOtherAddress = hasOtherAddress || listed.Domain() != owner.Domain()
		}
	}
	switch {
	case hasOtherAddress:
		a.HasOtherAddress++
	case isNotified:
		a.Notified++
	case hasDevices || certificate != nil:
		a.Unnotified++
	default:
		a.Unnotifiable++
	}
	return errors.Join(addressErr, err)
}

func buildOwnerKey(table store.Table, owner address.Address) store.Key {
	return store.NewKey(table).AppendString(owner.Local())
}

// SetOtherAddress stores api.DeviceRequest.HasOtherAddress. It writes only a change.
func SetOtherAddress(tx *store.Tx, owner address.Address, hasOtherAddress bool) error {
	key := buildOwnerKey(tableOtherAddresses, owner)
	_, found, err := tx.Get(key)
	if hasOtherAddress && !found {
		tx.Set(key, nil)
	} else if !hasOtherAddress && found {
		tx.Delete(key)
	}
	return err
}

// isNotified is false again after a change of the date or the suggestions.
func isNotified(reader store.Reader, announced *api.ShutdownNotice, owner address.Address) (bool, error) {
	value, found, err := reader.Get(buildOwnerKey(tableNotified, owner))
	if err != nil || !found {
		return false, err
	}
	row := store.NewDecoder(value, 1)
	return row.ReadTime().Equal(announced.AnnouncedAt), row.Finish()
}

// RecordDownload notes that owner has downloaded a mail that the relay itself wrote at receivedAt.
func (s *Service) RecordDownload(ctx context.Context, owner address.Address, receivedAt time.Time, hasDevices bool) {
	s.recordNotification(ctx, owner, func(reader store.Reader, announced *api.ShutdownNotice) bool {
		isSubscriber, _ := IsSubscriber(reader, owner) // After an error, owner stays unnotified.
		return (hasDevices || isSubscriber) && !receivedAt.Before(announced.AnnouncedAt)
	})
}

// RecordPageView notes that owner has opened their move link.
func (s *Service) RecordPageView(ctx context.Context, owner address.Address) {
	s.recordNotification(ctx, owner, func(store.Reader, *api.ShutdownNotice) bool { return true })
}

// recordNotification takes one commit per account and notice. A failure only lowers the operator's count.
func (s *Service) recordNotification(ctx context.Context, owner address.Address, isShown func(store.Reader, *api.ShutdownNotice) bool) {
	var row []byte
	err := s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		state, err := Load(reader)
		if state.Notice == nil {
			return err
		}
		isRecorded, err := isNotified(reader, state.Notice, owner)
		if !isRecorded && isShown(reader, state.Notice) {
			row = store.NewEncoder(1).PutTime(state.Notice.AnnouncedAt).Bytes()
		}
		return err
	})
	if err == nil && row != nil {
		err = s.options.Store.Update(ctx, func(tx *store.Tx) error {
			tx.Set(buildOwnerKey(tableNotified, owner), row)
			return nil
		})
	}
	if err != nil {
		s.options.Logger.Debug("cannot record that a user has the notice", "error", err)
	}
}
