package backup

import (
	"archive/tar"
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const testContent = "the content of a file"

func buildBackup(t testing.TB, name string) []byte {
	path := filepath.Join(t.TempDir(), "file")
	var output bytes.Buffer
	writer := NewWriter(&output, "relay.test", time.Unix(1e9, 0))
	if err := errors.Join(os.WriteFile(path, []byte(testContent), 0o600), writer.AddFile(name, path), writer.Close()); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func TestExtractRestoresFiles(t *testing.T) {
	directory := t.TempDir()
	summary, err := Extract(bytes.NewReader(buildBackup(t, "store/file")), directory)
	content, readErr := os.ReadFile(filepath.Join(directory, "store", "file"))
	if errors.Join(err, readErr) != nil || string(content) != testContent || summary.Domain != "relay.test" || summary.Bytes != int64(len(testContent)) {
		t.Fatalf("got %q and %+v with errors %v and %v", content, summary, err, readErr)
	}
}

func TestDamageIsNamed(t *testing.T) {
	valid := buildBackup(t, "file")
	var link bytes.Buffer
	if err := tar.NewWriter(&link).WriteHeader(&tar.Header{Typeflag: tar.TypeSymlink, Name: "link", Linkname: "file"}); err != nil {
		t.Fatal(err)
	}
	for expected, input := range map[string][]byte{
		"truncated":                   valid[:520],
		"has no manifest":             valid[:1024],
		"has 0 files, expected 1":     valid[1024:],
		"does not match its checksum": bytes.Replace(valid, []byte("content"), []byte("CONTENT"), 1),
		"format version 7":            bytes.Replace(valid, []byte(`"version": 1`), []byte(`"version": 7`), 1),
		"not a relay backup":          bytes.Repeat([]byte("text"), 500),
		`entry "../file"`:             buildBackup(t, "../file"),
		`entry "link"`:                link.Bytes(),
	} {
		if _, err := Extract(bytes.NewReader(input), filepath.Join(t.TempDir(), "output")); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func FuzzCheck(f *testing.F) {
	f.Add(buildBackup(f, "store/file"))
	f.Fuzz(func(t *testing.T, input []byte) {
		if _, err := Check(bytes.NewReader(input)); err == nil && !bytes.Contains(input, []byte(manifestName)) {
			t.Fatal("accepted an archive without a manifest")
		}
	})
}
