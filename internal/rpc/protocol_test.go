package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// serveInput returns the output for input, on a directory without a profile.
func serveInput(t testing.TB, input string) []byte {
	var output bytes.Buffer
	require.NoError(t, Serve(t.Context(), strings.NewReader(input), &output, Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}))
	return output.Bytes()
}

// summarizeOutput returns "ID code" for each response, sorted, with 0 for a result.
func summarizeOutput(t testing.TB, output []byte) (summaries []string) {
	for line := range bytes.Lines(output) {
		if line[0] != '[' {
			line = fmt.Appendf(nil, "[%s]", line)
		}
		for _, answer := range decode[[]response](t, line) {
			code := 0
			if answer.Error != nil {
				code = answer.Error.Code
			}
			summaries = append(summaries, fmt.Sprint(string(answer.ID), " ", code))
		}
	}
	slices.Sort(summaries)
	return summaries
}

func formatRequest(method, parameters string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`, method, parameters)
}

// lastRequest succeeds, and has no line end.
const lastRequest = `{"jsonrpc":"2.0","id":"last","method":"close"}`

func TestBadInputGetsAnErrorAndTheServerContinues(t *testing.T) {
	const notification = `{"jsonrpc":"2.0","method":"close"}`
	for _, test := range []struct{ name, input, expected, expectedText string }{
		{"blank lines", "\n \r\n", "", ""},
		{"byte-order mark and CRLF", "\ufeff" + formatRequest("close", "{}") + "\r", "1 0", ""},
		{"not JSON", "hello", "null -32700", "invalid character"},
		{"truncated", `{"jsonrpc":"2.0","id":1`, "null -32700", "one line"},
		{"not UTF-8", formatRequest("find_contact", "[\"\xff\"]"), "null -32700", "not UTF-8"},
		{"deep nesting", strings.Repeat("[", 100_000), "null -32700", "depth"},
		{"not an object", "1", "null -32600", ""},
		{"null", "null", "null -32600", ""},
		{"no version", `{"id":1,"method":"close"}`, "1 -32600", ""},
		{"method is a number", `{"jsonrpc":"2.0","method":1}`, "null -32600", ""},
		{"ID is an object", `{"jsonrpc":"2.0","id":{},"method":"close"}`, "null -32600", ""},
		{"response", `{"jsonrpc":"2.0","result":1}`, "null -32600", ""},
		{"empty batch", "[]", "null -32600", ""},
		{"mixed batch", "[1," + notification + "," + formatRequest("close", "[]") + "]", "1 0,null -32600", ""},
		{"repeated ID", "[" + formatRequest("close", "[]") + "," + formatRequest("close", "[]") + "]", "1 -32600,1 -32600", ""},
		{"long batch", "[" + strings.Repeat("1,", maxBatchLength) + "1]", "null -32600", "at most 1000"},
		{"notifications", strings.Repeat(notification+"\n", 2*maxBatchLength) + `{"jsonrpc":"2.0","method":"unknown"}`, "", ""},
		{"unknown method", formatRequest("unknown", "{}"), "1 -32601", "rpc.discover"},
		{"missing parameter", formatRequest("set_auto_move", "{}"), "1 -32602", "is_on is missing"},
		{"null parameter", formatRequest("set_auto_move", "[null]"), "1 -32602", "is_on is missing"},
		{"surplus parameter", formatRequest("get_message", "[1,2]"), "1 -32602", "at most 1"},
		{"unknown parameter", formatRequest("get_message", `{"id":1,"di":1}`), "1 -32602", "di"},
		{"unknown field", formatRequest("send_draft", `{"draft":{"txt":"a"}}`), "1 -32602", "draft: unknown name"},
		{"wrong type", formatRequest("send_drafts", `[[{"text":1}]]`), "1 -32602", "drafts[0].text: expected string, got 1"},
		{"fraction", formatRequest("get_message", "[1.5]"), "1 -32602", "id: expected integer"},
		{"negative duration", formatRequest("set_timer", "[{},-1]"), "1 -32602", "number of seconds"},
		{"huge duration", formatRequest("set_timer", "[{},1e30]"), "1 -32602", "number of seconds"},
		{"bad fingerprint", formatRequest("send", `["Bob","a"]`), "1 -32602", "hexadecimal"},
		{"bad base64", formatRequest("send_draft", `[{"file":{"data":"*"}}]`), "1 -32602", "draft.file.data: illegal base64"},
		{"bad relay", formatRequest("create", `["a b"]`), "1 -32602", "invalid relay"},
		{"unknown event type", formatRequest("set_event_notifications", `[["x"]]`), "1 -32602", "unknown event type"},
		{"no profile", formatRequest("list_contacts", "{}"), "1 100", `"name":"no_profile"`},
		{"long line", formatRequest("find_contact", `["`+strings.Repeat("x", maxLineSize)+`"]`), "1 2", "48 MiB"},
	} {
		output := serveInput(t, test.input+"\n"+lastRequest)
		actual, expected := strings.Join(summarizeOutput(t, output), ","), strings.TrimSuffix(`"last" 0,`+test.expected, ",")
		if actual != expected || !bytes.Contains(output, []byte(test.expectedText)) {
			t.Errorf("%s: output is %.400s, expected %s with %q", test.name, output, expected, test.expectedText)
		}
	}
}

func TestEveryRequestBeforeTheEndOfInputIsAnswered(t *testing.T) {
	const requestCount = 10 * maxPendingLines
	var input strings.Builder
	for id := range requestCount {
		fmt.Fprintf(&input, `{"jsonrpc":"2.0","id":%d,"method":"close"}`+"\n", id)
	}
	summaries := slices.Compact(summarizeOutput(t, serveInput(t, input.String())))
	if len(summaries) != requestCount || slices.ContainsFunc(summaries, func(summary string) bool { return !strings.HasSuffix(summary, " 0") }) {
		t.Errorf("responses are %q, expected %d results", summaries, requestCount)
	}
}

func TestIDOfAnUnknownMethodCanBeUsedAgain(t *testing.T) {
	server := startServer(t, nil, t.TempDir())
	server.requireError("unknown", nil, -32601)
	server.lastID--
	server.call("close", nil)
}

func TestServerEndsWithItsContextOrItsOutput(t *testing.T) {
	config := Config{Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	openInput, closedOutput := io.Pipe()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, Serve(ctx, openInput, io.Discard, config))

	require.NoError(t, openInput.Close())
	openInput, inputWriter := io.Pipe()
	defer func() { require.NoError(t, inputWriter.Close()) }()
	if err := Serve(t.Context(), io.MultiReader(strings.NewReader(lastRequest+"\n"), openInput), closedOutput, config); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("Serve returned %v, expected the failed write", err)
	}
}

func FuzzServe(f *testing.F) {
	f.Add(formatRequest("send_drafts", `[[{"text":"a","file":{"data":"YQ=="}}]]`))
	f.Add(`[1,{"jsonrpc":"2.0","method":"run"},{"jsonrpc":"2.0","id":null,"error":{"code":1}}]`)
	f.Fuzz(func(t *testing.T, input string) {
		// These methods would use the network or other files, and this one could cancel lastRequest.
		for _, excluded := range []string{"create", "restore", "import_device", "cancel_request", "last", `\u`} {
			if strings.Contains(input, excluded) {
				return
			}
		}
		if output := serveInput(t, input+"\n"+lastRequest); !slices.Contains(summarizeOutput(t, output), `"last" 0`) {
			t.Errorf("output is %s, expected the result of the last request", output)
		}
	})
}
