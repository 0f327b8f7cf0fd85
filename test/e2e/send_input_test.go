package e2e

import (
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"example.org/vostok/client"
	"example.org/vostok/relay/relaytest"
)

func TestSendReadsTextFromStandardInput(t *testing.T) {
	t.Parallel()
	networkFile := relaytest.Start(t, 1, relaytest.Options{}).NetworkFile()
	alice, bob := createProfile(t, networkFile, "relay1.test"), createProfile(t, networkFile, "relay1.test")
	alice.importCards(bob.exportCard())
	largestText := strings.Repeat("x", client.MaxTextSize)
	for _, test := range []struct {
		name, input, expectedText, expectedError string
		hasSeparator                             bool
	}{
		{name: "indented lines", input: "  a\n\n--file=b\n", expectedText: "  a\n\n--file=b"},
		{name: "byte-order mark and CRLF", input: "\ufeffa\r\nb\r\n", expectedText: "a\nb"},
		{name: "largest text", input: largestText + "\n", expectedText: largestText},
		{name: "hyphen after the separator", input: "unread", hasSeparator: true, expectedText: "-"},
		{name: "empty", input: "\n", expectedError: "message text is empty"},
		{name: "binary", input: "a\xff", expectedError: "not valid UTF-8"},
		{name: "one byte too long", input: largestText + "x", expectedError: "the limit is 1048576"},
		{name: "far too long", input: strings.Repeat(largestText, 5), expectedError: "larger than the limit of 1 MiB"},
	} {
		arguments := alice.buildArguments("send", "--json", bob.Fingerprint)
		if test.hasSeparator {
			arguments = append(arguments, "--")
		}
		command := exec.CommandContext(t.Context(), executable, append(arguments, "-")...)
		command.Stdin = strings.NewReader(test.input)
		var stderr strings.Builder
		command.Stderr = &stderr
		output, err := command.Output()
		if test.expectedError != "" {
			if err == nil || !strings.Contains(stderr.String(), test.expectedError) {
				t.Errorf("%s: error %v with output %q, expected %q", test.name, err, stderr.String(), test.expectedError)
			}
			continue
		}
		var sent client.Message
		if err != nil || json.Unmarshal(output, &sent) != nil || sent.Text != test.expectedText {
			t.Errorf("%s: sent %.50q with error %v %s, expected %.50q", test.name, sent.Text, err, stderr.String(), test.expectedText)
		}
	}
}
