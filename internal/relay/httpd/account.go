package httpd

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/shutdown"
	"example.org/vostok/internal/relay/store"
)

// Limits on the acknowledgements that have been answered and not yet committed.
const (
	maxDeferredUpdates = 1024
	maxUpdateDelay     = 30 * time.Second
)

func (h *Handler) getInfo(request *http.Request, _ address.Address) (any, error) {
	info, _, err := h.buildInfo(request)
	info.RecordRelays = h.options.RecordRelays.Suggest()
	if challenge := request.URL.Query().Get(api.QueryChallenge); challenge != "" {
		info.IdentityProof = ed25519.Sign(h.options.IdentityKey, api.FormatIdentityStatement(info.Domain, challenge))
	}
	return info, err
}

// buildInfo leaves out the record relays.
func (h *Handler) buildInfo(request *http.Request) (_ api.Info, accountCount uint64, _ error) {
	capacity, err := h.options.Gate.GetCapacity(request.Context())
	return api.Info{
		Domain: h.options.Accounts.Domain(), Time: h.options.Clock.Now().UTC(), Limits: h.options.Limits,
		Shutdown: capacity.Shutdown.Notice, FreeAccounts: capacity.FreeAccounts, Incarnation: h.options.Mailboxes.GetIncarnation(),
		AnswersQueries: true, PartnerRelays: h.options.PartnerRelays, IdentityKey: h.options.IdentityKey.Public().(ed25519.PublicKey),
	}, capacity.ActiveAccounts, err
}

// putAccount authenticates by itself, so that one transaction creates an account and links its devices.
func (h *Handler) putAccount(request *http.Request, _ address.Address) (any, error) {
	body, err := decodeBody[api.AccountRequest](request, maxSmallBodySize)
	if err != nil {
		return nil, err
	}
	if err := body.Validate(); err != nil {
		return nil, api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	var status mailbox.Status
	isLinked := false
	link := func(tx *store.Tx, owner address.Address) (err error) {
		if err = h.linkDevices(tx, owner, body.Devices); err == nil {
			status, err = h.options.Mailboxes.GetStatus(tx, owner)
		}
		isLinked = err == nil
		return err
	}
	var issued *api.Credentials
	logIn := h.options.Accounts.Login
	if body.RequestsLogin {
		logIn = func(ctx context.Context, _ address.Address, seed string) (account.Account, error) {
			holder, password, err := h.options.Accounts.IssueAccount(ctx, seed)
			issued = &api.Credentials{Address: holder.Address, Password: password}
			return holder, err
		}
	}
	ctx, owner, err := h.authenticate(request.WithContext(account.WithSignUpHook(request.Context(), link)), AccessActive, logIn)
	if err == nil && !isLinked {
		err = h.options.Accounts.UpdateForMove(ctx, func(tx *store.Tx) error { return link(tx, owner) })
	}
	if err != nil {
		return nil, err
	}
	info, accountCount, err := h.buildInfo(request)
	info.IsMailboxFull, info.Login, info.RecordRelays = status.IsFull, issued, h.options.RecordRelays.SuggestForSignUp(accountCount)
	return info, err
}

func (h *Handler) linkDevices(tx *store.Tx, owner address.Address, devices []api.ID) error {
	for _, device := range devices {
		if err := h.options.Mailboxes.LinkDevice(tx, owner, string(device)); err != nil {
			return err
		}
	}
	return nil
}

func (h *Handler) putDevice(request *http.Request, owner address.Address) (any, error) {
	id, body, err := decodeIDAndBody[api.DeviceRequest](request, maxSmallBodySize)
	if err != nil {
		return nil, err
	}
	if err := body.Validate(); err != nil {
		return nil, api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	acknowledge := func(tx *store.Tx) error {
		if err := h.linkDevices(tx, owner, body.Devices); err != nil {
			return err
		}
		if err := shutdown.SetOtherAddress(tx, owner, body.HasOtherAddress); err != nil {
			return err
		}
		return h.options.Mailboxes.SetDeviceCursor(tx, owner, string(id), body.UIDValidity, body.UID)
	}
	if body.IsDeferrable && h.deferUpdate(request.Context(), acknowledge) {
		return nil, nil
	}
	return nil, h.options.Store.Update(request.Context(), acknowledge)
}

// deferUpdate runs function in a commit that happens anyway, and ignores its result. It
// returns false, without running it, if maxDeferredUpdates are waiting.
func (h *Handler) deferUpdate(ctx context.Context, function func(*store.Tx) error) bool {
	if h.deferredCount.Add(1) > maxDeferredUpdates {
		h.deferredCount.Add(-1)
		return false
	}
	go func() {
		defer h.deferredCount.Add(-1)
		_ = h.options.Store.UpdateWithin(context.WithoutCancel(ctx), h.options.Clock.ToRealDuration(maxUpdateDelay), function)
	}()
	return true
}

// CommitDeferredUpdates follows the last request, so that they do not delay the closing of the store.
func (h *Handler) CommitDeferredUpdates() {
	// An update can reach the store's queue after a commit, and its goroutine must get to run.
	for err := error(nil); err == nil && h.deferredCount.Load() > 0; time.Sleep(time.Millisecond) {
		err = h.options.Store.Update(context.Background(), func(*store.Tx) error { return nil })
	}
}

func (h *Handler) deleteDevice(request *http.Request, owner address.Address) (any, error) {
	id, err := parseID(request)
	if err != nil {
		return nil, err
	}
	return nil, h.options.Store.Update(request.Context(), func(tx *store.Tx) error {
		return h.options.Mailboxes.RemoveDevice(tx, owner, string(id))
	})
}
