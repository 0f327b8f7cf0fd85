package atomicfile

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestReplacementTakesEffectOnlyIfItsDirectoryIsSynced(t *testing.T) {
	for name, test := range map[string]struct {
		hasEarlierFile bool
		syncErr        error
		expected       map[string]string
	}{
		"new file":                  {false, nil, map[string]string{"backup": "new"}},
		"earlier file":              {true, nil, map[string]string{"backup": "new"}},
		"new file, failed sync":     {false, syscall.EIO, nil},
		"earlier file, failed sync": {true, syscall.EIO, map[string]string{"backup": "earlier"}},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			path, temporaryPath := filepath.Join(directory, "backup"), filepath.Join(directory, "temporary")
			err := os.WriteFile(temporaryPath, []byte("new"), 0o600)
			if test.hasEarlierFile {
				err = errors.Join(err, os.WriteFile(path, []byte("earlier"), 0o600))
			}
			if err != nil {
				t.Fatal(err)
			}
			if err := replaceOrRevert(temporaryPath, path, func(string) error { return test.syncErr }); !errors.Is(err, test.syncErr) {
				t.Errorf("replaceOrRevert = %v, expected %v", err, test.syncErr)
			}
			contents := map[string]string{}
			entries, err := os.ReadDir(directory)
			for _, entry := range entries {
				content, readErr := os.ReadFile(filepath.Join(directory, entry.Name()))
				contents[entry.Name()], err = string(content), errors.Join(err, readErr)
			}
			if err != nil || !maps.Equal(contents, test.expected) {
				t.Errorf("the directory has %q, %v; expected %q", contents, err, test.expected)
			}
		})
	}
}
