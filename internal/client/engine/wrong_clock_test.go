package engine

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/clock"
)

// openWithClockOffset returns another handle on the profile, whose clock is ahead by offset.
func (d *testDevice) openWithClockOffset(offset time.Duration) *testDevice {
	d.t.Helper()
	other := &testDevice{t: d.t, relays: d.relays, directory: d.directory}
	options := other.buildOptions()
	options.Clock = clock.New(clock.Settings{Offset: offset})
	return other.adoptClient(Open(d.directory, options))
}

// expectTexts compares the sorted texts of the shown messages in both directions.
func (d *testDevice) expectTexts(expected ...string) {
	d.t.Helper()
	messages, err := d.ListMessages(types.MessageQuery{})
	require.NoError(d.t, err)
	var texts []string
	for _, message := range messages {
		texts = append(texts, message.Text)
	}
	if slices.Sort(texts); !slices.Equal(texts, expected) {
		d.t.Errorf("texts = %q, expected %q", texts, expected)
	}
}

func (d *testDevice) expectContactCount(expected int) {
	d.t.Helper()
	if listed, err := d.ListContacts(); err != nil || len(listed) != expected {
		d.t.Errorf("%d contacts, expected %d; error %v", len(listed), expected, err)
	}
}

// syncInTurn lets the mail of each device arrive before the next one syncs.
func syncInTurn(devices ...*testDevice) {
	for _, device := range devices {
		device.relays.WaitUntilSettled()
		syncDevices(device)
	}
}

const hourTimerText = "Messages now disappear after 1 hour."

func TestClockCorrectionExpiresNoMessage(t *testing.T) {
	t.Parallel()
	for name, isOnlineWhileSlow := range map[string]bool{"online": true, "offline": false} {
		t.Run(name, func(t *testing.T) {
			relays, alice, bob := startChat(t, 2)
			require.NoError(t, alice.SetTimer(t.Context(), types.Chat{Contact: bob.Fingerprint()}, time.Hour))
			syncInTurn(bob)
			bob.sendText(alice, "1", types.MessageStateSubmitted)
			slow := alice.openWithClockOffset(-2 * time.Hour)
			if isOnlineWhileSlow {
				syncInTurn(slow)
			}
			_, err := slow.QueueDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), Text: "2"})
			require.NoError(t, err)

			corrected := alice.openSameProfile()
			syncInTurn(corrected, bob)
			corrected.expectTexts("1", "2", hourTimerText)
			bob.expectTexts("1", "2", hourTimerText)
			relays.Clock().Jump(time.Hour)
			syncInTurn(corrected)
			corrected.expectTexts(hourTimerText)
		})
	}
}

func TestHistoryFromASlowSiblingHasNotExpired(t *testing.T) {
	_, laptop, bob := startChat(t, 2)
	require.NoError(t, laptop.SetTimer(t.Context(), types.Chat{Contact: bob.Fingerprint()}, time.Hour))
	linkFile := laptop.exportLinkFile()
	tablet, slow := laptop.importLinkFile(linkFile, "tablet"), laptop.openWithClockOffset(-2*time.Hour)
	syncInTurn(bob)
	bob.sendText(laptop, "1", types.MessageStateSubmitted)
	syncInTurn(slow, tablet, slow)
	// A second import misses the mail that the other devices have acknowledged.
	phone := laptop.importLinkFile(linkFile, "phone")
	syncInTurn(phone, slow, phone, slow, phone)
	phone.expectTexts("1", hourTimerText)
}

func TestContactDeletionErasesOnlyWhatTheDeletingDeviceHad(t *testing.T) {
	_, laptop, bob := startChat(t, 2)
	phone := laptop.linkSibling().openWithClockOffset(-5 * time.Minute)
	laptop.sendText(bob, "old", types.MessageStateSubmitted)
	syncInTurn(phone)
	require.NoError(t, laptop.DeleteContact(bob.Fingerprint()))
	syncInTurn(laptop)
	_, err := phone.QueueDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), Text: "new"})
	require.NoError(t, err)
	syncInTurn(phone, laptop)
	bob.syncAndExpectInbox("new", "old")
	for _, device := range []*testDevice{phone, laptop} {
		device.expectTexts("new")
		device.expectContactCount(1)
	}
}

