package group

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/pgpmime"
)

const (
	// deltaChatSkew is how far ahead of its clock Delta Chat clamps a member's timestamp, in seconds.
	deltaChatSkew = 60
	// deltaChatMemory is how long it names a removed member, and trusts its list without a message, in seconds.
	deltaChatMemory = 60 * 24 * 60 * 60
)

// deltaChatEntry is a current member if addedAt is at least removedAt.
type deltaChatEntry struct{ addedAt, removedAt int64 }

// deltaChatReplica models the group of Delta Chat 2.73. It never reads the arrival time.
type deltaChatReplica struct {
	self               cert.Fingerprint
	entries            map[cert.Fingerprint]deltaChatEntry
	name               string
	namedAt, updatedAt int64
}

func (r *deltaChatReplica) clone() replica {
	clone := *r
	clone.entries = maps.Clone(r.entries)
	return &clone
}

func (r *deltaChatReplica) getName() string { return r.name }

func (r *deltaChatReplica) listMembers() []cert.Fingerprint {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.entries)), func(member cert.Fingerprint) bool {
		return r.entries[member].addedAt < r.entries[member].removedAt
	})
}

func (r *deltaChatReplica) isStale(now int64) bool {
	return now+deltaChatSkew >= r.updatedAt+deltaChatMemory
}

func (r *deltaChatReplica) create(members []cert.Fingerprint, now clocks) {
	r.entries, r.name, r.namedAt, r.updatedAt = map[cert.Fingerprint]deltaChatEntry{}, "name", now.device.Unix(), now.device.Unix()
	for _, member := range members {
		r.setMember(member, false, now)
	}
	r.entries[r.self] = deltaChatEntry{}
}

func (r *deltaChatReplica) setMember(member cert.Fingerprint, removed bool, now clocks) {
	entry := r.entries[member]
	if removed {
		entry.removedAt = max(entry.addedAt+1, now.device.Unix())
	} else {
		entry.addedAt = max(entry.removedAt, now.device.Unix())
	}
	r.entries[member] = entry
}

func (r *deltaChatReplica) rename(name string, now clocks) {
	r.name, r.namedAt = name, max(r.namedAt, now.device.Unix())
}

func (r *deltaChatReplica) encode(message *pgpmime.Message) {
	var fingerprints, timestamps []string
	current, now := r.listMembers(), message.Date.Unix()
	for _, member := range current {
		if member != r.self {
			message.To = append(message.To, Member{Fingerprint: member}.GetLabel())
			fingerprints, timestamps = append(fingerprints, member.String()), append(timestamps, strconv.FormatInt(r.entries[member].addedAt, 10))
		}
	}
	for _, member := range slices.Sorted(maps.Keys(r.entries)) {
		if removedAt := r.entries[member].removedAt; !slices.Contains(current, member) && removedAt+deltaChatMemory > now {
			fingerprints, timestamps = append(fingerprints, member.String()), append(timestamps, strconv.FormatInt(removedAt, 10))
		}
	}
	message.Headers[headerID], message.Headers[headerFingerprints] = testID, strings.Join(fingerprints, " ")
	message.Headers[headerName], message.Headers[headerNameTimestamp] = r.name, strconv.FormatInt(r.namedAt, 10)
	if !r.isStale(now) {
		message.Headers[headerTimestamps] = strings.Join(timestamps, " ")
	}
}

func (r *deltaChatReplica) merge(mail modelMail, now clocks) {
	headers, horizon := mail.content.Headers, now.device.Add(deltaChatSkew*time.Second).Unix()
	sentAt, current := min(mail.content.Date.Unix(), horizon), r.listMembers()
	if slices.Contains(current, r.self) && !slices.Contains(current, mail.sender) {
		return
	}
	if namedAt := parseTimestamp(headers[headerNameTimestamp]); r.name == "" || cmp.Or(cmp.Compare(namedAt, r.namedAt), cmp.Compare(r.name, headers[headerName])) > 0 {
		r.name, r.namedAt = headers[headerName], namedAt
	}
	var listed []cert.Fingerprint
	for text := range strings.FieldsSeq(headers[headerFingerprints]) {
		listed = append(listed, cert.Fingerprint(text))
	}
	named, timestamps := slices.Concat(listed[:len(mail.content.To)], []cert.Fingerprint{r.self, mail.sender}), strings.Fields(headers[headerTimestamps])
	added, removed := cert.Fingerprint(headers[headerAdded+fingerprintSuffix]), GetRemovedMember(headers)
	isNew := r.entries == nil
	if isNew {
		r.entries, r.updatedAt = map[cert.Fingerprint]deltaChatEntry{}, now.device.Unix()
		if !slices.Contains(listed, mail.sender) {
			r.entries[mail.sender] = deltaChatEntry{addedAt: sentAt}
		}
	} else if added != "" && !slices.Contains(current, mail.sender) {
		r.setMember(mail.sender, false, clocks{device: time.Unix(sentAt, 0)})
	}
	switch {
	case r.isStale(now.device.Unix()) || isNew && len(timestamps) == 0:
		clear(r.entries)
		for _, member := range named {
			r.entries[member] = deltaChatEntry{}
		}
	case len(timestamps) > 0:
		for index, member := range listed {
			entry, timestamp := r.entries[member], min(parseTimestamp(timestamps[index]), horizon)
			switch isCurrent := index < len(mail.content.To); {
			case isCurrent && member == mail.sender && !isNew:
				continue
			case isCurrent && timestamp >= entry.removedAt:
				entry.addedAt = max(entry.addedAt, timestamp)
			case !isCurrent && timestamp > entry.addedAt:
				entry.removedAt = max(entry.removedAt, timestamp)
			}
			r.entries[member] = entry
		}
	case added == r.self && !slices.Contains(current, r.self):
		r.replaceMembers(named, sentAt)
	case added != "" && !slices.Contains(current, added):
		r.replaceMembers(append(current, added), sentAt)
	case slices.Contains(current, removed):
		r.replaceMembers(slices.DeleteFunc(current, func(member cert.Fingerprint) bool { return member == removed }), sentAt)
	}
	r.updatedAt = max(r.updatedAt, sentAt)
}

// replaceMembers applies a change that has no timestamps, which dates every entry anew.
func (r *deltaChatReplica) replaceMembers(members []cert.Fingerprint, sentAt int64) {
	for member, entry := range r.entries {
		r.entries[member] = deltaChatEntry{entry.addedAt, max(entry.addedAt+1, sentAt)}
	}
	for _, member := range members {
		entry := r.entries[member]
		r.entries[member] = deltaChatEntry{max(entry.removedAt, sentAt), entry.removedAt}
	}
}
