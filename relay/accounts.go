package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

const (
	adminAccountListPath   = "/v1/accounts/list"
	adminAccountActionPath = "/v1/accounts/action"
	maxListedAccounts      = 100_000
)

// AccountInfo describes one account to the relay's operator.
type AccountInfo struct {
	Address string `json:"address"`
	// State is one of AccountStates.
	State     string    `json:"state"`
	LastLogin time.Time `json:"last_login,omitzero"`
	Messages  int       `json:"messages"`
	Bytes     int64     `json:"bytes"`
	Devices   int       `json:"devices"`
	// UnfetchedMessages counts the chat that neither a client nor a new address has.
	UnfetchedMessages int  `json:"unfetched_messages"`
	IsFull            bool `json:"is_full,omitempty"`
	IsConnected       bool `json:"is_connected,omitempty"`
	// The remaining fields describe a drain.
	ForwardTo           []address.Address `json:"forward_to,omitempty"`
	DrainEndsAt         time.Time         `json:"drain_ends_at,omitzero"`
	UnforwardedMessages int               `json:"unforwarded_messages,omitempty"`
	// ForwardProblem quotes another relay.
	ForwardProblem string `json:"forward_problem,omitempty"`
	// Password is set only by AccountCreate.
	Password string `json:"password,omitempty"`
}

// AccountStates returns the values of AccountInfo.State.
func AccountStates() []string {
	return []string{"active", "dormant", "draining", "retired", "suspended", "banned", "deleted"}
}

func (s *Server) describeAccount(set *services, reader store.Reader, holder account.Account) (AccountInfo, error) {
	usage, err := set.drains.GetUsage(reader, holder)
	summary := usage.Mailbox
	info := AccountInfo{
		Address: holder.Address.String(), State: "active", LastLogin: summary.LastLogin, Messages: summary.MessageCount, Bytes: summary.ByteCount,
		Devices: summary.DeviceCount, UnfetchedMessages: summary.UnfetchedCount, IsFull: summary.IsFull, IsConnected: summary.IsConnected,
	}
	if usage.Drain != nil {
		info.ForwardTo, info.UnforwardedMessages, info.ForwardProblem = usage.Drain.ForwardTo, usage.UnforwardedCount, usage.Drain.Problem
		info.DrainEndsAt = s.computeDrainEnd(*usage.Drain)
	}
	switch {
	case holder.State == account.Deleted:
		info.State = "deleted"
	case holder.Restriction == account.Banned:
		info.State = "banned"
	case holder.Restriction == account.Suspended:
		info.State = "suspended"
	case holder.State == account.Retired:
		info.State = "retired"
	case usage.Drain != nil:
		info.State = "draining"
	case summary.IsDormant:
		info.State = "dormant"
	}
	return info, err
}

// AccountQuery selects accounts.
type AccountQuery struct {
	// State is one of AccountStates. Empty selects all but the deleted ones.
	State string `json:"state,omitempty"`
	// HasProblem selects full mailboxes and failing forwards.
	HasProblem bool `json:"has_problem,omitempty"`
	// SortBy is "bytes", "messages", "unfetched" or "last-login". The greatest come first.
	SortBy string `json:"sort_by"`
	Limit  int    `json:"limit"`
}

// AccountList is the result of an AccountQuery.
type AccountList struct {
	Accounts []AccountInfo `json:"accounts"`
	// MatchCount includes the accounts beyond the limit.
	MatchCount int `json:"match_count"`
}

func (q AccountQuery) getSortKey() (func(AccountInfo) int64, error) {
	keys := map[string]func(AccountInfo) int64{
		"bytes":      func(info AccountInfo) int64 { return info.Bytes },
		"messages":   func(info AccountInfo) int64 { return int64(info.Messages) },
		"unfetched":  func(info AccountInfo) int64 { return int64(info.UnfetchedMessages) },
		"last-login": func(info AccountInfo) int64 { return info.LastLogin.Unix() },
	}
	switch {
	case keys[q.SortBy] == nil:
		return nil, fmt.Errorf("sort key is %q, expected one of %s", q.SortBy, strings.Join(slices.Sorted(maps.Keys(keys)), ", "))
	case q.State != "" && !slices.Contains(AccountStates(), q.State):
		return nil, fmt.Errorf("state is %q, expected one of %s", q.State, strings.Join(AccountStates(), ", "))
	case q.Limit < 1 || q.Limit > maxListedAccounts:
		return nil, fmt.Errorf("limit is %d, expected 1 to %d", q.Limit, maxListedAccounts)
	}
	return keys[q.SortBy], nil
}

// ListAccounts reads every account, and keeps only the first query.Limit in memory.
func (s *Server) ListAccounts(ctx context.Context, query AccountQuery) (AccountList, error) {
	list := AccountList{Accounts: []AccountInfo{}}
	getKey, err := query.getSortKey()
	if err != nil {
		return list, err
	}
	compare := func(first, second AccountInfo) int {
		return cmp.Or(cmp.Compare(getKey(second), getKey(first)), cmp.Compare(first.Address, second.Address))
	}
	truncate := func() {
		slices.SortFunc(list.Accounts, compare)
		list.Accounts = list.Accounts[:min(len(list.Accounts), query.Limit)]
	}
	set, err := s.getServices()
	if err != nil {
		return list, err
	}
	var mutex sync.Mutex
	isTruncated := false
	err = set.mailboxes.VisitAccountsConcurrently(ctx, func(reader store.Reader, holder account.Account) error {
		info, err := s.describeAccount(set, reader, holder)
		if (info.State == query.State || query.State == "" && holder.State != account.Deleted) && (!query.HasProblem || info.IsFull || info.ForwardProblem != "") {
			mutex.Lock()
			defer mutex.Unlock()
			if list.MatchCount++; !isTruncated || compare(info, list.Accounts[query.Limit-1]) < 0 {
				list.Accounts = append(list.Accounts, info)
			}
			if len(list.Accounts) > 2*query.Limit {
				truncate()
				isTruncated = true
			}
		}
		return err
	})
	truncate()
	return list, err
}

