package relay

import (
	"context"
	"io"

	"example.org/vostok/internal/network"
	"example.org/vostok/internal/relay/server"
)

const (
	// ConfigFileName is the name of the configuration file in a relay directory.
	ConfigFileName = server.ConfigFileName
	// LetsEncryptDirectory is the ACME directory of Let's Encrypt.
	LetsEncryptDirectory = server.LetsEncryptDirectory
	// NodeCount is the number of nodes of a replicated relay.
	NodeCount = server.NodeCount
)

// The severities of a Finding.
const (
	SeverityOK      = server.SeverityOK
	SeverityWarning = server.SeverityWarning
	SeverityError   = server.SeverityError
)

var (
	// ErrNotLeader means that an operation needs the relay's services, which run
	// on another node or, during an election, on none.
	ErrNotLeader = server.ErrNotLeader
	// ErrNotRunning means that no relay answers on the admin socket of a directory.
	ErrNotRunning = server.ErrNotRunning
)

// BackupSummary describes a backup.
type BackupSummary = server.BackupSummary

// RestoreSummary describes a verified backup.
type RestoreSummary = server.RestoreSummary

// Severity grades a Finding.
type Severity = server.Severity

// Finding is the result of one check.
type Finding = server.Finding

// JoinFile is everything that a new machine needs to become a node, including
// the relay's private keys.
type JoinFile = server.JoinFile

// Config is the whole configuration of a relay. Relative file names in it are
// relative to Directory.
type Config = server.Config

// ListenConfig holds the listen address of each public service.
type ListenConfig = server.ListenConfig

// MonitoringConfig configures the private HTTP server.
type MonitoringConfig = server.MonitoringConfig

// DKIMConfig names the key that signs outgoing mail.
type DKIMConfig = server.DKIMConfig

// OutboundConfig restricts the connections that the relay opens.
type OutboundConfig = server.OutboundConfig

// LimitsConfig holds the limits on sizes, connections and logins. A client is an
// IPv4 address or an IPv6 /64 network.
type LimitsConfig = server.LimitsConfig

// OutboxConfig has no effect. The configuration files of earlier releases contain it.
type OutboxConfig = server.OutboxConfig

// FederationConfig trades the latency of updates for CPU time.
type FederationConfig = server.FederationConfig

// RetentionConfig says how long the relay keeps data.
type RetentionConfig = server.RetentionConfig

// RecordsConfig configures the store of signed records.
type RecordsConfig = server.RecordsConfig

// Duration is a time.Duration that TOML holds as text: a whole number of days
// such as "30d", or anything that time.ParseDuration accepts.
type Duration = server.Duration

// DNSRecord is a record that the operator has to publish.
type DNSRecord = server.DNSRecord

// InitOptions are the inputs of Init. Only Domain is required.
type InitOptions = server.InitOptions

// ClusterStatus is the state of the nodes of a three-node relay.
type ClusterStatus = server.ClusterStatus

// Options connect a relay to its surroundings. The zero value is a relay on the
// internet that logs nothing.
type Options = server.Options

// Server is a running relay. Its methods are safe for concurrent use.
//
// The sockets and the keys live as long as the Server. The services behind the
// sockets keep all their state in the store. Of a three-node relay, only the
// leader runs them.
type Server = server.Server

// ShutdownNotice is the date on which a relay closes, with the relays that its
// users can move to.
type ShutdownNotice = server.ShutdownNotice

// ShutdownResult describes a published notice.
type ShutdownResult = server.ShutdownResult

// Forward is an operator's order to drain one address.
type Forward = server.Forward

// Status is a summary of a relay's users and of its work in progress. It names
// no address.
type Status = server.Status

// DestinationStatus describes the queue for one other relay.
type DestinationStatus = server.DestinationStatus

// SummaryRow is one line of [Status.Summarize].
type SummaryRow = server.SummaryRow

// TLSConfig says where the certificate of the relay's domain comes from.
type TLSConfig = server.TLSConfig

// Backup writes the configuration, the keys and a consistent copy of the store
// of the relay in directory to output. The relay may be running; a three-node
// relay must be, and directory must be its leader's. The result has the relay's
// private keys. After an error it is incomplete, and Restore refuses it.
func Backup(ctx context.Context, directory string, output io.Writer) (BackupSummary, error) {
	return server.Backup(ctx, directory, output)
}

