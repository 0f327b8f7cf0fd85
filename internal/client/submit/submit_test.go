package submit

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/textproto"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/watchdog"
)

var extensionSets = []string{"8BITMIME", "PIPELINING", "PIPELINING\r\n250-CHUNKING"}

// scriptedServer answers RCPT with the code that is the recipient's local part, and
// a message with the code that it starts with. It defers one for a domain that starts with "lagging".
type scriptedServer struct {
	extensions string
	// replyDelay is the round trip time, and bytesPerSecond, unless 0, the rate of
	// the upload.
	replyDelay     time.Duration
	bytesPerSecond int
	connection     net.Conn
}

func (s scriptedServer) Read(buffer []byte) (int, error) {
	count, err := s.connection.Read(buffer)
	if s.bytesPerSecond > 0 {
		time.Sleep(time.Duration(count) * time.Second / time.Duration(s.bytesPerSecond))
	}
	return count, err
}

func (s scriptedServer) serve() {
	type delayedReply struct {
		text  string
		dueAt time.Time
	}
	replies := make(chan delayedReply, 1000)
	defer close(replies)
	go func() {
		for next := range replies {
			time.Sleep(time.Until(next.dueAt))
			fmt.Fprint(s.connection, next.text+"\r\n")
		}
	}()
	input, reply := textproto.NewReader(bufio.NewReader(s)), "220 ready"
	laggingDomain := ""
	for {
		if !strings.HasPrefix(reply, "000") {
			replies <- delayedReply{reply, time.Now().Add(s.replyDelay)}
		}
		line, err := input.ReadLine()
		var size int64
		var content []byte
		if _, scanError := fmt.Sscanf(line, "BDAT %d LAST", &size); scanError == nil {
			content, err = io.ReadAll(io.LimitReader(input.R, size))
		} else if line == "DATA" {
			replies <- delayedReply{text: "354 continue"}
			content, err = input.ReadDotBytes()
		}
		switch reply = "250 done"; {
		case err != nil:
			return
		case len(content) >= 3 && laggingDomain != "":
			reply, laggingDomain = "452 4.3.1 full, "+api.FormatLaggingDomains([]string{laggingDomain}), ""
		case strings.Contains(line, "@lagging"):
			_, laggingDomain, _ = strings.Cut(strings.TrimSuffix(line, ">"), "@")
		case len(content) >= 3:
			reply = fmt.Sprintf("%s queued", content[:3])
		case line == "EHLO [127.0.0.1]":
			reply = "250-relay.test\r\n250-" + s.extensions + "\r\n250 AUTH PLAIN"
		case strings.HasPrefix(line, "EHLO"):
			reply = "504 need a fully-qualified hostname"
		case strings.HasPrefix(line, "RCPT TO:<"):
			reply = line[len("RCPT TO:<"):][:3] + " reply"
		}
	}
}

