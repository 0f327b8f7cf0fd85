package account

import (
	"context"
	"sync"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

const (
	// cacheGenerationSize bounds loginCache to about 10 MiB.
	cacheGenerationSize = 16 << 10
	maxDeniedAccounts   = 64 << 10
)

// loginCache spares the requests of one visit all but the first read of the account.
type loginCache struct {
	mutex           sync.RWMutex
	young, old      map[address.Address]Account
	changeCount     uint64
	denied          map[address.Address]bool
	isDeniedSetFull bool
}

// get returns, for a miss, the changeCount that put needs.
func (c *loginCache) get(owner address.Address) (account Account, found bool, changeCount uint64) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if account, found = c.young[owner]; !found {
		account, found = c.old[owner]
	}
	return account, found, c.changeCount
}

// put keeps an account that was read after get, unless a change may have outdated it.
func (c *loginCache) put(account Account, changeCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if changeCount == c.changeCount {
		c.insert(account)
	}
}

func (c *loginCache) insert(account Account) {
	if c.young == nil || len(c.young) >= cacheGenerationSize {
		c.young, c.old = map[address.Address]Account{}, c.young
	}
	c.young[account.Address] = account
}

func (c *loginCache) remove(owner address.Address) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.changeCount++
	delete(c.young, owner)
	delete(c.old, owner)
}

// recordChange runs when a transaction writes account. isNew spares the cached reads
// that are in progress, none of which has found that address.
func (c *loginCache) recordChange(tx *store.Tx, account Account, isNew bool) {
	if account.State != Active || account.Restriction != Unrestricted {
		c.mutex.Lock()
		if c.isDeniedSetFull = c.isDeniedSetFull || len(c.denied) == maxDeniedAccounts; c.isDeniedSetFull {
			c.denied = nil
		} else if c.denied == nil {
			c.denied = map[address.Address]bool{account.Address: true}
		} else {
			c.denied[account.Address] = true
		}
		c.mutex.Unlock()
	}
	tx.OnCommit(func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !isNew {
			c.changeCount++
		}
		c.insert(account)
	})
}

// mayBeDenied reports whether owner may have lost access since the service started.
func (c *loginCache) mayBeDenied(owner address.Address) bool {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.isDeniedSetFull || c.denied[owner]
}

// findAccount needs no Raft round, since a login says nothing about what is current.
// An account that a stale node lacks is found by the transaction of the sign-up.
func (s *Service) findAccount(ctx context.Context, owner address.Address) (account Account, found bool, err error) {
	account, found, changeCount := s.logins.get(owner)
	if found {
		return account, true, ctx.Err()
	}
	err = s.store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		account, found, err = s.Get(reader, owner)
		return err
	})
	if err == nil && found {
		s.logins.put(account, changeCount)
	}
	return account, found, err
}
