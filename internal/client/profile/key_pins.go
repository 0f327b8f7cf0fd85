package profile

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"strings"
	"sync"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/client/store"
)

const (
	keyPinsStateName = "key_pins"
	pinnedKeyBytes   = 32
)

// keyPins implements network.KeyPins.
type keyPins struct {
	profile *Profile
	mutex   sync.Mutex
	// unstored has the keys of the sign-ups that precede CreateStore.
	unstored map[string]string
}

func loadKeyPins(tx *store.Tx) (map[string]string, error) {
	return LoadJSONState[map[string]string](tx, keyPinsStateName)
}

func (p *keyPins) PinKey(domain, key string, replaces bool) (pinned string, err error) {
	applyKey := func(keys map[string]string) (isChanged bool) {
		if pinned = keys[domain]; pinned == key || pinned != "" && !replaces {
			return false
		}
		keys[domain], pinned = key, key
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.profile.Store == nil {
		applyKey(p.unstored)
		return pinned, nil
	}
	// A known key needs no write, which a full disk would fail.
	if keys, err := Read(p.profile, loadKeyPins); err != nil || keys != nil && !applyKey(keys) {
		return pinned, err
	}
	err = p.profile.Store.Update(context.Background(), func(tx *store.Tx) error {
		keys := make(map[string]string)
		stored, err := loadKeyPins(tx)
		if maps.Copy(keys, stored); err != nil || !applyKey(keys) {
			return err
		}
		return SaveJSONState(tx, keyPinsStateName, keys)
	})
	return pinned, err
}

func (p *keyPins) saveUnstored(tx *store.Tx) error {
	if len(p.unstored) == 0 {
		return nil
	}
	return SaveJSONState(tx, keyPinsStateName, p.unstored)
}

// TrustRelayKey is the method of package client.
func (c *Profile) TrustRelayKey(relay, key string) error {
	domain, err := address.ParseRelay(relay)
	if err != nil {
		return NewArgumentError("%w", err)
	}
	if !address.IsSelfSigned(domain) {
		return fmt.Errorf("%s needs a valid certificate; only a relay at an IP address or with a leading underscore can have a self-signed one", domain)
	}
	digest, err := hex.DecodeString(strings.TrimSpace(key))
	if err != nil || len(digest) != pinnedKeyBytes {
		return fmt.Errorf("the key is %q, expected %d hexadecimal digits", key, hex.EncodedLen(pinnedKeyBytes))
	}
	_, err = c.keyPins.PinKey(domain, hex.EncodeToString(digest), true)
	return err
}
