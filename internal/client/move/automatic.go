package move

import (
	"context"
	"encoding/base32"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/profile"
)

// ErrAlreadyReplaced means that SaveReplacement has changed nothing, because another device or
// process has removed the address.
var ErrAlreadyReplaced = errors.New("the address is already replaced")

// SaveReplacement is SaveMove for an automatic move of the one address replaced. If domain is empty,
// it only removes that address. The new address and the change's ID are the same on every device.
func (c *Service) SaveReplacement(ctx context.Context, replaced address.Address, domain string) (*SavedChange, error) {
	return c.changeList(ctx, types.MoveOptions{}, func([]address.Address) listEdit {
		return listEdit{addedDomain: domain, removed: []address.Address{replaced}, subject: replaced, isAutomatic: true}
	})
}

// proposeCredentials returns the login for the sign-up of edit. A relay issues equal credentials
// for equal proposals, so siblings and a repetition after a crash get the same account.
func (c *Service) proposeCredentials(edit listEdit) api.Credentials {
	if !edit.isAutomatic {
		return profile.GenerateCredentials(edit.addedDomain)
	}
	secret := c.Identity.DeriveSecret("automatic login " + edit.subject.String() + " " + edit.addedDomain)
	text := base32.StdEncoding.EncodeToString(secret[:])
	return profile.FormatCredentials(edit.addedDomain, text[:26], text[26:52])
}

// prepareReplacement gives change its ID, and merges the account record once more: during the
// sign-up, a sibling may have moved to another relay.
func (p *reconciliation) prepareReplacement(ctx context.Context, change *account.Change) error {
	if err := p.MergeAccountRecord(ctx); err != nil {
		return err
	}
	a, err := p.Records.ReadAccount()
	if isStock := len(change.Added) > 0 && p.created == ""; err == nil && isStock && a.State.HasSiblings() {
		// A sibling that has moved there after the old relay's end could write no record, but has mailed its state.
		err = p.readStateMail(ctx, change.Added[0])
	}
	if err != nil {
		return err
	}
	change.ID = ""
	content, err := json.Marshal(change)
	digest := p.Identity.DeriveSecret(fmt.Sprintf("automatic change %d %s", len(a.State.Changes), content))
	change.ID = api.ID(account.AutomaticIDPrefix + hex.EncodeToString(digest[:12]))
	return err
}
