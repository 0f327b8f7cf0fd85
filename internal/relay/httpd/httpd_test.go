package httpd_test

import (
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/cert/certtest"
	"example.org/vostok/relay/relaytest"
)

// sendRequest returns the error of the response, or the zero value for a success.
func sendRequest(t *testing.T, transport http.RoundTripper, login api.Credentials, method, path, body string) (refusal api.Error) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, "https://relay1.test"+path, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	if login.Address != "" {
		request.SetBasicAuth(login.Address.String(), login.Password)
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		if err := json.Unmarshal(data, &refusal); err != nil || refusal.Code.HTTPStatus() != response.StatusCode {
			t.Fatalf("response with status %d has body %q, expected a matching api.Error", response.StatusCode, data)
		}
	}
	return refusal
}

func TestInvalidRequestsNameTheCause(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	owner, transport := relays.CreateAccount(0), relays.Network().NewHTTPTransport()
	for _, test := range []struct {
		login              api.Credentials
		method, path, body string
		code               api.ErrorCode
		message            string
	}{
		{api.Credentials{}, "GET", api.PathInfo, "", "", ""},
		{owner, "PUT", api.PathAccount, "", "", ""},
		{api.Credentials{}, "GET", api.PathDrain, "", api.CodeUnauthorized, "no Basic credentials"},
		{api.Credentials{Address: owner.Address, Password: "wrong password"}, "PUT", api.PathAccount, "", api.CodeUnauthorized, "wrong password"},
		{api.Credentials{Address: "user@other.test", Password: owner.Password}, "PUT", api.PathAccount, "", api.CodeUnauthorized, "relay1.test"},
		{api.Credentials{Address: "keyupdate@relay1.test", Password: owner.Password}, "PUT", api.PathAccount, "", api.CodeUnauthorized, "reserved"},
		{owner, "POST", api.PathDrain, "", api.CodeInvalidRequest, "no POST"},
		{owner, "PUT", api.PathAccount, `{"devices":["A"]}`, api.CodeInvalidRequest, "devices[0]"},
		{owner, "PUT", api.PathDevices + "short", "{}", api.CodeInvalidRequest, "5 characters"},
		{owner, "PUT", api.PathDrain, "", api.CodeInvalidRequest, "body is missing"},
		{owner, "PUT", api.PathDrain, `{"forward_to":["nobody"]}`, api.CodeInvalidRequest, "nobody"},
		{owner, "PUT", api.PathDrain, strings.Repeat(" ", 65<<10), api.CodeTooLarge, "65536 bytes"},
		{owner, "DELETE", api.PathDrain, "", api.CodeInvalidRequest, "version"},
		{owner, "GET", api.PathDrain, "", api.CodeNotFound, "not draining"},
		{owner, "PUT", api.PathUploads, "{", api.CodeInvalidRequest, "unexpected end"},
		{owner, "PUT", api.PathUploads, "{}", api.CodeInvalidRequest, "version is missing"},
		{owner, "PUT", api.PathUploads, `{"hold":-1}`, api.CodeInvalidRequest, "out of range"},
		{owner, "POST", api.PathPrefix + "/progress", "{}", api.CodeInvalidRequest, "upgrade"},
		{owner, "PUT", api.PathPrefix + "/announcements/announcement", "{}", api.CodeInvalidRequest, "upgrade"},
	} {
		refusal := sendRequest(t, transport, test.login, test.method, test.path, test.body)
		if refusal.Code != test.code || !strings.Contains(refusal.Message, test.message) {
			t.Errorf("%s %s returned %+v, expected code %q and a message with %q", test.method, test.path, refusal, test.code, test.message)
		}
	}
}

func TestMailIsDeletedOnceEveryLinkedDeviceHasIt(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	owner := relays.CreateAccount(0)
	requireMessageCount := func(err error, expected int) {
		t.Helper()
		if count := len(relays.FetchMail(owner)); err != nil || count != expected {
			t.Fatalf("mailbox has %d messages and the error is %v; expected %d messages", count, err, expected)
		}
	}
	_, err := relays.API().CreateAccount(t.Context(), owner, "device-1", "device-2")
	requireMessageCount(err, 0)
	requireMessageCount(relays.SubmitMail(owner, relaytest.NewMail(t, owner.Address), owner.Address), 1)
	requireMessageCount(relays.API().PutDevice(t.Context(), owner, "device-1", relays.GetLastCursor(owner)), 1)
	requireMessageCount(relays.API().DeleteDevice(t.Context(), owner, "device-2"), 0)
}

func TestDeferrableAcknowledgementSharesALaterCommit(t *testing.T) {
	relays := relaytest.Start(t, 1, relaytest.Options{})
	owner := relays.CreateAccount(0)
	err := errors.Join(relays.API().PutDevice(t.Context(), owner, "device-1", api.DeviceCursor{}), relays.SubmitMail(owner, relaytest.NewMail(t, owner.Address), owner.Address))
	request := api.DeviceRequest{DeviceCursor: relays.GetLastCursor(owner), IsDeferrable: true}
	if err := errors.Join(err, relays.API().AcknowledgeMail(t.Context(), owner, "device-1", request)); err != nil {
		t.Fatal(err)
	}
	// A stop neither waits for the delay nor drops the acknowledgement.
	relays.Restart(0)
	if count := len(relays.FetchMail(owner)); count != 0 {
		t.Errorf("mailbox has %d messages, expected the acknowledged one to be deleted", count)
	}
}

func FuzzRequestBody(f *testing.F) {
	relays := relaytest.Start(f, 1, relaytest.Options{Logger: slog.New(slog.DiscardHandler)})
	owner, transport := relays.CreateAccount(0), relays.Network().NewHTTPTransport()
	routes := [][2]string{
		{"PUT", api.PathUploads},
		{"PUT", api.PathDrain}, {"PUT", api.PathAccount}, {"PUT", api.PathDevices + "device-1"},
	}
	upload := relaytest.NewAnnouncer(f, owner.Address).BuildUpload(certtest.InitialVersion, time.Hour, owner.Address)
	encoded, _, err := api.EncodeBody(upload)
	if err != nil {
		f.Fatal(err)
	}
	for index, body := range []string{
		string(encoded),
		`{"forward_to":["a@relay1.test"],"version":1}`, `{"devices":["device-1"]}`, `{"uid_validity":1,"uid":2}`,
	} {
		f.Add(uint8(index), body)
	}
	f.Fuzz(func(t *testing.T, routeIndex uint8, body string) {
		route := routes[int(routeIndex)%len(routes)]
		if refusal := sendRequest(t, transport, owner, route[0], route[1], body); refusal.Code == api.CodeUnavailable {
			t.Fatalf("request caused an internal error: %v", refusal)
		}
	})
}
