package relay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/relay/replica"
	"example.org/vostok/internal/textfile"
)

const (
	adminGrowPath    = "/v1/cluster/grow"
	adminReplacePath = "/v1/cluster/replace"
	// joinFileVersion is the only format version of a JoinFile.
	joinFileVersion = 1
	// acmeRootsFileName is tls.acme_ca_file on a node that has joined.
	acmeRootsFileName = "acme-roots.pem"
	// turnSecretFileName is apps.turn_secret_file on such a node.
	turnSecretFileName = "turn-secret"
)

var errOneNode = errors.New("the relay has one node; see `vostok relay node grow`")

// NodeCount is the number of nodes of a replicated relay.
const NodeCount = replica.NodeCount

// NodeOption modifies a command that gives up a node.
type NodeOption string

// AcceptLoss lets the command proceed although the remaining nodes may lack confirmed writes, or
// have them only damaged. The relay reports what is lost, and skips the UIDs of lost writes.
const AcceptLoss NodeOption = "accept_loss"

func selectLossPolicy(options []NodeOption) replica.LossPolicy {
	return replica.LossPolicy(slices.Contains(options, AcceptLoss))
}

// JoinFile is everything that a new machine needs to become a node, including
// the relay's private keys.
type JoinFile struct {
	Version    int                `json:"version"`
	Membership replica.Membership `json:"membership"`
	// Config is the text of the configuration file.
	Config         string `json:"config"`
	DKIMKeyPEM     []byte `json:"dkim_key"`
	CertificatePEM []byte `json:"tls_certificate"`
	KeyPEM         []byte `json:"tls_key"`
	// ACMERootsPEM is the content of tls.acme_ca_file, if that is set.
	ACMERootsPEM []byte `json:"acme_roots,omitempty"`
	// TURNSecret is the content of apps.turn_secret_file, if that is set.
	TURNSecret []byte `json:"turn_secret,omitempty"`
}

// ReadJoinFile reads the file that JoinFile.Write wrote.
func ReadJoinFile(path string) (JoinFile, error) {
	var file JoinFile
	data, err := textfile.Read(path)
	if err != nil {
		return file, err
	}
	if err := json.Unmarshal(data, &file); err != nil {
		return file, fmt.Errorf("%s is not a join file: %w", path, err)
	}
	return file, nil
}

// Write replaces the file at path, which only its owner can read.
func (f JoinFile) Write(path string) error {
	data, err := json.Marshal(f)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, data, 0o600)
}

// buildJoinFile returns the join file of node id.
func buildJoinFile(config Config, membership replica.Membership, id uint64) (JoinFile, error) {
	membership.Node = id
	file := JoinFile{Version: joinFileVersion, Membership: membership}
	configText, err := textfile.Read(config.resolvePath(ConfigFileName))
	file.Config = string(configText)
	readFile := func(name string) (content []byte) {
		if name != "" && err == nil {
			content, err = textfile.Read(config.resolvePath(name))
		}
		return content
	}
	if file.DKIMKeyPEM = readFile(config.DKIM.KeyFile); config.TLS.ACMEDirectory != "" {
		file.ACMERootsPEM = readFile(config.TLS.ACMECAFile)
	} else {
		file.CertificatePEM, file.KeyPEM = readFile(config.TLS.CertificateFile), readFile(config.TLS.KeyFile)
	}
	if name := config.Apps.TURNSecretFile; name != "" {
		// A relay runs without this file, so its absence must not keep a node from being replaced.
		file.TURNSecret, _ = textfile.Read(config.resolvePath(name))
	}
	return file, err
}

// planCluster returns the membership of node 1 and the join files of the others.
func planCluster(config Config, addresses [NodeCount]string) (replica.Membership, []JoinFile, error) {
	if _, err := os.Stat(config.resolvePath(membershipFileName)); err == nil {
		return replica.Membership{}, nil, fmt.Errorf("the relay in %s already has three nodes", config.Directory)
	}
	membership, err := replica.NewMembership(addresses)
	var files []JoinFile
	for id := uint64(2); id <= NodeCount && err == nil; id++ {
		var file JoinFile
		file, err = buildJoinFile(config, membership, id)
		files = append(files, file)
	}
	return membership, files, err
}

// Grow makes this running one-node relay node 1 of three, and returns the join
// files of nodes 2 and 3. addresses are the HOST:PORT at which the nodes reach
// each other. Connections are dropped once. The relay keeps serving from its
// own disk alone until both new nodes have copied the store.
func (s *Server) Grow(addresses [NodeCount]string) ([]JoinFile, error) {
	s.lifecycleMutex.Lock()
	defer s.lifecycleMutex.Unlock()
	membership, files, err := planCluster(s.config, addresses)
	if err == nil {
		err = s.useServices(func(*services) error { return nil })
	}
	if err != nil {
		return nil, err
	}
	socket, err := s.bindClusterSocket(membership)
	if err != nil {
		return nil, err
	}
	if err = errors.Join(s.deactivateServices(), foundCluster(s.config, s.store, membership)); err == nil {
		err = s.startNode(membership, socket, true)
	}
	if err != nil {
		socket.Close()
		s.closeErr = fmt.Errorf("grow to three nodes: %w", err)
		s.markDone()
		return nil, s.closeErr
	}
	return files, nil
}

