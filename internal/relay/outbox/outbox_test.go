package outbox_test

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/pgpmime"
	"example.org/vostok/relay/relaytest"
)

const (
	testID  = api.ID("announcement-1")
	version = certtest.InitialVersion + 1
	hold    = 12 * time.Minute
)

// fixture is a mover on relay 0, with one contact on each of two relays.
type fixture struct {
	*relaytest.Network
	*relaytest.Announcer
	t                    *testing.T
	owner, local, remote api.Credentials
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	relays := relaytest.Start(t, 2, relaytest.Options{})
	owner := relays.CreateAccount(0)
	return &fixture{relays, relaytest.NewAnnouncer(t, owner.Address), t, owner, relays.CreateAccount(0), relays.CreateAccount(1)}
}

func (f *fixture) requireSuccess(status api.AnnouncementStatus, err error) api.AnnouncementStatus {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
	return status
}

func (f *fixture) upload(hold time.Duration, extra ...address.Address) api.AnnouncementStatus {
	f.t.Helper()
	upload := f.BuildUpload(version, hold, append(extra, f.local.Address, f.remote.Address)...)
	return f.requireSuccess(f.API().PutAnnouncement(f.t.Context(), f.owner, testID, upload))
}

func (f *fixture) amend(revision uint64, version uint32) (api.AnnouncementStatus, error) {
	return f.API().AmendAnnouncement(f.t.Context(), f.owner, testID,
		api.Amendment{IfRevision: revision, Content: new(f.BuildContent(version)), ReleaseAfter: new(api.Duration(hold))})
}

func (f *fixture) getStatus(detail api.Detail) api.AnnouncementStatus {
	f.t.Helper()
	return f.requireSuccess(f.API().GetAnnouncement(f.t.Context(), f.owner, testID, detail))
}

// requireUpdates checks the versions of all updates in a mailbox.
func (f *fixture) requireUpdates(login api.Credentials, expected ...uint32) {
	f.t.Helper()
	var versions []uint32
	for _, raw := range f.FetchMail(login) {
		received, err := pgpmime.Decrypt(certtest.NewUser(f.t, login.Address).Identity, raw, nil)
		if err != nil {
			f.t.Fatal(err)
		}
		versions = append(versions, received.Certificate.RelayList().Version)
	}
	if !reflect.DeepEqual(versions, expected) {
		f.t.Fatalf("%s has updates %v, expected %v", login.Address, versions, expected)
	}
}

func TestBurstIsReleasedOnceWithLastVersionAtDeadline(t *testing.T) {
	f := newFixture(t)
	status := f.upload(hold)
	for change := range uint32(2) {
		f.Clock().Jump(5 * time.Minute)
		status = f.requireSuccess(f.amend(status.Revision, version+1+change))
	}
	if releaseIn := time.Duration(status.ReleaseIn); releaseIn > 10*time.Minute {
		t.Fatalf("release_in is %v, expected at most the 10 minutes to the deadline", releaseIn)
	}
	f.Clock().Jump(5 * time.Minute)
	f.requireUpdates(f.local)
	f.Clock().Jump(5 * time.Minute)
	f.WaitUntilSettled()
	f.requireUpdates(f.local, version+2)
	f.requireUpdates(f.remote, version+2)
	if status := f.getStatus(api.DetailUndelivered); status.State != api.StateDone || status.Delivered != 2 || status.Undelivered != nil {
		t.Fatalf("status is %+v, expected done with 2 deliveries", status)
	}
}

func TestFailedPreconditionsReturnStatusAndChangeNothing(t *testing.T) {
	f := newFixture(t)
	f.upload(hold)
	for name, send := range map[string]func() (api.AnnouncementStatus, error){
		"second upload": func() (api.AnnouncementStatus, error) {
			return f.API().PutAnnouncement(t.Context(), f.owner, testID, f.BuildUpload(version+1, 0))
		},
		"stale revision": func() (api.AnnouncementStatus, error) { return f.amend(7, version+1) },
		"equal version":  func() (api.AnnouncementStatus, error) { return f.amend(1, version) },
	} {
		status, err := send()
		if !api.HasCode(err, api.CodeConflict) || status.Revision != 1 || status.Version != version || status.State != api.StateHeld {
			t.Errorf("%s returned %+v, %v; expected a conflict with the unchanged status", name, status, err)
		}
	}
	if _, err := f.API().GetAnnouncement(t.Context(), f.local, testID, api.DetailChunks); !api.HasCode(err, api.CodeNotFound) {
		t.Errorf("another account got %v, expected not_found", err)
	}
}

