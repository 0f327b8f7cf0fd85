package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/emersion/go-smtp"
	"golang.org/x/sync/errgroup"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/clock"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/testnet"
	"example.org/vostok/internal/testnet/stock"
)

const (
	connectionCount = 8
	// drainTimeout limits the wait for the queue of Postfix after the last submission.
	drainTimeout = 20 * time.Minute
)

// peer is one Postfix and one Dovecot that store the mail of all relays.
type peer struct {
	relay *stock.Relay
	// expectedCounts is the number of messages that each mailbox must have.
	expectedCounts map[address.Address]int
}

// measurePeer returns one measurement with sliced and one with whole chunks.
func measurePeer(ctx context.Context, chunks []builtChunk) (results []measurement, err error) {
	mailboxes, domains := make(map[address.Address]bool), make(map[string]bool)
	for _, chunk := range chunks {
		for _, recipient := range chunk.Recipients {
			mailboxes[recipient.Address], domains[recipient.Address.Domain()] = true, true
		}
	}
	authority, err := testnet.NewAuthority()
	if err != nil {
		return nil, err
	}
	relay, err := stock.Start(ctx, stock.Options{Domain: "peer.test", Authority: authority, ExtraDomains: slices.Sorted(maps.Keys(domains)), IsReceiverOnly: true})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, relay.Close()) }()
	p := peer{relay: relay, expectedCounts: make(map[address.Address]int)}

	// Dovecot creates a mailbox and its index at the first delivery, which is not measured.
	var warmUp []transaction
	for recipients := range slices.Chunk(slices.Collect(maps.Keys(mailboxes)), keyupdate.ChunkSize) {
		warmUp = append(warmUp, transaction{from: chunks[0].from, recipients: recipients, payload: chunks[0].payload})
	}
	if _, err := p.measureDelivery(ctx, "warm-up", warmUp); err != nil {
		return nil, err
	}
	for _, variant := range []struct {
		name     string
		isSliced bool
	}{{"Postfix + Dovecot, sliced by relay", true}, {"Postfix + Dovecot, whole chunks", false}} {
		result, err := p.measureDelivery(ctx, variant.name, splitByDestination(chunks, variant.isSliced))
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return results, nil
}

// measureDelivery counts CPU time from the first connection until the queue is
// empty, and then checks the number of messages in every mailbox.
func (p peer) measureDelivery(ctx context.Context, name string, transactions []transaction) (measurement, error) {
	result := measurement{name: name}
	for _, entry := range transactions {
		for _, recipient := range entry.recipients {
			p.expectedCounts[recipient]++
			result.deliveryCount++
		}
	}
	log.Printf("%s: %d deliveries in %d transactions", name, result.deliveryCount, len(transactions))
	before, err := p.relay.MeasureCPUTime()
	if err != nil {
		return result, err
	}
	senders, sendCtx := errgroup.WithContext(ctx)
	for share := range slices.Chunk(transactions, len(transactions)/connectionCount+1) {
		senders.Go(func() error { return p.sendTransactions(sendCtx, share) })
	}
	if err := senders.Wait(); err != nil {
		return result, err
	}
	if err := p.waitUntilDelivered(ctx); err != nil {
		return result, err
	}
	after, err := p.relay.MeasureCPUTime()
	if err != nil {
		return result, err
	}
	result.cpuSeconds = (after - before).Seconds()
	log.Printf("%s: %.0f deliveries per CPU-second", name, result.computeRate())
	return result, p.checkMailboxes()
}

// sendTransactions uses one connection, without TLS.
func (p peer) sendTransactions(ctx context.Context, transactions []transaction) error {
	client, err := smtp.Dial(net.JoinHostPort(p.relay.Node.Host, strconv.Itoa(p.relay.Node.SMTPPort)))
	if err != nil {
		return err
	}
	for _, entry := range transactions {
		recipients := make([]string, len(entry.recipients))
		for index, recipient := range entry.recipients {
			recipients[index] = recipient.String()
		}
		if err := errors.Join(ctx.Err(), client.SendMail(entry.from.String(), recipients, bytes.NewReader(entry.assembleMessage()))); err != nil {
			return errors.Join(fmt.Errorf("send to Postfix: %w", err), client.Close())
		}
	}
	return client.Quit()
}

func (p peer) waitUntilDelivered(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	for {
		if isEmpty, err := p.relay.IsQueueEmpty(); err != nil || isEmpty {
			return err
		}
		if err := clock.System().Sleep(ctx, 200*time.Millisecond); err != nil {
			return fmt.Errorf("wait for the queue of Postfix: %w", err)
		}
	}
}

func (p peer) checkMailboxes() error {
	for mailbox, expectedCount := range p.expectedCounts {
		paths, err := p.relay.ListMailFiles(mailbox)
		if err != nil {
			return err
		}
		if len(paths) != expectedCount {
			return fmt.Errorf("mailbox %s has %d messages, expected %d", mailbox, len(paths), expectedCount)
		}
	}
	return nil
}
