package relay

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/mailauth"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/textfile"
	"example.org/vostok/internal/timing"
)

// ConfigFileName is the name of the configuration file in a relay directory.
const ConfigFileName = "relay.toml"

// configVersion is the only format version of the configuration file.
const configVersion = 1

const day = 24 * time.Hour

// Config is the whole configuration of a relay. Relative file names in it are
// relative to Directory.
type Config struct {
	// Directory holds the configuration file, the keys and the store.
	Directory string `toml:"-"`

	Version int    `toml:"version" comment:"Format version of this file."`
	Domain  string `toml:"domain" comment:"Mail domain of the relay. It cannot change after the first start."`

	PartnerRelays []string `toml:"partner_relays" comment:"Relays of other operators that you trust with your users. New users get a second address on one, and devices move to one if this relay dies. Name at least two."`

	Listen     ListenConfig     `toml:"listen" comment:"Listen addresses, as host:port. An empty host means all interfaces."`
	Monitoring MonitoringConfig `toml:"monitoring"`
	TLS        TLSConfig        `toml:"tls"`
	DKIM       DKIMConfig       `toml:"dkim"`
	Outbound   OutboundConfig   `toml:"outbound"`
	Limits     LimitsConfig     `toml:"limits"`
	Apps       AppsConfig       `toml:"apps" comment:"What Delta Chat gets from this relay beside mail."`
	Outbox     OutboxConfig     `toml:"outbox,omitempty"`
	Federation FederationConfig `toml:"federation" comment:"Mail to and from other relays."`
	Retention  RetentionConfig  `toml:"retention"`
	Records    RecordsConfig    `toml:"records" comment:"Signed records, by which devices and contacts find a user whose relay has died."`
}

// ListenConfig holds the listen address of each public service.
type ListenConfig struct {
	SMTP               string `toml:"smtp" comment:"Mail from other relays, with STARTTLS."`
	Submission         string `toml:"submission" comment:"Mail from users, with implicit TLS."`
	SubmissionSTARTTLS string `toml:"submission_starttls" comment:"The same with STARTTLS, or 'off'. Empty means port 587 if submission is on port 465."`
	IMAP               string `toml:"imap" comment:"IMAP, with implicit TLS."`
	HTTPS              string `toml:"https" comment:"The HTTPS API."`
	Cluster            string `toml:"cluster" comment:"The other nodes of a three-node relay. Empty means the address by which they know this node."`
}

func (l ListenConfig) getAddress(service network.Service) string {
	return [...]string{network.SMTP: l.SMTP, network.Submission: l.Submission, network.IMAP: l.IMAP, network.HTTPS: l.HTTPS}[service]
}

// MonitoringConfig configures the private HTTP server.
type MonitoringConfig struct {
	Listen string `toml:"listen" comment:"host:port of the dashboard, /metrics and /health, or '' for none. They have no login, so keep it private."`
}

// DKIMConfig names the key that signs outgoing mail.
type DKIMConfig struct {
	Selector string `toml:"selector" comment:"The public key is published at <selector>._domainkey.<domain>."`
	KeyFile  string `toml:"key_file" comment:"PEM private key that signs outgoing mail."`
}

// OutboundConfig restricts the connections that the relay opens.
type OutboundConfig struct {
	PrivateNetworks []netip.Prefix `toml:"private_networks" comment:"Private ranges that the relay may connect to, such as ['10.1.0.0/16']. It connects to no others."`
}

// OutboxConfig has no effect. The configuration files of earlier releases contain it.
type OutboxConfig struct {
	RestartGrace Duration `toml:"restart_grace,omitempty"`
}

// FederationConfig trades the latency of updates for CPU time.
type FederationConfig struct {
	BatchDelay Duration `toml:"batch_delay" comment:"How long an update may wait to share a request with others. Chat never waits."`
	UseP256    bool     `toml:"use_p256" comment:"Whether links to other relays use P-256 instead of the post-quantum SecP256r1MLKEM768. That saves 0.4 ms of CPU for each link, but a quantum computer could read recorded addresses."`
}