// getServices is for long reads, which must not delay a change of leader. They fail
// once the store is closed.
func (s *Server) getServices() (current *services, err error) {
	err = s.useServices(func(set *services) error {
		current = set
		return nil
	})
	return current, err
}

// GetCensus returns what would be lost, and who would be affected, if the relay stopped.
func (s *Server) GetCensus(ctx context.Context) (AccountCounts, error) {
	set, err := s.getServices()
	if err != nil {
		return AccountCounts{}, err
	}
	return set.drains.GetAccountCounts(ctx)
}

// AccountAction is what an operator does to one account.
type AccountAction string

// The actions.
const (
	AccountShow AccountAction = "show"
	// AccountCreate generates a password, and ignores the limits on sign-ups.
	AccountCreate AccountAction = "create"
	// AccountSuspend refuses logins. Mail still arrives.
	AccountSuspend AccountAction = "suspend"
	// AccountBan also refuses mail, and ends the drain. The stored mail stays.
	AccountBan AccountAction = "ban"
	// AccountResume undoes AccountSuspend and AccountBan.
	AccountResume AccountAction = "resume"
	// AccountDelete erases the account and its mail. Nobody gets the address again.
	AccountDelete AccountAction = "delete"
)

// AccountRequest applies Action to the account at Address, which may be a local part.
type AccountRequest struct {
	Action  AccountAction `json:"action"`
	Address string        `json:"address"`
}

// ManageAccount carries out request, and describes the account afterwards.
func (s *Server) ManageAccount(ctx context.Context, request AccountRequest) (info AccountInfo, err error) {
	if !strings.Contains(request.Address, "@") {
		request.Address += "@" + s.config.Domain
	}
	owner, err := address.Parse(request.Address)
	if err != nil {
		return info, err
	}
	err = s.useServices(func(set *services) error {
		var password string
		recoverAccount := set.accounts.Recover
		if request.Action == AccountShow {
			recoverAccount = set.accounts.RecoverCopies
		}
		if request.Action == AccountCreate {
			password = set.accounts.IssuePassword(owner)
			if err := set.accounts.Register(ctx, owner, password); err != nil {
				return fmt.Errorf("cannot create %s: %s", owner, strings.TrimPrefix(err.Error(), account.ErrDenied.Error()+": "))
			}
		} else if err := recoverAccount(ctx, owner); err != nil {
			return fmt.Errorf("%s: %w", owner, err)
		} else if request.Action != AccountShow {
			if err := s.store.Update(ctx, func(tx *store.Tx) error { return applyAccountAction(tx, set, owner, request.Action) }); err != nil {
				return err
			}
		}
		return s.store.View(ctx, func(reader store.Reader) error {
			holder, err := getExistingAccount(reader, set, owner)
			if err == nil {
				info, err = s.describeAccount(set, reader, holder)
				info.Password = password
			}
			return err
		})
	})
	return info, err
}

func getExistingAccount(reader store.Reader, set *services, owner address.Address) (account.Account, error) {
	holder, found, err := set.accounts.Get(reader, owner)
	if err == nil && !found {
		err = fmt.Errorf("this relay has no account %s", owner)
	}
	return holder, err
}

func applyAccountAction(tx *store.Tx, set *services, owner address.Address, action AccountAction) error {
	holder, err := getExistingAccount(tx, set, owner)
	if err != nil {
		return err
	}
	if holder.State == account.Deleted && action != AccountDelete {
		return fmt.Errorf("account %s is deleted", owner)
	}
	switch action {
	case AccountSuspend:
		return set.drains.Restrict(tx, owner, account.Suspended)
	case AccountBan:
		return set.drains.Restrict(tx, owner, account.Banned)
	case AccountResume:
		return set.drains.Restrict(tx, owner, account.Unrestricted)
	case AccountDelete:
		// A restore recovers only the ban, because its purpose may be to undo the deletion.
		return errors.Join(set.drains.Restrict(tx, owner, account.Banned), set.mailboxes.DeleteAccount(tx, owner))
	default:
		return fmt.Errorf("unknown action %q", action)
	}
}

// ListAccounts calls [Server.ListAccounts] on the relay that runs in directory.
func ListAccounts(ctx context.Context, directory string, query AccountQuery) (AccountList, error) {
	return postAdmin[AccountList](ctx, directory, adminAccountListPath, query)
}

// ManageAccount calls [Server.ManageAccount] on the relay that runs in directory.
func ManageAccount(ctx context.Context, directory string, request AccountRequest) (AccountInfo, error) {
	return postAdmin[AccountInfo](ctx, directory, adminAccountActionPath, request)
}

func (s *Server) handleAccounts(mux *http.ServeMux) {
	handleAdminPost(mux, adminAccountListPath, s.ListAccounts)
	handleAdminPost(mux, adminAccountActionPath, s.ManageAccount)
}
