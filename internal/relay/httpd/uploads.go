package httpd

import (
	"context"
	"net/http"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/holder"
	"example.org/vostok/internal/relay/records"
	"example.org/vostok/internal/relay/store"
	"example.org/vostok/internal/slicepool"
)

// UploadAPI serves api.PathUploads.
type UploadAPI struct {
	Accounts *account.Service
	Holder   *holder.Service
	Records  *records.Service
	Gate     *admission.Gate
}

// ListRoutes returns the endpoints.
func (h UploadAPI) ListRoutes() []Route {
	return []Route{
		{"PUT " + api.PathUploads, AccessActive, h.putUpload},
		{"GET " + api.PathUploads, AccessAny, h.listUploads},
	}
}

func (h UploadAPI) putUpload(request *http.Request, owner address.Address) (any, error) {
	var stored api.Upload
	list, err := serveUpload(request, h.Gate, func(upload api.Upload) (any, error) {
		if err := h.Gate.AdmitRecipients(request.Context(), owner, upload.CountRecipients()); err != nil {
			return nil, err
		}
		if err := h.Records.AdmitUpload(request.Context(), owner, upload); err != nil {
			return nil, err
		}
		stored = upload
		stored.Groups = nil
		return h.storeUpload(request.Context(), owner, upload)
	})
	if err == nil {
		// A slow record relay must not keep other uploads waiting for the gate.
		h.Holder.Publish(request.Context(), owner, stored)
	}
	return list, err
}

func (h UploadAPI) storeUpload(ctx context.Context, owner address.Address, upload api.Upload) (list api.UploadList, _ error) {
	if upload.RecordWrite == nil {
		return h.Holder.PutWith(ctx, owner, upload, h.Accounts.UpdateForMove)
	}
	result, err := h.Records.WriteDuring(ctx, owner, *upload.RecordWrite, func(write func(*store.Tx) error) (err error) {
		list, err = h.Holder.PutWith(ctx, owner, upload, func(ctx context.Context, put func(*store.Tx) error) error {
			return h.Accounts.UpdateForMove(ctx, func(tx *store.Tx) error {
				if err := put(tx); err != nil {
					return err
				}
				return write(tx)
			})
		})
		return err
	})
	list.RecordResult = &result
	return list, err
}

func (h UploadAPI) listUploads(request *http.Request, owner address.Address) (any, error) {
	ctx, includesGroups := request.Context(), request.URL.Query().Has(api.QueryGroups)
	if includesGroups {
		byteCount, err := h.Holder.EstimateGroupBytes(ctx, owner)
		if err == nil {
			_, err = reserveCopies(ctx, byteCount)
		}
		if err != nil {
			return nil, err
		}
	}
	return h.Holder.List(ctx, owner, includesGroups)
}

var uploadBodyPool slicepool.Pool[byte]

// serveUpload reads an upload. It decodes it and calls commit once gate has admitted it. The
// Groups of the upload are valid only during that call.
func serveUpload(request *http.Request, gate *admission.Gate, commit func(api.Upload) (any, error)) (any, error) {
	data, err := readBody(request, api.MaxBodySize, uploadBodyPool.Get)
	if err != nil {
		return nil, err
	}
	defer uploadBodyPool.Put(data)
	release, err := gate.AdmitUpload(request.Context())
	if err != nil {
		return nil, err
	}
	defer release()
	upload, err := parseBodyInTurn[api.Upload](request.Context(), data)
	if err != nil {
		return nil, err
	}
	defer upload.RecycleGroups()
	return commit(upload)
}