// RetentionConfig says how long the relay keeps data.
type RetentionConfig struct {
	Drain       Duration `toml:"drain" comment:"How long a removed address accepts and forwards mail."`
	Chat        Duration `toml:"chat" comment:"How long chat is kept for an account that logs in regularly and has no linked device."`
	Max         Duration `toml:"max" comment:"How long any message is kept for an account that has no linked device."`
	IdleDevice  Duration `toml:"idle_device" comment:"How long a silent linked device keeps mail from being deleted."`
	IdleAccount Duration `toml:"idle_account" comment:"The time without a login after which an account is deleted."`
}

// RecordsConfig configures the store of signed records.
type RecordsConfig struct {
	SuggestedRelays []string `toml:"suggested_relays" comment:"Vostok relays of other operators, on which your users keep their records. With public_list, one is enough."`
	UsesPublicList  bool     `toml:"public_list" comment:"Learn further record relays from those, and offer this relay's record store to their users."`
	QuotaBytes      int64    `toml:"quota_bytes" comment:"How much the users of one other operator can store here."`
}

// Duration is a time.Duration that TOML holds as text: a whole number of days
// such as "30d", or anything that time.ParseDuration accepts.
type Duration time.Duration

func (d Duration) String() string {
	if duration := time.Duration(d); duration <= 0 || duration%day != 0 {
		return duration.String()
	}
	return fmt.Sprintf("%dd", time.Duration(d)/day)
}

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	if dayText, hasDays := strings.CutSuffix(string(text), "d"); hasDays {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(dayText, 10, 16)
		parsed = time.Duration(dayCount) * day
	}
	if err != nil {
		return fmt.Errorf(`%q is not a duration such as "90s", "12h" or "30d"`, text)
	}
	*d = Duration(parsed)
	return nil
}

// NewConfig returns the default configuration for a domain.
func NewConfig(directory, domain string) Config {
	defaults := mailbox.DefaultLimits()
	return Config{
		Directory:  directory,
		Version:    configVersion,
		Domain:     domain,
		Listen:     ListenConfig{SMTP: ":25", Submission: ":465", IMAP: ":993", HTTPS: ":443"},
		TLS:        TLSConfig{CertificateFile: "tls.crt", KeyFile: "tls.key"},
		DKIM:       DKIMConfig{Selector: mailauth.DefaultSelector, KeyFile: "dkim.key"},
		Limits:     newLimitsConfig(),
		Apps:       AppsConfig{NotifierURL: defaultNotifierURL},
		Outbound:   OutboundConfig{PrivateNetworks: []netip.Prefix{}},
		Records:    RecordsConfig{UsesPublicList: true, QuotaBytes: 2 << 30},
		Federation: FederationConfig{BatchDelay: Duration(3500 * time.Millisecond)},
		Retention: RetentionConfig{
			Drain:       Duration(timing.DrainDuration),
			Chat:        Duration(defaults.ChatRetention),
			Max:         Duration(defaults.MaxRetention),
			IdleDevice:  Duration(defaults.DeviceIdleLimit),
			IdleAccount: Duration(defaults.AccountIdleLimit),
		},
	}
}

