package witness

import (
	"context"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/store"
)

// The witnesses of a statement are in a second record, which is written with it and has the same sequence number.

const witnessListVersion = 1

func (o Options) newListSigner() record.Signer { return record.NewSigner(o.deriveKey("list")) }

func (o Options) sealWitnessList(s statement) (record.Record, error) {
	fields := store.NewEncoder(witnessListVersion).PutUint(uint64(len(s.witnesses)))
	for _, domain := range s.witnesses {
		fields.PutString(domain)
	}
	return o.newListSigner().Seal(o.deriveKey("encryption"), s.generation, fields.Bytes())
}

// openWitnessList returns nil unless sealed is this relay's list of generation. An earlier release writes none.
func (o Options) openWitnessList(sealed *record.Record, generation uint64) (witnesses []string) {
	if sealed == nil || sealed.Sequence != generation {
		return nil
	}
	content, err := sealed.Open(o.newListSigner().Key(), o.deriveKey("encryption"))
	if err != nil {
		return nil
	}
	fields := store.NewDecoder(content, witnessListVersion)
	for range fields.ReadCount() {
		witnesses = append(witnesses, fields.ReadString())
	}
	if fields.Finish() != nil {
		return nil
	}
	return witnesses
}

// readWitnessLists returns the witnesses that are listed on those of domains that have one of statements.
func (c *Copies) readWitnessLists(ctx context.Context, domains []string, statements map[string]statement) (witnesses []string) {
	var operations []api.RecordOperation
	for _, domain := range domains {
		if _, isWitness := statements[domain]; isWitness {
			operations = append(operations, api.RecordOperation{Relay: domain, Key: c.options.newListSigner().Key()})
		}
	}
	if len(operations) == 0 {
		return nil
	}
	for index, result := range c.options.Exchange(ctx, operations) {
		witnesses = appendMissing(witnesses, c.options.openWitnessList(result.Record, statements[operations[index].Relay].generation)...)
	}
	return witnesses
}
