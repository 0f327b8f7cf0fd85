package api

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/slicepool"
)

// PathUploads takes a PUT with an [Upload], and a GET. Both return an [UploadList].
const PathUploads = PathPrefix + "/uploads"

// QueryGroups is the query parameter of GET PathUploads that asks for
// UploadStatus.Groups.
const QueryGroups = "groups"

// Limits of an upload, which also hold for the sum of its repetitions.
const (
	// MaxUploadRecipients leaves room above 5,000 contacts with MaxAddresses each,
	// for devices whose contacts differ.
	MaxUploadRecipients = 50_000
	// MaxUploadGroups limits the groups that still have recipients.
	MaxUploadGroups = 1024
	// MaxHold limits Upload.Hold.
	MaxHold = 24 * time.Hour
	// A lease is on at most LeaseRelayCount record relays, of which LeaseQuorum must accept it.
	LeaseRelayCount = 3
	LeaseQuorum     = LeaseRelayCount/2 + 1
)

// FormatUpdateReference returns the Message-ID under which a holder passes the bounce of an update on to its owner.
func FormatUpdateReference(version uint32) string { return fmt.Sprintf("update-%d@localhost", version) }

// KeyID determines a group's session key, together with the account's secret.
type KeyID [16]byte

// Upload gives a relay the updates for one version of the relay list. Repeating a
// stored version adds the recipients that the relay neither holds nor knows as
// delivered, keeps the greater release record, and can shorten the hold.
type Upload struct {
	Version uint32 `json:"version"`
	// Hold is the time from this request until the upload is due.
	Hold Duration `json:"hold"`
	// IsStandby makes it due a minute later.
	IsStandby bool `json:"standby,omitempty"`
	// RecordRelays has two or three domains, or none for a release without a lease.
	RecordRelays []string `json:"record_relays,omitempty"`
	// AdvisoryRelays replaces RecordRelays if the account has too few for a lease. The holder
	// keeps the same records there, and sends whether or not they answer.
	AdvisoryRelays []string `json:"advisory_relays,omitempty"`
	// Release is the account's release record for Version, signed by ReleaseKey.
	ReleaseKey record.Key    `json:"release_key"`
	Release    record.Record `json:"release"`
	// IsPublished means that two record relays have confirmed a release record with the
	// same sequence number, so the holder need not write it.
	IsPublished bool `json:"published,omitempty"`
	// ProgressSeed signs the progress record of Version, and EncryptionKey encrypts
	// both records. Each has 32 bytes.
	ProgressSeed  []byte `json:"progress_seed"`
	EncryptionKey []byte `json:"encryption_key"`
	// IfStored, unless nil, makes the request fail with CodeConflict if the version's counts on the
	// relay differ, or if another skip list there outranks Release. Both counts are 0 if the relay lacks the version.
	IfStored *UploadCounts `json:"if_stored,omitempty"`
	// Redirects name the recipients that replace an address which another holder may still deliver.
	Redirects []Redirect `json:"redirects,omitempty"`
	// RecordWrite, unless nil, is a write to this relay's own record store. It shares the commit of
	// the upload, which does not depend on its result.
	RecordWrite *RecordOperation `json:"record_write,omitempty"`
	// GroupIDs has the ID of each recipient of Groups, in their order. [Client.PutUpload] sets it.
	GroupIDs []byte `json:"group_ids,omitempty"`
	// Groups follow the JSON document in binary form.
	Groups []Group `json:"-"`
}

// Redirect makes recipients of an upload conditional: the holder discards Successors once all
// of Former are delivered. Both have delivery tags. It does not say which replaces which.
type Redirect struct {
	Former     release.TagSet `json:"former"`
	Successors release.TagSet `json:"successors"`
}

// UploadCounts are the fields of an [UploadStatus] that grow when a device adds recipients,
// and when the relay sends.
type UploadCounts struct {
	RecipientCount int `json:"recipient_count"`
	LeaseCount     int `json:"lease_count"`
}

// Group is one payload with the recipients who can decrypt it.
type Group struct {
	KeyID KeyID
	// SEIPDVersion is 1 or 2.
	SEIPDVersion int
	// Payload is valid only in mail from the relay that gets the upload.
	Payload []byte
	// Recipients are sorted by domain.
	Recipients []TaggedRecipient
}

