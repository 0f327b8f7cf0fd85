package tui

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.org/vostok/client"
)

// The functions of this file word the same things for the screen and for the commands.

// GetShownTime returns when a message was written, unless the sender's clock claims a time
// after its arrival.
func GetShownTime(message client.Message) time.Time {
	if message.SentAt.IsZero() || message.SentAt.After(message.StoredAt) {
		return message.StoredAt
	}
	return message.SentAt
}

// ListNotes returns a line for each property of message besides its text and files. The lines
// may hold control characters.
func ListNotes(message client.Message, getName func(client.Fingerprint) string) (notes []string) {
	if message.Failure != "" {
		notes = append(notes, "not delivered: "+message.Failure)
	} else if message.DeliveryReason != "" {
		notes = append(notes, "not confirmed: "+message.DeliveryReason) // It may have been read before its relay failed.
	}
	if message.IsFromNonMember {
		notes = append(notes, "the sender was not a member of the group")
	}
	if message.Quote != "" {
		notes = append(notes, fmt.Sprintf("in reply to %.80q", message.Quote))
	}
	if message.IsForwarded {
		notes = append(notes, "forwarded")
	}
	if message.IsEdited {
		notes = append(notes, "edited")
	}
	if len(message.Reactions) > 0 {
		var reactions []string
		for _, user := range slices.Sorted(maps.Keys(message.Reactions)) {
			reactions = append(reactions, message.Reactions[user]+" "+getName(user))
		}
		notes = append(notes, "reactions: "+strings.Join(reactions, ", "))
	}
	if !message.ExpiresAt.IsZero() {
		notes = append(notes, "disappears at "+message.ExpiresAt.Local().Format(time.DateTime))
	}
	return notes
}

// DescribeDeletion words the result of Client.DeleteMessage.
func DescribeDeletion(isForEveryone bool) string {
	if isForEveryone {
		return "Deleted for everyone."
	}
	return "Deleted on this device."
}

// ParseTimer reads "off", a number of days such as "7d", or a Go duration.
func ParseTimer(text string) (time.Duration, error) {
	if text == "off" {
		return 0, nil
	}
	if number, isDays := strings.CutSuffix(text, "d"); isDays {
		if dayCount, err := strconv.ParseUint(number, 10, 15); err == nil {
			return time.Duration(dayCount) * 24 * time.Hour, nil
		}
	}
	duration, err := time.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("timer is %q, expected off or a duration such as 30m, 12h or 7d", text)
	}
	return duration, nil
}
