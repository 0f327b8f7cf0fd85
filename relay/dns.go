package relay

import (
	"fmt"
	"slices"
	"strings"
)

// maxTXTStringLength is the limit of one string in a TXT record (RFC 1035,
// section 3.3).
const maxTXTStringLength = 255

// DNSRecord is a record that the operator has to publish.
type DNSRecord struct {
	Name  string `json:"name"`
	Type  string `json:"type"`
	Value string `json:"value"`
}

// String returns the record as a line of a zone file.
func (r DNSRecord) String() string {
	value := r.Value
	if r.Type == "TXT" {
		var parts []string
		for part := range slices.Chunk([]byte(value), maxTXTStringLength) {
			parts = append(parts, fmt.Sprintf("%q", part))
		}
		value = strings.Join(parts, " ")
	}
	return fmt.Sprintf("%s. IN %s %s", r.Name, r.Type, value)
}

// ListDNSRecords returns the records that the relay needs, apart from the A and
// AAAA records of its domain.
func (c *Config) ListDNSRecords() ([]DNSRecord, error) {
	signer, err := c.loadSigner()
	if err != nil {
		return nil, err
	}
	dkimName, dkimValue := signer.GetRecord()
	ed25519Name, ed25519Value := signer.GetEd25519Signer().GetRecord()
	return []DNSRecord{
		{c.Domain, "MX", "10 " + c.Domain + "."},
		{dkimName, "TXT", dkimValue},
		{c.Domain, "TXT", "v=spf1 a ~all"},
		{"_dmarc." + c.Domain, "TXT", "v=DMARC1; p=reject; adkim=s; aspf=s"},
		{ed25519Name, "TXT", ed25519Value},
	}, nil
}