// LoadConfig reads and validates the configuration file in directory. Options
// that the file omits have their defaults.
func LoadConfig(directory string) (Config, error) {
	path := filepath.Join(directory, ConfigFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return Config{}, fmt.Errorf("%s does not exist; create it with `vostok relay init`", path)
	}
	if err != nil {
		return Config{}, err
	}
	config, err := parseConfig(directory, content)
	if err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

func parseConfig(directory string, content []byte) (Config, error) {
	config := NewConfig(directory, "")
	content = textfile.Decode(content)
	if err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(&config); err != nil {
		return Config{}, describeTOMLError(err)
	}
	return config, config.validate()
}

// describeTOMLError adds the line number, which go-toml's messages omit.
func describeTOMLError(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok && len(unknown.Errors) > 0 {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown option %s", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := syntax.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// validate checks every option and normalizes the domain.
func (c *Config) validate() error {
	if c.Version != configVersion {
		return fmt.Errorf("version is %d, but this program reads version %d", c.Version, configVersion)
	}
	domain, err := address.ParseRelay(c.Domain)
	if err != nil {
		return fmt.Errorf("domain: %w", err)
	}
	// Earlier releases accepted an IPv4 address without brackets, and their accounts have that domain.
	if address.BracketIP(c.Domain) == c.Domain {
		c.Domain = domain
	}
	if c.PartnerRelays, err = parsePartners(c.Domain, c.PartnerRelays); err != nil {
		return fmt.Errorf("partner_relays: %w", err)
	}
	if c.Records.SuggestedRelays, err = parseRelays(c.Records.SuggestedRelays); err != nil {
		return fmt.Errorf("records.suggested_relays: %w", err)
	}
	if c.Monitoring.Listen != "" {
		if err := checkListenAddress("monitoring.listen", c.Monitoring.Listen); err != nil {
			return err
		}
	}
	return errors.Join(
		c.Limits.validate(),
		c.Apps.validate(),
		checkPositive("records.quota_bytes", c.Records.QuotaBytes),
		checkListenAddress("listen.smtp", c.Listen.SMTP),
		checkListenAddress("listen.submission", c.Listen.Submission),
		checkListenAddress("listen.imap", c.Listen.IMAP),
		checkListenAddress("listen.https", c.Listen.HTTPS),
		c.TLS.validate(),
		checkSelector(c.DKIM.Selector),
		checkNotEmpty("dkim.key_file", c.DKIM.KeyFile),
		checkDuration("federation.batch_delay", c.Federation.BatchDelay),
		checkDuration("retention.drain", c.Retention.Drain),
		checkDuration("retention.chat", c.Retention.Chat),
		checkDuration("retention.max", c.Retention.Max),
		checkDuration("retention.idle_device", c.Retention.IdleDevice),
		checkDuration("retention.idle_account", c.Retention.IdleAccount),
	)
}

// parseRelays returns the distinct domains of relays as a user typed them.
func parseRelays(relays []string) (domains []string, err error) {
	for _, text := range relays {
		domain, err := address.ParseRelay(text)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(domains, domain) {
			domains = append(domains, domain)
		}
	}
	return domains, nil
}

func checkListenAddress(option, value string) error {
	_, port, err := net.SplitHostPort(value)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if err != nil {
		return fmt.Errorf("%s is %q, expected host:port: %w", option, value, err)
	}
	return nil
}

// checkDuration also catches a number without a unit, which go-toml reads as
// nanoseconds.
func checkDuration(option string, value Duration) error {
	const minDuration = Duration(100 * time.Millisecond)
	if value < minDuration {
		return fmt.Errorf(`%s is %v, expected at least %v, written as text such as "90s" or "30d"`, option, value, minDuration)
	}
	return nil
}

func checkSelector(selector string) error {
	if err := mailauth.CheckSelector(selector); err != nil {
		return fmt.Errorf("dkim.selector: %w", err)
	}
	return nil
}

func checkNotEmpty(option, value string) error {
	if value == "" {
		return fmt.Errorf("%s is empty", option)
	}
	return nil
}

func checkPositive[Number ~int | ~int64](option string, value Number) error {
	if value <= 0 {
		return fmt.Errorf("%s is %v, expected a value greater than 0", option, value)
	}
	return nil
}

// resolvePath returns the path of a file that the configuration names.
func (c *Config) resolvePath(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	path := filepath.Join(c.Directory, name)
	if copied := filepath.Join(c.Directory, formatCopiedName(name)); !filepath.IsLocal(name) && !isPresent(path) && isPresent(copied) {
		return copied
	}
	return path
}

func (r RetentionConfig) buildMailboxLimits(limits LimitsConfig) mailbox.Limits {
	return mailbox.Limits{
		ChatQuotaBytes:   limits.ChatQuotaBytes,
		UpdateQuotaBytes: limits.UpdateQuotaBytes,
		ChatRetention:    time.Duration(r.Chat),
		MaxRetention:     time.Duration(r.Max),
		DeviceIdleLimit:  time.Duration(r.IdleDevice),
		AccountIdleLimit: time.Duration(r.IdleAccount),
	}
}
