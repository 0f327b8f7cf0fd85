package replica

import (
	"archive/tar"
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestMembershipErrorsNameTheCause(t *testing.T) {
	for cause, addresses := range map[string][NodeCount]string{
		`address "b" of node 2`:           {"a:1", "b", "c:1"},
		"expected HOST:PORT":              {"a:1", "b:1", ":1"},
		"nodes 1 and 3 both have address": {"a:1", "b:1", "a:1"},
	} {
		if _, err := NewMembership(addresses); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("NewMembership(%q) returned %v, expected an error with %q", addresses, err, cause)
		}
	}
}

func FuzzForwardHeader(f *testing.F) {
	f.Add([]byte("\x02\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\xff\xff\xc0\x00\x02\x01\x30\x39"))
	f.Fuzz(func(t *testing.T, header []byte) {
		if len(header) != forwardHeaderLength {
			return
		}
		if service, user, err := decodeForwardHeader(header); err == nil && !bytes.Equal(encodeForwardHeader(service, user), header) {
			t.Errorf("header %x decodes as %v from %v, which encodes differently", header, service, user)
		}
	})
}

func FuzzSnapshotStaysInItsDirectory(f *testing.F) {
	for _, name := range []string{"CURRENT", "../outside", "/outside"} {
		var encoded bytes.Buffer
		archive := tar.NewWriter(&encoded)
		_ = archive.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: "."})
		_ = archive.WriteHeader(&tar.Header{Typeflag: tar.TypeReg, Name: name})
		f.Add(encoded.Bytes())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		files := vfs.NewMem()
		require.NoError(t, files.MkdirAll("/staging", 0o700))
		_ = extractArchive(tar.NewReader(bytes.NewReader(encoded)), files, "/staging")
		if names, err := files.List("/"); err != nil || !slices.Equal(names, []string{"staging"}) {
			t.Errorf("the root holds %q, %v", names, err)
		}
	})
}
