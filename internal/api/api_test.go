package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.org/vostok/internal/address"
)

func newValidAnnouncement() Announcement {
	return Announcement{
		Content: Content{
			Version:  7,
			Payloads: Payloads{V1: []byte{1}, V2: []byte{2}},
			Receipt:  &Receipt{To: []address.Address{"me@a.test"}, KeyPacket: []byte{3}},
		},
		Recipients: Recipients{
			Chunks: []Chunk{{SEIPDVersion: 2, Recipients: []Recipient{{Address: "you@b.test", KeyPacket: []byte{4}}}}},
			Digest: []byte{5},
		},
		ReleaseAfter:    Duration(12 * time.Minute),
		ReleaseDeadline: Duration(20 * time.Minute),
	}
}

const announcementVector = `{"content":{"version":7,"payloads":{"v1":"AQ==","v2":"Ag=="},` +
	`"receipt":{"to":["me@a.test"],"key_packet":"Aw=="}},` +
	`"recipients":{"chunks":[{"seipd_version":2,"recipients":[{"address":"you@b.test","key_packet":"BA=="}]}],"digest":"BQ=="},` +
	`"release_after":720000,"release_deadline":1200000}`

func TestAnnouncementEncodingIsStable(t *testing.T) {
	encoded, err := json.Marshal(newValidAnnouncement())
	if err != nil || string(encoded) != announcementVector {
		t.Fatalf("encoded as %s (error %v), expected %s", encoded, err, announcementVector)
	}
}

func TestValidateNamesTheInvalidField(t *testing.T) {
	if err := newValidAnnouncement().Validate(); err != nil {
		t.Fatal(err)
	}
	for expected, corrupt := range map[string]func(*Announcement){
		"content.version":     func(a *Announcement) { a.Content.Version = 0 },
		"content.payloads.v1": func(a *Announcement) { a.Content.Payloads.V1 = nil },
		"content.payloads.v2": func(a *Announcement) { a.Content.Payloads.V2 = make([]byte, MaxPayloadSize+1) },
		"content.receipt.to":  func(a *Announcement) { a.Content.Receipt.To = make([]address.Address, MaxAddresses+1) },
		"recipients.digest":   func(a *Announcement) { a.Recipients.Digest = make([]byte, MaxDigestSize+1) },
		"the limit is 50":     func(a *Announcement) { a.Recipients.Chunks = make([]Chunk, MaxChunks+1) },
		"seipd_version":       func(a *Announcement) { a.Recipients.Chunks[0].SEIPDVersion = 3 },
		"has 0 entries":       func(a *Announcement) { a.Recipients.Chunks[0].Recipients = nil },
		"address is missing":  func(a *Announcement) { a.Recipients.Chunks[0].Recipients[0].Address = "" },
		"key_packet":          func(a *Announcement) { a.Recipients.Chunks[0].Recipients[0].KeyPacket = nil },
		"release_after":       func(a *Announcement) { a.ReleaseAfter = Duration(MaxHold + 1) },
	} {
		announcement := newValidAnnouncement()
		corrupt(&announcement)
		if err := announcement.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
	if err := (Amendment{IfRevision: 1}).Validate(); err == nil {
		t.Error("an amendment that changes nothing is valid")
	}
}

func TestDurationRejectsOutOfRangeValues(t *testing.T) {
	for _, text := range []string{"-1", "1.5", `"1s"`, "9223372036854775807"} {
		var duration Duration
		if err := json.Unmarshal([]byte(text), &duration); err == nil {
			t.Errorf("%s decoded as %v, expected an error", text, time.Duration(duration))
		}
	}
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func newRespondingClient(httpStatus int, body string) *Client {
	return NewClient(transportFunc(func(*http.Request) (*http.Response, error) {
		return &http.Response{StatusCode: httpStatus, Body: io.NopCloser(strings.NewReader(body))}, nil
	}))
}

func TestConflictReturnsTheStatus(t *testing.T) {
	client := newRespondingClient(http.StatusConflict, `{"code":"conflict","message":"exists","announcement":{"state":"held","revision":3}}`)
	status, err := client.PutAnnouncement(t.Context(), Credentials{Address: "me@a.test"}, "01234567", newValidAnnouncement())
	if !HasCode(err, CodeConflict) || status.State != StateHeld || status.Revision != 3 {
		t.Fatalf("got status %+v and error %v, expected a conflict at revision 3", status, err)
	}
}

// A web server's 404 must not look like a relay that lost an announcement.
func TestForeignErrorPagesAreNotAPIErrors(t *testing.T) {
	_, err := newRespondingClient(http.StatusNotFound, "<html>").GetInfo(t.Context(), "a.test")
	if !errors.Is(err, ErrUnsupported) || HasCode(err, CodeNotFound) {
		t.Errorf("404 page: error is %v, expected ErrUnsupported", err)
	}
	_, err = newRespondingClient(http.StatusBadGateway, "<html>").GetInfo(t.Context(), "a.test")
	if !HasCode(err, CodeUnavailable) {
		t.Errorf("502 page: error is %v, expected CodeUnavailable", err)
	}
}

func TestErrorEscapesRemoteText(t *testing.T) {
	if text := Errorf(CodeForbidden, "\x1b[2J").Error(); strings.Contains(text, "\x1b") {
		t.Fatalf("error text %q contains an escape character", text)
	}
}

func FuzzAnnouncement(f *testing.F) {
	f.Add([]byte(announcementVector))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Announcement
		if json.Unmarshal(data, &first) != nil || first.Validate() != nil {
			return
		}
		encoded, _ := json.Marshal(first)
		if err := errors.Join(json.Unmarshal(encoded, &second), second.Validate()); err != nil {
			t.Fatalf("valid announcement does not survive encoding: %v", err)
		}
		if again, _ := json.Marshal(second); !bytes.Equal(encoded, again) {
			t.Fatalf("encoding changed from %s to %s", encoded, again)
		}
	})
}

func FuzzParseReceiptID(f *testing.F) {
	f.Add("<" + FormatReceiptID("0123abcd", 1800000000, true, "a.test") + ">")
	f.Add("vostok-receipt.0123abcd.4294967296@a.test")
	f.Fuzz(func(t *testing.T, messageID string) {
		id, version, ok := ParseReceiptID(messageID)
		if !ok {
			return
		}
		if againID, againVersion, ok := ParseReceiptID(FormatReceiptID(id, version, false, "a.test")); !ok || againID != id || againVersion != version {
			t.Fatalf("receipt of %s at version %d parses as %s at version %d", id, version, againID, againVersion)
		}
	})
}
