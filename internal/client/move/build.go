package move

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/contacts"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
)

// releaseKeys derives the secrets of an account's uploads. Every device gets the same.
type releaseKeys struct {
	identity   *cert.Identity
	rotationID string
}

func (c *Service) deriveKeys(a *announce.Account) releaseKeys {
	return releaseKeys{c.Identity, a.ComputeKeyRotationID()}
}

func (k releaseKeys) newTagger() *release.Tagger {
	return release.NewTagger(k.identity.DeriveSecret("release tags " + k.rotationID))
}

func (k releaseKeys) deriveEncryptionKey() [32]byte {
	return k.identity.DeriveSecret("release encryption " + k.rotationID)
}

func (k releaseKeys) deriveReleaseSigner() record.Signer {
	return record.NewSigner(k.identity.DeriveSecret("release signing " + k.rotationID))
}

func (k releaseKeys) deriveProgressSeed(version uint32) [32]byte {
	return k.identity.DeriveSecret("progress signing " + strconv.FormatUint(uint64(version), 10))
}

func (k releaseKeys) deriveSessionKey(id api.KeyID) (key keyupdate.SessionKey) {
	secret := k.identity.DeriveSecret("update session " + hex.EncodeToString(id[:]))
	copy(key[:], secret[:])
	return key
}

// deriveSetKeyID gives a failover and a sibling's concurrent upload the session key of the
// first upload, as a standby has it. Holders that divide the recipients then send one set.
func (k releaseKeys) deriveSetKeyID(version uint32, addresses []address.Address, partitionIndex int) (id api.KeyID) {
	secret := k.identity.DeriveSecret(fmt.Sprintf("update key ID %d %d %s", version, partitionIndex, addresses))
	copy(id[:], secret[:])
	return id
}

func (k releaseKeys) buildReferences(versions []announce.DueVersion) (references []release.Reference) {
	for _, due := range versions {
		progressKey := record.NewSigner(k.deriveProgressSeed(due.Version)).Key()
		references = append(references, release.Reference{Version: due.Version, ProgressKey: progressKey, DueAt: uint32(due.DueAt.Unix())})
	}
	return references
}

// newUpload returns the upload of step without its groups and its hold.
func (c *Service) newUpload(a *announce.Account, step announce.Step) (upload api.Upload, err error) {
	k, version := c.deriveKeys(a), a.State.RequiredVersion()
	signer := k.deriveReleaseSigner()
	progressSeed, encryptionKey := k.deriveProgressSeed(version), k.deriveEncryptionKey()
	upload = api.Upload{
		Version: version, IsStandby: step.IsStandby, RecordRelays: step.RecordRelays, AdvisoryRelays: step.AdvisoryRelays,
		ReleaseKey: signer.Key(), ProgressSeed: progressSeed[:], EncryptionKey: encryptionKey[:], IfStored: step.IfStored, Redirects: step.Redirects,
	}
	versions := a.ListRecentVersions(c.GetTimers())
	versions[0].DueAt = cmp.Or(step.DueAt, versions[0].DueAt)
	references := k.buildReferences(versions)
	content := release.Release{Reference: references[0], Earlier: references[1:], Revision: step.Revision, Skip: step.Skip, Replaced: step.Replaced}
	upload.Release, err = content.Seal(signer, encryptionKey)
	return upload, err
}

// readContacts returns the address book. A contact who may not learn the user's addresses counts as never seen.
func (c *Service) readContacts(ctx context.Context) (all []announce.Contact, err error) {
	err = c.Store.View(ctx, func(tx *store.Tx) error {
		policy, err := contacts.LoadAddressPolicy(tx)
		if err != nil {
			return err
		}
		return c.Records.ScanContactsWithExclusions(tx, func(row store.Contact) error {
			contact := announce.Contact{
				Contact:         keyupdate.Contact{Fingerprint: row.Fingerprint, Certificate: row.Certificate, Addresses: row.Addresses, Blocked: row.Blocked},
				FormerAddresses: row.FormerAddresses, Version: row.Version, IsDeleted: row.IsDeleted(),
			}
			if policy.MayLearnAddress(row) {
				contact.LastSeen, contact.ActiveAt = row.LastSeen, row.ActiveAt
				contact.IsUnblocked = row.BlockRevision != 0 || !row.DeletedAt.IsZero()
			} else {
				// An upload may still have them from before their deletion.
				contact.IsDeleted = contact.IsDeleted || policy.WasDeleted(row)
			}
			all = append(all, contact)
			return nil
		})
	})
	return all, err
}

