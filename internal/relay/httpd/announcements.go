package httpd

import (
	"context"
	"net/http"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/outbox"
)

// AnnouncementAPI serves api.PathAnnouncements.
type AnnouncementAPI struct {
	Outbox *outbox.Service
	Gate   *admission.Gate
}

// ListRoutes returns the endpoints.
func (h AnnouncementAPI) ListRoutes() []Route {
	return []Route{
		{"PUT " + api.PathAnnouncements + "{id}", AccessActive, h.putAnnouncement},
		{"PATCH " + api.PathAnnouncements + "{id}", AccessActive, h.patchAnnouncement},
		{"DELETE " + api.PathAnnouncements + "{id}", AccessAny, h.deleteAnnouncement},
		{"GET " + api.PathAnnouncements + "{id}", AccessAny, h.getAnnouncement},
	}
}

func (h AnnouncementAPI) putAnnouncement(request *http.Request, owner address.Address) (any, error) {
	return serveUpload(request, h.Gate, func(id api.ID, upload api.Announcement) (any, error) {
		if err := h.admitRecipients(request.Context(), owner, upload.Recipients); err != nil {
			return nil, err
		}
		return h.Outbox.Upload(request.Context(), owner, id, upload)
	})
}

func (h AnnouncementAPI) patchAnnouncement(request *http.Request, owner address.Address) (any, error) {
	return serveUpload(request, h.Gate, func(id api.ID, amendment api.Amendment) (any, error) {
		if amendment.Recipients != nil {
			if err := h.admitRecipients(request.Context(), owner, *amendment.Recipients); err != nil {
				return nil, err
			}
		}
		return h.Outbox.Amend(request.Context(), owner, id, amendment)
	})
}

// serveUpload is serveLargeBody for a path that ends with an identifier.
func serveUpload[Body any](request *http.Request, gate *admission.Gate, commit func(api.ID, Body) (any, error)) (any, error) {
	id, err := parseID(request)
	if err != nil {
		return nil, err
	}
	return serveLargeBody(request, gate, func(body Body) (any, error) { return commit(id, body) })
}

func (h AnnouncementAPI) admitRecipients(ctx context.Context, owner address.Address, recipients api.Recipients) error {
	recipientCount := 0
	for _, chunk := range recipients.Chunks {
		recipientCount += len(chunk.Recipients)
	}
	return h.Gate.AdmitRecipients(ctx, owner, recipientCount)
}

func (h AnnouncementAPI) deleteAnnouncement(request *http.Request, owner address.Address) (any, error) {
	id, err := parseID(request)
	if err != nil {
		return nil, err
	}
	maxVersion, err := parseVersion(request, api.QueryMaxVersion)
	if err != nil {
		return nil, err
	}
	return h.Outbox.Cancel(request.Context(), owner, id, maxVersion)
}

func (h AnnouncementAPI) getAnnouncement(request *http.Request, owner address.Address) (any, error) {
	id, err := parseID(request)
	if err != nil {
		return nil, err
	}
	return h.Outbox.GetStatus(request.Context(), owner, id, api.Detail(request.URL.Query().Get(api.QueryDetail)))
}
