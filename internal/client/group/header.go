package group

import (
	"cmp"
	"crypto/rand"
	"regexp"
	"strconv"
	"strings"
	"unicode"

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

	// headerDepartures marks a view for which View.IsCausal holds. Its value is departuresFormat, followed by
	// the indexes of the fingerprints whose Member.HasLeft is set.
	headerDepartures = "vostok-departures"
	departuresFormat = "v1"

	// HeaderLacksKeys asks the members to gossip all keys with their next message.
	HeaderLacksKeys = "vostok-lacks-keys"
)

const (
	// timestampBits leaves room above any received timestamp for later changes.
	timestampBits = 62
	// maxNameLength is in characters, and above what Delta Chat accepts. A shortened
	// name would win the tie with the original, and rename the group.
	maxNameLength = 200
)

var idPattern = regexp.MustCompile(`^[A-Za-z0-9_-]{11,32}$`)

// NewID returns a random group ID. Knowing it lets anyone write to the group.
func NewID() string { return strings.ToLower(rand.Text()[:24]) }

// GetLabel returns the address that names the member in headers and texts.
func (m Member) GetLabel() address.Address {
	return cmp.Or(m.Address, address.Address(strings.ToLower(m.Fingerprint.String())+"@member.invalid"))
}

// EncodeHeaders adds the group to message, whose Headers must not be nil.
func (g *Group) EncodeHeaders(message *pgpmime.Message) {
	var current, past []address.Address
	var fingerprints, timestamps []string
	departures := []string{departuresFormat}
	for _, removed := range []bool{false, true} {
		for _, member := range g.Members {
			if member.Removed != removed {
				continue
			}
			if member.HasLeft {
				departures = append(departures, strconv.Itoa(len(fingerprints)))
			}
			if removed && member.ChangedAt < message.Date.Add(-pastMemberLifetime).Unix() {
				member.Address = "" // Later members need only the fingerprint.
			}
			if removed {
				past = append(past, member.GetLabel())
			} else {
				current = append(current, member.GetLabel())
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
	message.Headers[headerDepartures] = strings.Join(departures, " ")
	if len(past) > 0 {
		message.Headers[headerPastMembers] = address.Join(past, ", ")
	}
	// Delta Chat finds an added member by the address of its gossip.
	for _, name := range []string{headerAdded, headerRemoved} {
		if member := g.FindMember(cert.Fingerprint(message.Headers[name+fingerprintSuffix])); member != nil {
			message.Headers[name] = member.GetLabel().String()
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

// GetAddedMember returns the member whose addition headers announce, or "".
func GetAddedMember(headers map[string]string) cert.Fingerprint {
	fingerprint, _ := cert.ParseFingerprint(headers[headerAdded+fingerprintSuffix])
	return fingerprint
}

// GetRemovedMember returns the member whose removal headers announce, or "".
func GetRemovedMember(headers map[string]string) cert.Fingerprint {
	fingerprint, _ := cert.ParseFingerprint(headers[headerRemoved+fingerprintSuffix])
	return fingerprint
}

// View is the state of a group according to one message.
type View struct {
	Group
	Sender cert.Fingerprint
	// SentAt is in Unix seconds.
	SentAt int64
	// LatestSeenAt is the latest date of a message that the sender is known to have seen, or 0.
	// Decode leaves it to the caller.
	LatestSeenAt int64
	// Subject is the member whose addition or removal the message announces, or "".
	Subject  cert.Fingerprint
	IsRename bool
	// IsCausal means that the sender lists every removed member, and dates a change above the entry that it
	// replaces. Delta Chat does neither.
	IsCausal bool
	// IsComplete means that the message lists all members that its sender knows.
	IsComplete    bool
	LacksKeys     bool
	hasTimestamps bool
}

// Decode returns the view of the group that a message from sender carries, or nil
// if it is no group message. It skips malformed entries.
func Decode(message pgpmime.Message, sender cert.Fingerprint) *View {
	headers := message.Headers
	if !idPattern.MatchString(headers[headerID]) {
		return nil
	}
	view := &View{
		Group:  Group{ID: headers[headerID], Name: sanitizeName(headers[headerName]), NamedAt: parseTimestamp(headers[headerNameTimestamp])},
		Sender: sender, SentAt: max(message.Date.Unix(), 0),
		LacksKeys: headers[HeaderLacksKeys] != "",
	}
	_, view.IsRename = headers[headerNameChanged]
	fingerprints, timestamps := strings.Fields(headers[headerFingerprints]), strings.Fields(headers[headerTimestamps])
	// Delta Chat omits the timestamps after 60 days without a message.
	view.hasTimestamps = len(timestamps) > 0 && len(timestamps) == len(fingerprints)
	view.IsComplete = len(message.To) > 0 && len(fingerprints) >= len(message.To)
	departures := make(map[string]bool)
	for text := range strings.FieldsSeq(headers[headerDepartures]) {
		if len(departures) <= maxEntries {
			departures[text] = true
		}
	}
	view.IsCausal = view.hasTimestamps && departures[departuresFormat]
	for index, text := range fingerprints[:min(len(fingerprints), maxEntries)] {
		fingerprint, err := cert.ParseFingerprint(text)
		if err != nil {
			continue
		}
		member := Member{Fingerprint: fingerprint, Removed: index >= len(message.To)}
		member.HasLeft = member.Removed && departures[strconv.Itoa(index)]
		if !member.Removed && !strings.HasSuffix(message.To[index].String(), ".invalid") {
			member.Address = message.To[index]
		}
		if view.hasTimestamps {
			member.ChangedAt = parseTimestamp(timestamps[index])
		}
		view.mergeMember(member)
	}
	// Delta Chat does not list the sender.
	view.mergeMember(Member{Fingerprint: sender, Address: message.From})
	for _, name := range []string{headerAdded, headerRemoved} {
		if fingerprint, err := cert.ParseFingerprint(headers[name+fingerprintSuffix]); err == nil {
			if view.Subject = fingerprint; !view.hasTimestamps {
				view.mergeMember(Member{Fingerprint: fingerprint, ChangedAt: view.SentAt, Removed: name == headerRemoved})
			}
		}
	}
	if own := view.FindMember(sender); own != nil && own.Removed && view.Subject == sender {
		own.HasLeft = true
	}
	return view
}

// sanitizeName changes no name that Delta Chat would leave as it is.
func sanitizeName(name string) string {
	characters := []rune(strings.TrimSpace(strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, name)))
	return string(characters[:min(len(characters), maxNameLength)])
}

// parseTimestamp returns 0, the oldest time, for malformed text.
func parseTimestamp(text string) int64 {
	seconds, err := strconv.ParseUint(text, 10, timestampBits)
	if err != nil {
		return 0
	}
	return int64(seconds)
}

// IsChangeHeader reports whether BuildMemberHeaders or BuildRenameHeaders sets the field.
func IsChangeHeader(name string) bool {
	return name == headerNameChanged || name == headerAdded+fingerprintSuffix || name == headerRemoved+fingerprintSuffix
}

// IsChange reports whether headers announce an addition, a removal or a new name.
func IsChange(headers map[string]string) bool {
	for name := range headers {
		if IsChangeHeader(name) {
			return true
		}
	}
	return false
}
