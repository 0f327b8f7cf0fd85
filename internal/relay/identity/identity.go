// Package identity has the key with which a relay proves that it is no later owner of its domain.
//
// The key derives from the relay's first DKIM key, so a relay that has lost its store gets the
// same one. The store keeps it, so it also outlasts a replacement of the DKIM key.
package identity

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"

	"example.org/vostok/internal/relay/store"
)

const tableSeed = store.TableAccount + 7 // -> the Ed25519 seed

// Load returns the stored key. If there is none, it stores the one that derives from secret.
func Load(ctx context.Context, database *store.Store, secret []byte) (ed25519.PrivateKey, error) {
	seed, err := hkdf.Key(sha256.New, secret, nil, "vostok relay identity", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	isStored := false
	err = database.ViewLocal(ctx, func(reader store.Reader) error {
		stored, found, err := reader.Get(store.NewKey(tableSeed))
		if isStored = found; found {
			copy(seed, stored)
		}
		return err
	})
	if err == nil && !isStored {
		err = database.Update(ctx, func(tx *store.Tx) error {
			tx.Set(store.NewKey(tableSeed), seed)
			return nil
		})
	}
	if err != nil && !errors.Is(err, store.ErrDiskFull) { // The next start repeats the write.
		return nil, fmt.Errorf("load the identity key: %w", err)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}
