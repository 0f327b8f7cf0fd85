package imapd_test

import (
	"bufio"
	"fmt"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/admission"
	"example.org/vostok/internal/relay/envelope"
	"example.org/vostok/internal/relay/imapd"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/mailbox/mailboxtest"
)

func TestUpdatesWakeADeviceAtGrowingIntervalsAndChatAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := mailboxtest.New(t, mailbox.Limits{}, alice)
		server := imapd.New(imapd.Dependencies{Store: f.Store, Accounts: f.Accounts, Mailboxes: f.Mailboxes, Gate: admission.New(f.Store, f.Clock, nil, admission.Limits{})})
		defer func() { _ = server.Close() }() // It returns no error.
		device, served := net.Pipe()
		go server.ServeConnection(served)
		c := &testConnection{t: t, reader: bufio.NewReader(device)}
		c.readThrough("* OK")
		fmt.Fprint(device, "a "+loginCommand+"\r\nb SELECT INBOX\r\nc IDLE\r\n")
		c.readThrough("+ ")

		messageCount := 0
		measureDelay := func(class envelope.Class) int {
			messageCount++
			start := time.Now()
			f.Deliver(envelope.Envelope{Recipients: []address.Address{alice}, Class: class, Data: []byte(formatMessage(messageCount))})
			c.readThrough(fmt.Sprint("* ", messageCount, " EXISTS"))
			return int(time.Since(start).Round(time.Second).Seconds())
		}
		var delays []int
		for range 5 {
			delays = append(delays, measureDelay(envelope.Update))
		}
		delays = append(delays, measureDelay(envelope.Chat))
		time.Sleep(2 * time.Minute)
		delays = append(delays, measureDelay(envelope.Update), measureDelay(envelope.Update))
		if expected := []int{0, 2, 8, 32, 32, 0, 0, 2}; !slices.Equal(delays, expected) {
			t.Errorf("the delays are %d s, expected %d", delays, expected)
		}
	})
}
