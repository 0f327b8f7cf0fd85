package witness

import (
	"context"
	"errors"
	"slices"

	"example.org/vostok/internal/relay/store"
)

const tableWitness, stateVersion = store.TableRelay + 1, 1

// state is the relay's own row.
type state struct {
	generation uint64
	witnesses  []string
	// isTakingOver is set from MarkTakeover until every witness has a generation of this store.
	isTakingOver bool
}

func loadState(reader store.Reader) (s state, _ error) {
	value, found, err := reader.Get(store.NewKey(tableWitness))
	if err != nil || !found {
		return s, err
	}
	row := store.NewDecoder(value, stateVersion)
	s.generation, s.isTakingOver = row.ReadUint(), row.ReadBool()
	for range row.ReadCount() {
		s.witnesses = append(s.witnesses, row.ReadString())
	}
	return s, row.Finish()
}

func readState(ctx context.Context, database *store.Store) (s state, _ error) {
	err := database.View(ctx, func(reader store.Reader) (err error) {
		s, err = loadState(reader)
		return err
	})
	return s, err
}

// HasGeneration reports whether the store of reader has ever had a witness.
func HasGeneration(reader store.Reader) (bool, error) {
	current, err := loadState(reader)
	return current.generation > 0, err
}

func (s *state) save(tx *store.Tx) {
	row := store.NewEncoder(stateVersion).PutUint(s.generation).PutBool(s.isTakingOver).PutUint(uint64(len(s.witnesses)))
	for _, domain := range s.witnesses {
		row.PutString(domain)
	}
	tx.Set(store.NewKey(tableWitness), row.Bytes())
}

// addWitnesses takes the first of candidates, up to witnessCount in all.
func (s *state) addWitnesses(candidates []string) {
	for _, domain := range candidates {
		if len(s.witnesses) < witnessCount && !slices.Contains(s.witnesses, domain) {
			s.witnesses = append(s.witnesses, domain)
		}
	}
}

// MarkTakeover records that the operator has chosen this store to replace every other copy, as by a restore.
func MarkTakeover(tx *store.Tx) error {
	current, err := loadState(tx)
	if current.isTakingOver = true; err == nil {
		current.save(tx)
	}
	return err
}

// CopyState makes the store of tx continue the generations and the revisions of source.
func CopyState(source store.Reader, tx *store.Tx) error {
	current, stateErr := loadState(source)
	lastRevision, err := store.GetUint(source, buildLastRevisionKey())
	if err = errors.Join(stateErr, err); err == nil {
		current.save(tx)
		tx.SetUint(buildLastRevisionKey(), lastRevision)
		tx.SetUint(buildBaseRevisionKey(), lastRevision)
	}
	return err
}