// buildChunks encrypts sessionKey to each address of recipients. Each result has the
// recipients of one chunk, in random order, and neither a key ID nor a payload.
func (p *reconciliation) buildChunks(sessionKey keyupdate.SessionKey, recipients []announce.Recipient) ([]api.Group, error) {
	contacts := make([]keyupdate.Contact, len(recipients))
	key, ids := account.NewDeliveryKey(p.Identity), make([][]api.DeliveryID, len(recipients))
	for index, recipient := range recipients {
		contacts[index] = recipient.Contact
		ids[index] = recipient.ListIDs(key, p.evidence.Version)
	}
	chunks, skipped, err := keyupdate.BuildChunks(sessionKey, contacts, p.getTime(), rand.Reader)
	if len(skipped) > 0 {
		p.Logger.Warn("contacts without a usable key get no update", "count", len(skipped), "first_cause", skipped[0].Reason)
		p.evidence.MarkUnusable(contacts, skipped)
	}
	groups := make([]api.Group, len(chunks))
	for index, chunk := range chunks {
		groups[index].SEIPDVersion = chunk.SEIPDVersion
		for _, entry := range chunk.Recipients {
			position := slices.Index(recipients[entry.ContactIndex].Addresses, entry.Address)
			target, id := recipients[entry.ContactIndex].Targets[position], ids[entry.ContactIndex][position]
			groups[index].Recipients = append(groups[index].Recipients,
				api.TaggedRecipient{Address: entry.Address, Tag: target.Tag, Counter: target.Counter, ID: id, KeyPacket: entry.KeyPacket})
		}
	}
	return groups, err
}

// buildPayloads encrypts the user's certificate for mail from sender.
func (p *reconciliation) buildPayloads(sessionKey keyupdate.SessionKey, sender address.Address) (keyupdate.Payloads, error) {
	certificate, err := p.Records.Certify(p.account.State)
	if err != nil {
		return keyupdate.Payloads{}, err
	}
	return keyupdate.BuildPayloads(sessionKey, certificate, sender, rand.Reader)
}

// partitionRecipients returns sets in which at most api.MaxKeyPacketsPerAddress recipients share an address.
func partitionRecipients(recipients []announce.Recipient) (partitions [][]announce.Recipient) {
	for len(recipients) > 0 {
		var partition, remaining []announce.Recipient
		counts := map[address.Address]int{}
		for _, recipient := range recipients {
			if slices.ContainsFunc(recipient.Addresses, func(mailbox address.Address) bool { return counts[mailbox] >= api.MaxKeyPacketsPerAddress }) {
				remaining = append(remaining, recipient)
				continue
			}
			partition = append(partition, recipient)
			for _, mailbox := range recipient.Addresses {
				counts[mailbox]++
			}
		}
		partitions, recipients = append(partitions, partition), remaining
	}
	return partitions
}

