package move

import (
	"context"
	"errors"
	"fmt"
	"math"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
)

// skipFormerTags makes the holders from before a key rotation discard the updates of all contacts, who get the required version.
// A user with only stock relays gets one attempt, because those never reach a record.
func (p *reconciliation) skipFormerTags(ctx context.Context) error {
	for _, former := range p.account.ListFormerKeys(p.getTime()) {
		if err := p.extendFormerSkip(ctx, former); err != nil && !p.evidence.HasOnlyStockRelays(p.account) {
			return fmt.Errorf("withdraw the updates of an earlier change: %w", err)
		}
	}
	p.evidence.HasSkippedFormerTags = true
	return nil
}

// extendFormerSkip adds the contacts to the release record of former. It keeps the tags of a sibling's contacts.
func (p *reconciliation) extendFormerSkip(ctx context.Context, former announce.FormerKeys) error {
	if len(former.RecordRelays) == 0 {
		return nil
	}
	keys := releaseKeys{p.Identity, former.RotationID}
	signer, encryptionKey := keys.deriveReleaseSigner(), keys.deriveEncryptionKey()
	exchangeRecord := func(write *record.Record) ([]api.RecordResult, error) {
		operations := make([]api.RecordOperation, len(former.RecordRelays))
		for index, host := range former.RecordRelays {
			operations[index] = api.RecordOperation{Relay: host, Key: signer.Key(), Write: write}
		}
		results, err := p.proxy.Exchange(ctx, p.account, operations)
		var failures []error
		for index, result := range results {
			if result.Error != nil {
				failures = append(failures, fmt.Errorf("relay %s: %w", operations[index].Relay, result.Error))
			}
		}
		// A holder reads two of three.
		if err == nil && 2*len(failures) > len(results) {
			err = errors.Join(failures...)
		}
		return results, err
	}
	results, err := exchangeRecord(nil)
	if err != nil {
		return err
	}
	// No holder defers to a version that is never due. Its progress record is not for the former keys.
	content := release.Release{Reference: release.Reference{Version: p.evidence.Version, ProgressKey: record.NewSigner(keys.deriveProgressSeed(0)).Key(), DueAt: math.MaxUint32}}
	tags := announce.ListTags(p.contacts, keys.newTagger())
	for _, result := range results {
		if result.Record == nil {
			continue
		}
		if stored, err := release.OpenRelease(*result.Record, signer.Key(), encryptionKey); err == nil {
			content.Version, content.Revision = max(content.Version, stored.Version), max(content.Revision, stored.Revision+1)
			tags = append(tags, stored.Skip.Subtract(stored.Replaced)...)
		}
	}
	content.Skip = release.NewTagSet(tags[:min(len(tags), release.MaxTags)])
	sealed, err := content.Seal(signer, encryptionKey)
	if err == nil {
		_, err = exchangeRecord(&sealed)
	}
	return err
}