// Restore verifies a backup and makes it a one-node relay in directory, which
// must be empty or absent. Every mailbox keeps its UIDVALIDITY, and skips the UIDs
// that it may have used since. After an error, directory holds no relay.
func Restore(ctx context.Context, directory string, input io.Reader) (summary RestoreSummary, err error) {
	return server.Restore(ctx, directory, input)
}

// Check examines the relay as others see it: its DNS records, and each public
// port with its certificate. A nil relays means the internet.
func Check(ctx context.Context, config Config, relays *network.Network) []Finding {
	return server.Check(ctx, config, relays)
}

// ReadJoinFile reads the file that JoinFile.Write wrote.
func ReadJoinFile(path string) (JoinFile, error) {
	return server.ReadJoinFile(path)
}

// Grow is Server.Grow for the relay in directory, which may be running in
// another process or be stopped. A stopped relay serves again once all three
// nodes have started.
func Grow(ctx context.Context, directory string, addresses [NodeCount]string) ([]JoinFile, error) {
	return server.Grow(ctx, directory, addresses)
}

// ReplaceNode is Server.ReplaceNode for the node that runs in directory.
func ReplaceNode(ctx context.Context, directory string, id uint64, address string, options ...NodeOption) (JoinFile, error) {
	return server.ReplaceNode(ctx, directory, id, address, options...)
}

// NodeOption modifies ReplaceNode and Detach.
type NodeOption = server.NodeOption

// AcceptLoss lets ReplaceNode or Detach proceed although the remaining nodes may lack confirmed
// writes, or have them only damaged.
const AcceptLoss = server.AcceptLoss

// Join creates the directory of the node that file describes. The node gets the
// relay's configuration, with its keys in directory; configure, if set, edits it.
func Join(directory string, file JoinFile, configure func(*Config)) (Config, error) {
	return server.Join(directory, file, configure)
}

// Detach turns the stopped node in directory into a one-node relay. It is the
// way back when the other nodes are lost. They must never start again, and
// whatever only they had is gone. So it needs AcceptLoss; without that, its error
// describes the store.
func Detach(directory string, options ...NodeOption) error {
	return server.Detach(directory, options...)
}

// NewConfig returns the default configuration for a domain.
func NewConfig(directory, domain string) Config {
	return server.NewConfig(directory, domain)
}

// LoadConfig reads and validates the configuration file in directory. Options
// that the file omits have their defaults.
func LoadConfig(directory string) (Config, error) {
	return server.LoadConfig(directory)
}

// Init creates directory and writes the configuration file and the keys into
// it. It fails if the directory already has a configuration file.
func Init(directory string, options InitOptions) (Config, error) {
	return server.Init(directory, options)
}

// Start opens the store and returns once the relay accepts connections. ctx
// limits only the start; the relay runs until Close.
func Start(ctx context.Context, config Config, options Options) (*Server, error) {
	return server.Start(ctx, config, options)
}

// SetShutdown calls [Server.SetShutdown] on the relay that runs in directory.
func SetShutdown(ctx context.Context, directory string, shutdown *ShutdownNotice) (ShutdownResult, error) {
	return server.SetShutdown(ctx, directory, shutdown)
}

// SetForward calls [Server.SetForward] on the relay that runs in directory.
func SetForward(ctx context.Context, directory string, forward Forward) (Forward, error) {
	return server.SetForward(ctx, directory, forward)
}

// GetStatus returns the status of the relay that runs in directory, usually in
// another process. It returns [ErrNotRunning] until that relay serves.
func GetStatus(ctx context.Context, directory string) (Status, error) {
	return server.GetStatus(ctx, directory)
}

// Census has the figures of a Status that need a pass over all accounts.
type Census = server.Census

// Awareness says how many of the users who have not moved know of the shutdown.
type Awareness = server.Awareness

// Verdict says whether the relay can be switched off permanently.
type Verdict = server.Verdict

// GetFullStatus is [GetStatus] with the problems, the census and the verdict.
func GetFullStatus(ctx context.Context, directory string) (Status, error) {
	return server.GetFullStatus(ctx, directory)
}

// Page is a public page that the operator writes.
type Page = server.Page

// ShrinkOptions configure Server.Shrink.
type ShrinkOptions = server.ShrinkOptions

// ShrinkResult is the result of Server.Shrink.
type ShrinkResult = server.ShrinkResult
