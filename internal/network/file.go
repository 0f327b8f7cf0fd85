package network

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/textfile"
)

// FileVersion is the format version of network files. A file without a version
// is read as version 1.
const FileVersion = 1

// File is a static description of a local network. It replaces DNS and the
// system's trust roots.
type File struct {
	Version int `json:"version"`
	// CAFile holds the PEM trust roots. ReadFile resolves a relative path
	// against the directory of the network file.
	CAFile string `json:"ca_file"`
	// TimeScale is the number of protocol seconds per real second; 0 means 1.
	TimeScale float64 `json:"time_scale"`
	// TimeOrigin is the real time at which scaling starts.
	TimeOrigin time.Time `json:"time_origin,omitzero"`
	// ClockOffset makes the clock of every process that loads this file wrong.
	ClockOffset time.Duration `json:"clock_offset_nanoseconds,omitzero"`
	ClockJumps  []clock.Jump  `json:"clock_jumps,omitempty"`
	// Relays has one entry per node; the nodes of one relay share a domain.
	Relays []Node `json:"relays"`
	// TXTRecords maps a DNS name to its TXT record, for DKIM keys.
	TXTRecords map[string]string `json:"txt_records,omitempty"`
	// NodeRoutes replaces the host:port at which a node of a three-node relay
	// connects to another, so that a proxy can partition them.
	NodeRoutes map[string]string `json:"node_routes,omitempty"`
}

// Node is one relay process. A port of 0 means that it lacks the service.
type Node struct {
	Domain         string `json:"domain"`
	Host           string `json:"host"`
	SMTPPort       int    `json:"smtp_port"`
	SubmissionPort int    `json:"submission_port"`
	IMAPPort       int    `json:"imap_port"`
	HTTPSPort      int    `json:"https_port"`
	PID            int    `json:"pid"`
}

// Port returns the node's port for service.
func (n Node) Port(service Service) int {
	return [...]int{SMTP: n.SMTPPort, Submission: n.SubmissionPort, IMAP: n.IMAPPort, HTTPS: n.HTTPSPort}[service]
}

// ReadFile reads and validates a network file.
func ReadFile(path string) (File, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return File{}, fmt.Errorf("read network file: %w", err)
	}
	file, err := parseFile(data)
	if err != nil {
		return File{}, fmt.Errorf("network file %s: %w", path, err)
	}
	if !filepath.IsAbs(file.CAFile) {
		file.CAFile = filepath.Join(filepath.Dir(path), file.CAFile)
	}
	return file, nil
}

// Write replaces the file at path atomically.
func (f File) Write(path string) error {
	f.Version = FileVersion
	data, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		return fmt.Errorf("encode network file: %w", err)
	}
	return atomicfile.Write(path, append(data, '\n'), 0o644)
}

func parseFile(data []byte) (File, error) {
	var file File
	if err := json.Unmarshal(textfile.Decode(data), &file); err != nil {
		return File{}, err
	}
	switch {
	case file.Version > FileVersion:
		return File{}, fmt.Errorf("version is %d, but this release reads up to %d", file.Version, FileVersion)
	case file.CAFile == "":
		return File{}, errors.New("ca_file is missing")
	case file.TimeScale < 0:
		return File{}, fmt.Errorf("time_scale is %g, expected a positive number", file.TimeScale)
	case file.TimeScale != 0 && file.TimeScale != 1 && file.TimeOrigin.IsZero():
		return File{}, fmt.Errorf("time_scale is %g, which needs time_origin", file.TimeScale)
	}
	for index := range file.Relays {
		if err := file.Relays[index].normalize(); err != nil {
			return File{}, fmt.Errorf("relays[%d]: %w", index, err)
		}
	}
	return file, nil
}

func (n *Node) normalize() (err error) {
	if n.Domain, err = address.ParseDomain(n.Domain); err != nil {
		return err
	}
	if n.Host == "" {
		return errors.New("host is missing")
	}
	for _, service := range Services() {
		if port := n.Port(service); port < 0 || port > 65535 {
			return fmt.Errorf("%s_port is %d, expected 0 to 65535", service, port)
		}
	}
	return nil
}
