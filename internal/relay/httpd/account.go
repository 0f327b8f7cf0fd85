package httpd

import (
	"net/http"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

func (h *Handler) getInfo(request *http.Request, _ address.Address) (any, error) {
	return h.buildInfo(request)
}

func (h *Handler) buildInfo(request *http.Request) (api.Info, error) {
	capacity, err := h.options.Gate.GetCapacity(request.Context())
	return api.Info{
		Domain: h.options.Accounts.Domain(), Time: h.options.Clock.Now().UTC(), Limits: h.options.Limits, RecordRelays: h.options.RecordRelays(),
		Shutdown: capacity.Shutdown.Notice, FreeAccounts: capacity.FreeAccounts, Epoch: h.options.Mailboxes.GetEpoch(),
	}, err
}

func (h *Handler) putAccount(request *http.Request, owner address.Address) (any, error) {
	body, err := decodeBody[api.AccountRequest](request, maxSmallBodySize)
	if err != nil {
		return nil, err
	}
	if err := body.Validate(); err != nil {
		return nil, api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	var status mailbox.Status
	err = h.options.Accounts.UpdateForMove(request.Context(), func(tx *store.Tx) (err error) {
		if err = h.linkDevices(tx, owner, body.Devices); err == nil {
			status, err = h.options.Mailboxes.GetStatus(tx, owner)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	info, err := h.buildInfo(request)
	info.IsMailboxFull = status.IsFull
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
	return nil, h.options.Store.Update(request.Context(), func(tx *store.Tx) error {
		if err := h.linkDevices(tx, owner, body.Devices); err != nil {
			return err
		}
		return h.options.Mailboxes.SetDeviceCursor(tx, owner, string(id), body.UIDValidity, body.UID)
	})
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