// buildGroups returns one group per partition and SEIPD version for the recipients of plan,
// and the groups of its sources. None has a payload yet.
func (p *reconciliation) buildGroups(ctx context.Context, plan announce.Plan) (groups []api.Group, err error) {
	for partitionIndex, partition := range partitionRecipients(plan.Recipients) {
		id := p.keys.deriveSetKeyID(p.evidence.Version, p.account.State.ListAddresses(), partitionIndex)
		if plan.IsAddition {
			_, _ = rand.Read(id[:]) // crypto/rand.Read never fails.
		}
		chunks, err := p.buildChunks(p.keys.deriveSessionKey(id), partition)
		if err != nil {
			return nil, err
		}
		for index, chunk := range chunks {
			if index == 0 || chunks[index-1].SEIPDVersion != chunk.SEIPDVersion {
				groups = append(groups, api.Group{KeyID: id, SEIPDVersion: chunk.SEIPDVersion})
			}
			groups[len(groups)-1].Recipients = append(groups[len(groups)-1].Recipients, chunk.Recipients...)
		}
	}
	for _, group := range groups {
		slices.SortStableFunc(group.Recipients, func(a, b api.TaggedRecipient) int { return cmp.Compare(a.Address.Domain(), b.Address.Domain()) })
	}
	for _, source := range plan.Sources {
		inherited, err := p.fetchGroups(ctx, source)
		p.LogFailure(ctx, "read the recipients of another device's upload", err)
		groups = append(groups, inherited...)
	}
	return groups, nil
}

func (p *reconciliation) fetchGroups(ctx context.Context, source announce.Source) (groups []api.Group, err error) {
	ctx, cancel := context.WithTimeout(ctx, groupsTimeout)
	defer cancel()
	key := account.NewDeliveryKey(p.Identity)
	list, err := p.API.ListUploads(ctx, source.Mailbox.Credentials, true)
	for _, status := range list.Uploads {
		if status.Version != source.Version {
			continue
		}
		listed, err := status.DecodeGroups()
		if err != nil {
			return nil, fmt.Errorf("relay %s: %w", source.Mailbox.Address.Domain(), err)
		}
		for _, group := range listed {
			// An older version's counter can make a known address seem to be one that only a sibling has.
			group.Recipients = slices.DeleteFunc(group.Recipients, func(recipient api.TaggedRecipient) bool {
				return source.Version != p.evidence.Version && p.contactIndex.Contains(recipient.Tag)
			})
			for index := 0; index < len(group.Recipients) && source.Version != p.evidence.Version; index++ {
				// If the contact has a salt, a sibling's recheck finds this ID absent, and repeats the update.
				group.Recipients[index].ID = key.DeriveUpdateID(group.Recipients[index].Tag, 0, p.evidence.Version)
			}
			groups = append(groups, group)
		}
	}
	return groups, err
}

// buildUpload takes the missing recipients of step from groups, each from the first
// that has it, and adds the payloads for the relay of step.
func (p *reconciliation) buildUpload(step announce.Step, groups []api.Group) (api.Upload, error) {
	upload, err := p.newUpload(p.account, step)
	if err != nil {
		return upload, err
	}
	if upload.Release.Sequence == p.attachedRelease.Sequence {
		upload.IsPublished = len(p.proxy.ListConfirmed(upload.ReleaseKey)) >= api.LeaseQuorum
		content, _ := upload.Release.OpenVerified(upload.ReleaseKey, [32]byte(upload.EncryptionKey))
		if attached, err := p.attachedRelease.OpenVerified(upload.ReleaseKey, [32]byte(upload.EncryptionKey)); err == nil && bytes.Equal(attached, content) {
			upload.Release = p.attachedRelease // The relay that has carried it need not verify it again.
		}
	}
	isTaken := map[release.Tag]bool{}
	for _, group := range groups {
		group.Recipients = slices.DeleteFunc(slices.Clone(group.Recipients), func(recipient api.TaggedRecipient) bool {
			tag := recipient.GetDeliveryTag()
			isUnneeded := isTaken[tag] || !step.Missing.Contains(tag)
			isTaken[tag] = true
			return isUnneeded
		})
		if len(group.Recipients) == 0 {
			continue
		}
		payloads, err := p.buildPayloads(p.keys.deriveSessionKey(group.KeyID), address.UpdateSender(step.Mailbox.Address.Domain()))
		if err != nil {
			return upload, err
		}
		group.Payload = payloads.Select(group.SEIPDVersion)
		upload.Groups = append(upload.Groups, group)
	}
	return upload, nil
}
