package relaytest

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
)

// NewUpload returns an upload of group under new random keys, without record relays. It sorts
// the recipients by domain, and gives each a random tag, so that no other upload covers it,
// and a random ID unless they have one.
func NewUpload(version uint32, hold time.Duration, group api.Group) api.Upload {
	group.Recipients = slices.Clone(group.Recipients)
	slices.SortStableFunc(group.Recipients, func(a, b api.TaggedRecipient) int { return cmp.Compare(a.Address.Domain(), b.Address.Domain()) })
	for index := range group.Recipients {
		group.Recipients[index].Tag = release.DecodeTag(generateBytes(release.TagSize))
		if group.Recipients[index].ID.IsZero() {
			group.Recipients[index].ID = api.DeliveryID(generateBytes(api.DeliveryIDSize))
		}
	}
	upload := api.Upload{Version: version, Hold: api.Duration(hold), EncryptionKey: generateBytes(32), Groups: []api.Group{group}}
	return ReviseUpload(upload, release.Release{Reference: release.Reference{Version: version}})
}

// ReviseUpload returns a result of [NewUpload] with content as its release record, and with the version of content.
// As on a device, another version keeps the tags and has other IDs. Otherwise a destination would report
// the earlier version's copy as this one's.
func ReviseUpload(upload api.Upload, content release.Release) api.Upload {
	if content.Version != upload.Version {
		upload.Groups = deriveVersionIDs(upload.Groups, content.Version)
	}
	signer := record.NewSigner(sha256.Sum256(upload.EncryptionKey))
	progressSeed := sha256.Sum256(binary.BigEndian.AppendUint32(slices.Clone(upload.EncryptionKey), content.Version))
	content.ProgressKey = record.NewSigner(progressSeed).Key()
	sealed, err := content.Seal(signer, [32]byte(upload.EncryptionKey))
	if err != nil {
		panic(err) // content.Skip exceeds release.MaxTags.
	}
	upload.Version, upload.ReleaseKey, upload.Release, upload.ProgressSeed = content.Version, signer.Key(), sealed, progressSeed[:]
	return upload
}

// deriveVersionIDs returns a copy of groups in which each ID is a hash of the previous ID and version.
func deriveVersionIDs(groups []api.Group, version uint32) []api.Group {
	groups = slices.Clone(groups)
	for groupIndex := range groups {
		recipients := slices.Clone(groups[groupIndex].Recipients)
		for index, recipient := range recipients {
			digest := sha256.Sum256(binary.BigEndian.AppendUint32(recipient.ID[:], version))
			recipients[index].ID = api.DeliveryID(digest[:])
		}
		groups[groupIndex].Recipients = recipients
	}
	return groups
}

func generateBytes(length int) []byte {
	value := make([]byte, length)
	_, _ = rand.Read(value) // crypto/rand.Read never fails.
	return value
}

// Announcer builds updates that their recipients can decrypt. All keys are those that
// certtest.NewUser derives from the addresses.
type Announcer struct {
	t          testing.TB
	owner      certtest.User
	sessionKey keyupdate.SessionKey
}

// NewAnnouncer returns a builder for uploads to the relay of owner.
func NewAnnouncer(t testing.TB, owner address.Address) *Announcer {
	announcer := &Announcer{t: t, owner: certtest.NewUser(t, owner)}
	copy(announcer.sessionKey[:], generateBytes(len(announcer.sessionKey)))
	return announcer
}

// BuildPayload returns a new encryption of the relay list of the given version.
func (a *Announcer) BuildPayload(version uint32) []byte {
	a.t.Helper()
	certificate := a.owner.Certify(a.t, version, a.owner.Address)
	payloads, err := keyupdate.BuildPayloads(a.sessionKey, certificate, address.UpdateSender(a.owner.Address.Domain()), rand.Reader)
	if err != nil {
		a.t.Fatal(err)
	}
	return payloads.V2
}

// BuildGroup returns the group for one contact per address.
func (a *Announcer) BuildGroup(version uint32, addresses ...address.Address) api.Group {
	a.t.Helper()
	var contacts []keyupdate.Contact
	for _, recipient := range addresses {
		certificate := certtest.NewUser(a.t, recipient).Certificate
		contacts = append(contacts, keyupdate.Contact{
			Fingerprint: certificate.Fingerprint(), Certificate: certificate.Bytes(), Addresses: []address.Address{recipient},
		})
	}
	chunks, _, err := keyupdate.BuildChunks(a.sessionKey, contacts, time.Now(), rand.Reader)
	if err != nil {
		a.t.Fatal(err)
	}
	group := api.Group{SEIPDVersion: 2, Payload: a.BuildPayload(version)}
	for _, chunk := range chunks {
		for _, recipient := range chunk.Recipients {
			group.Recipients = append(group.Recipients, api.TaggedRecipient{Address: recipient.Address, KeyPacket: recipient.KeyPacket})
		}
	}
	return group
}

// BuildUpload is [NewUpload] for the result of BuildGroup.
func (a *Announcer) BuildUpload(version uint32, hold time.Duration, addresses ...address.Address) api.Upload {
	a.t.Helper()
	return NewUpload(version, hold, a.BuildGroup(version, addresses...))
}
