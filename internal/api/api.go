package api

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"example.org/vostok/internal/address"
)

// Paths of the resources. PathDevices is followed by an [ID].
// Every path except PathInfo requires HTTP Basic authentication.
const (
	PathPrefix  = "/vostok/v1"
	PathInfo    = PathPrefix + "/info"
	PathAccount = PathPrefix + "/account"
	PathDevices = PathPrefix + "/devices/"
	PathDrain   = PathPrefix + "/drain"
)

const (
	// MaxBodySize limits a request or response body, in bytes.
	MaxBodySize = 16 << 20
	// MaxAddresses is the maximum length of a relay list.
	MaxAddresses = 5

	minIDLength = 8
	maxIDLength = 64
)

// ID identifies a device within one account. It has 8 to 64
// characters from a-z, 0-9 and "-".
type ID string

// ParseID validates text as an ID.
func ParseID(text string) (ID, error) {
	if len(text) < minIDLength || len(text) > maxIDLength {
		return "", fmt.Errorf("identifier has %d characters, expected %d to %d", len(text), minIDLength, maxIDLength)
	}
	for _, character := range text {
		if (character < 'a' || character > 'z') && (character < '0' || character > '9') && character != '-' {
			return "", fmt.Errorf("identifier contains %q, expected only a-z, 0-9 and \"-\"", character)
		}
	}
	return ID(text), nil
}

// Duration is a non-negative time.Duration that is encoded as a JSON number of
// milliseconds.
type Duration time.Duration

// MarshalJSON encodes whole milliseconds. A negative duration becomes 0.
func (d Duration) MarshalJSON() ([]byte, error) {
	return strconv.AppendInt(nil, max(time.Duration(d).Milliseconds(), 0), 10), nil
}

// UnmarshalJSON rejects negative values and values that overflow.
func (d *Duration) UnmarshalJSON(data []byte) error {
	var milliseconds int64
	if err := json.Unmarshal(data, &milliseconds); err != nil {
		return fmt.Errorf("duration is not a whole number of milliseconds: %w", err)
	}
	if milliseconds < 0 || milliseconds > math.MaxInt64/int64(time.Millisecond) {
		return fmt.Errorf("duration of %d ms is out of range", milliseconds)
	}
	*d = Duration(time.Duration(milliseconds) * time.Millisecond)
	return nil
}

// Info describes a relay. It answers GET PathInfo and PUT PathAccount.
type Info struct {
	Domain string `json:"domain"`
	// Time is the relay's clock.
	Time     time.Time       `json:"time"`
	Limits   Limits          `json:"limits"`
	Shutdown *ShutdownNotice `json:"shutdown,omitempty"`
	// Incarnation changes whenever the relay may have lost something that it had confirmed,
	// as in a restore from a backup.
	Incarnation string `json:"epoch,omitempty"`
	// IsMailboxFull is set, in the answer to PUT PathAccount, if the account's mailbox
	// has deferred mail since it last deleted any.
	IsMailboxFull bool `json:"is_mailbox_full,omitempty"`
	// Login is the account that the relay has created for AccountRequest.RequestsLogin.
	Login *Credentials `json:"login,omitempty"`
	// AnswersQueries is true if the relay answers at PathDeliveries, and other relays about its mailboxes.
	AnswersQueries bool `json:"answers_queries,omitempty"`
	// IdentityKey is the Ed25519 key that the relay keeps for its lifetime. IdentityProof is its signature of
	// [FormatIdentityStatement], if the request has QueryChallenge.
	IdentityKey   []byte `json:"identity_key,omitempty"`
	IdentityProof []byte `json:"identity_proof,omitempty"`
	// FreeAccounts is how many more accounts the relay accepts.
	FreeAccounts uint64 `json:"free_accounts"`
	// RecordRelays are relays of other operators that keep records, best first.
	RecordRelays []string `json:"record_relays,omitempty"`
	// PartnerRelays are the relays that the operator has named for its users' second
	// addresses and for the replacement of this relay, in the order of the configuration.
	PartnerRelays []string `json:"partner_relays,omitempty"`
}

// Limits are the relay's configured limits.
type Limits struct {
	// MessageSize is the size of the largest accepted message, in bytes.
	MessageSize int64 `json:"message_size"`
	// DrainDuration is how long a removed address keeps accepting mail.
	DrainDuration Duration `json:"drain_duration"`
}

