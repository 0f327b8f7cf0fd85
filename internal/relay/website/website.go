// Package website serves a relay's pages: the landing page with its invitation,
// the page of a move link, and the autoconfiguration of mail clients.
package website

import (
	"bytes"
	"context"
	_ "embed"
	"encoding/xml"
	"html/template"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skip2/go-qrcode"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/relay/account"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/httpd"
	"example.org/vostok/internal/relay/movelink"
	"example.org/vostok/internal/relay/store"
)

const qrCodePixels = 480

var (
	//go:embed layout.html
	layoutText string
	//go:embed landing.html
	landingText string
)

// Options are the dependencies and settings of the handler. All are required.
type Options struct {
	Domain string
	Gate   *admission.Gate
	Store  *store.Store
	Clock  *clock.Clock
	Logger *slog.Logger
	// GetSubscriptionLink returns the invitation to the relay's notices.
	GetSubscriptionLink func(context.Context) (string, error)
	// GetMoveOffer is [movelink.Service.GetOffer].
	GetMoveOffer func(ctx context.Context, localToken string) (movelink.Offer, error)

	IMAPPort, SubmissionPort int
	// The limits that the landing page states.
	MessageBytes                                                int64
	GetMailboxBytes                                             func() int64
	Drain, IdleAccount, ChatRetention, MaxRetention, IdleDevice time.Duration
}

// formatPublicLink prefers the link with which the relay issues the credentials, since
// those stay their owner's after a restore. It needs a certificate from an authority.
// With the other form, Delta Chat makes up an address and a password.
func formatPublicLink(domain string) string {
	if strings.HasPrefix(domain, "_") || strings.HasPrefix(domain, "[") {
		return "dcaccount:" + domain
	}
	return httpd.FormatSignUpLink(domain, "")
}

// New returns the handler of all pages.
func New(options Options) http.Handler {
	link := formatPublicLink(options.Domain)
	getLandingPage := sync.OnceValue(func() *template.Template { return ParsePage(landingText) })
	getQRCode := sync.OnceValues(func() ([]byte, error) { return qrcode.Encode(link, qrcode.Medium, qrCodePixels) })

	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		capacity, err := options.Gate.GetCapacity(request.Context())
		if err != nil {
			http.Error(writer, "temporary failure; try again later", http.StatusServiceUnavailable)
			return
		}
		// Without the link, as on a full disk, the rest of the page is still of use.
		subscriptionLink, _ := options.GetSubscriptionLink(request.Context())
		data := landingData{
			Options: options, Link: template.URL(link), Shutdown: capacity.Shutdown.Notice, IsOpen: capacity.FreeAccounts > 0,
			NeedsInvitation:  capacity.SignUp == admission.SignUpByInvitation,
			SubscriptionLink: template.URL(subscriptionLink), Documents: listDocuments(request.Context(), options.Store),
		}
		if data.Shutdown != nil {
			data.TimeLeft = data.Shutdown.Date.Sub(options.Clock.Now())
			err = options.Store.ViewLocal(request.Context(), func(reader store.Reader) (err error) {
				data.IsClosed, err = account.IsMinimal(reader)
				return err
			})
		}
		if err != nil {
			writeContent(writer, options.Logger, "", nil, err)
			return
		}
		WritePage(writer, options.Logger, getLandingPage(), data)
	})
	mux.HandleFunc("GET /qr.png", func(writer http.ResponseWriter, _ *http.Request) {
		image, err := getQRCode()
		writeContent(writer, options.Logger, "image/png", image, err)
	})
	var subscriptionImage atomic.Pointer[[]byte]
	mux.HandleFunc("GET /notices.png", func(writer http.ResponseWriter, request *http.Request) {
		if subscriptionImage.Load() == nil {
			var image []byte
			subscriptionLink, err := options.GetSubscriptionLink(request.Context())
			if err == nil {
				image, err = qrcode.Encode(subscriptionLink, qrcode.Medium, qrCodePixels)
			}
			if err != nil {
				writeContent(writer, options.Logger, "", nil, err)
				return
			}
			subscriptionImage.Store(&image)
		}
		writeContent(writer, options.Logger, "image/png", *subscriptionImage.Load(), nil)
	})
	serveAutoconfig := func(writer http.ResponseWriter, _ *http.Request) {
		document, err := xml.MarshalIndent(buildClientConfig(options), "", "  ")
		writeContent(writer, options.Logger, "text/xml; charset=utf-8", append([]byte(xml.Header), document...), err)
	}
	mux.HandleFunc("GET /.well-known/autoconfig/mail/config-v1.1.xml", serveAutoconfig)
	handleDocuments(mux, options)
	handleMoveLinks(mux, options)
	return mux
}

type landingData struct {
	Options
	// The links are trusted because the relay builds them from its parsed domain.
	Link, SubscriptionLink template.URL
	Shutdown               *api.ShutdownNotice
	// TimeLeft is the time until the shutdown.
	TimeLeft                time.Duration
	IsOpen, NeedsInvitation bool
	// IsClosed is true for a minimal relay.
	IsClosed  bool
	Documents []document
}

// ParsePage combines the common layout with a template that defines "head" and
// "body". It panics if text, which is part of the program, is invalid.
func ParsePage(text string) *template.Template {
	return template.Must(template.Must(template.New("layout").Funcs(functions).Parse(layoutText)).Parse(text))
}

// WritePage renders a page from ParsePage. Pages run no script and load nothing
// from other hosts.
func WritePage(writer http.ResponseWriter, logger *slog.Logger, page *template.Template, data any) {
	var output bytes.Buffer
	err := page.Execute(&output, data)
	writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src 'self' data:; frame-ancestors 'none'")
	writer.Header().Set("Referrer-Policy", "no-referrer")
	writeContent(writer, logger, "text/html; charset=utf-8", output.Bytes(), err)
}

func writeContent(writer http.ResponseWriter, logger *slog.Logger, contentType string, content []byte, err error) {
	if err != nil {
		logger.Error("cannot render page", "error", err)
		http.Error(writer, "internal error", http.StatusInternalServerError)
		return
	}
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	_, _ = writer.Write(content) // It fails only if the client is gone.
}
