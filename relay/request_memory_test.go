package relay_test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
	"example.org/vostok/relay/relaytest"
)

func TestHeaderFieldsAreChargedAndBounded(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	connection, err := relays.Network().DialTLS(t.Context(), "relay1.test", network.HTTPS)
	require.NoError(t, err)
	defer connection.Close()
	responses := bufio.NewReader(connection)
	for _, step := range []struct{ fieldCount, expectedStatus int }{{1100, http.StatusOK}, {1100, http.StatusOK}, {3000, http.StatusRequestHeaderFieldsTooLarge}} {
		fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nHost: relay1.test\r\n%s", api.PathInfo, strings.Repeat("a:\r\n", step.fieldCount))
		if step.expectedStatus == http.StatusOK {
			relays.WaitUntil("the unfinished header is charged", func() bool { return relays.Server(0).GetHeldMemoryBytes() > 0 })
			fmt.Fprint(connection, "\r\n")
		}
		response, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		if response.Body.Close(); response.StatusCode != step.expectedStatus {
			t.Fatalf("%d fields got status %d, expected %d", step.fieldCount, response.StatusCode, step.expectedStatus)
		}
	}
}

func TestBodyWithTooManyValuesIsRefusedBeforeItIsDecoded(t *testing.T) {
	t.Parallel()
	relays := relaytest.Start(t, 1, relaytest.Options{})
	login, body := relays.CreateAccount(0), `{"operations":[0`+strings.Repeat(",0", 300_000)+"]}"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://relay1.test"+api.PathRecordExchange, strings.NewReader(body))
	require.NoError(t, err)
	request.SetBasicAuth(login.Address.String(), login.Password)
	connection, err := relays.Network().DialTLS(t.Context(), "relay1.test", network.HTTPS)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, request.Write(connection))
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	require.NoError(t, err)
	defer response.Body.Close()
	if text, err := io.ReadAll(response.Body); err != nil || !strings.Contains(string(text), "values, the limit is") {
		t.Fatalf("the response is %q with error %v, expected the limit on values", text, err)
	}
}
