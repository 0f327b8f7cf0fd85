package announce

import (
	"hash/crc32"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/release"
)

// Contact is a row of the address book.
type Contact struct {
	keyupdate.Contact
	FormerAddresses []address.Address
	// Version is that of the contact's relay list.
	Version uint32
	// IsUnblocked means that the user has lifted a block or, unless IsDeleted is set, that a deleted contact has returned.
	IsUnblocked bool
	IsDeleted   bool
}

// Target is one address of one contact.
type Target struct {
	Address address.Address
	Tag     release.Tag
	// Counter is the number of reopenings of the address, plus repeatStep for each repeat since the last.
	Counter uint32
}

const repeatStep = 1 << 8

// getFirstTag returns the delivery tag before any repeat.
func (t Target) getFirstTag() release.Tag { return t.Tag.WithCounter(t.Counter % repeatStep) }

func (t Target) isRepeat() bool { return t.Counter >= repeatStep }

func (t Target) getDeliveryTag() release.Tag { return t.Tag.WithCounter(t.Counter) }

// ContactIndex is the address book in terms of tags.
type ContactIndex struct {
	eligible     []*taggedContact
	contactCount int
	// known has the addresses of all contacts, eligible or not, with and without counters.
	known release.TagSet
	// blocked and unblocked have the addresses of such contacts. One who is deleted or whose key is revoked counts as blocked.
	blocked, unblocked release.TagSet
	// excluded has the targets of blocked.
	excluded []Target
	// formerTags has the addresses of all contacts under FormerKeys.
	formerTags release.TagSet
}

type taggedContact struct {
	*Contact
	// current and former are the parts of all.
	all, current, former []Target
	// decision and drained, which is its ledger.Input.Drained, are set by Evidence.Track if isTracked.
	decision  ledger.Decision
	drained   []address.Address
	isTracked bool
	// index is the position in the address book, which only grows at its end.
	index int
	// revocationErr is set if the contact's key is revoked.
	revocationErr error
}

// NewContactIndex tags contacts, whose ages count from eligibilityTime.
func NewContactIndex(contacts []Contact, tagger *release.Tagger, shared account.Release, eligibilityTime time.Time) *ContactIndex {
	candidates := make([]keyupdate.Contact, len(contacts))
	tagged := make(map[cert.Fingerprint]*taggedContact, len(contacts))
	var known, blocked, unblocked []release.Tag
	var excluded []Target
	for index := range contacts {
		contact := &contacts[index]
		revocationErr := cert.CheckRevocation(contact.Certificate)
		tagAddresses := func(addresses []address.Address) []Target {
			targets := make([]Target, len(addresses))
			for index, mailbox := range addresses {
				target := Target{Address: mailbox, Tag: tagger.ComputeTag(contact.Fingerprint, mailbox)}
				if len(shared.Reopenings) > 0 {
					// Earlier releases have reopened whole domains.
					target.Counter = shared.CountReopenings(target.Tag) + shared.CountReopenings(tagger.ComputeTextTag(mailbox.Domain()))
				}
				for counter := range target.Counter + 1 {
					known = append(known, target.Tag.WithCounter(counter))
				}
				if targets[index] = target; contact.isExcluded() || revocationErr != nil {
					blocked, excluded = append(blocked, target.Tag), append(excluded, target)
				} else if contact.IsUnblocked {
					unblocked = append(unblocked, target.Tag)
				}
			}
			return targets
		}
		candidates[index] = contact.Contact
		current := contact.Addresses[:min(len(contact.Addresses), cert.MaxAddresses)]
		all := tagAddresses(slices.Concat(current, contact.FormerAddresses))
		tagged[contact.Fingerprint] = &taggedContact{Contact: contact, all: all, current: all[:len(current)], former: all[len(current):], index: index, revocationErr: revocationErr}
	}
	contactIndex := &ContactIndex{excluded: excluded, contactCount: len(contacts), known: release.NewTagSet(known), blocked: release.NewTagSet(blocked), unblocked: release.NewTagSet(unblocked)}
	for _, contact := range keyupdate.SelectEligible(candidates, eligibilityTime) {
		contactIndex.eligible = append(contactIndex.eligible, tagged[contact.Fingerprint])
	}
	return contactIndex
}

// Contains reports whether tag is that of an address of any contact.
func (b *ContactIndex) Contains(tag release.Tag) bool { return b.known.Contains(tag) }

// hasTarget reports whether a current or former address satisfies matches.
func (c *taggedContact) hasTarget(matches func(Target) bool) bool {
	return slices.ContainsFunc(c.all, matches)
}

func (c *taggedContact) isListed(mailbox address.Address) bool {
	return slices.ContainsFunc(c.current, func(target Target) bool { return target.Address == mailbox })
}

func (c *Contact) readNotations() cert.Notations { return cert.ReadDeliveryNotations(c.Certificate) }

// setCounters adds the repeats that e knows of to the counters.
func (b *ContactIndex) setCounters(e *Evidence) {
	var repeats []release.Tag
	countRepeats := func(targets []Target) {
		for index := range targets {
			target := &targets[index]
			target.Counter = e.countRepeats(*target)
			for counter := target.Counter; counter >= repeatStep; counter -= repeatStep {
				repeats = append(repeats, target.Tag.WithCounter(counter))
			}
		}
	}
	countRepeats(b.excluded)
	for _, contact := range b.eligible {
		countRepeats(contact.all)
	}
	b.known = b.known.Union(release.NewTagSet(repeats))
}

// hashCertificate tells whether a contact's key has changed.
func hashCertificate(certificate []byte) uint32 { return crc32.ChecksumIEEE(certificate) }
