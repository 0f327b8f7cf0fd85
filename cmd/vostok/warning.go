package main

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/terminal"
)

// warningHandler prints the client's log records as the commands print their own
// warnings: one line of the form "warning: MESSAGE (KEY: VALUE): ERROR".
type warningHandler struct {
	app        *application
	attributes []slog.Attr
}

func (warningHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn
}

func (h warningHandler) Handle(_ context.Context, record slog.Record) error {
	var details []string
	var cause string
	for _, attribute := range slices.AppendSeq(slices.Clone(h.attributes), record.Attrs) {
		if value := attribute.Value.Resolve().String(); attribute.Key == "error" {
			cause = ": " + value
		} else {
			details = append(details, attribute.Key+": "+value)
		}
	}
	line := record.Message
	if len(details) > 0 {
		line += " (" + strings.Join(details, ", ") + ")"
	}
	h.app.printWarning(terminal.EscapeLine(line + cause))
	return nil
}

func (h warningHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return warningHandler{h.app, slices.Concat(h.attributes, attributes)}
}

// WithGroup leaves keys unqualified, because the lines are not parsed.
func (h warningHandler) WithGroup(string) slog.Handler { return h }

func (app *application) warnOfShutdowns(device *client.Client) error {
	notices, err := device.ListShutdownNotices()
	for _, notice := range notices {
		app.printWarning(describeShutdown(device, notice))
	}
	return err
}

func describeShutdown(device *client.Client, notice client.ShutdownNotice) string {
	// If the profile cannot be read, the command reports that by itself.
	addresses, _ := device.ListAddresses()
	notices, _ := device.ListShutdownNotices()
	return fmt.Sprintf("your relay %s shuts down on %s; %s", notice.Relay, formatTime(notice.Date), suggestLeaving(notice, notices, addresses))
}

// quoteOperatorMessage marks each line, so that the text cannot pass for output of this program.
func quoteOperatorMessage(notice client.ShutdownNotice) string {
	return "the operator of " + notice.Relay + " writes:\n> " + strings.ReplaceAll(notice.Message, "\n", "\n> ")
}

// suggestLeaving returns the advice for leaving the relay of notice. 'vostok move RELAY' would
// also remove the addresses on the relays that stay.
func suggestLeaving(notice client.ShutdownNotice, notices []client.ShutdownNotice, addresses []client.Address) string {
	var commands []string
	hasOtherRelay := false
	for _, entry := range addresses {
		if entry.Domain() == notice.Relay {
			commands = append(commands, "'vostok address remove "+entry.String()+"'")
		} else if !slices.ContainsFunc(notices, func(other client.ShutdownNotice) bool { return other.Relay == entry.Domain() }) {
			hasOtherRelay = true
		}
	}
	suggestions := strings.Join(notice.SuggestedRelays, ", ")
	switch {
	case hasOtherRelay && suggestions != "":
		return "'vostok move' keeps your other addresses, and picks one of its suggestions: " + suggestions
	case hasOtherRelay:
		return strings.Join(commands, " and ") + " keeps your other addresses"
	case suggestions != "":
		return "'vostok move' picks one of its suggestions: " + suggestions
	}
	return "run 'vostok move RELAY'"
}

// addressWatcher warns when the profile adopts a relay list from another device or an automatic move.
type addressWatcher struct {
	app     *application
	onEvent func(client.Event)
	device  *client.Client
}

func (w *addressWatcher) handleEvent(event client.Event) {
	if changed, isChange := event.(client.AnnouncementChanged); isChange && changed.IsFromOtherDevice {
		addresses, _ := w.device.ListAddresses() // The command reports a profile that cannot be read.
		devices, _ := w.device.ListDevices()
		w.app.printWarning(describeAdoptedAddresses(addresses, devices))
	}
	if replaced, isReplacement := event.(client.AddressReplaced); isReplacement && !w.app.printsEvents {
		w.app.printWarning(describeReplacement(replaced))
	}
	if announced, isNotice := event.(client.ShutdownAnnounced); isNotice && announced.Notice.Message != "" && !w.app.printsEvents && !w.app.showsNotices {
		w.app.printWarning(quoteOperatorMessage(announced.Notice))
	}
	if w.onEvent != nil {
		w.onEvent(event)
	}
}

// describeAdoptedAddresses suspects a stolen key only if no linked device can have made the change.
func describeAdoptedAddresses(addresses []address.Address, devices []client.Device) string {
	list := address.Join(addresses, ", ")
	if slices.ContainsFunc(devices, func(device client.Device) bool { return !device.Current }) {
		return "another of your devices has changed your addresses to " + list + "; if you did not do that, check 'vostok device list'"
	}
	return "your addresses were changed elsewhere, to " + list + "; if you did not do that, someone else has your key"
}
