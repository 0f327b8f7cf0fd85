package fetch

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"example.org/vostok/internal/format/mailbatch"
)

// batchPrefix starts the command that asks a Vostok relay for messages in binary batches, and its
// untagged responses.
const batchPrefix = "XVOSTOK BATCH "

// errNoBatches means that the server does not know the command.
var errNoBatches = errors.New("the server sends no batches")

// batchRequest is a command for the messages above afterUID.
type batchRequest struct {
	command
	afterUID uint32
}

func newBatchRequest(afterUID uint32) *batchRequest {
	return &batchRequest{command{text: fmt.Sprint(batchPrefix, afterUID)}, afterUID}
}

// addBatch lists the messages of an untagged response. It needs the mutex.
func (s *Session) addBatch(batch []byte) error {
	if batch == nil {
		return fmt.Errorf("a batch exceeds %d bytes", MaxMessageSize)
	}
	entries, err := mailbatch.Parse(batch)
	for index := 0; index < len(entries) && err == nil; index++ {
		entry := &entries[index]
		raw := entry.Assemble()
		err = s.addMessage(fetchData{Message: Message{UID: entry.UID, Raw: raw, ArrivedAt: entry.ArrivedAt}, size: max(int64(entry.OmittedBytes), int64(len(raw)))})
	}
	return err
}

func (s *Session) sendBatchRequest(ctx context.Context, afterUID uint32) (*batchRequest, error) {
	request := newBatchRequest(afterUID)
	return request, s.connection.send(ctx, &request.command)
}

// waitForBatch returns the messages of request. continuationUID is 0 if they reach the end of
// the mailbox, and otherwise the UID above which the others are.
func (s *Session) waitForBatch(ctx context.Context, request *batchRequest) (entries []fetchData, continuationUID uint32, err error) {
	err = s.connection.wait(ctx, &request.command)
	s.isBusy.Store(false)
	if status, isStatus := errors.AsType[*statusError](err); isStatus && strings.HasPrefix(status.text, "BAD ") && !s.hasBatches {
		return nil, 0, errNoBatches
	} else if err != nil {
		return nil, 0, fmt.Errorf("IMAP fetch: %w", err)
	}
	if name, arguments := cutCode(request.completion); name == "XMORE" {
		if _, err := fmt.Sscan(arguments, &continuationUID); err != nil || continuationUID <= request.afterUID {
			return nil, 0, fmt.Errorf("IMAP fetch: XMORE has the UID %.20q, expected one above %d", arguments, request.afterUID)
		}
	}
	s.hasBatches, s.hasFetched = true, true
	return s.takeListing(request.afterUID), continuationUID, nil
}

// fetchBatches is FetchFiltered for a Vostok relay. The relay sends the next batch while consume runs.
// After errNoBatches it has had no effect.
func (s *Session) fetchBatches(ctx context.Context, afterUID uint32, filter CopyFilter, consume func([]Message) error) (err error) {
	request, isAnnounced := s.prefetch, len(s.newMail) > 0
	s.prefetch = nil
	s.clearNewMail()
	defer func() {
		if isAnnounced && errors.Is(err, errNoBatches) {
			s.announceMail()
		}
	}()
	if request != nil && request.afterUID != afterUID {
		if _, _, err := s.waitForBatch(ctx, request); err != nil {
			return err
		}
		request = nil
	}
	// The request of the login does not cover the mail that was announced since.
	isOutdated := request != nil && isAnnounced
	if request == nil {
		request, err = s.sendBatchRequest(ctx, afterUID)
	}
	for request != nil && err == nil {
		var entries []fetchData
		var continuationUID uint32
		if entries, continuationUID, err = s.waitForBatch(ctx, request); err != nil {
			return err
		}
		if len(entries) > 0 {
			afterUID = entries[len(entries)-1].UID
		}
		if request = nil; continuationUID != 0 || isOutdated {
			afterUID, isOutdated = max(afterUID, continuationUID), false
			s.isBusy.Store(continuationUID != 0)
			request, err = s.sendBatchRequest(ctx, afterUID)
		}
		if err == nil {
			err = s.consumeEntries(ctx, entries, filter, consume)
		}
	}
	return err
}
