package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.org/vostok/client"
	"example.org/vostok/internal/terminal"
)

// A listing of all messages is read and formatted in pages, on several cores.
// See journal/client-speed.md.
const (
	// pageSize is the number of message IDs that a page spans.
	pageSize       = 1024
	maxPageWorkers = 8
	// The typical sizes of a formatted message, by which a page reserves memory.
	typicalLineBytes   = 160
	typicalObjectBytes = 384
)

// printMessages prints the messages that query selects, oldest first.
func (app *application) printMessages(ctx context.Context, device *client.Client, query client.MessageQuery, showsIDs bool) error {
	if query.Limit < 0 {
		return fmt.Errorf("--limit is %d, expected a positive number", query.Limit)
	}
	newest, err := device.ListMessages(client.MessageQuery{Limit: 1})
	if err != nil {
		return err
	}
	query.AfterID = max(query.AfterID, 0)
	isBounded := query.Limit > 0 || query.Contact != "" || query.Group != "" || query.SenderOrder || query.Search != ""
	if !isBounded && !showsIDs && len(newest) > 0 && newest[0].ID-query.AfterID > pageSize {
		query.BeforeID = newest[0].ID + 1
		return app.printPages(ctx, device, query)
	}
	messages, err := device.ListMessages(query)
	if err != nil {
		return err
	}
	printer := newMessagePrinter(device)
	printer.showsIDs = showsIDs
	return app.printResult(messages, func(w io.Writer) { printer.printMessages(w, messages) })
}

// printPages writes what printResult would. Worker n formats every page whose
// index is n modulo the number of workers, on a database connection of its own.
func (app *application) printPages(ctx context.Context, device *client.Client, query client.MessageQuery) error {
	defer debug.SetGCPercent(debug.SetGCPercent(bulkGCPercent))
	var contactNames map[client.Fingerprint]string
	if !app.jsonOutput {
		var err error
		if contactNames, err = listFormattedContactNames(device); err != nil {
			return err
		}
	}
	workers, ctx := errgroup.WithContext(ctx)
	pages := make([]chan []byte, min(runtime.GOMAXPROCS(0), maxPageWorkers))
	for index := range pages {
		pages[index] = make(chan []byte, 2)
		workers.Go(func() (err error) {
			device, err := app.openProfile(nil)
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, device.Close()) }()
			printer := newMessagePrinter(device)
			maps.Copy(printer.contactNames, contactNames)
			page := query
			for page.AfterID += int64(index) * pageSize; page.AfterID+1 < query.BeforeID; page.AfterID += int64(len(pages)) * pageSize {
				page.BeforeID = min(page.AfterID+pageSize+1, query.BeforeID)
				formatted, err := app.formatPage(printer, page)
				if err != nil {
					return err
				}
				select {
				case pages[index] <- formatted:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			close(pages[index])
			return nil
		})
	}
	workers.Go(func() error { return app.writePages(ctx, pages) })
	return workers.Wait()
}

func listFormattedContactNames(device *client.Client) (map[client.Fingerprint]string, error) {
	contacts, err := device.ListContacts()
	names := make(map[client.Fingerprint]string, len(contacts))
	for _, contact := range contacts {
		names[contact.Fingerprint] = formatContactName(contact)
	}
	return names, err
}

// formatPage returns escaped text, or under --json an array without its closing
// bracket. The result is empty if the page has no message.
func (app *application) formatPage(printer messagePrinter, page client.MessageQuery) ([]byte, error) {
	messages, err := printer.device.ListMessages(page)
	if err != nil || len(messages) == 0 {
		return nil, err
	}
	if !app.jsonOutput {
		var output strings.Builder
		output.Grow(len(messages) * typicalLineBytes)
		printer.printMessages(&output, messages)
		return []byte(terminal.EscapeText(output.String())), nil
	}
	output := bytes.NewBuffer(make([]byte, 0, len(messages)*typicalObjectBytes))
	separator := byte('[')
	for index := range messages {
		output.WriteByte(separator)
		separator = ','
		if err := writeMessageJSON(output, &messages[index]); err != nil {
			return nil, err
		}
	}
	return output.Bytes(), nil
}

// writeMessageJSON writes what encodeJSON would, without the line feed. For a
// one-to-one message without files, it avoids reflection.
func writeMessageJSON(output *bytes.Buffer, message *client.Message) error {
	isCommon := message.Group == "" && message.Failure == "" && message.DeliveryReason == "" && message.From != "" && len(message.Attachments) == 0 &&
		message.ExpiresAt.IsZero() && message.Quote == "" && !message.IsForwarded && !message.IsEdited &&
		!message.IsNotice && !message.IsFromNonMember && len(message.Reactions) == 0
	if !isCommon || !hasJSONYear(message.SentAt) || !hasJSONYear(message.StoredAt) {
		return writeJSONValue(output, message)
	}
	var err error
	writeString := func(prefix, value string) {
		output.WriteString(prefix)
		for index := range len(value) {
			if character := value[index]; character < ' ' || character > '~' || character == '"' || character == '\\' {
				err = cmp.Or(err, writeJSONValue(output, value))
				return
			}
		}
		output.Write(append(append(append(output.AvailableBuffer(), '"'), value...), '"'))
	}
	output.Write(strconv.AppendInt(append(output.AvailableBuffer(), `{"id":`...), message.ID, 10))
	writeString(`,"message_id":`, message.MessageID)
	writeString(`,"contact":`, message.Contact.String())
	output.Write(strconv.AppendBool(append(output.AvailableBuffer(), `,"outgoing":`...), message.Outgoing))
	writeString(`,"from":`, message.From.String())
	writeString(`,"text":`, message.Text)
	writeString(`,"state":`, string(message.State))
	if message.Delivery != "" {
		writeString(`,"delivery":`, string(message.Delivery))
	}
	output.Write(message.SentAt.AppendFormat(append(output.AvailableBuffer(), `,"sent_at":"`...), time.RFC3339Nano))
	output.Write(message.StoredAt.AppendFormat(append(output.AvailableBuffer(), `","stored_at":"`...), time.RFC3339Nano))
	output.WriteString(`"}`)
	return err
}

func hasJSONYear(moment time.Time) bool { return moment.Year() >= 0 && moment.Year() <= 9999 }

func writeJSONValue(output *bytes.Buffer, value any) error {
	err := encodeJSON(output, value)
	if err == nil {
		output.Truncate(output.Len() - len("\n"))
	}
	return err
}

// writePages takes pages from the channels in turn, until one is closed.
func (app *application) writePages(ctx context.Context, pages []chan []byte) error {
	ending := "[]\n"
	for index := 0; ; index++ {
		var page []byte
		var isOpen bool
		select {
		case page, isOpen = <-pages[index%len(pages)]:
		case <-ctx.Done():
			return ctx.Err()
		}
		if app.jsonOutput && !isOpen {
			page = []byte(ending)
		} else if app.jsonOutput && len(page) > 0 {
			if ending == "]\n" {
				page[0] = ',' // The array is open already.
			}
			ending = "]\n"
		}
		if _, err := app.stdout.Write(page); err != nil || !isOpen {
			return err
		}
	}
}
