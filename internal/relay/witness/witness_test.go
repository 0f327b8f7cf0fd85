package witness

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/relay/store"
)

func TestOnlyAGreaterGenerationOfTheSameRelayAffectsAStart(t *testing.T) {
	const localGeneration = 5
	for name, test := range map[string]struct {
		remote                 statement
		editSigner             func(*Options)
		isTakingOver           bool
		isRefused, isContinued bool
	}{
		"replayed":                 {remote: statement{generation: 4, isCluster: true}},
		"equal":                    {remote: statement{generation: 5, isCluster: true}},
		"later copy":               {remote: statement{generation: 6}, isContinued: true},
		"later cluster":            {remote: statement{generation: 6, isCluster: true}, isRefused: true},
		"restore of a cluster":     {remote: statement{generation: 6, isCluster: true}, isTakingOver: true, isContinued: true},
		"forged":                   {remote: statement{generation: 6, isCluster: true}, editSigner: func(o *Options) { o.Secret = []byte("other") }},
		"domain with the same key": {remote: statement{generation: 6, isCluster: true}, editSigner: func(o *Options) { o.Domain = "other.test" }},
	} {
		t.Run(name, func(t *testing.T) {
			database, err := store.Open("store", store.Options{FS: vfs.NewMem()})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = database.Close() })
			options := Options{Store: database, Domain: "relay.test", Secret: []byte("secret"), CheckTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}
			signer := options
			if test.editSigner != nil {
				test.editSigner(&signer)
			}
			sealed, sealErr := signer.sealStatement(test.remote)
			if err := errors.Join(sealErr, database.Update(t.Context(), func(tx *store.Tx) error {
				(&state{localGeneration, []string{"witness.test"}, test.isTakingOver}).save(tx)
				return nil
			})); err != nil {
				t.Fatal(err)
			}
			isContinued := false
			err = Check(t.Context(), options, func(context.Context, string, record.Key) (*record.Record, error) { return &sealed, nil },
				func(*store.Tx, uint64) error {
					isContinued = true
					return nil
				})
			if errors.Is(err, ErrSuperseded) != test.isRefused || !test.isRefused && err != nil || isContinued != test.isContinued {
				t.Errorf("Check returned %v and skipped UIDs: %v, expected a refusal: %v and a skip: %v", err, isContinued, test.isRefused, test.isContinued)
			}
		})
	}
}
