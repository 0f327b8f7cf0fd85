package website

import (
	_ "embed"
	"encoding/base64"
	"errors"
	"html/template"
	"net/http"
	"sync"
	"time"

	"github.com/skip2/go-qrcode"

	"example.org/vostok/internal/relay/httpd"
	"example.org/vostok/internal/relay/movelink"
)

//go:embed move.html
var moveText string

// moveData has no Notice for an invalid token. Its URLs are trusted because the
// relay builds them from parsed domains and escaped values.
type moveData struct {
	movelink.Offer
	Domain                   string
	Drain                    time.Duration
	IsPastDate               bool
	Links                    []successorLink
	QRCode, SubscriptionLink template.URL
}

type successorLink struct {
	Domain string
	URL    template.URL
}

func handleMoveLinks(mux *http.ServeMux, options Options) {
	getPage := sync.OnceValue(func() *template.Template { return ParsePage(moveText) })
	mux.HandleFunc("GET "+movelink.PagePath+"{token...}", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "no-store")
		data := moveData{Domain: options.Domain, Drain: options.Drain}
		var err error
		if data.Offer, err = options.GetMoveOffer(request.Context(), request.PathValue("token")); errors.Is(err, movelink.ErrInvalidToken) {
			WritePage(notFoundWriter{writer}, options.Logger, getPage(), data)
			return
		} else if err != nil {
			http.Error(writer, "temporary failure; try again later", http.StatusServiceUnavailable)
			return
		}
		for _, domain := range data.Successors {
			data.Links = append(data.Links, successorLink{domain, template.URL(httpd.FormatMoveLink(domain, data.Token))})
		}
		if len(data.Links) > 0 {
			image, _ := qrcode.Encode(string(data.Links[0].URL), qrcode.Medium, qrCodePixels) // The longest link fits.
			data.QRCode = template.URL("data:image/png;base64," + base64.StdEncoding.EncodeToString(image))
		}
		subscriptionLink, _ := options.GetSubscriptionLink(request.Context()) // The rest of the page is still of use.
		data.SubscriptionLink, data.IsPastDate = template.URL(subscriptionLink), options.Clock.Now().After(data.Notice.Date)
		WritePage(writer, options.Logger, getPage(), data)
	})
}

// notFoundWriter sends the status 404 with the one Write of WritePage.
type notFoundWriter struct{ http.ResponseWriter }

func (w notFoundWriter) Write(content []byte) (int, error) {
	w.WriteHeader(http.StatusNotFound)
	return w.ResponseWriter.Write(content)
}