// TaggedRecipient is one address with the PKESK packet that its owner can decrypt.
type TaggedRecipient struct {
	Address address.Address
	Tag     release.Tag
	// Counter distinguishes the submissions of one version to the address.
	Counter uint32
	// ID is not part of the binary form of a group.
	ID        DeliveryID
	KeyPacket []byte
}

// LacksIDs reports whether no recipient has an ID, as in an upload of an earlier release.
func (g Group) LacksIDs() bool {
	return !slices.ContainsFunc(g.Recipients, func(recipient TaggedRecipient) bool { return !recipient.ID.IsZero() })
}

// GetDeliveryTag returns the tag that a progress record shows after the delivery.
func (r TaggedRecipient) GetDeliveryTag() release.Tag { return r.Tag.WithCounter(r.Counter) }

// UploadList has the account's uploads that still hold recipients, and its newest
// one, in ascending order of their versions.
type UploadList struct {
	Uploads []UploadStatus `json:"uploads"`
	// RecordResult answers Upload.RecordWrite.
	RecordResult *RecordResult `json:"record_result,omitempty"`
}

// UploadStatus is what a holder knows about one version.
type UploadStatus struct {
	Version uint32 `json:"version"`
	// ReleaseIn is what is left of the hold, without the delay of a standby.
	ReleaseIn Duration `json:"release_in"`
	IsStandby bool     `json:"standby,omitempty"`
	// OverdueBy is how long the upload has been due with held recipients and
	// without a new delivery.
	OverdueBy Duration `json:"overdue_by,omitempty"`
	// Revision and Skip are from the greatest known release record of Version.
	Revision uint32         `json:"revision,omitempty"`
	Skip     release.TagSet `json:"skip,omitempty"`
	// Replaced has the tags of Skip that stand for a former address, not for a block.
	Replaced release.TagSet `json:"replaced,omitempty"`
	// RecipientCount counts the recipients that this relay has ever accepted.
	RecipientCount int `json:"recipient_count"`
	// Held and Delivered have delivery tags. Delivered includes other holders' deliveries.
	Held      release.TagSet `json:"held,omitempty"`
	Delivered release.TagSet `json:"delivered,omitempty"`
	// Unsent has the tags of Held that have no open attempt. It is omitted while LeaseCount is 0.
	Unsent release.TagSet `json:"unsent,omitempty"`
	// Adopted has the tags of Delivered that this relay has only read from a progress record.
	Adopted release.TagSet `json:"adopted,omitempty"`
	// Receipts has, by domain, a position at which its relay had stored all of Delivered that is not Adopted.
	Receipts map[string]Position `json:"receipts,omitempty"`
	// HasIDs is false if the relay delivers the upload without IDs, so that no query finds it.
	HasIDs bool `json:"has_ids,omitempty"`
	// Down says for how long the relays of held recipients have been unreachable.
	Down map[string]Duration `json:"down,omitempty"`
	// Exceptions has the held recipients whose last attempt was deferred or refused.
	Exceptions []UndeliveredRecipient `json:"exceptions,omitempty"`
	// LeaseCount counts the times that this relay has sent. ForcedCount of them had
	// no lease, and TakeoverCount replaced the expired claim of another holder.
	LeaseCount    int `json:"lease_count,omitempty"`
	ForcedCount   int `json:"forced_count,omitempty"`
	TakeoverCount int `json:"takeover_count,omitempty"`
	// Groups and GroupIDs have the held recipients for QueryGroups; see [UploadStatus.DecodeGroups].
	Groups   [][]byte `json:"groups,omitempty"`
	GroupIDs []byte   `json:"group_ids,omitempty"`
}

// SetGroups encodes groups into Groups and GroupIDs.
func (s *UploadStatus) SetGroups(groups []Group) {
	s.Groups, s.GroupIDs = nil, packIDs(groups)
	for _, group := range groups {
		s.Groups = append(s.Groups, AppendGroup(nil, group))
	}
}

// DecodeGroups reverses SetGroups.
func (s UploadStatus) DecodeGroups() (groups []Group, err error) {
	for _, encoded := range s.Groups {
		group, _, err := ReadGroup(encoded)
		if err != nil {
			return nil, err
		}
		groups = append(groups, group)
	}
	return groups, unpackIDs(s.GroupIDs, groups)
}

