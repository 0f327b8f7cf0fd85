package stock

import (
	"bytes"
	"context"
	"crypto/tls"
	"embed"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"text/template"
	"time"

	"github.com/emersion/go-smtp"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/testnet"
)

const (
	postfixProgram  = "/usr/sbin/postfix"
	masterProgram   = "/usr/lib/postfix/sbin/master"
	dovecotProgram  = "/usr/sbin/dovecot"
	opendkimProgram = "/usr/sbin/opendkim"
	nginxProgram    = "/usr/sbin/nginx"
	dkimSelector    = "opendkim"
)

//go:embed config
var configTemplates embed.FS

// CheckRequirements returns an error that says why Start cannot work here, or nil.
func CheckRequirements() error {
	for _, program := range []string{postfixProgram, masterProgram, dovecotProgram, "/usr/lib/dovecot/imap", "/usr/lib/dovecot/lmtp", opendkimProgram,
		nginxProgram, "/usr/lib/nginx/modules/ngx_stream_module.so"} {
		if _, err := os.Stat(program); err != nil {
			return fmt.Errorf("%s is not installed: run .ci/install-mail-servers", program)
		}
	}
	if os.Geteuid() != 0 {
		return errors.New("only root can start Postfix")
	}
	return nil
}

// Options define a relay.
type Options struct {
	Domain    string
	Authority *testnet.Authority
	// Peers are the relays that it can send to, and TXTRecords their DKIM keys.
	Peers      []network.Node
	TXTRecords map[string]string
	// ExtraDomains are further domains whose mail it stores.
	ExtraDomains []string
	// IsReceiverOnly makes it accept mail without TLS and DKIM, and store it
	// without logging and caching.
	IsReceiverOnly bool
	// IsUnfiltered leaves out the rate limit and the encryption check of submission.
	IsUnfiltered bool
	// HasNginx makes the HTTPS port serve IMAP and submission too.
	HasNginx bool
	// SignatureSeconds is the validity of its DKIM signatures. 0 means no expiry.
	SignatureSeconds int
	// MaxLifetime, unless 0, ends Postfix even if Close is never called. The other
	// servers end with this process; Postfix loses that setting when it changes
	// its user ID.
	MaxLifetime time.Duration
}

// Relay is a running set of servers.
type Relay struct {
	// Node has the relay's ports.
	Node network.Node
	// DKIMName and DKIMRecord are the TXT record of its signing key.
	DKIMName, DKIMRecord string

	directory string
	processes []*process
	web       *http.Server
	filter    *smtp.Server
}

// templateData is the input of the files in config.
type templateData struct {
	Options
	Node                                          network.Node
	Directory                                     string
	Selector                                      string
	MilterPort, FilterPort, ReinjectPort, WebPort int
}

// Start returns once all servers listen. They keep their files in a new
// directory under os.TempDir, which other users must be able to enter. The
// caller must call Close.
func Start(ctx context.Context, options Options) (*Relay, error) {
	if err := CheckRequirements(); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp("", "stock")
	if err != nil {
		return nil, err
	}
	relay := &Relay{Node: network.Node{Domain: options.Domain, Host: loopbackHost}, directory: directory}
	if err := relay.startServers(ctx, options); err != nil {
		err = fmt.Errorf("start stock relay: %w\n%s", err, relay.ReadLogs())
		return nil, errors.Join(err, relay.Close())
	}
	return relay, nil
}

func (r *Relay) startServers(ctx context.Context, options Options) (err error) {
	data := templateData{Options: options, Directory: r.directory, Selector: dkimSelector}
	for _, port := range []*int{&r.Node.SMTPPort, &r.Node.SubmissionPort, &r.Node.IMAPPort, &data.MilterPort, &data.ReinjectPort} {
		if *port, err = testnet.ReservePort(); err != nil {
			return err
		}
	}
	if data.FilterPort, err = r.serveFilter(data.ReinjectPort); err != nil {
		return err
	}
	if err := r.writeKeys(options); err != nil {
		return err
	}
	if data.WebPort, err = r.serveWeb(); err != nil {
		return err
	}
	if r.Node.HTTPSPort = data.WebPort; options.HasNginx {
		if r.Node.HTTPSPort, err = testnet.ReservePort(); err != nil {
			return err
		}
	}
	data.Node = r.Node
	if err := r.writeConfiguration(data); err != nil {
		return err
	}
	// The check creates the queue directories with the right owners.
	configDirectory := r.resolvePath("config")
	if output, err := exec.CommandContext(ctx, postfixProgram, "-c", configDirectory, "check").CombinedOutput(); err != nil {
		return fmt.Errorf("postfix check: %w: %s", err, output)
	}
	master := []string{masterProgram, "-c", configDirectory}
	if options.MaxLifetime > 0 {
		master = append(master, "-e", strconv.Itoa(int(options.MaxLifetime.Seconds())))
	}
	type serverCommand struct {
		port    int
		command []string
	}
	servers := []serverCommand{
		{data.MilterPort, []string{opendkimProgram, "-f", "-x", r.resolvePath("config/opendkim.conf")}},
		{r.Node.IMAPPort, []string{dovecotProgram, "-F", "-c", r.resolvePath("config/dovecot.conf")}},
		{r.Node.SMTPPort, master},
	}
	if options.HasNginx {
		servers = append(servers, serverCommand{r.Node.HTTPSPort, []string{nginxProgram, "-e", "stderr", "-c", r.resolvePath("config/nginx.conf")}})
	}
	for _, server := range servers {
		started, err := startProcess(server.command, r.resolvePath("output.log"))
		if err != nil {
			return err
		}
		r.processes = append(r.processes, started)
		if err := started.waitUntilListening(ctx, server.port); err != nil {
			return err
		}
	}
	return nil
}

