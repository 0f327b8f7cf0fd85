//go:build linux

package blackbox

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/ProtonMail/go-crypto/openpgp/packet"
)

// This file is the load on the relays' own protocols. Relays cannot decrypt, so
// its packets hold a readable label in place of ciphertext.

const mailboxesPerRelay = 4

var labelPattern = regexp.MustCompile(`\[label (.*?)\]`)

func buildLabeledPacket(tag uint8, label string) []byte {
	content := map[uint8]string{keyPacketTag: "\x06\x00\x12%-90s", payloadTag: "\x02\x07\x02\x07%-1000s"}[tag]
	var buffer bytes.Buffer
	mustSucceed((&packet.OpaquePacket{Tag: tag, Contents: fmt.Appendf(nil, content, "[label "+label+"]")}).Serialize(&buffer))
	return buffer.Bytes()
}

func formatMailbox(index int, domain string) string { return fmt.Sprintf("box%d@%s", index, domain) }

func listMailboxes() (addresses []string) {
	for _, domain := range append(slices.Clone(faultyDomains), faultFreeDomains[0]) {
		for index := range mailboxesPerRelay {
			addresses = append(addresses, formatMailbox(index, domain))
		}
	}
	return addresses
}

// listForwards returns a chain over three relays and a loop over two.
func listForwards() map[string]string {
	return map[string]string{
		formatMailbox(0, replicatedDomains[0]): formatMailbox(0, crashingDomains[0]),
		formatMailbox(0, crashingDomains[0]):   formatMailbox(0, replicatedDomains[1]),
		formatMailbox(1, replicatedDomains[1]): formatMailbox(1, crashingDomains[1]),
		formatMailbox(1, crashingDomains[1]):   formatMailbox(1, replicatedDomains[1]),
	}
}

func pickMailboxes(random *rand.Rand, count int) []string {
	addresses := listMailboxes()
	random.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:count]
}

// submitMail submits each message until it is accepted, and some once more.
func (n *localNetwork) submitMail(ctx context.Context, random *rand.Rand, address string) error {
	sender := submitter{network: n, address: address}
	for index := 0; sleepUnlessDone(ctx, pickDuration(random, 60*time.Millisecond)); index++ {
		label := fmt.Sprintf("mail%d.%s", index, getDomain(address))
		recipients := pickMailboxes(random, 1+random.IntN(3))
		mail := formatMail(address, label, append(buildLabeledPacket(keyPacketTag, ""), buildLabeledPacket(payloadTag, label)...))
		if err := waitUntil(func() error { return sender.submit(recipients, mail) }); err != nil {
			return err
		}
		accepted := acceptedMail{Label: label, Domain: getDomain(address), Recipients: recipients, AcceptedAt: time.Now()}
		n.history.update(func(h *history) { h.Mail = append(h.Mail, accepted) })
		if random.IntN(10) == 0 {
			_ = sender.submit(recipients, mail) // A replay must have no effect, so its result is irrelevant.
		}
	}
	return nil
}

func (n *localNetwork) startDrain(from, to string) error {
	api := n.newAPIClient(from)
	defer api.client.CloseIdleConnections()
	err := api.callUntilAnswered(http.MethodPut, "/drain", map[string]any{"forward_to": []string{to}, "version": 1}, nil)
	n.history.update(func(h *history) { h.Forwards[from] = to })
	return err
}

func (n *localNetwork) readMailbox(address string, afterUID uint32) (read mailboxRead, err error) {
	read = mailboxRead{Address: address, StartedAt: time.Now(), AfterUID: afterUID}
	read.UIDValidity, err = n.fetchMail(address, afterUID, func(uid uint32, raw []byte) {
		packets, err := parseMail(raw)
		if err != nil {
			return // A delivery status notification.
		}
		message := storedMail{UID: uid}
		for _, next := range packets {
			if match := labelPattern.FindSubmatch(next.Contents); match != nil && next.Tag == payloadTag {
				message.Label = string(match[1])
			} else if match != nil {
				message.KeyOwner += string(match[1])
			}
		}
		read.Messages = append(read.Messages, message)
	})
	return read, err
}

func (n *localNetwork) readFinalMailboxes(addresses []string) error {
	var failures failureList
	forEachParallel(addresses, func(address string) {
		read, err := n.readMailbox(address, 0)
		failures.add(err)
		n.history.update(func(h *history) { h.FinalMailboxes[address] = read })
	})
	return failures.join()
}

// pollMailbox reads new mail by UID, as a device does.
func (n *localNetwork) pollMailbox(ctx context.Context, random *rand.Rand, address string) error {
	var cursor uint32
	for sleepUnlessDone(ctx, pickDuration(random, 500*time.Millisecond)) {
		if read, err := n.readMailbox(address, cursor); err == nil {
			cursor = read.getHighestUID()
			n.history.update(func(h *history) { h.MailboxReads = append(h.MailboxReads, read) })
		}
	}
	return nil
}

// exchangeRecords reads and swaps one record on relay, through the relay of address.
// The low byte of each sequence number is writerIndex, so that all writes differ.
func (n *localNetwork) exchangeRecords(ctx context.Context, random *rand.Rand, address, relay string, writerIndex uint64) error {
	api := n.newAPIClient(address)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	var knownSequence, writtenSequence uint64
	for sleepUnlessDone(ctx, pickDuration(random, 100*time.Millisecond)) {
		entry := recordOperation{Relay: relay, interval: interval{Start: time.Now()}}
		operation := map[string]any{"relay": relay, "key": base64.RawURLEncoding.EncodeToString(key.Public().(ed25519.PublicKey))}
		if random.IntN(2) == 0 {
			writtenSequence = (max(knownSequence, writtenSequence)>>8+1)<<8 | writerIndex
			entry.IfSequence, entry.Written = knownSequence, writtenSequence
			ciphertext := fmt.Appendf(nil, "\x01%296d", writtenSequence)
			digest := sha256.Sum256(ciphertext)
			signature := ed25519.Sign(key, append(binary.BigEndian.AppendUint64([]byte("vostok record v1\x00"), writtenSequence), digest[:]...))
			operation["if_sequence"] = knownSequence
			operation["write"] = map[string]any{"sequence": writtenSequence, "ciphertext": ciphertext, "signature": signature}
		}
		var reply struct {
			Results [1]struct {
				Record struct{ Sequence uint64 }
				Error  struct{ Code string }
			}
		}
		err := api.call(http.MethodPost, "/record-exchange", map[string]any{"operations": []any{operation}}, &reply)
		switch result := reply.Results[0]; {
		case err != nil || result.Error.Code == "unavailable" || result.Error.Code == "rate_limited":
		case result.Error.Code == "" && entry.Written != 0:
			entry.End, entry.Observed = time.Now(), entry.Written
		case result.Error.Code == "" || result.Error.Code == "conflict":
			entry.End, entry.Observed = time.Now(), result.Record.Sequence
		default:
			return fmt.Errorf("record operation on %s: %s", relay, result.Error.Code)
		}
		knownSequence = max(knownSequence, entry.Observed)
		n.history.update(func(h *history) { h.RecordOperations = append(h.RecordOperations, entry) })
	}
	return nil
}