func packIDs(groups []Group) (packed []byte) {
	for _, group := range groups {
		for _, recipient := range group.Recipients {
			packed = append(packed, recipient.ID[:]...)
		}
	}
	return packed
}

// unpackIDs sets the IDs of the recipients of groups, unless packed is empty.
func unpackIDs(packed []byte, groups []Group) error {
	if expected := (Upload{Groups: groups}).CountRecipients() * DeliveryIDSize; len(packed) != 0 && len(packed) != expected {
		return fmt.Errorf("group_ids has %d bytes, expected %d", len(packed), expected)
	}
	for _, group := range groups {
		for index := range group.Recipients {
			packed = packed[copy(group.Recipients[index].ID[:], packed):]
		}
	}
	return nil
}

// UndeliveredRecipient is an address whose latest attempt failed.
type UndeliveredRecipient struct {
	Address address.Address `json:"address"`
	// Refused is true if the destination has refused the update permanently.
	Refused bool   `json:"refused,omitempty"`
	Reason  string `json:"reason,omitempty"`
}

// CountRecipients returns the number of recipients in all groups.
func (u Upload) CountRecipients() (count int) {
	for _, group := range u.Groups {
		count += len(group.Recipients)
	}
	return count
}

// ListRecordRelays returns RecordRelays or AdvisoryRelays, whichever is set.
func (u Upload) ListRecordRelays() []string { return slices.Concat(u.RecordRelays, u.AdvisoryRelays) }

// Validate checks the limits and required fields. It neither verifies the release
// record nor parses packets.
func (u Upload) Validate() error {
	switch {
	case u.Version == 0:
		return errors.New("version is missing")
	case len(u.ProgressSeed) != 32 || len(u.EncryptionKey) != 32:
		return fmt.Errorf("progress_seed has %d bytes and encryption_key %d, expected 32", len(u.ProgressSeed), len(u.EncryptionKey))
	case len(u.RecordRelays) != 0 && len(u.RecordRelays) < LeaseQuorum, len(u.RecordRelays) > LeaseRelayCount:
		return fmt.Errorf("record_relays has %d entries, expected 0, %d or %d", len(u.RecordRelays), LeaseQuorum, LeaseRelayCount)
	case len(u.AdvisoryRelays) > LeaseRelayCount, len(u.AdvisoryRelays) > 0 && len(u.RecordRelays) > 0:
		return fmt.Errorf("advisory_relays has %d entries, expected at most %d, and none with record_relays", len(u.AdvisoryRelays), LeaseRelayCount)
	case len(u.Groups) > MaxUploadGroups:
		return fmt.Errorf("the upload has more than %d groups", MaxUploadGroups)
	case u.CountRecipients() > MaxUploadRecipients:
		return fmt.Errorf("the upload has more than %d recipients", MaxUploadRecipients)
	}
	relays := u.ListRecordRelays()
	for index, domain := range relays {
		if parsed, err := address.ParseDomain(domain); err != nil || parsed != domain || slices.Contains(relays[:index], domain) {
			return fmt.Errorf("record_relays[%d] is %.80q, expected a normalized domain that occurs once", index, domain)
		}
	}
	for groupIndex, group := range u.Groups {
		for index, previous := 0, ""; index < len(group.Recipients); index++ {
			domain := group.Recipients[index].Address.Domain()
			if domain < previous {
				return fmt.Errorf("groups[%d].recipients[%d] is not sorted by domain", groupIndex, index)
			}
			previous = domain
		}
	}
	if time.Duration(u.Hold) > MaxHold {
		return fmt.Errorf("hold is %v, the limit is %v", time.Duration(u.Hold), MaxHold)
	}
	return nil
}

// AppendGroup appends the binary form of group, which relays also store.
func AppendGroup(encoded []byte, group Group) []byte {
	const typicalRecipientBytes = 136
	encoded = slices.Grow(encoded, len(group.Payload)+typicalRecipientBytes*len(group.Recipients))
	encoded = binary.AppendUvarint(append(encoded, group.KeyID[:]...), uint64(group.SEIPDVersion))
	encoded = binary.AppendUvarint(appendField(encoded, group.Payload), uint64(len(group.Recipients)))
	for _, recipient := range group.Recipients {
		encoded = binary.AppendUvarint(release.AppendTag(encoded, recipient.Tag), uint64(recipient.Counter))
		encoded = appendField(appendField(encoded, recipient.Address), recipient.KeyPacket)
	}
	return encoded
}

