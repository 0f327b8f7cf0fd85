package mailauth_test

import (
	"testing"

	"example.org/vostok/internal/relay/mailauth"
)

func TestAuthorNameMayHaveAnyCharacterSet(t *testing.T) {
	for _, charset := range []string{"koi8-r", "windows-1252", "x-unknown"} {
		header, err := mailauth.ParseHeader([]byte("From: =?" + charset + "?B?6dfBzg==?= <ivan@relay.test>\r\n\r\n"))
		if err != nil || header.From != "ivan@relay.test" {
			t.Errorf("%s: the author is %q with error %v, expected ivan@relay.test", charset, header.From, err)
		}
	}
}
