package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/relay/uptime"
)

const (
	tableUnfinished = store.TableAccount + 8 + iota // -> present while an import is unfinished
	tableCursors                                    // local part -> cursor
	tableFiles                                      // local part, fileID -> UID on this relay
)

const (
	// workerCount mailboxes are in progress at a time, so that they share commits.
	workerCount = 64
	// maxReportedProblems bounds Summary.Problems.
	maxReportedProblems = 1000
	directoryPageLength = 1024
)

// Options are the dependencies and settings of Run. Only ReportProgress is optional.
type Options struct {
	// Directory has one subdirectory per address.
	Directory string
	// Store must not be in use by a relay.
	Store     *store.Store
	Accounts  *account.Service
	Mailboxes *mailbox.Service
	// Clock and ExpiryClock are those of Mailboxes.
	Clock, ExpiryClock *clock.Clock
	MaxMessageBytes    int64
	// ReportProgress is called after each mailbox, one call at a time.
	ReportProgress func(doneCount, totalCount int)
}

// Summary is the result of one run.
type Summary struct {
	// Accounts counts the mailboxes that were read, and NewAccounts those that no
	// earlier run had imported.
	Accounts    int `json:"accounts"`
	NewAccounts int `json:"new_accounts"`
	// Messages and Bytes count what this run has added.
	Messages int   `json:"messages"`
	Bytes    int64 `json:"bytes"`
	// DeletedAccounts and DeletedMessages count what was imported, and the source no longer has.
	DeletedAccounts int `json:"deleted_accounts"`
	DeletedMessages int `json:"deleted_messages"`
	PushTokens      int `json:"push_tokens"`
	// ProblemCount includes those beyond the first 1,000, which Problems has.
	ProblemCount int       `json:"problem_count"`
	Problems     []Problem `json:"problems"`
}

// Problem is something that was not imported.
type Problem struct {
	// Mailbox is the name of the directory.
	Mailbox string `json:"mailbox"`
	Cause   string `json:"cause"`
}

func (s *Summary) add(other Summary) {
	s.Accounts, s.NewAccounts, s.PushTokens = s.Accounts+other.Accounts, s.NewAccounts+other.NewAccounts, s.PushTokens+other.PushTokens
	s.Messages, s.Bytes, s.DeletedMessages = s.Messages+other.Messages, s.Bytes+other.Bytes, s.DeletedMessages+other.DeletedMessages
	s.DeletedAccounts, s.ProblemCount = s.DeletedAccounts+other.DeletedAccounts, s.ProblemCount+other.ProblemCount
	s.Problems = append(s.Problems, other.Problems[:min(len(other.Problems), maxReportedProblems-len(s.Problems))]...)
}

// CheckFinished returns an error if an import into the store was interrupted. A relay
// must not serve then, since it would give the missing addresses to anyone.
func CheckFinished(reader store.Reader) error {
	directory, found, err := reader.Get(store.NewKey(tableUnfinished))
	if found {
		return fmt.Errorf("the import from %s is unfinished; run `vostok relay import` again", directory)
	}
	return err
}

// Run imports every mailbox. It reports what is wrong with one in the summary, and
// returns an error only if it cannot go on.
func Run(ctx context.Context, options Options) (Summary, error) {
	summary, totalCount := Summary{Problems: []Problem{}}, 0
	domain := options.Accounts.Domain()
	err := visitNames(options.Directory, func(name string) error {
		if strings.HasSuffix(strings.ToLower(name), "@"+domain) {
			totalCount++
		}
		return nil
	})
	if err == nil && totalCount == 0 {
		err = fmt.Errorf("%s has no directory named like user@%s; on a stock relay they are in /home/vmail/mail/%[2]s", options.Directory, domain)
	}
	if err == nil {
		options.Directory, err = filepath.Abs(options.Directory)
	}
	if err != nil {
		return summary, err
	}
	var lastRun uptime.Reading
	err = options.Store.Update(ctx, func(tx *store.Tx) (err error) {
		tx.Set(store.NewKey(tableUnfinished), []byte(options.Directory))
		lastRun, err = uptime.Load(tx)
		return err
	})
	if err != nil {
		return summary, err
	}
	var mutex sync.Mutex
	doneCount := 0
	workers, workerContext := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount)
	err = visitNames(options.Directory, func(name string) error {
		workers.Go(func() error {
			job := newMailboxImport(workerContext, &options, name, lastRun.SavedAt)
			err := job.run()
			mutex.Lock()
			defer mutex.Unlock()
			if summary.add(job.summary); job.owner != "" && options.ReportProgress != nil {
				doneCount++
				options.ReportProgress(doneCount, max(totalCount, doneCount))
			}
			return err
		})
		return workerContext.Err()
	})
	if workerErr := workers.Wait(); workerErr != nil || err != nil {
		return summary, cmp.Or(workerErr, err)
	}
	if err := removeMissingAccounts(ctx, &options, lastRun.SavedAt, &summary); err != nil {
		return summary, err
	}
	return summary, options.Store.Update(ctx, func(tx *store.Tx) error {
		tx.Delete(store.NewKey(tableUnfinished))
		return nil
	})
}

// visitNames visits the entries of directory that are named like an address.
func visitNames(directory string, visit func(name string) error) error {
	listing, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer listing.Close() //nolint:errcheck // Nothing was written.
	for {
		names, err := listing.Readdirnames(directoryPageLength)
		if errors.Is(err, io.EOF) {
			return nil
		}
		for index := 0; index < len(names) && err == nil; index++ {
			if strings.Contains(names[index], "@") {
				err = visit(names[index])
			}
		}
		if err != nil {
			return err
		}
	}
}
