package httpd

import (
	"errors"
	"net/http"
	"strconv"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

const (
	// maxFetchedUploadSize fits api.MaxFetchedPageIDs in base64, over all weeks.
	maxFetchedUploadSize = 192 << 10
	// fetchedIDsPerWorkUnit sets what a page is charged.
	fetchedIDsPerWorkUnit = 256
)

// FetchedIDsAPI lets a device carry the fetched index of one of its mailboxes to another.
type FetchedIDsAPI struct {
	Store     *store.Store
	Mailboxes *mailbox.Service
	Gate      *admission.Gate
}

// ListRoutes returns the endpoints.
func (h FetchedIDsAPI) ListRoutes() []Route {
	return []Route{
		{Pattern: "GET " + api.PathFetchedIDs, Access: AccessAny, Serve: h.getFetchedIDs},
		{Pattern: "PUT " + api.PathFetchedIDs, Access: AccessActive, Serve: h.putFetchedIDs},
	}
}

func (h FetchedIDsAPI) getFetchedIDs(request *http.Request, owner address.Address) (any, error) {
	ctx, query, maxAge := request.Context(), request.URL.Query(), api.FetchedIndexWeeks
	if text := query.Get(api.QueryMaxAge); text != "" {
		parsed, err := strconv.ParseUint(text, 10, 16)
		if err != nil {
			return nil, api.Errorf(api.CodeInvalidRequest, "query parameter %s is %.40q, expected a number of weeks", api.QueryMaxAge, text)
		}
		maxAge = min(maxAge, int(parsed))
	}
	var page api.FetchedPage
	// What a deposed leader has is true too, and the page's UID says how far it reaches.
	err := h.Store.ViewLocal(ctx, func(reader store.Reader) (err error) {
		page, err = h.Mailboxes.ReadFetchedPage(reader, owner, maxAge, query.Get(api.QueryCursor))
		return err
	})
	h.throttle(request, page.Weeks)
	return page, err
}

func (h FetchedIDsAPI) putFetchedIDs(request *http.Request, owner address.Address) (any, error) {
	upload, err := decodeBody[api.FetchedUpload](request, maxFetchedUploadSize)
	if err != nil {
		return nil, err
	}
	if err := api.ValidateFetchedWeeks(upload.Weeks); err != nil {
		return nil, api.Errorf(api.CodeInvalidRequest, "%v", err)
	}
	h.throttle(request, upload.Weeks)
	err = h.Store.Update(request.Context(), func(tx *store.Tx) error { return h.Mailboxes.AddFetchedIDs(tx, owner, upload.Weeks) })
	if errors.Is(err, mailbox.ErrIndexFull) {
		return nil, api.Errorf(api.CodeTooLarge, "%v", err)
	}
	return api.FetchedReceipt{Position: h.Store.GetPosition()}, err
}

func (h FetchedIDsAPI) throttle(request *http.Request, weeks []api.FetchedWeek) {
	idCount := 0
	for _, week := range weeks {
		idCount += len(week.IDs)
	}
	h.Gate.Throttle(request.Context(), idCount/fetchedIDsPerWorkUnit)
}