func TestContactDeletionErasesWhatASiblingFetchesLater(t *testing.T) {
	t.Parallel()
	for name, laterTexts := range map[string][]string{"silent contact": nil, "contact writes before the sync": {"new"}} {
		t.Run(name, func(t *testing.T) {
			_, bob, laptop := startChat(t, 2)
			phone := laptop.linkSibling()
			bob.sendText(laptop, "old", types.MessageStateSubmitted)
			syncInTurn(laptop)
			require.NoError(t, laptop.DeleteContact(bob.Fingerprint()))
			for _, text := range laterTexts {
				bob.sendText(laptop, text, types.MessageStateSubmitted)
			}
			syncInTurn(laptop, phone)
			phone.expectTexts(laterTexts...)
			phone.expectContactCount(len(laterTexts))
		})
	}
}

func TestLaterTimerChangeRestartsNoTimer(t *testing.T) {
	relays, alice, bob := startChat(t, 2)
	require.NoError(t, alice.SetTimer(t.Context(), types.Chat{Contact: bob.Fingerprint()}, time.Hour))
	syncInTurn(alice, bob)
	_, err := alice.QueueDraft(t.Context(), types.Draft{Contact: bob.Fingerprint(), Text: "expired"})
	require.NoError(t, err)
	relays.Clock().Jump(2 * time.Hour)
	require.NoError(t, bob.SetTimer(t.Context(), types.Chat{Contact: alice.Fingerprint()}, time.Hour))
	syncInTurn(alice, bob)
	bob.expectTexts(hourTimerText, hourTimerText)
}

func TestOneWrongRelayClockRestartsNoTimer(t *testing.T) {
	relays, alice, bob := startChat(t, 3)
	_, err := alice.AddAddress(t.Context(), relays.Domain(2))
	require.NoError(t, err)
	require.NoError(t, alice.SetTimer(t.Context(), types.Chat{Contact: bob.Fingerprint()}, time.Hour))
	alice.sendText(bob, "expired", types.MessageStateSubmitted)
	syncDevices(alice)
	relays.Clock().Jump(time.Hour)
	slowDomain, options := alice.getFirstLogin().Address.Domain(), alice.buildOptions()
	options.WrapHTTPTransport = func(next http.RoundTripper) http.RoundTripper {
		return transportFunc(func(request *http.Request) (*http.Response, error) {
			if request.URL.Path != api.PathInfo || request.URL.Host != slowDomain {
				return next.RoundTrip(request)
			}
			response, err := next.RoundTrip(request)
			if err != nil {
				return nil, err
			}
			var info api.Info
			decodeErr := errors.Join(json.NewDecoder(response.Body).Decode(&info), response.Body.Close())
			info.Time = info.Time.Add(-10 * time.Minute)
			encoded, err := json.Marshal(info)
			response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(encoded)), int64(len(encoded))
			return response, errors.Join(decodeErr, err)
		})
	}
	syncDevices(alice.adoptClient(Open(alice.directory, options)))
	alice.expectTexts(hourTimerText)
}

func TestMessageDeletionKeepsNoDeletedContact(t *testing.T) {
	relays, laptop, bob := startChat(t, 2)
	phone := laptop.linkSibling()
	sent, err := laptop.Send(t.Context(), bob.Fingerprint(), "1")
	require.NoError(t, err)
	syncInTurn(phone)
	relays.Clock().Jump(48 * time.Hour)
	_, err = laptop.DeleteMessage(t.Context(), sent.ID)
	require.NoError(t, errors.Join(err, laptop.DeleteContact(bob.Fingerprint())))
	syncInTurn(laptop, phone)
	phone.expectContactCount(0)
}