// Grow is Server.Grow for the relay in directory, which may be running in
// another process or be stopped. A stopped relay serves again once node 1 and
// another have started.
func Grow(ctx context.Context, directory string, addresses [NodeCount]string) ([]JoinFile, error) {
	var files []JoinFile
	err := callAdmin(ctx, directory, http.MethodPost, adminGrowPath+"?"+url.Values{"address": addresses[:]}.Encode(), &files)
	if !errors.Is(err, ErrNotRunning) {
		return files, err
	}
	config, err := LoadConfig(directory)
	if err != nil {
		return nil, err
	}
	membership, files, err := planCluster(config, addresses)
	if err != nil {
		return nil, err
	}
	database, err := openStore(ctx, config, Options{})
	if err != nil {
		return nil, err
	}
	return files, foundCluster(config, database, membership)
}

// ReplaceNode gives node number id to a new machine at address, and returns its
// join file. The old machine is refused from then on. It first reads the whole store of the
// remaining leader, or else of both remaining nodes.
func (s *Server) ReplaceNode(id uint64, address string, options ...NodeOption) (JoinFile, error) {
	return s.replaceNode(context.Background(), id, address, selectLossPolicy(options))
}

func (s *Server) replaceNode(ctx context.Context, id uint64, address string, policy replica.LossPolicy) (JoinFile, error) {
	node := s.node.Load()
	if node == nil {
		return JoinFile{}, errOneNode
	}
	membership, err := node.Replace(ctx, id, address, policy)
	if err != nil {
		return JoinFile{}, err
	}
	return buildJoinFile(s.config, membership, id)
}

// ReplaceNode is Server.ReplaceNode for the node that runs in directory.
func ReplaceNode(ctx context.Context, directory string, id uint64, address string, options ...NodeOption) (JoinFile, error) {
	var file JoinFile
	query := url.Values{"node": {strconv.FormatUint(id, 10)}, "address": {address}, "accept_loss": {strconv.FormatBool(bool(selectLossPolicy(options)))}}
	err := callAdmin(ctx, directory, http.MethodPost, adminReplacePath+"?"+query.Encode(), &file)
	return file, err
}

// Join creates the directory of the node that file describes. The node gets the
// relay's configuration, with its keys in directory; configure, if set, edits it.
func Join(directory string, file JoinFile, configure func(*Config)) (Config, error) {
	if file.Version != joinFileVersion {
		return Config{}, fmt.Errorf("the join file has version %d, but this program reads version %d", file.Version, joinFileVersion)
	}
	config, err := parseConfig(directory, []byte(file.Config))
	if err = errors.Join(err, file.Membership.Validate()); err != nil {
		return Config{}, fmt.Errorf("invalid join file: %w", err)
	}
	if err := checkHoldsNoRelay(directory); err != nil {
		return Config{}, err
	}
	// Without the membership, the directory would start as an empty one-node relay.
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return Config{}, err
	}
	if err := file.Membership.Write(filepath.Join(directory, membershipFileName)); err != nil {
		return Config{}, err
	}
	if file.ACMERootsPEM != nil {
		config.TLS.ACMECAFile = acmeRootsFileName
		if err := atomicfile.Write(config.resolvePath(acmeRootsFileName), file.ACMERootsPEM, 0o600); err != nil {
			return Config{}, err
		}
	}
	if len(file.TURNSecret) > 0 {
		config.Apps.TURNSecretFile = turnSecretFileName
		if err := atomicfile.Write(config.resolvePath(turnSecretFileName), file.TURNSecret, 0o600); err != nil {
			return Config{}, err
		}
	}
	return Init(directory, InitOptions{
		CertificatePEM: file.CertificatePEM, KeyPEM: file.KeyPEM, DKIMKeyPEM: file.DKIMKeyPEM,
		Configure: func(joined *Config) {
			config.DKIM.KeyFile, config.TLS.CertificateFile, config.TLS.KeyFile = joined.DKIM.KeyFile, joined.TLS.CertificateFile, joined.TLS.KeyFile
			config.Listen.Cluster = ""
			if *joined = config; configure != nil {
				configure(joined)
			}
		},
	})
}

// listCallHandlers returns what the other nodes can ask of this one.
func (s *Server) listCallHandlers() map[string]replica.CallHandler {
	return map[string]replica.CallHandler{
		callCertificate: replica.NewCallHandler(s.serveCertificate),
		callStatus:      replica.NewCallHandler(s.getLeaderStatus),
	}
}

func (s *Server) addClusterRoutes(mux *http.ServeMux) {
	s.addOperatorRoutes(mux)
	handleAdminPost(mux, adminShrinkPath, s.Shrink)
	handleAdminPost(mux, adminContinuePath, func(ctx context.Context, request continueRequest) (uint64, error) {
		return s.ContinueWithTwoNodes(ctx, request.Options...)
	})
	mux.HandleFunc("POST "+adminGrowPath, func(writer http.ResponseWriter, request *http.Request) {
		var addresses [NodeCount]string
		copy(addresses[:], request.URL.Query()["address"])
		files, err := s.Grow(addresses)
		writeAdminResponse(writer, files, err)
	})
	mux.HandleFunc("POST "+adminReplacePath, func(writer http.ResponseWriter, request *http.Request) {
		var file JoinFile
		id, err := strconv.ParseUint(request.FormValue("node"), 10, 64)
		if err == nil {
			file, err = s.replaceNode(request.Context(), id, request.FormValue("address"), request.FormValue("accept_loss") == "true")
		}
		writeAdminResponse(writer, file, err)
	})
}