func TestAmendmentReplacesRecipientsAndReleasesAtOnce(t *testing.T) {
	f := newFixture(t)
	var unknown []address.Address
	for index := range 250 {
		unknown = append(unknown, address.Address(fmt.Sprintf("unknown%d@relay2.test", index)))
	}
	if status := f.upload(hold, unknown...); status.ChunkCount != 2 || status.Pending != 252 {
		t.Fatalf("status is %+v, expected 2 chunks with 252 recipients", status)
	}
	recipients := f.BuildRecipients(f.remote.Address)
	f.requireSuccess(f.API().AmendAnnouncement(t.Context(), f.owner, testID, api.Amendment{IfRevision: 1, Recipients: &recipients}))
	if chunks := f.getStatus(api.DetailChunks).Chunks; !reflect.DeepEqual(chunks, recipients.Chunks) {
		t.Fatalf("chunks are %+v, expected %+v", chunks, recipients.Chunks)
	}
	status := f.requireSuccess(f.API().AmendAnnouncement(t.Context(), f.owner, testID, api.Amendment{IfRevision: 2, ReleaseAfter: new(api.Duration(0))}))
	if status.State != api.StateReleased {
		t.Fatalf("state is %s, expected released", status.State)
	}
	f.WaitUntilSettled()
	f.requireUpdates(f.local)
	f.requireUpdates(f.remote, version)
}

func TestTombstoneRefusesDelayedUpload(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess(f.API().CancelAnnouncement(t.Context(), f.owner, testID, version))
	f.Restart(0)
	status, err := f.API().PutAnnouncement(t.Context(), f.owner, testID, f.BuildUpload(version, 0, f.local.Address))
	if !api.HasCode(err, api.CodeConflict) || status.State != api.StateCancelled {
		t.Fatalf("upload returned %+v, %v; expected a conflict with state cancelled", status, err)
	}
	f.requireUpdates(f.local)
}

func TestOverdueAnnouncementWaitsForCancellationAfterRestart(t *testing.T) {
	for _, isCancelled := range []bool{true, false} {
		t.Run(fmt.Sprintf("cancelled=%t", isCancelled), func(t *testing.T) {
			f := newFixture(t)
			f.upload(hold)
			f.Stop(0)
			f.Clock().Jump(time.Hour)
			f.Restart(0)
			f.WaitUntil("the release is postponed", func() bool { return f.getStatus(api.DetailNone).ReleaseIn > 0 })
			maxVersion, expected := uint32(version-1), []uint32{version}
			if isCancelled {
				maxVersion, expected = version, nil
			}
			f.requireSuccess(f.API().CancelAnnouncement(t.Context(), f.owner, testID, maxVersion))
			f.Clock().Jump(2 * time.Minute)
			f.WaitUntilSettled()
			f.requireUpdates(f.remote, expected...)
		})
	}
}

func TestDeadDestinationDelaysNeitherReceiptNorErasure(t *testing.T) {
	f := newFixture(t)
	f.Stop(1)
	f.upload(0, "mailer-daemon@relay1.test")
	f.WaitUntil("the receipt arrives", func() bool { return len(f.FetchMail(f.owner)) > 0 })
	status := f.getStatus(api.DetailUndelivered)
	if status.Delivered != 1 || status.Pending != 1 || status.Refused != 1 || len(status.Undelivered) != 2 {
		t.Fatalf("status is %+v, expected one recipient with each outcome", status)
	}
	for _, recipient := range status.Undelivered {
		if recipient.Refused == (recipient.Address == f.remote.Address) || recipient.Reason == "" {
			t.Errorf("unexpected undelivered recipient %+v", recipient)
		}
	}

	f.Restart(1)
	f.Restart(0)
	f.WaitUntil("the announcement is done", func() bool {
		f.Clock().Jump(time.Second)
		return f.getStatus(api.DetailNone).State == api.StateDone
	})
	f.requireUpdates(f.remote, version)
	f.requireUpdates(f.owner, version)
	if receiptID := api.FormatReceiptID(testID, version, false, f.Domain(0)); !bytes.Contains(f.FetchMail(f.owner)[0], []byte(receiptID)) {
		t.Errorf("receipt lacks Message-ID %s", receiptID)
	}
	f.Clock().Jump(30 * 24 * time.Hour)
	f.WaitUntil("the refused address is erased", func() bool { return f.getStatus(api.DetailUndelivered).Undelivered == nil })
}

