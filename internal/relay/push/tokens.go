package push

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

const tableTokens = store.Table(0xe0) // local part -> []Token

const (
	rowVersion = 1
	// maxTokens and tokenLifetime equal those of stock relays.
	maxTokens     = 10
	tokenLifetime = 90 * 24 * time.Hour
	// refreshInterval bounds the writes for a device that sets its token at each login.
	refreshInterval = 24 * time.Hour
)

// Token is what a device has registered. Only the notifier can read it.
type Token struct {
	Value string
	SetAt time.Time
}

func buildKey(owner address.Address) store.Key {
	return store.NewKey(tableTokens).AppendString(owner.Local())
}

// SetTokens replaces the tokens of owner by the newest of the given ones.
func SetTokens(tx *store.Tx, owner address.Address, tokens []Token) {
	if len(tokens) == 0 {
		tx.Delete(buildKey(owner))
		return
	}
	tokens = slices.Clone(tokens)
	slices.SortStableFunc(tokens, func(first, second Token) int { return first.SetAt.Compare(second.SetAt) })
	tokens = tokens[max(len(tokens)-maxTokens, 0):]
	row := store.NewEncoder(rowVersion).PutUint(uint64(len(tokens)))
	for _, token := range tokens {
		row.PutString(token.Value).PutTime(token.SetAt)
	}
	tx.Set(buildKey(owner), row.Bytes())
}

// ListTokens returns the tokens of owner that have not expired at now.
func ListTokens(reader store.Reader, owner address.Address, now time.Time) (tokens []Token, err error) {
	value, found, err := reader.Get(buildKey(owner))
	if err != nil || !found {
		return nil, err
	}
	row := store.NewDecoder(value, rowVersion)
	for range row.ReadCount() {
		if token := (Token{row.ReadString(), row.ReadTime()}); now.Sub(token.SetAt) < tokenLifetime {
			tokens = append(tokens, token)
		}
	}
	if err := row.Finish(); err != nil {
		return nil, fmt.Errorf("read device tokens: %w", err)
	}
	return tokens, nil
}

func (s *Service) loadTokens(ctx context.Context, owner address.Address) (tokens []Token, err error) {
	err = s.options.Store.ViewLocal(ctx, func(reader store.Reader) error {
		tokens, err = ListTokens(reader, owner, s.options.ExpiryClock.Now())
		return err
	})
	return tokens, err
}

// AddToken registers a device of owner, or renews its registration.
func (s *Service) AddToken(ctx context.Context, owner address.Address, value string) error {
	now := s.options.ExpiryClock.Now()
	tokens, err := s.loadTokens(ctx, owner)
	if err != nil || slices.ContainsFunc(tokens, func(token Token) bool { return token.Value == value && now.Sub(token.SetAt) < refreshInterval }) {
		return err
	}
	return s.options.Store.Update(ctx, func(tx *store.Tx) error {
		if err := s.options.Accounts.CheckAccess(tx, owner); err != nil {
			return err
		}
		return s.replaceToken(tx, owner, value, Token{value, now})
	})
}

// replaceToken removes the token with the given value, and adds replacements.
func (s *Service) replaceToken(tx *store.Tx, owner address.Address, value string, replacements ...Token) error {
	tokens, err := ListTokens(tx, owner, s.options.ExpiryClock.Now())
	if err == nil {
		SetTokens(tx, owner, append(slices.DeleteFunc(tokens, func(token Token) bool { return token.Value == value }), replacements...))
	}
	return err
}

// deleteTokensOfDeletedAccount is the hook for changes of an account's state. A
// read error aborts the transaction elsewhere, when the caller meets it too.
func (s *Service) deleteTokensOfDeletedAccount(tx *store.Tx, owner address.Address) {
	if holder, found, _ := s.options.Accounts.Get(tx, owner); found && holder.State == account.Deleted {
		SetTokens(tx, owner, nil)
	}
}
