package relay

import (
	"bufio"
	"context"
	"crypto/hmac"
	"crypto/sha1" //nolint:gosec // The TURN credential scheme prescribes HMAC-SHA1.
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"time"

	"example.org/vostok/internal/relay/push"
	"example.org/vostok/internal/relay/smtpd"
	"example.org/vostok/internal/textfile"
)

const (
	defaultNotifierURL = "https://notifications.delta.chat/notify"
	// Delta Chat asks for new TURN credentials 12 hours before they expire.
	turnCredentialLifetime = 5 * day
	turnSocketTimeout      = 5 * time.Second
	maxTURNCredentialBytes = 1 << 10
)

// AppsConfig holds what Delta Chat gets from a relay beside mail.
type AppsConfig struct {
	NotifierURL    string `toml:"notifier_url" comment:"Where the relay posts the encrypted token of a phone that has new chat, or '' for no push notifications."`
	AdminContact   string `toml:"admin_contact" comment:"A URL that apps show as the way to reach you, such as 'mailto:you@example.org'."`
	Comment        string `toml:"comment" comment:"A line that apps show about this relay."`
	TURNServer     string `toml:"turn_server" comment:"host:port of a TURN server for calls. It needs one of the next two options."`
	TURNSecretFile string `toml:"turn_secret_file" comment:"File with the static-auth-secret of coturn."`
	TURNSocket     string `toml:"turn_socket" comment:"Unix socket on which chatmail-turn issues credentials."`
	IrohRelay      string `toml:"iroh_relay" comment:"URL of an iroh relay, for realtime mini-apps."`
	IrohBackend    string `toml:"iroh_backend" comment:"Instead, host:port of an iroh relay without TLS, which this relay then serves on its HTTPS port."`
}

func (a AppsConfig) validate() error {
	var errs []error
	for option, value := range map[string]string{"notifier_url": a.NotifierURL, "iroh_relay": a.IrohRelay} {
		if parsed, err := url.Parse(value); value != "" && (err != nil || parsed.Host == "" || parsed.Scheme != "https" && parsed.Scheme != "http") {
			errs = append(errs, fmt.Errorf("apps.%s is %q, expected an HTTP or HTTPS URL", option, value))
		}
	}
	if a.IrohBackend != "" {
		errs = append(errs, checkListenAddress("apps.iroh_backend", a.IrohBackend))
	}
	if a.TURNServer != "" {
		errs = append(errs, checkListenAddress("apps.turn_server", a.TURNServer))
		if (a.TURNSecretFile == "") == (a.TURNSocket == "") {
			errs = append(errs, errors.New("apps.turn_server needs exactly one of apps.turn_secret_file and apps.turn_socket"))
		}
	}
	return errors.Join(errs...)
}

// buildPushService returns nil if there is no notifier. A relay on a local network
// never calls the public one.
func (s *Server) buildPushService(set *services) *push.Service {
	notifierURL := s.config.Apps.NotifierURL
	if notifierURL == "" || notifierURL == defaultNotifierURL && s.options.Network.IsLocal() {
		return nil
	}
	service := push.New(push.Options{
		Store: s.store, Accounts: set.accounts, Clock: s.options.Clock, ExpiryClock: set.expiryClock, Logger: s.options.Logger,
		NotifierURL: notifierURL, Transport: &http.Transport{MaxIdleConnsPerHost: 16, IdleConnTimeout: 5 * time.Minute},
	})
	set.mailboxes.OnChat(service.HandleChat)
	return service
}

// buildServerMetadata returns the settings that Delta Chat reads with GETMETADATA.
func (s *Server) buildServerMetadata() map[string]func(context.Context) string {
	apps := s.config.Apps
	if apps.IrohRelay == "" && apps.IrohBackend != "" {
		apps.IrohRelay = "https://" + s.config.Domain
	}
	metadata := map[string]func(context.Context) string{"/shared/vendor/deltachat/turn": s.formatTURNMetadata}
	for name, value := range map[string]string{
		"/shared/admin": apps.AdminContact, "/shared/comment": apps.Comment, "/shared/vendor/deltachat/irohrelay": apps.IrohRelay,
		"/shared/vendor/deltachat/maxsmtprecipients": strconv.Itoa(smtpd.MaxRecipients),
	} {
		metadata[name] = func(context.Context) string { return value }
	}
	return metadata
}

// formatTURNMetadata returns "host:port:expiry:password", or "" to make the app use
// its fallback.
func (s *Server) formatTURNMetadata(ctx context.Context) string {
	if s.config.Apps.TURNServer == "" {
		return ""
	}
	credentials, err := s.issueTURNCredentials(ctx)
	if err != nil {
		s.options.Logger.Warn("cannot issue TURN credentials", "error", err)
		return ""
	}
	return s.config.Apps.TURNServer + ":" + credentials
}

func (s *Server) issueTURNCredentials(ctx context.Context) (string, error) {
	if s.config.Apps.TURNSecretFile != "" { // draft-uberti-behave-turn-rest-00, section 2.2
		secret, err := textfile.Read(s.config.resolvePath(s.config.Apps.TURNSecretFile))
		userName := strconv.FormatInt(s.options.Clock.Now().Add(turnCredentialLifetime).Unix(), 10)
		mac := hmac.New(sha1.New, []byte(strings.TrimSpace(string(secret))))
		mac.Write([]byte(userName))
		return userName + ":" + base64.StdEncoding.EncodeToString(mac.Sum(nil)), err
	}
	dialer := net.Dialer{Timeout: turnSocketTimeout}
	socket, err := dialer.DialContext(ctx, "unix", s.config.resolvePath(s.config.Apps.TURNSocket))
	if err != nil {
		return "", err
	}
	defer socket.Close()
	if err := socket.SetDeadline(time.Now().Add(turnSocketTimeout)); err != nil {
		return "", err
	}
	line, err := bufio.NewReader(io.LimitReader(socket, maxTURNCredentialBytes)).ReadString('\n')
	if line = strings.TrimSpace(line); line != "" && errors.Is(err, io.EOF) {
		err = nil
	}
	return line, err
}

// addIrohRoutes passes on the paths of an iroh relay, as a stock relay's web server does.
func (s *Server) addIrohRoutes(mux *http.ServeMux) {
	if s.config.Apps.IrohBackend == "" {
		return
	}
	backend := &url.URL{Scheme: "http", Host: s.config.Apps.IrohBackend}
	proxy := &httputil.ReverseProxy{
		Rewrite:   func(request *httputil.ProxyRequest) { request.SetURL(backend) },
		Transport: &http.Transport{DisableKeepAlives: true, ResponseHeaderTimeout: time.Minute},
		ErrorLog:  slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	}
	for _, path := range []string{"/relay", "/relay/probe", "/ping", "/generate_204"} {
		mux.Handle("GET "+path, proxy)
	}
}
