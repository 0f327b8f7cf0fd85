package store

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	sqlite3 "modernc.org/sqlite/lib"

	"example.org/vostok/internal/address"
)

// Tx is a transaction. It is valid only during the call that received it, and
// on that goroutine.
type Tx struct {
	store           *Store
	commitCallbacks []func()
	notified        Topics
	hasWritten      bool
	failure         error
	readRowCount    int
	statementCount  int
	// unindexedMessageIDs has the rows whose changes the search index lacks.
	unindexedMessageIDs []int64
	// These two say where eraseMovedRows must look.
	deletedMessageIDs     []int64
	hasDeletedAttachments bool
}

// GetReadRowCount returns the number of rows that the queries of tx have returned.
func (tx *Tx) GetReadRowCount() int { return tx.readRowCount }

// GetDirectory returns the absolute path of the profile's directory.
func (tx *Tx) GetDirectory() string { return tx.store.directory }

// OnCommit registers a callback that Update calls once the transaction is
// durable. The callbacks of one Store run one at a time, in commit order. They
// may call View, but not Update.
func (tx *Tx) OnCommit(callback func()) {
	tx.commitCallbacks = append(tx.commitCallbacks, callback)
}

// Fail makes every further statement of tx return err, so that tx does not commit.
func (tx *Tx) Fail(err error) { tx.failure = err }

// rowScanner is the part of sql.Row and sql.Rows that decodes a row.
type rowScanner interface {
	Scan(destinations ...any) error
}

// ErrDatabase is wrapped by every failure of the profile itself, as opposed to a value that
// it refuses.
var ErrDatabase = errors.New("profile database")

func wrapDatabaseError(err error) error {
	if err == nil {
		return nil
	}
	switch primaryCode := getErrorCode(err) & 0xff; primaryCode {
	case sqlite3.SQLITE_CONSTRAINT, sqlite3.SQLITE_TOOBIG, sqlite3.SQLITE_MISMATCH:
		return fmt.Errorf("profile database refuses a value: %w", err)
	}
	return fmt.Errorf("%w: %w", ErrDatabase, err)
}

// recordFailure wraps err. After a full disk or an I/O error, SQLite may have rolled back by
// itself and would commit each further statement alone, so tx then refuses all.
func (tx *Tx) recordFailure(err error) error {
	if err = wrapDatabaseError(err); getErrorCode(err) != 0 && errors.Is(err, ErrDatabase) {
		tx.failure = err
	}
	return err
}

// prepare returns the cached statement for query, which must hold no data.
// Statements run without a context: they are short, and the driver starts a
// goroutine for each one that can be cancelled.
func (tx *Tx) prepare(query string) (*sql.Stmt, error) {
	if tx.failure != nil {
		return nil, tx.failure
	}
	if statement, found := tx.store.statements[query]; found {
		return statement, nil
	}
	statement, err := tx.store.connection.PrepareContext(context.Background(), query)
	if err != nil {
		return nil, tx.recordFailure(err)
	}
	tx.store.statements[query] = statement
	return statement, nil
}

// bulkStatementCount is the number of writes after which a transaction gets a larger page cache.
const bulkStatementCount = 256

func (tx *Tx) execute(query string, arguments ...any) (sql.Result, error) {
	statement, err := tx.prepare(query)
	if err != nil {
		return nil, err
	}
	tx.hasWritten = true
	if tx.statementCount++; tx.statementCount == bulkStatementCount {
		// Each changed page that leaves the cache is appended to the write-ahead log, where
		// a lookup takes time in proportion to the size of the transaction.
		_ = tx.executeScript(bulkCachePragma) // A failure only costs time.
	}
	result, err := statement.Exec(arguments...)
	return result, tx.recordFailure(err)
}

// scanRows calls visit for each row of query. visit must not run query again.
func scanRows[Row any](tx *Tx, decode func(rowScanner) (Row, error), visit func(Row) error, query string, arguments ...any) error {
	statement, err := tx.prepare(query)
	if err != nil {
		return err
	}
	rows, err := statement.Query(arguments...)
	if err != nil {
		return tx.recordFailure(err)
	}
	defer rows.Close()
	for rows.Next() {
		tx.readRowCount++
		row, err := decode(rows)
		if err != nil {
			return tx.recordFailure(err)
		}
		if err := visit(row); err != nil {
			return err
		}
	}
	return tx.recordFailure(rows.Err())
}

func listRows[Row any](tx *Tx, decode func(rowScanner) (Row, error), query string, arguments ...any) ([]Row, error) {
	var list []Row
	err := scanRows(tx, decode, func(row Row) error {
		list = append(list, row)
		return nil
	}, query, arguments...)
	return list, err
}

func getRow[Row any](tx *Tx, decode func(rowScanner) (Row, error), query string, arguments ...any) (row Row, found bool, err error) {
	statement, err := tx.prepare(query)
	if err != nil {
		return row, false, err
	}
	row, err = decode(statement.QueryRow(arguments...))
	if errors.Is(err, sql.ErrNoRows) {
		return row, false, nil
	}
	return row, err == nil, tx.recordFailure(err)
}

// decodeColumn decodes a row of one column.
func decodeColumn[Value any](row rowScanner) (value Value, err error) {
	err = row.Scan(&value)
	return value, err
}

// encodeTime returns Unix milliseconds, and 0 for the zero time.
func encodeTime(value time.Time) int64 {
	if value.IsZero() {
		return 0
	}
	return value.UnixMilli()
}

// The range of times that JSON can represent in every time zone, in Unix milliseconds.
var (
	minTime = time.Date(2, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	maxTime = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
)

// decodeTime clamps milliseconds, because earlier releases stored any date that a sender claimed.
func decodeTime(milliseconds int64) time.Time {
	if milliseconds == 0 {
		return time.Time{}
	}
	return time.UnixMilli(min(max(milliseconds, minTime), maxTime)).UTC()
}

// encodeList returns the argument for json_each.
func encodeList[Value int64 | string](values []Value) string {
	encoded, _ := json.Marshal(values) // It cannot fail for these types.
	return string(encoded)
}

// encodeAddresses joins addresses with spaces, which no address contains.
func encodeAddresses(addresses []address.Address) string {
	return address.Join(addresses, " ")
}

func decodeAddresses(text string) []address.Address {
	var addresses []address.Address
	for field := range strings.FieldsSeq(text) {
		addresses = append(addresses, address.Address(field))
	}
	return addresses
}
