package main

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/fetch"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/format/record"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/network"
)

// The sizes are those of a typical real move.
const recipientCount, accountRecordBytes, locatorBytes = 400, 400, 700

func generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = cryptorand.Read(data) // It never fails.
	return data
}

func buildPacket(tag, version byte, length int) []byte {
	return append(append(binary.BigEndian.AppendUint32([]byte{0xC0 | tag, 255}, uint32(length)), version), generateBytes(length-1)...)
}

func buildGroup(domains []string) api.Group {
	group := api.Group{SEIPDVersion: 2, Payload: buildPacket(18, 2, 1100)}
	for range recipientCount {
		group.Recipients = append(group.Recipients, api.TaggedRecipient{
			Address: profile.GenerateCredentials(domains[rand.IntN(len(domains))]).Address,
			Tag:     release.DecodeTag(generateBytes(release.TagSize)), KeyPacket: buildPacket(1, 6, 83),
		})
	}
	slices.SortFunc(group.Recipients, func(a, b api.TaggedRecipient) int { return strings.Compare(a.Address.Domain(), b.Address.Domain()) })
	return group
}

// buildWrite returns the first write of a new key.
func buildWrite(byteCount int) (api.RecordOperation, error) {
	secret := [32]byte(generateBytes(32))
	signer := record.NewSigner(secret)
	sealed, err := signer.Seal(secret, 1, make([]byte, byteCount))
	return api.RecordOperation{Key: signer.Key(), Write: &sealed}, err
}

// sendMove makes the requests of `vostok move` on the only device of oldLogin.
func sendMove(ctx context.Context, relays *network.Network, oldLogin api.Credentials, group api.Group) error {
	ctx, cancel := context.WithTimeout(profile.WithSkipList(ctx, &profile.SkipList{}), time.Minute)
	defer cancel()
	client, domains := profile.New(types.Options{Network: relays}), relays.Domains()
	defer client.HTTPTransport.CloseIdleConnections()
	var recordRelays []string
	for _, index := range rand.Perm(len(domains) - 2)[:api.LeaseRelayCount] {
		recordRelays = append(recordRelays, domains[2+index])
	}
	secret := [32]byte(generateBytes(32))
	signer := record.NewSigner(secret)
	sealed, releaseErr := release.Release{Reference: release.Reference{Version: 1}}.Seal(signer, secret)
	account, accountErr := buildWrite(accountRecordBytes)
	locator, locatorErr := buildWrite(locatorBytes)
	if err := errors.Join(releaseErr, accountErr, locatorErr); err != nil {
		return err
	}
	account.IfSequence, locator.IfPreviousWritten = new(uint64), true
	var writes []api.RecordOperation
	addWrites := func(hosts []string, operation api.RecordOperation) {
		for _, operation.Relay = range hosts {
			writes = append(writes, operation)
		}
	}
	addWrites(slices.Concat(domains[:1], recordRelays), account)
	addWrites(recordRelays, locator)
	addWrites(recordRelays, api.RecordOperation{Key: signer.Key(), Write: &sealed})
	account.Relay = domains[1]

	if _, err := client.API.GetInfo(ctx, domains[1]); err != nil {
		return err
	}
	session, err := fetch.Dial(ctx, relays, oldLogin.Address, oldLogin.Password)
	if err != nil {
		return err
	}
	defer session.Close()
	client.Tunnels.Add(session)
	if err := session.Fetch(ctx, 0, func([]fetch.Message) error { return nil }); err != nil {
		return err
	}
	if err := exchangeRecords(ctx, client.API, oldLogin, api.RecordOperation{Relay: domains[0], Key: account.Key}); err != nil {
		return err
	}
	login := profile.GenerateCredentials(domains[1])
	if _, err := client.API.CreateAccount(ctx, login, profile.GenerateDeviceID()); err != nil {
		return err
	}
	if err := exchangeRecords(ctx, client.API, login, writes...); err != nil {
		return err
	}
	drained := make(chan error, 1)
	go func() {
		_, err := client.API.PutDrain(ctx, oldLogin, api.DrainRequest{Version: 1, ForwardTo: []address.Address{login.Address}})
		if err == nil {
			_, err = client.API.GetFetchedIDs(ctx, oldLogin, api.FetchedIndexWeeks, "")
		}
		drained <- err
	}()
	_, err = client.API.PutUpload(ctx, login, api.Upload{
		Version: 1, Hold: api.Duration(time.Hour), RecordRelays: recordRelays, ReleaseKey: signer.Key(), Release: sealed,
		IsPublished: true, ProgressSeed: secret[:], EncryptionKey: secret[:], Groups: []api.Group{group}, RecordWrite: &account,
	})
	return errors.Join(err, <-drained)
}

func exchangeRecords(ctx context.Context, client *api.Client, login api.Credentials, operations ...api.RecordOperation) error {
	results, err := client.ExchangeRecords(ctx, login, operations)
	for index, result := range results {
		if result.Error != nil {
			return fmt.Errorf("record operation %d: %w", index, result.Error)
		}
	}
	return err
}