func (r *Relay) resolvePath(name string) string { return filepath.Join(r.directory, name) }

func (r *Relay) writeKeys(options Options) error {
	certificatePEM, keyPEM, err := options.Authority.Issue(options.Domain)
	if err != nil {
		return err
	}
	dkimPEM, err := mailauth.GenerateKey()
	if err != nil {
		return err
	}
	signer, err := mailauth.NewSigner(options.Domain, dkimSelector, dkimPEM)
	if err != nil {
		return err
	}
	r.DKIMName, r.DKIMRecord = signer.GetRecord()
	var records []byte
	for name, value := range options.TXTRecords {
		records = fmt.Appendf(records, "%s %s\n", name, value)
	}
	for name, content := range map[string][]byte{"certificate.pem": certificatePEM, "key.pem": keyPEM, "dkim.pem": dkimPEM, "dkim-records": records} {
		err = errors.Join(err, os.WriteFile(r.resolvePath(name), content, 0o600))
	}
	return err
}

func (r *Relay) writeConfiguration(data templateData) error {
	templates, err := template.ParseFS(configTemplates, "config/*")
	if err != nil {
		return err
	}
	err = os.Chmod(r.directory, 0o755)
	for name, mode := range map[string]os.FileMode{"config": 0o755, "queue": 0o755, "mail": 0o777 | os.ModeSticky} {
		err = errors.Join(err, os.Mkdir(r.resolvePath(name), 0o700), os.Chmod(r.resolvePath(name), mode))
	}
	// Postfix waits until its configuration files are a few seconds old.
	past := time.Now().Add(-time.Minute)
	for _, file := range templates.Templates() {
		var content bytes.Buffer
		path := r.resolvePath("config/" + file.Name())
		err = errors.Join(err, file.Execute(&content, data), os.WriteFile(path, content.Bytes(), 0o644), os.Chtimes(path, past, past))
	}
	return err
}

// serveWeb answers every HTTPS request with status 404.
func (r *Relay) serveWeb() (port int, err error) {
	certificate, err := tls.LoadX509KeyPair(r.resolvePath("certificate.pem"), r.resolvePath("key.pem"))
	if err != nil {
		return 0, err
	}
	listener, err := tls.Listen("tcp", formatLoopback(0), &tls.Config{Certificates: []tls.Certificate{certificate}})
	if err != nil {
		return 0, err
	}
	r.web = &http.Server{Handler: http.NotFoundHandler(), ErrorLog: log.New(io.Discard, "", 0)}
	go r.web.Serve(listener) //nolint:errcheck // It ends with ErrServerClosed.
	return listener.Addr().(*net.TCPAddr).Port, nil
}

// Stop ends all servers, and keeps their files.
func (r *Relay) Stop() (err error) {
	if r.web != nil {
		err = r.web.Close()
	}
	if r.filter != nil {
		err = errors.Join(err, r.filter.Close())
	}
	for _, running := range r.processes {
		err = errors.Join(err, running.killGroup())
	}
	r.web, r.filter, r.processes = nil, nil, nil
	return err
}

// Close ends all servers and deletes their files.
func (r *Relay) Close() error {
	return errors.Join(r.Stop(), os.RemoveAll(r.directory))
}

// ReadLogs returns what the servers have logged.
func (r *Relay) ReadLogs() string {
	var logs []byte
	for _, name := range []string{"output.log", "postfix.log", "dovecot.log"} {
		content, _ := os.ReadFile(r.resolvePath(name)) // A server that never started has no log.
		logs = append(logs, content...)
	}
	return string(logs)
}

// ListMailFiles returns the path of each message in a mailbox.
func (r *Relay) ListMailFiles(mailbox address.Address) (paths []string, err error) {
	// A message only moves from new to cur, so this order misses none.
	for _, name := range []string{"new", "cur"} {
		directory := filepath.Join(r.directory, "mail", mailbox.String(), name)
		entries, err := os.ReadDir(directory)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		for _, entry := range entries {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, nil
}

// IsQueueEmpty reports whether Postfix has no message left to deliver, other than
// mail that names one of ignoredAddresses.
func (r *Relay) IsQueueEmpty(ignoredAddresses ...address.Address) (bool, error) {
	isPending := func(path string) bool {
		content, _ := os.ReadFile(path) // A file that has just moved counts as pending.
		return !slices.ContainsFunc(ignoredAddresses, func(ignored address.Address) bool { return bytes.Contains(content, []byte(ignored)) })
	}
	// The order is that in which a message moves.
	for _, pattern := range []string{"incoming/*", "active/*", "deferred/*/*"} {
		if paths, err := filepath.Glob(r.resolvePath("queue/" + pattern)); err != nil || slices.ContainsFunc(paths, isPending) {
			return false, err
		}
	}
	return true, nil
}

// MeasureCPUTime returns the user and system time of all servers so far,
// including their processes that have exited.
func (r *Relay) MeasureCPUTime() (total time.Duration, err error) {
	for _, running := range r.processes {
		used, err := measureSessionCPUTime(running.command.Process.Pid)
		if err != nil {
			return 0, err
		}
		total += used
	}
	return total, nil
}