// ReadGroup reverses AppendGroup, and returns the bytes that follow the group. It
// does not check the addresses. The payload and key packets are slices of encoded.
func ReadGroup(encoded []byte) (group Group, remaining []byte, err error) {
	const minRecipientBytes = release.TagSize + 3
	reader := fieldReader{remaining: encoded}
	copy(group.KeyID[:], reader.readBytes(uint64(len(group.KeyID))))
	group.SEIPDVersion, group.Payload = int(min(reader.readNumber(), math.MaxInt32)), reader.readField()
	recipientCount := reader.readNumber()
	if recipientCount > MaxUploadRecipients {
		return Group{}, nil, fmt.Errorf("recipients has %d entries, the limit is %d", recipientCount, MaxUploadRecipients)
	}
	if recipientCount*minRecipientBytes > uint64(len(reader.remaining)) {
		return Group{}, nil, errTruncatedBody
	}
	group.Recipients = recipientPool.Get(int(recipientCount))[:recipientCount]
	// The addresses share one string, so the first pass only counts their bytes.
	addressBytes, fields := 0, reader
	for range recipientCount {
		_, _ = reader.readBytes(release.TagSize), reader.readNumber()
		addressBytes += len(reader.readField())
		reader.readField()
	}
	if reader.err != nil {
		return Group{}, nil, reader.err
	}
	var addresses strings.Builder
	addresses.Grow(addressBytes)
	for index := range group.Recipients {
		tag, counter, start := release.DecodeTag(fields.readBytes(release.TagSize)), uint32(fields.readNumber()), addresses.Len()
		addresses.Write(fields.readField())
		group.Recipients[index] = TaggedRecipient{Tag: tag, Counter: counter, Address: address.Address(addresses.String()[start:]), KeyPacket: fields.readField()}
	}
	return group, reader.remaining, nil
}

var recipientPool slicepool.Pool[TaggedRecipient]

// RecycleGroups lets later calls of [DecodeBody] reuse the memory of Groups, to which nothing may refer afterwards.
func (u Upload) RecycleGroups() {
	for _, group := range u.Groups {
		clear(group.Recipients)
		recipientPool.Put(group.Recipients)
	}
}

// decodeGroups stops one step past the limits, which suffices for Validate.
func (u *Upload) decodeGroups(encoded []byte) error {
	for recipientCount := 0; len(encoded) > 0 && len(u.Groups) <= MaxUploadGroups && recipientCount <= MaxUploadRecipients; {
		group, remaining, err := ReadGroup(encoded)
		for index := 0; index < len(group.Recipients) && err == nil; index++ {
			recipient := &group.Recipients[index]
			recipient.Address, err = address.Parse(string(recipient.Address))
		}
		if err != nil {
			return fmt.Errorf("groups[%d]: %w", len(u.Groups), err)
		}
		u.Groups, encoded, recipientCount = append(u.Groups, group), remaining, recipientCount+len(group.Recipients)
	}
	packed := u.GroupIDs
	if u.GroupIDs = nil; len(encoded) > 0 {
		return nil
	}
	return unpackIDs(packed, u.Groups)
}

// PutUpload stores upload on the relay of login.
func (c *Client) PutUpload(ctx context.Context, login Credentials, upload Upload) (list UploadList, err error) {
	upload.GroupIDs = packIDs(upload.Groups)
	err = c.send(ctx, newRequest(login, http.MethodPut, PathUploads, upload), &list)
	return list, err
}

// ListUploads returns the uploads on the relay of login.
func (c *Client) ListUploads(ctx context.Context, login Credentials, includesGroups bool) (list UploadList, err error) {
	path := PathUploads
	if includesGroups {
		path += "?" + QueryGroups + "=1"
	}
	err = c.send(ctx, newRequest(login, http.MethodGet, path, nil), &list)
	return list, err
}

// MaxKeyPacketsPerAddress is how many slices of one update message a mailbox accepts, and so how many
// recipients of a group can share an address.
const MaxKeyPacketsPerAddress = 200