func TestAddressOfTwoContactsGetsTheSliceOfEach(t *testing.T) {
	f := newFixture(t)
	upload := f.BuildUpload(version, 0, f.remote.Address, "other@relay2.test")
	for index := range upload.Recipients.Chunks[0].Recipients {
		upload.Recipients.Chunks[0].Recipients[index].Address = f.remote.Address
	}
	f.requireSuccess(f.API().PutAnnouncement(t.Context(), f.owner, testID, upload))
	f.WaitUntilSettled()
	if status := f.getStatus(api.DetailNone); status.State != api.StateDone || status.Delivered != 2 {
		t.Fatalf("status is %+v, expected done with 2 deliveries", status)
	}
	slices := f.FetchMail(f.remote)
	if len(slices) != 2 {
		t.Fatalf("mailbox has %d messages, expected 2 slices", len(slices))
	}
	for _, contact := range []address.Address{f.remote.Address, "other@relay2.test"} {
		_, firstErr := pgpmime.Decrypt(certtest.NewUser(t, contact).Identity, slices[0], nil)
		_, secondErr := pgpmime.Decrypt(certtest.NewUser(t, contact).Identity, slices[1], nil)
		if (firstErr == nil) == (secondErr == nil) {
			t.Errorf("%s decrypts with the errors %v and %v, expected exactly one success", contact, firstErr, secondErr)
		}
	}
}

func TestAnnouncementWithoutRecipientsIsDoneWithReceipt(t *testing.T) {
	f := newFixture(t)
	if status := f.requireSuccess(f.API().PutAnnouncement(t.Context(), f.owner, testID, f.BuildUpload(version, 0))); status.State != api.StateDone {
		t.Fatalf("state is %s, expected done", status.State)
	}
	f.requireUpdates(f.owner, version)
}

func TestCleartextPacketsAreRefused(t *testing.T) {
	f := newFixture(t)
	for name, corrupt := range map[string]func(*api.Announcement){
		"payload": func(upload *api.Announcement) { upload.Content.Payloads.V2 = []byte("cleartext") },
		"key packet": func(upload *api.Announcement) {
			upload.Recipients.Chunks[0].Recipients[0].KeyPacket = []byte("cleartext")
		},
		"receipt": func(upload *api.Announcement) { upload.Content.Receipt.KeyPacket = upload.Content.Payloads.V1 },
	} {
		upload := f.BuildUpload(version, 0, f.local.Address)
		corrupt(&upload)
		if _, err := f.API().PutAnnouncement(t.Context(), f.owner, testID, upload); !api.HasCode(err, api.CodeInvalidRequest) {
			t.Errorf("invalid %s returned %v, expected invalid_request", name, err)
		}
	}
}

func TestAccountLimits(t *testing.T) {
	f := newFixture(t)
	formatID := func(index int) api.ID { return api.ID(fmt.Sprintf("announcement-%d", index)) }
	upload := f.BuildUpload(version, hold, f.local.Address)
	for index := range 32 {
		f.requireSuccess(f.API().PutAnnouncement(t.Context(), f.owner, formatID(index), upload))
	}
	if _, err := f.API().PutAnnouncement(t.Context(), f.owner, formatID(32), upload); !api.HasCode(err, api.CodeRateLimited) {
		t.Fatalf("upload past the limit returned %v, expected rate_limited", err)
	}
	for index := 32; index <= 1000; index++ {
		f.requireSuccess(f.API().CancelAnnouncement(t.Context(), f.owner, formatID(index), version))
	}
	if _, err := f.API().GetAnnouncement(t.Context(), f.owner, formatID(32), api.DetailNone); !api.HasCode(err, api.CodeNotFound) {
		t.Errorf("oldest tombstone returned %v, expected not_found", err)
	}
	if held := f.GetStatus(0).HeldAnnouncements; held != 32 {
		t.Errorf("relay holds %d announcements, expected 32", held)
	}
}
