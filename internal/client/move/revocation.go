package move

import (
	"context"
	"maps"
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
)

// A holder keeps the first key packet that it gets for an address. If the contact has since revoked that subkey and
// added another, the device skips the contact, which makes the holder discard the packet, and then uploads them again.

const revocationsStateName = "release_revocations"

// appliedRevocations says which holders have no key packet from before the revocations in Counts.
type appliedRevocations struct {
	Version uint32 `json:"version"`
	// Counts has the result of cert.CountRevocations, unless that is 0.
	Counts map[cert.Fingerprint]int `json:"counts"`
	// Risen has those of Counts that have risen since this device first reconciled Version. Only they are skipped,
	// because a device that stops between the two uploads leaves the contact without an update.
	Risen   map[cert.Fingerprint]int `json:"risen,omitempty"`
	Holders []address.Address        `json:"holders"`
}

// loadRevocations returns the present revocations. isNew means that no reconciliation has asked the holders about them.
func (p *reconciliation) loadRevocations() (applied appliedRevocations, isNew bool, _ error) {
	counts := map[cert.Fingerprint]int{}
	for _, contact := range p.contacts {
		if count := cert.CountRevocations(contact.Certificate); count > 0 {
			counts[contact.Fingerprint] = count
		}
	}
	if len(counts) == 0 {
		return applied, false, nil
	}
	applied, err := profile.Read(p.Profile, func(tx *store.Tx) (appliedRevocations, error) {
		return profile.LoadJSONState[appliedRevocations](tx, revocationsStateName)
	})
	if applied.Version == p.evidence.Version && maps.Equal(applied.Counts, counts) {
		return applied, false, err
	}
	if applied.Version != p.evidence.Version {
		if applied = (appliedRevocations{}); p.evidence.CheckedAt.IsZero() {
			applied.Counts = counts
		}
	}
	risen := maps.Clone(counts)
	maps.DeleteFunc(risen, func(contact cert.Fingerprint, count int) bool {
		return count <= applied.Counts[contact] && applied.Risen[contact] == 0
	})
	return appliedRevocations{Version: p.evidence.Version, Counts: counts, Risen: risen}, true, err
}

// withdrawRevokedKeys precedes uploadPending. applied is from loadRevocations. failure says why a holder may still have a revoked key.
func (p *reconciliation) withdrawRevokedKeys(ctx context.Context, applied appliedRevocations, isNew bool) (failure, err error) {
	if len(applied.Counts) == 0 {
		return nil, nil
	}
	index, holderCount := p.contactIndex, len(applied.Holders)
	listOutdated := func(answer announce.Answer) []cert.Fingerprint {
		if slices.Contains(applied.Holders, answer.Mailbox.Address) {
			return nil
		}
		return index.ListHeld(answer, p.evidence.Version, applied.Risen)
	}
	var outdated []cert.Fingerprint
	for _, answer := range p.answers {
		outdated = append(outdated, listOutdated(answer)...)
	}
	if len(outdated) > 0 {
		if failure, err = p.uploadWithout(ctx, outdated); err != nil {
			return nil, err
		}
	}
	for _, answer := range p.answers {
		if answer.Err == nil && len(listOutdated(answer)) == 0 && !slices.Contains(applied.Holders, answer.Mailbox.Address) {
			applied.Holders = append(applied.Holders, answer.Mailbox.Address)
		}
	}
	if !isNew && len(applied.Holders) == holderCount {
		return failure, nil
	}
	return failure, p.Store.Update(ctx, func(tx *store.Tx) error { return profile.SaveJSONState(tx, revocationsStateName, applied) })
}

// uploadWithout is uploadPending as if the contacts in skipped were blocked.
func (p *reconciliation) uploadWithout(ctx context.Context, skipped []cert.Fingerprint) (failure, err error) {
	contacts := p.contacts
	defer func() {
		p.contacts = contacts
		p.tagContacts()
		p.assess()
	}()
	p.contacts = slices.Clone(contacts)
	for index := range p.contacts {
		p.contacts[index].Blocked = p.contacts[index].Blocked || slices.Contains(skipped, p.contacts[index].Fingerprint)
	}
	p.tagContacts()
	p.assess()
	// After a crash, the saved evidence tells this skip from a sibling's block, and makes the requests due.
	p.evidence.Digest = ""
	if err := p.save(ctx); err != nil {
		return nil, err
	}
	return p.uploadPending(ctx)
}
