package group

import (
	"crypto/rand"
	"regexp"
	"strconv"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
)

// The header fields. To lists the current members; the fingerprints and the
// timestamps follow the order of To and then that of the past members.
const (
	headerID            = "chat-group-id"
	headerName          = "chat-group-name"
	headerNameTimestamp = "chat-group-name-timestamp"
	headerNameChanged   = "chat-group-name-changed"
	headerPastMembers   = "chat-group-past-members"
	headerFingerprints  = "chat-group-member-fpr"
	headerTimestamps    = "chat-group-member-timestamps"
	headerAdded         = "chat-group-member-added"
	headerRemoved       = "chat-group-member-removed"
	fingerprintSuffix   = "-fpr"
)

const (
	// pastMemberLifetime is how long messages name a removed member.
	pastMemberLifetime = 60 * 24 * time.Hour
	// timestampBits leaves room above any received timestamp for later changes.
	timestampBits = 48
)

var idPattern = regexp.MustCompile(`^[A-Za-z0-9_-]{11,32}$`)

// NewID returns a random group ID. Knowing it lets anyone write to the group.
func NewID() string { return strings.ToLower(rand.Text()[:24]) }

// EncodeHeaders adds the group to message, whose Headers must not be nil. It
// leaves out members without an Address.
func (g *Group) EncodeHeaders(message *pgpmime.Message) {
	var current, past []address.Address
	var fingerprints, timestamps []string
	for _, removed := range []bool{false, true} {
		for _, member := range g.Members {
			isExpired := member.Removed && time.Unix(member.ChangedAt, 0).Add(pastMemberLifetime).Before(message.Date)
			if member.Removed != removed || member.Address == "" || isExpired {
				continue
			}
			if removed {
				past = append(past, member.Address)
			} else {
				current = append(current, member.Address)
			}
			fingerprints = append(fingerprints, member.Fingerprint.String())
			timestamps = append(timestamps, strconv.FormatInt(member.ChangedAt, 10))
		}
	}
	message.To = current
	message.Headers[headerID] = g.ID
	message.Headers[headerName] = g.Name
	message.Headers[headerNameTimestamp] = strconv.FormatInt(g.NamedAt, 10)
	message.Headers[headerFingerprints] = strings.Join(fingerprints, " ")
	message.Headers[headerTimestamps] = strings.Join(timestamps, " ")
	if len(past) > 0 {
		message.Headers[headerPastMembers] = address.Join(past, ", ")
	}
	// Delta Chat finds an added member by the address of its gossip.
	for _, name := range []string{headerAdded, headerRemoved} {
		if member := g.FindMember(cert.Fingerprint(message.Headers[name+fingerprintSuffix])); member != nil {
			message.Headers[name] = member.Address.String()
		}
	}
}

// BuildMemberHeaders returns the headers of the message that announces the
// addition or removal of a member. EncodeHeaders completes them.
func BuildMemberHeaders(fingerprint cert.Fingerprint, removed bool) map[string]string {
	if removed {
		return map[string]string{headerRemoved + fingerprintSuffix: fingerprint.String()}
	}
	return map[string]string{headerAdded + fingerprintSuffix: fingerprint.String()}
}

// BuildRenameHeaders returns the headers of the message that announces a new name.
func BuildRenameHeaders(previousName string) map[string]string {
	return map[string]string{headerNameChanged: previousName}
}

// Decode returns the view of the group that a message from sender carries, or nil
// if it is no group message. It skips malformed entries.
func Decode(message pgpmime.Message, sender cert.Fingerprint) *Group {
	headers := message.Headers
	if !idPattern.MatchString(headers[headerID]) {
		return nil
	}
	view := &Group{ID: headers[headerID], Name: headers[headerName], NamedAt: parseTimestamp(headers[headerNameTimestamp])}
	fingerprints, timestamps := strings.Fields(headers[headerFingerprints]), strings.Fields(headers[headerTimestamps])
	// Delta Chat omits the timestamps after 60 days without a message.
	hasTimestamps := len(timestamps) > 0 && len(timestamps) == len(fingerprints)
	for index, text := range fingerprints {
		fingerprint, err := cert.ParseFingerprint(text)
		if err != nil {
			continue
		}
		member := Member{Fingerprint: fingerprint, Removed: index >= len(message.To)}
		if !member.Removed {
			member.Address = message.To[index]
		}
		if hasTimestamps {
			member.ChangedAt = parseTimestamp(timestamps[index])
		}
		view.mergeMember(member)
	}
	// Delta Chat does not list the sender.
	view.mergeMember(Member{Fingerprint: sender, Address: message.From})
	if !hasTimestamps {
		sentAt := parseTimestamp(strconv.FormatInt(message.Date.Unix(), 10))
		for _, name := range []string{headerAdded, headerRemoved} {
			if fingerprint, err := cert.ParseFingerprint(headers[name+fingerprintSuffix]); err == nil {
				view.mergeMember(Member{Fingerprint: fingerprint, ChangedAt: sentAt, Removed: name == headerRemoved})
			}
		}
	}
	return view
}

// parseTimestamp returns 0, the oldest time, for malformed text.
func parseTimestamp(text string) int64 {
	seconds, err := strconv.ParseUint(text, 10, timestampBits)
	if err != nil {
		return 0
	}
	return int64(seconds)
}
