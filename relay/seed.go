package relay

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/store"
)

// seedBatchSize is the number of accounts per transaction of Seed.
const seedBatchSize = 10000

// Credentials are the login of one account.
type Credentials struct {
	Address  string
	Password string
}

// Seed creates accounts in the store of a relay that is not running. It is fast
// only for generated passwords, of at least 22 characters; shorter ones get a
// slow hash. After an error, some of the accounts may exist.
func Seed(ctx context.Context, config Config, accounts iter.Seq[Credentials]) (err error) {
	database, err := openStore(ctx, config, Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	service := account.New(account.Dependencies{Store: database, Clock: clock.System(), Domain: config.Domain})
	var batch []Credentials
	createBatch := func(tx *store.Tx) error {
		for _, login := range batch {
			owner, err := address.Parse(login.Address)
			if err == nil {
				err = service.Create(tx, owner, login.Password)
			}
			if err != nil {
				return fmt.Errorf("create account %q: %w", login.Address, err)
			}
		}
		return nil
	}
	for login := range accounts {
		if batch = append(batch, login); len(batch) < seedBatchSize {
			continue
		}
		if err := database.Update(ctx, createBatch); err != nil {
			return err
		}
		batch = batch[:0]
	}
	return database.Update(ctx, createBatch)
}
