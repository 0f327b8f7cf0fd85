package httpd

import (
	"net/http"
	"strconv"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/store"
)

func (h *Handler) getInfo(request *http.Request, _ address.Address) (any, error) {
	capacity, err := h.options.Gate.GetCapacity(request.Context())
	return api.Info{
		Domain: h.options.Accounts.Domain(), Time: h.options.Clock.Now().UTC(), Limits: h.options.Limits, RecordRelays: h.options.RecordRelays,
		Shutdown: capacity.Shutdown.Notice, FreeAccounts: capacity.FreeAccounts,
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
	err = h.options.Store.Update(request.Context(), func(tx *store.Tx) error { return h.linkDevices(tx, owner, body.Devices) })
	if err != nil {
		return nil, err
	}
	return h.getInfo(request, owner)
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

func (h *Handler) putDrain(request *http.Request, owner address.Address) (any, error) {
	body, err := decodeBody[*api.DrainRequest](request, maxSmallBodySize)
	if err != nil {
		return nil, err
	}
	if body == nil {
		return nil, api.Errorf(api.CodeInvalidRequest, "request body is missing")
	}
	return h.options.Drains.Start(request.Context(), owner, *body)
}

func (h *Handler) getDrain(request *http.Request, owner address.Address) (any, error) {
	return h.options.Drains.GetStatus(request.Context(), owner)
}

func (h *Handler) deleteDrain(request *http.Request, owner address.Address) (any, error) {
	version, err := parseVersion(request, api.QueryVersion)
	if err != nil {
		return nil, err
	}
	return nil, h.options.Drains.Stop(request.Context(), owner, version)
}

func (h *Handler) putAnnouncement(request *http.Request, owner address.Address) (any, error) {
	return serveUpload(request, h.options.Gate, func(id api.ID, upload api.Announcement) (any, error) {
		if err := h.admitRecipients(owner, upload.Recipients); err != nil {
			return nil, err
		}
		return h.options.Outbox.Upload(request.Context(), owner, id, upload)
	})
}

func (h *Handler) patchAnnouncement(request *http.Request, owner address.Address) (any, error) {
	return serveUpload(request, h.options.Gate, func(id api.ID, amendment api.Amendment) (any, error) {
		if amendment.Recipients != nil {
			if err := h.admitRecipients(owner, *amendment.Recipients); err != nil {
				return nil, err
			}
		}
		return h.options.Outbox.Amend(request.Context(), owner, id, amendment)
	})
}

// serveUpload reads a request that can carry chunks. It decodes it and calls
// commit once gate has admitted it.
func serveUpload[Body any](request *http.Request, gate *admission.Gate, commit func(api.ID, Body) (any, error)) (any, error) {
	id, err := parseID(request)
	if err != nil {
		return nil, err
	}
	data, err := readBody(request, api.MaxBodySize)
	if err != nil {
		return nil, err
	}
	release, err := gate.AdmitUpload(request.Context(), len(data))
	if err != nil {
		return nil, err
	}
	defer release()
	body, err := parseBody[Body](data)
	if err != nil {
		return nil, err
	}
	return commit(id, body)
}

func (h *Handler) admitRecipients(owner address.Address, recipients api.Recipients) error {
	recipientCount := 0
	for _, chunk := range recipients.Chunks {
		recipientCount += len(chunk.Recipients)
	}
	return h.options.Gate.AdmitRecipients(owner, recipientCount)
}

func (h *Handler) deleteAnnouncement(request *http.Request, owner address.Address) (any, error) {
	id, err := parseID(request)
	if err != nil {
		return nil, err
	}
	maxVersion, err := parseVersion(request, api.QueryMaxVersion)
	if err != nil {
		return nil, err
	}
	return h.options.Outbox.Cancel(request.Context(), owner, id, maxVersion)
}

func (h *Handler) getAnnouncement(request *http.Request, owner address.Address) (any, error) {
	id, err := parseID(request)
	if err != nil {
		return nil, err
	}
	return h.options.Outbox.GetStatus(request.Context(), owner, id, api.Detail(request.URL.Query().Get(api.QueryDetail)))
}

func parseID(request *http.Request) (api.ID, error) {
	id, err := api.ParseID(request.PathValue("id"))
	if err != nil {
		return "", api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	return id, nil
}

func decodeIDAndBody[Body any](request *http.Request, limit int64) (id api.ID, body Body, err error) {
	if id, err = parseID(request); err == nil {
		body, err = decodeBody[Body](request, limit)
	}
	return id, body, err
}

func parseVersion(request *http.Request, parameter string) (uint32, error) {
	text := request.URL.Query().Get(parameter)
	version, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, api.Errorf(api.CodeInvalidRequest, "query parameter %s is %.40q, expected a 32-bit number", parameter, text)
	}
	return uint32(version), nil
}