func (s scriptedServer) openSession(t *testing.T) *session {
	t.Helper()
	var clientSide net.Conn
	clientSide, s.connection = net.Pipe()
	go s.serve()
	opened, err := openSession(t.Context(), watchdog.New(clientSide), api.Credentials{Address: "user@relay.test"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(opened.close)
	return opened
}

func newMail(recipientCodes string, contentCode, size int) Mail {
	mail := Mail{Raw: append(fmt.Appendf(nil, "%03d\r\n", contentCode), bytes.Repeat([]byte(".1234567\r\n"), size/10)...)}
	for code := range strings.FieldsSeq(recipientCodes) {
		mail.Recipients = append(mail.Recipients, address.Address(code+"@relay.test"))
	}
	return mail
}

func TestMailAboveTheAnnouncedSizeIsRefusedWithoutAnUpload(t *testing.T) {
	small, large := newMail("250", 250, 100), newMail("250", 250, 2000)
	results, err := scriptedServer{extensions: "SIZE 1000"}.openSession(t).sendBatch(t.Context(), []Mail{large, small, large, small})
	if err != nil || len(results) != 4 {
		t.Fatalf("%d results with the error %v, expected 4", len(results), err)
	}
	for index, result := range results {
		if isRefused := errors.Is(result.Err, ErrAboveLimit) && errors.Is(result.Err, ErrRefused); isRefused != (index%2 == 0) || !isRefused && result.Err != nil {
			t.Errorf("mail %d has the result %v", index, result.Err)
		}
	}
}

func TestEachMailOfABatchHasItsOwnResult(t *testing.T) {
	tests := []struct {
		recipientCodes string
		contentCode    int
		expected       error
	}{
		{"250", 250, nil}, {"550 250", 250, nil}, {"550 550", 554, ErrRefused}, {"", 554, ErrRefused}, {"250", 552, ErrRefused},
		{"250 450", 250, ErrDeferred}, {"450", 554, ErrDeferred}, {"250", 451, ErrDeferred}, {"250", 250, nil},
	}
	var mails []Mail
	for _, test := range tests {
		mails = append(mails, newMail(test.recipientCodes, test.contentCode, 100))
	}
	for _, extensions := range extensionSets {
		results, err := scriptedServer{extensions: extensions}.openSession(t).sendBatch(t.Context(), append(mails, newMail("421", 250, 100), mails[0]))
		if len(results) != len(tests) || err == nil || errors.Is(err, ErrDeferred) {
			t.Fatalf("%q: %d results before reply 421, error %v", extensions, len(results), err)
		}
		for index, test := range tests {
			result := results[index]
			if !errors.Is(result.Err, test.expected) || len(result.Refused) != strings.Count(test.recipientCodes, "550") {
				t.Errorf("%q, %+v: result is %+v", extensions, test, result)
			}
		}
	}
}

func TestWindowGrowsUntilTheRelayDefers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 60 * time.Millisecond
		opened := scriptedServer{extensions: extensionSets[2] + "\r\n250-" + api.DeliveryIDKeyword, replyDelay: roundTrip}.openSession(t)
		for _, step := range []struct {
			code           string
			roundTripCount int
			expected       error
		}{{"250", 4, nil}, {"250", 2, nil}, {"250", 1, nil}, {"450", 1, ErrDeferred}, {"450", 1, ErrDeferred}, {"250", 4, nil}} {
			start := time.Now()
			results, err := opened.sendBatch(t.Context(), slices.Repeat([]Mail{newMail(step.code, 250, 3000)}, 50))
			if err != nil || len(results) != 50 || !errors.Is(results[49].Err, step.expected) || time.Since(start) != time.Duration(step.roundTripCount)*roundTrip {
				t.Fatalf("%+v: %d results after %v, error %v", step, len(results), time.Since(start), err)
			}
		}
	})
}

func TestWindowAtAStockRelayStaysBelowTheErrorLimitOfPostfix(t *testing.T) {
	const errorLimit, errorsPerMail = 20, 2
	opened := scriptedServer{extensions: extensionSets[2]}.openSession(t)
	_, err := opened.sendBatch(t.Context(), slices.Repeat([]Mail{newMail("250", 250, 100)}, 50))
	if err != nil || opened.windowSize*errorsPerMail >= errorLimit {
		t.Errorf("the window has %d mails (error %v), expected fewer than %d", opened.windowSize, err, errorLimit/errorsPerMail)
	}
}

func TestTimeoutMeasuresProgress(t *testing.T) {
	for _, extensions := range extensionSets[1:] {
		synctest.Test(t, func(t *testing.T) {
			opened := scriptedServer{extensions: extensions, bytesPerSecond: 125_000}.openSession(t)
			if results, err := opened.sendBatch(t.Context(), []Mail{newMail("250", 250, 46_000_000)}); err != nil || results[0].Err != nil {
				t.Fatalf("%q: upload at 1 Mbit/s gave %v, %v", extensions, results, err)
			}
			start := time.Now()
			if _, err := opened.sendBatch(t.Context(), []Mail{newMail("250", 0, 100)}); !errors.Is(err, watchdog.ErrSilent) || time.Since(start) > 2*watchdog.Timeout {
				t.Errorf("%q: a silent server gave %v after %v", extensions, err, time.Since(start))
			}
		})
	}
}

func TestDeliveryIDsGoOnlyToARelayThatOffersThem(t *testing.T) {
	mail := newMail("250 251", 250, 100)
	mail.IDs = map[address.Address]api.DeliveryID{mail.Recipients[0]: {1}}
	for extension, parameter := range map[string]string{"XID": " XID=0100000000000000", "PIPELINING": ""} {
		expected := []string{"RCPT TO:<250@relay.test>" + parameter, "RCPT TO:<251@relay.test>"}
		if commands := (scriptedServer{extensions: extension}).openSession(t).listEnvelopeCommands(mail); !slices.Equal(commands[1:], expected) {
			t.Errorf("with %s the commands are %q, expected %q", extension, commands[1:], expected)
		}
	}
}
