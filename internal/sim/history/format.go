package history

import (
	"fmt"
	"strings"
	"time"
)

var kindNames = [kindLimit]string{
	DeviceOnline: "device-online", DeviceOffline: "device-offline", DeviceLost: "device-lost", DeviceRestored: "device-restored",
	ChangeRequested: "change-requested", ChangeSaved: "change-saved", ChangeQueued: "change-queued", OwnListSeen: "own-list-seen",
	RecordRelaysSeen: "record-relays-seen", StatusReported: "status-reported", RecipientListed: "recipient-listed",
	UpdateFetched: "update-fetched", MailFetched: "mail-fetched", ContactUpdated: "contact-updated",
	ChatSent: "chat-sent", ChatSubmitted: "chat-submitted", ChatStored: "chat-stored",
	AccountAudited: "account-audited", ContactAudited: "contact-audited", ChatAudited: "chat-audited",
	FaultFired: "fault", ActionFinished: "action-finished", MailboxTampered: "mailbox-tampered",
	ChangeOmitted: "change-omitted", ChangeProposed: "change-proposed", ContactBlocked: "contact-blocked", ContactUnblocked: "contact-unblocked",
	ContactImported: "contact-imported", AuditSkipped: "audit-skipped", DestinationFailed: "destination-failed",
	AuditFailed: "audit-failed",
}

// flagNames follows the order of the bits.
var flagNames = strings.Fields(`audited decrypted unreadable reveals-recipient injected via-old-address
	immediate no-forward retires-locator effective outage loses-data permanent skips-time on-client on-device restarts outbound-only steps-clock
	in-final-phase never-undone on-region`)

// String describes the event on one line, without the fields that are zero.
func (e Event) String() string {
	line := fmt.Appendf(nil, "%v %s", e.At.Round(time.Millisecond), kindNames[e.Kind%kindLimit])
	if e.Kind != FaultFired || e.Flags&OnDevice != 0 {
		line = fmt.Appendf(line, " user=%d device=%d", e.User, e.Device)
	}
	for _, field := range []struct {
		format string
		value  uint64
	}{
		{" peer=%d", uint64(e.Peer)}, {" version=%d", uint64(e.Version)}, {" list=%016x", e.List}, {" message=%d", e.Message},
		{" mailbox=%016x", e.Mailbox}, {" uid=%d", uint64(e.UID)}, {" count=%d", uint64(e.Count)}, {" size=%d", uint64(e.Size)}, {" session-key=%016x", e.SessionKey},
	} {
		if field.value != 0 {
			line = fmt.Appendf(line, field.format, field.value)
		}
	}
	if e.Reference != 0 {
		line = fmt.Appendf(line, " reference=%v", e.Reference.Round(time.Millisecond))
	}
	for bit, name := range flagNames {
		if e.Flags&(1<<bit) != 0 {
			line = fmt.Appendf(line, " %s", name)
		}
	}
	if e.Text != "" {
		line = fmt.Appendf(line, " %q", e.Text)
	}
	return string(line)
}
