package witness

import (
	"context"
	"errors"
	"slices"

	"example.org/vostok/internal/relay/store"
)

// The copy of a set, such as the blocked domains, is one value. Written from a store that has lost changes, it would
// replace those on the witnesses. So while HasUnreadSettings, the store only lists the keys that change.

const changedKeysVersion = 1

// Set is a setting with independent entries.
type Set struct {
	// Encode returns the copy of the stored entries.
	Encode func(reader store.Reader) ([]byte, error)
	// Apply replaces the stored entries with those of value, except for changedKeys.
	Apply func(tx *store.Tx, value []byte, changedKeys []string) error
}

func buildChangedKeysKey(name string) store.Key {
	return store.NewKey(tableWitness).AppendString("changed keys").AppendString(name)
}

// loadChangedKeys sets isDeferred if the set has changed, and no copy was put.
func loadChangedKeys(reader store.Reader, name string) (keys []string, isDeferred bool, _ error) {
	value, isDeferred, err := reader.Get(buildChangedKeysKey(name))
	if err != nil || !isDeferred {
		return nil, false, err
	}
	row := store.NewDecoder(value, changedKeysVersion)
	for range row.ReadCount() {
		keys = append(keys, row.ReadString())
	}
	return keys, true, row.Finish()
}

// RegisterSet is RegisterSetting for a value that PutSet writes.
func (c *Copies) RegisterSet(name string, set Set) {
	if c.sets == nil {
		c.sets = map[string]Set{}
	}
	c.sets[name] = set
	c.RegisterSetting(name, func(tx *store.Tx, value []byte) error {
		changedKeys, _, err := loadChangedKeys(tx, name)
		if err != nil {
			return err
		}
		return set.Apply(tx, value, changedKeys)
	})
}

// PutSet follows a change of the set under name. The entries of changedKeys prevail over those that the store may have lost.
func (c *Copies) PutSet(tx *store.Tx, name string, changedKeys ...string) error {
	if c == nil {
		return nil
	}
	if !c.HasUnreadSettings() {
		value, err := c.sets[name].Encode(tx)
		tx.Delete(buildChangedKeysKey(name))
		return errors.Join(err, c.Put(tx, name, value))
	}
	keys, _, err := loadChangedKeys(tx, name)
	keys = slices.Compact(slices.Sorted(slices.Values(append(keys, changedKeys...))))
	row := store.NewEncoder(changedKeysVersion).PutUint(uint64(len(keys)))
	for _, key := range keys {
		row.PutString(key)
	}
	tx.Set(buildChangedKeysKey(name), row.Bytes())
	return err
}

// putDeferredSets puts the copies that PutSet has deferred, unless HasUnreadSettings.
func (c *Copies) putDeferredSets(ctx context.Context) error {
	if !c.mayHaveDeferredSets || c.HasUnreadSettings() {
		return nil
	}
	err := c.options.Store.Update(ctx, func(tx *store.Tx) (err error) {
		for _, entry := range c.settings {
			_, isDeferred, loadErr := loadChangedKeys(tx, entry.name)
			if err = errors.Join(err, loadErr); isDeferred {
				err = errors.Join(err, c.PutSet(tx, entry.name))
			}
		}
		return err
	})
	c.mayHaveDeferredSets = err != nil
	return err
}

func (c *Copies) countDeferredSets(reader store.Reader) (count int, err error) {
	for name := range c.sets {
		_, isDeferred, loadErr := loadChangedKeys(reader, name)
		if err = errors.Join(err, loadErr); isDeferred {
			count++
		}
	}
	return count, err
}
