package observe

import (
	"bytes"
	"errors"
	"fmt"
	"net/mail"
	"strings"
	"sync/atomic"
	"time"

	"example.org/vostok/client"
	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/locator"
	"example.org/vostok/internal/format/vcard"
	"example.org/vostok/internal/sim/history"
)

// World is the simulation that a Recorder reports to.
type World interface {
	// Append adds an event to the history.
	Append(history.Event)
	// GetElapsed returns the present, for history.Event.At.
	GetElapsed() time.Duration
	// ConvertArrival turns a relay's timestamp into a time of the run, or 0 if its clock is unusable.
	ConvertArrival(domain string, arrival time.Time) time.Duration
	// ListGroupMembers returns the users of a group.
	ListGroupMembers(id string) []uint32
}

// Recorder translates what one device does and sees into history events.
type Recorder struct {
	World        World
	Inspector    *Inspector
	User, Device uint32
	Recipient    Recipient
	// IsMover makes it record encrypted mail other than updates too.
	IsMover bool
	// AnnotateChat, if set, completes each ChatStored event of a received message.
	AnnotateChat func(*history.Event, client.Message)
	// OnUpload, if set, is called before each upload of updates.
	OnUpload func()

	hasUploaded atomic.Bool
}

// Record appends an event of the device, at the present time.
func (r *Recorder) Record(event history.Event) {
	event.User, event.Device, event.At = r.User, r.Device, r.World.GetElapsed()
	r.World.Append(event)
}

// NewListEvent returns an event about the user's own list.
func NewListEvent(kind history.Kind, list cert.RelayList) history.Event {
	return history.Event{Kind: kind, Version: list.Version, List: history.DigestList(list.Addresses), Text: history.FormatList(list.Addresses)}
}

// HandleEvent records an event of the client.
func (r *Recorder) HandleEvent(event client.Event) {
	switch event := event.(type) {
	case client.ChangeProposed:
		r.recordChange(history.ChangeProposed, cert.RelayList{Addresses: event.Addresses, Version: event.Version}, event.Replaced)
	case client.ChangeSaved:
		r.recordChange(history.ChangeSaved, cert.RelayList{Addresses: event.Addresses, Version: event.Version}, event.Replaced)
	case client.MessageDownloaded:
		if fetched, isRecorded := r.InspectMail(Mail{event.Mailbox, event.UID, event.Raw, event.ArrivedAt}); isRecorded {
			r.Record(fetched)
		}
	case client.CopySkipped:
		r.HandleEvent(client.MessageDownloaded{Mailbox: event.Mailbox, UID: event.UID, Raw: event.Head, ArrivedAt: event.ArrivedAt})
	case client.ContactUpdated:
		r.recordContact(history.ContactUpdated, event.Contact)
	case client.MessageQueued:
		r.recordOutgoing(history.Event{Kind: history.ChatSent}, event.Message)
	case client.MessageSubmitted:
		r.recordOutgoing(history.Event{Kind: history.ChatSubmitted, Mailbox: history.Digest(event.Message.From.Domain())}, event.Message)
	case client.MessageStored:
		r.recordChat(history.ChatStored, event.Message)
	case client.MessageSynced:
		r.recordChat(history.ChatStored, event.Message)
	}
}

func (r *Recorder) recordChange(kind history.Kind, list cert.RelayList, replaced address.Address) {
	event := NewListEvent(kind, list)
	if replaced != "" {
		event.Mailbox = history.Digest(replaced)
	}
	r.Record(event)
}

func (r *Recorder) recordContact(kind history.Kind, contact client.Contact) (isKnown bool) {
	peer, isKnown := r.Recipient.ResolvePeer(contact.Fingerprint)
	if isKnown {
		r.Record(history.Event{Kind: kind, Peer: peer, Version: contact.Version, List: history.DigestList(contact.Addresses)})
	}
	return isKnown
}

// identifyMessage changes if the text or the size of the file does.
func identifyMessage(message client.Message) uint64 {
	content := []byte(message.Text)
	for _, attachment := range message.Attachments {
		content = fmt.Append(content, " ", attachment.Size)
	}
	return history.Digest(content)
}

func (r *Recorder) recordOutgoing(event history.Event, message client.Message) {
	var recipients []uint32
	if message.Group != "" {
		recipients = r.World.ListGroupMembers(message.Group)
	} else if peer, isKnown := r.Recipient.ResolvePeer(message.Contact); isKnown {
		recipients = []uint32{peer}
	}
	for _, peer := range recipients {
		if event.Peer, event.Message = peer, identifyMessage(message); peer != r.User {
			r.Record(event)
		}
	}
}

