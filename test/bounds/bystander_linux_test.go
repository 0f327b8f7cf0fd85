package bounds

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/network"
)

// bystanderVariable makes the test binary the bystander, and has its bystanderOptions.
const bystanderVariable = "VOSTOK_TEST_BYSTANDER"

type bystanderOptions struct {
	NetworkFile       string
	Sender, Recipient api.Credentials
	// Pause is the time from the arrival of a message to the submission of the next.
	Pause time.Duration
}

// chatReport describes the chat since the previous report.
type chatReport struct {
	MessageCount     int
	Elapsed, Slowest time.Duration
	Failure          string
}

func (r chatReport) computeRate() float64 { return float64(r.MessageCount) / r.Elapsed.Seconds() }

// bystander is a pair of users who chat on open connections. It has a process of its own,
// so that it does not wait for the goroutines and the garbage collection of the flood.
type bystander struct {
	recipient      api.Credentials
	requests       io.WriteCloser
	reports        *json.Decoder
	confirmedCount int
}

func (h *harness) startBystander(ctx context.Context, core string, pause time.Duration) *bystander {
	options := bystanderOptions{h.processes.NetworkFile(), h.createAccount(honestSource, targetDomain), h.createAccount(honestSource, targetDomain), pause}
	encoded, err := json.Marshal(options)
	require.NoError(h.t, err)
	command := exec.CommandContext(ctx, os.Args[0])
	if core != "" {
		command = exec.CommandContext(ctx, "taskset", "-c", core, os.Args[0])
	}
	command.Env, command.Stderr = append(os.Environ(), bystanderVariable+"="+string(encoded)), os.Stderr
	requests, inputErr := command.StdinPipe()
	reports, outputErr := command.StdoutPipe()
	require.NoError(h.t, errors.Join(inputErr, outputErr, command.Start()))
	h.t.Cleanup(func() { _ = command.Wait() }) // The end of ctx may have killed it.
	started := &bystander{recipient: options.Recipient, requests: requests, reports: json.NewDecoder(reports)}
	_, err = started.requestReport(false)
	require.NoError(h.t, err)
	return started
}

// requestReport waits for the message in progress. If isLast, no other follows.
func (b *bystander) requestReport(isLast bool) (report chatReport, err error) {
	if isLast {
		err = b.requests.Close()
	} else {
		_, err = b.requests.Write([]byte{0})
	}
	if err = errors.Join(err, b.reports.Decode(&report)); err != nil || report.Failure != "" {
		return report, errors.Join(fmt.Errorf("the bystander's chat failed: %s", report.Failure), err)
	}
	b.confirmedCount += report.MessageCount
	return report, nil
}

// runBystander writes a chatReport for each byte of standard input, and at its end.
func runBystander(encodedOptions string) error {
	var options bystanderOptions
	if err := json.Unmarshal([]byte(encodedOptions), &options); err != nil {
		return err
	}
	relays, err := network.Load(options.NetworkFile)
	if err != nil {
		return err
	}
	requests := make(chan struct{}, 1)
	go func() {
		defer close(requests)
		for _, err := os.Stdin.Read([]byte{0}); err == nil; _, err = os.Stdin.Read([]byte{0}) {
			requests <- struct{}{}
		}
	}()
	ctx, from, message := context.Background(), newSource(relays, honestSource), buildMail(options.Sender.Address, 2000)
	submission := from.logInToSMTP(ctx, options.Sender)
	inbox := from.logInToIMAP(ctx, options.Recipient).exchange("a SELECT INBOX\r\n", "a OK").exchange("a XVOSTOK PUSH 1\r\n", "a OK")
	output, report, start := json.NewEncoder(os.Stdout), chatReport{}, time.Now()
	for ; ; time.Sleep(options.Pause) {
		sentAt := time.Now()
		if submission.submitMail(options.Sender.Address, options.Recipient.Address, message).err != nil || inbox.exchange("", "-----END PGP").err != nil {
			return output.Encode(chatReport{Failure: errors.Join(submission.err, inbox.err).Error()})
		}
		report = chatReport{MessageCount: report.MessageCount + 1, Elapsed: time.Since(start), Slowest: max(report.Slowest, time.Since(sentAt))}
		select {
		case _, hasMore := <-requests:
			if err := output.Encode(report); err != nil || !hasMore {
				return err
			}
			report, start = chatReport{}, time.Now()
		default:
		}
	}
}