// ShutdownNotice states that the relay is going to close.
type ShutdownNotice struct {
	Date            time.Time `json:"date"`
	SuggestedRelays []string  `json:"suggested_relays,omitempty"`
	// Message is the operator's own plain text, with LF line ends. A change of it alone keeps AnnouncedAt.
	Message string `json:"message,omitempty"`
	// AnnouncedAt is the time of the last change, from which automatic moves are spread. The relay
	// sets it and Weights, and the notice mail has neither.
	AnnouncedAt time.Time `json:"announced_at,omitzero"`
	// Weights has the FreeAccounts that each suggested relay advertised to the closing one.
	Weights map[string]uint64 `json:"weights,omitempty"`
}

// AccountRequest is the body of PUT PathAccount, which creates the account of
// the request's credentials if it does not exist.
type AccountRequest struct {
	// Devices are linked to the mailbox unless they are linked already.
	Devices []ID `json:"devices,omitempty"`
	// RequestsLogin lets the relay derive other credentials from the request's password,
	// which it recognizes even after it has lost the account.
	RequestsLogin bool `json:"requests_login,omitempty"`
}

// Validate checks the device identifiers.
func (r AccountRequest) Validate() error {
	for index, device := range r.Devices {
		if _, err := ParseID(string(device)); err != nil {
			return fmt.Errorf("devices[%d]: %w", index, err)
		}
	}
	return nil
}

// DeviceRequest is the body of PUT PathDevices. Its Devices are linked before the
// cursor deletes any mail, in case the relay has lost their links.
type DeviceRequest struct {
	DeviceCursor
	AccountRequest
	// IsDeferrable lets the relay reply before its commit, so that the request needs no fsync of
	// its own. Only a device that is linked already may set it: a loss then only keeps mail longer.
	IsDeferrable bool `json:"is_deferrable,omitempty"`
	// HasOtherAddress says that the relay list has an address on another relay. A closing relay counts such users.
	HasOtherAddress bool `json:"has_other_address,omitempty"`
}

// DeviceCursor states that a device has stored every message up to UID. The zero
// value acknowledges nothing.
type DeviceCursor struct {
	UIDValidity uint32 `json:"uid_validity"`
	UID         uint32 `json:"uid"`
}

// DrainRequest is the body of PUT PathDrain. The first request starts the
// drain. A later one replaces ForwardTo and keeps the end of the drain.
type DrainRequest struct {
	// ForwardTo receives the backlog and all new mail. If it is empty, the
	// relay only keeps accepting mail until the drain ends.
	ForwardTo []address.Address `json:"forward_to"`
	// Version is the version of the relay list that the request follows from.
	// A relay ignores a PUT or DELETE whose version is lower than the greatest
	// that it has seen for the account, so a stale device reverts nothing.
	Version uint32 `json:"version"`
	// StripsIDs removes the delivery IDs from the forwards, so that a sender from whom the
	// list is hidden cannot recognize ForwardTo by a query.
	StripsIDs bool `json:"strip_ids,omitempty"`
}

// Validate checks the forwarding addresses.
func (r DrainRequest) Validate() error {
	return validateAddresses("forward_to", r.ForwardTo)
}

// QueryVersion is the query parameter of DELETE PathDrain that corresponds to
// DrainRequest.Version.
const QueryVersion = "version"

// DrainStatus answers PUT and GET PathDrain.
type DrainStatus struct {
	ForwardTo []address.Address `json:"forward_to"`
	EndsIn    Duration          `json:"ends_in"`
	// ClosingDate is that of an announced shutdown. The relay may stop then, whatever EndsIn says.
	ClosingDate time.Time `json:"closing_date,omitzero"`
	// Position is the receipt: a relay whose lineage contains it has this drain.
	Position Position `json:"position,omitzero"`
	// HasBacklog is true while stored mail waits to be forwarded.
	HasBacklog bool `json:"has_backlog,omitempty"`
	// PendingCount counts the forwarded chat that a target has not confirmed yet.
	PendingCount int `json:"pending_count,omitempty"`
	// Problem is set while a target defers mail, or after it has refused any. A PUT
	// sends such a target the stored mail again. The text quotes another relay.
	Problem string `json:"problem,omitempty"`
}

func validateAddresses(field string, addresses []address.Address) error {
	if len(addresses) > MaxAddresses {
		return fmt.Errorf("%s has %d addresses, the limit is %d", field, len(addresses), MaxAddresses)
	}
	for _, entry := range addresses {
		if entry == "" {
			return errors.New(field + " contains an empty address")
		}
	}
	return nil
}