func (r *Recorder) recordChat(kind history.Kind, message client.Message) {
	event, isKnown := history.Event{Kind: kind, Peer: r.User, Message: identifyMessage(message)}, true
	if !message.Outgoing {
		event.Peer, isKnown = r.Recipient.ResolvePeer(message.Contact)
		if kind == history.ChatStored && r.AnnotateChat != nil {
			r.AnnotateChat(&event, message)
		}
	}
	if isKnown {
		r.Record(event)
	}
}

// Mail is one mail as its relay served it.
type Mail struct {
	Mailbox   address.Address
	UID       uint32
	Raw       []byte
	ArrivedAt time.Time
}

// InspectMail returns the UpdateFetched or MailFetched event of mail, if it has one.
//
// Finding the recipient's key packet among 200 takes about 100 key operations,
// so a whole chunk is decrypted once per payload. An update with a single key
// packet is always decrypted.
func (r *Recorder) InspectMail(fetched Mail) (event history.Event, isRecorded bool) {
	recipient := r.Recipient
	recipient.Addresses = append([]address.Address{fetched.Mailbox}, recipient.Addresses...)
	event, isRecorded = r.Inspector.InspectUpdate(fetched.Raw, recipient, false)
	if isRecorded && event.Count == 1 && event.Flags&history.Decrypted == 0 {
		event, isRecorded = r.Inspector.InspectUpdate(fetched.Raw, recipient, true)
	}
	if !isRecorded && r.IsMover {
		event, isRecorded = inspectOtherMail(fetched.Raw)
	}
	event.User, event.Device, event.At = r.User, r.Device, r.World.GetElapsed()
	event.Mailbox, event.UID = history.Digest(fetched.Mailbox), fetched.UID
	event.Reference = r.World.ConvertArrival(fetched.Mailbox.Domain(), fetched.ArrivedAt)
	return event, isRecorded
}

func inspectOtherMail(raw []byte) (event history.Event, isEncrypted bool) {
	message, err := mail.ReadMessage(bytes.NewReader(raw))
	if err != nil || !strings.HasPrefix(message.Header.Get("Content-Type"), "multipart/encrypted") {
		return event, false
	}
	from, err := mail.ParseAddress(message.Header.Get("From"))
	if err != nil || isUpdateSender(from.Address) {
		return event, false
	}
	return history.Event{Kind: history.MailFetched, Message: history.Digest(message.Header.Get("Message-ID")), List: history.Digest(from.Address)}, true
}

// ReadOwnCertificate avoids GetStatus, whose request would add to the relays' load.
func ReadOwnCertificate(profile *client.Client) (*cert.Certificate, error) {
	exported, err := profile.ExportContact()
	if err != nil {
		return nil, err
	}
	cards, cardErrors, err := vcard.Parse(bytes.NewReader(exported))
	if len(cards) != 1 {
		return nil, errors.Join(append(cardErrors, err, errors.New("the exported vCard is unusable"))...)
	}
	return cards[0].Certificate, nil
}

// RecordOwnCertificate records the list of the user's certificate as kind, and its record relays.
func (r *Recorder) RecordOwnCertificate(kind history.Kind, certificate *cert.Certificate, flags history.Flags) {
	event := NewListEvent(kind, certificate.RelayList())
	event.Flags = flags
	r.Record(event)
	if parsed, err := locator.Parse(certificate.Locator()); err == nil {
		r.Record(history.Event{Kind: history.RecordRelaysSeen, Text: history.FormatList(parsed.Relays)})
	}
}

// RecordFinalState records the device's list, its messages, and its contacts
// except those whose list has omittedVersion.
func (r *Recorder) RecordFinalState(profile *client.Client, omittedVersion uint32) error {
	certificate, certificateErr := ReadOwnCertificate(profile)
	contacts, contactsErr := profile.ListContacts()
	messages, messagesErr := profile.ListMessages(client.MessageQuery{})
	if err := errors.Join(certificateErr, contactsErr, messagesErr); err != nil {
		return err
	}
	r.RecordOwnCertificate(history.AccountAudited, certificate, 0)
	for _, contact := range contacts {
		if contact.Version != omittedVersion && !r.recordContact(history.ContactAudited, contact) {
			return fmt.Errorf("the profile has the unknown contact %s", contact.Fingerprint)
		}
	}
	for _, message := range messages {
		r.recordChat(history.ChatAudited, message)
	}
	return nil
}

// RecordStatus records how many contacts status claims to have reached.
func (r *Recorder) RecordStatus(status client.Status) {
	r.Record(history.Event{Kind: history.StatusReported, Version: status.Version, Count: uint32(status.Contacts.Reached)})
}
