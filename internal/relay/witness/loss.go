package witness

import (
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/store"
)

const lossVersion = 1

// loss is the permanent row of a store that has lost commits.
type loss struct {
	// epoch is the last one that the store had at its latest loss.
	epoch api.Epoch
	// needsSearch is true while relays that are not among the sources may have been witnesses.
	needsSearch bool
	sources     []source
}

// source is a relay that may have the copies of lost commits.
type source struct {
	domain string
	// scanRequest is 0 once the relay has answered for the settings and every account. Each further reason for a scan raises it.
	scanRequest uint64
	// silentSince is on the expiry clock. It is zero unless the relay is silent while another source answers.
	silentSince time.Time
}

func buildLossKey() store.Key { return store.NewKey(tableWitness).AppendString("loss") }

// buildOutdatedKey has a row from MarkLoss until Load, which knows the configured witnesses, has added the sources.
func buildOutdatedKey() store.Key { return store.NewKey(tableWitness).AppendString("outdated") }

func loadLoss(reader store.Reader) (l loss, _ error) {
	value, found, err := reader.Get(buildLossKey())
	if err != nil || !found {
		return l, err
	}
	row := store.NewDecoder(value, lossVersion)
	l.epoch, l.needsSearch = api.Epoch(row.ReadUint()), row.ReadBool()
	for range row.ReadCount() {
		l.sources = append(l.sources, source{row.ReadString(), row.ReadUint(), row.ReadTime()})
	}
	return l, row.Finish()
}

func (l *loss) encode() []byte {
	row := store.NewEncoder(lossVersion).PutUint(uint64(l.epoch)).PutBool(l.needsSearch).PutUint(uint64(len(l.sources)))
	for _, entry := range l.sources {
		row.PutString(entry.domain).PutUint(entry.scanRequest).PutTime(entry.silentSince)
	}
	return row.Bytes()
}

func modifyLoss(tx *store.Tx, modify func(*loss)) error {
	current, err := loadLoss(tx)
	if err == nil {
		modify(&current)
		tx.Set(buildLossKey(), current.encode())
	}
	return err
}

func (l *loss) listSources() (domains []string) {
	for _, entry := range l.sources {
		domains = append(domains, entry.domain)
	}
	return domains
}

func (l *loss) needsScan() bool {
	return slices.ContainsFunc(l.sources, func(entry source) bool { return entry.scanRequest > 0 })
}

// addSources adds those of domains that are no sources yet.
func (l *loss) addSources(domains ...string) {
	for _, domain := range domains {
		if !slices.Contains(l.listSources(), domain) {
			l.sources = append(l.sources, source{domain: domain, scanRequest: 1})
		}
	}
}

// requestScans applies to those of domains that are sources.
func (l *loss) requestScans(domains []string) {
	for index, entry := range l.sources {
		if slices.Contains(domains, entry.domain) {
			l.sources[index].scanRequest++
		}
	}
}

func (l *loss) removeSources(domains []string) {
	l.sources = slices.DeleteFunc(l.sources, func(entry source) bool { return slices.Contains(domains, entry.domain) })
}

// MarkLoss records for good that the store may have lost commits. No Copies may be using it.
func MarkLoss(tx *store.Tx) error {
	local, stateErr := loadState(tx)
	position, err := store.ReadPosition(tx)
	tx.SetUint(buildOutdatedKey(), 1)
	return errors.Join(stateErr, err, modifyLoss(tx, func(l *loss) {
		l.epoch, l.needsSearch = position.Epoch, l.needsSearch || len(local.witnesses) < witnessCount
	}))
}

// IsRecovering reports whether a witness may have newer settings, drains or restrictions than the store.
func IsRecovering(reader store.Reader) (bool, error) {
	_, isOutdated, outdatedErr := reader.Get(buildOutdatedKey())
	lost, err := loadLoss(reader)
	return isOutdated || lost.needsScan(), errors.Join(outdatedErr, err)
}

// IgnoreCopiesBefore makes the values of a store without revisions count as being from wallTime, unless that is zero.
func IgnoreCopiesBefore(tx *store.Tx, wallTime time.Time) {
	if revision := wallTime.UnixMicro(); revision > 0 {
		tx.SetUint(buildBaseRevisionKey(), uint64(revision))
		tx.SetUint(buildLastRevisionKey(), uint64(revision))
	}
}

// MigrateRevisions is the step to store format 6. The store has every change up to savedAt, the
// wall clock's time of one of its commits, except for what it has lost if hasLostCommits.
func MigrateRevisions(tx *store.Tx, savedAt time.Time, hasLostCommits bool) error {
	_, isOutdated, err := tx.Get(buildOutdatedKey())
	if !isOutdated {
		IgnoreCopiesBefore(tx, savedAt)
	}
	if err != nil || !isOutdated && !hasLostCommits {
		return err
	}
	return errors.Join(MarkLoss(tx), modifyLoss(tx, func(l *loss) { l.needsSearch = true }))
}

func appendMissing(domains []string, added ...string) []string {
	for _, domain := range added {
		if !slices.Contains(domains, domain) {
			domains = append(domains, domain)
		}
	}
	return domains
}

func listExcept(domains, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(domains), func(domain string) bool { return slices.Contains(excluded, domain) })
}
