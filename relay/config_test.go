package relay

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
)

func TestInitWritesPrivateFilesThatLoadConfigReads(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "relay")
	written, err := Init(directory, InitOptions{Domain: "https://Chat.Example.org/"})
	if err != nil {
		t.Fatal(err)
	}
	loaded, err := LoadConfig(directory)
	if err != nil || !reflect.DeepEqual(loaded, written) || loaded.Domain != "chat.example.org" {
		t.Fatalf("LoadConfig returned %+v, %v; expected %+v", loaded, err, written)
	}
	if info, err := os.Stat(filepath.Join(directory, loaded.DKIM.KeyFile)); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("DKIM key is %v, %v; expected mode 0600", info, err)
	}
	if _, err := Init(directory, InitOptions{Domain: "other.example.org"}); err == nil {
		t.Error("second Init succeeded, expected an error")
	}
	records, err := loaded.ListDNSRecords()
	if err != nil || !strings.HasPrefix(records[1].String(), `vostok._domainkey.chat.example.org. IN TXT "v=DKIM1;`) || !strings.Contains(records[1].String(), `" "`) {
		t.Errorf("DNS records are %v, %v; expected a DKIM record in two strings", records, err)
	}
}

func TestConfigAcceptsEditorOutputAndDefaults(t *testing.T) {
	config, err := parseConfig("", []byte("\ufeffdomain = 'A.test'\r\n[retention]\r\ndrain = '45d'\r\n"))
	expected := NewConfig("", "a.test")
	expected.Retention.Drain = Duration(45 * 24 * time.Hour)
	if err != nil || !reflect.DeepEqual(config, expected) {
		t.Fatalf("parseConfig returned %+v, %v; expected %+v", config, err, expected)
	}
}

func TestInvalidConfigNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"version = 2":                 "version is 2",
		"domian = 'a.test'":           `line 2: unknown option domian`,
		"[listen]\nimap = '993'":      "listen.imap",
		"[listen]\nimap = ':99999'":   "listen.imap",
		"[limits]\nmessage_bytes = 0": "limits.message_bytes is 0",
		"[retention]\ndrain = '1w'":   `"1w" is not a duration`,
		"[retention]\ndrain = 30":     "retention.drain is 30ns",
		"[retention]\ndrain = '-1h'":  "retention.drain is -1h",
		"[tls":                        "line 2",
	} {
		if _, err := parseConfig("", []byte("domain = 'a.test'\n"+text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q returned %v, expected an error with %q", text, err, expected)
		}
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add("domain = 'a.test'\n[retention]\ndrain = '30d'\n[listen]\nsmtp = '[::1]:25'")
	f.Fuzz(func(t *testing.T, text string) {
		config, err := parseConfig("", []byte(text))
		if err != nil {
			return
		}
		encoded, err := toml.Marshal(config)
		if err != nil {
			t.Fatal(err)
		}
		if decoded, err := parseConfig("", encoded); err != nil || !reflect.DeepEqual(decoded, config) {
			t.Fatalf("round trip of %+v returned %+v, %v", config, decoded, err)
		}
	})
}
