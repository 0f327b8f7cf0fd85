package e2e

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/client"
	"example.org/vostok/relay/relaytest"
)

// BenchmarkRPC times a read and an incoming message through "vostok rpc", and without it.
func BenchmarkRPC(b *testing.B) {
	relays := relaytest.Start(b, 1, relaytest.Options{})
	directory, options := b.TempDir(), client.Options{Network: relays.Network()}
	receiver, err := client.Create(b.Context(), directory, relays.Domain(0), options)
	require.NoError(b, err)
	defer func() { require.NoError(b, receiver.Close()) }()
	sender, err := client.Create(b.Context(), b.TempDir(), relays.Domain(0), options)
	require.NoError(b, err)
	defer func() { require.NoError(b, sender.Close()) }()
	card, err := receiver.ExportContact()
	require.NoError(b, err)
	_, err = sender.ImportContacts(bytes.NewReader(card))
	require.NoError(b, err)
	sendMessage := func(b *testing.B) {
		_, err := sender.Send(b.Context(), receiver.Fingerprint(), "text")
		require.NoError(b, err)
	}

	measureLatency(b, "request/go", func(b *testing.B) {
		_, err := receiver.ListContacts()
		require.NoError(b, err)
	})
	measureLatency(b, "request/command", func(b *testing.B) {
		require.NoError(b, exec.Command(executable, "contact", "list", "--json", "--profile", directory).Run())
	})

	stored := make(chan struct{})
	options.OnEvent = func(event client.Event) {
		if _, isMessage := event.(client.MessageStored); isMessage {
			stored <- struct{}{}
		}
	}
	running, err := client.Open(directory, options)
	require.NoError(b, err)
	ctx, stop := context.WithCancel(b.Context())
	done := make(chan error)
	go func() { done <- running.Run(ctx) }()
	measureLatency(b, "event/go", func(b *testing.B) {
		sendMessage(b)
		<-stored
	})
	stop()
	require.NoError(b, errors.Join(<-done, running.Close()))

	server := exec.Command(executable, "rpc", "--profile", directory, "--network", relays.NetworkFile())
	input, inputErr := server.StdinPipe()
	output, outputErr := server.StdoutPipe()
	require.NoError(b, errors.Join(inputErr, outputErr, server.Start()))
	defer func() { require.NoError(b, errors.Join(input.Close(), server.Wait())) }()
	responses := bufio.NewReader(output)
	callMethod := func(b *testing.B, method, parameters string) json.RawMessage {
		fmt.Fprintf(input, `{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`+"\n", method, parameters)
		var response struct{ Result, Error json.RawMessage }
		line, err := responses.ReadBytes('\n')
		if err = errors.Join(err, json.Unmarshal(line, &response)); err != nil || response.Error != nil {
			b.Fatalf("%s returned %s with error %v", method, line, err)
		}
		return response.Result
	}
	measureLatency(b, "request/rpc", func(b *testing.B) { callMethod(b, "list_contacts", "{}") })
	callMethod(b, "enable_event_log", "{}")
	fmt.Fprintln(input, `{"jsonrpc":"2.0","method":"run"}`)
	var lastID int64
	measureLatency(b, "event/rpc", func(b *testing.B) {
		sendMessage(b)
		for hasMessage := false; !hasMessage; {
			var entries []struct {
				ID    int64
				Event struct{ Type string }
			}
			require.NoError(b, json.Unmarshal(callMethod(b, "wait_for_events", fmt.Sprintf(`{"query":{"after_id":%d}}`, lastID)), &entries))
			for _, entry := range entries {
				lastID, hasMessage = entry.ID, hasMessage || entry.Event.Type == "message_stored"
			}
		}
	})
}

// measureLatency reports the median and the 99th percentile of the duration of operation.
func measureLatency(b *testing.B, name string, operation func(*testing.B)) {
	b.Run(name, func(b *testing.B) {
		var durations []time.Duration
		for b.Loop() {
			start := time.Now()
			operation(b)
			durations = append(durations, time.Since(start))
		}
		slices.Sort(durations)
		b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms")
		b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
	})
}
