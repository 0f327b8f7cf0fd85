package partner

import (
	"context"
	"errors"
	"maps"
	"time"

	"example.org/vostok/internal/relay/store"
)

const tableRows, rowVersion = store.TableRecord + 15, 1 // domain -> row

// row is the stored state of an observed relay. The zero value is not stored.
type row struct {
	// isEnrolled means that the relay's last answer named this one as a partner.
	isEnrolled bool
	// silence is the observed time since that answer.
	silence     time.Duration
	closingDate time.Time
}

func loadRows(reader store.Reader) (map[string]row, error) {
	rows, table := map[string]row{}, store.NewKey(tableRows)
	return rows, reader.Scan(table, table.End(), func(key, value []byte) (bool, error) {
		keyFields, fields := store.NewKeyDecoder(key), store.NewDecoder(value, rowVersion)
		rows[keyFields.ReadString()] = row{fields.ReadBool(), time.Duration(fields.ReadInt()), fields.ReadTime().UTC()}
		return true, errors.Join(keyFields.Err(), fields.Finish())
	})
}

// commitRows stores those of changed that differ from the current rows. It needs the mutex.
func (m *Monitor) commitRows(ctx context.Context, changed map[string]row) error {
	if maps.DeleteFunc(changed, func(domain string, next row) bool { return next == m.rows[domain] }); len(changed) == 0 {
		return nil
	}
	err := m.options.Store.Update(ctx, func(tx *store.Tx) error {
		for domain, next := range changed {
			if key := store.NewKey(tableRows).AppendString(domain); next == (row{}) {
				tx.Delete(key)
			} else {
				tx.Set(key, store.NewEncoder(rowVersion).PutBool(next.isEnrolled).PutInt(int64(next.silence)).PutTime(next.closingDate).Bytes())
			}
		}
		return nil
	})
	if err == nil {
		maps.Copy(m.rows, changed)
		maps.DeleteFunc(m.rows, func(_ string, current row) bool { return current == row{} })
	}
	return err
}
