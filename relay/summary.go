package relay

import (
	"fmt"
	"strings"
	"time"

	"example.org/vostok/internal/bytesize"
	"example.org/vostok/internal/relay/website"
)

// SummaryRow is one line of [Status.Summarize].
type SummaryRow struct {
	Label, Value string
	// Explanation defines the terms of the row, and may be empty.
	Explanation string
}

// Summarize returns the status without its destinations, for people to read.
func (s Status) Summarize() (rows []SummaryRow) {
	add := func(label, explanation, format string, arguments ...any) {
		rows = append(rows, SummaryRow{label, fmt.Sprintf(format, arguments...), explanation})
	}
	add("Domain", "", "%s", s.Domain)
	if s.IsServing || s.IsCounting || s.Census != nil {
		s.summarizeRelay(add)
	}
	switch {
	case s.CertificateProblem != "":
		add("Certificate", "", "%s", s.CertificateProblem)
	default:
		add("Certificate", "", "valid until %s", s.CertificateExpiresAt.Format(time.DateOnly))
	}
	add("Free disk", "", "%s", bytesize.Format(int64(s.FreeDiskBytes)))
	backup := "none on this node"
	if !s.LastBackupAt.IsZero() {
		backup = website.FormatTime(s.LastBackupAt)
	}
	add("Last backup", "", "%s", backup)
	add("Version", "", "%s", s.Version)
	return rows
}

func (s Status) summarizeRelay(add func(label, explanation, format string, arguments ...any)) {
	if s.Shutdown != nil {
		text := s.Shutdown.Date.Format(time.DateOnly)
		if len(s.Shutdown.SuggestedRelays) > 0 {
			text += ", suggesting " + strings.Join(s.Shutdown.SuggestedRelays, ", ")
		}
		if s.IsMailingNotice {
			text += " (mailing the users)"
		} else if s.IsMinimal {
			text += " (closed: this minimal relay accepts no mail)"
		}
		add("Shutdown", "", "%s", text)
	}
	if census := s.Census; census != nil {
		add("Users remaining", "A dormant user has not connected for a week, and may have left with Delta Chat.",
			"%d (%d active, %d dormant)", census.ActiveUsers+census.DormantUsers, census.ActiveUsers, census.DormantUsers)
		if awareness := census.Awareness; awareness != nil {
			add("With another address", "Remaining users whose app has reported an address on another relay.", "%d", awareness.HasOtherAddress)
			add("Told", "Other remaining users whose app has downloaded the notice and shows it, or who have opened their move link.", "%d", awareness.Notified)
			add("Not told yet", "Their app will show the notice once it connects.", "%d", awareness.Unnotified)
			add("Cannot be told", "Without Vostok or a subscription, they get no chat message, only a move link under Settings, Connectivity.", "%d", awareness.Unnotifiable)
		}
		add("Users moved", "A draining address forwards its mail. Afterwards it is retired, and refuses mail.",
			"%d (addresses: %d draining, %d retired)", census.MovedUsers, s.Drains, s.RetiredAddresses)
		add("Unfetched mail", "Chat that a device lacks and no new address has.",
			"%d messages in %d mailboxes; %d mailboxes are full", census.UnfetchedMessages, census.UnfetchedMailboxes, census.FullMailboxes)
		add("Unforwarded mail", "Mail that a user's new relay has not confirmed.",
			"%d messages; %d forwards are failing", census.UnforwardedMessages, census.FailingForwards)
	} else {
		add("Users remaining", "", "%d", s.RemainingUsers)
	}
	if s.IsCounting {
		text := "in progress; ask again for the unfetched and unforwarded mail"
		if s.Census != nil {
			text = "in progress; the figures above are from " + website.FormatTime(s.Census.TakenAt)
		}
		add("Count of accounts", "It reads every account, which takes minutes on a large relay under load.", "%s", text)
	}
	add("Mail to old addresses", "Chat for draining, retired and dormant addresses.",
		"%d in the last 24 hours, %d in all", s.RecentDrainedMessages, s.DrainedMessages)
	add("Announcements", "Users' relay changes, which this relay sends to their contacts after a short hold.",
		"%d held, %d being delivered", s.HeldAnnouncements, s.ReleasedAnnouncements)
	add("Queued deliveries", "Recipients whose relay has not taken their mail yet.", "%d", s.QueuedDeliveries)
	add("Connections", "The limit follows from the memory, the file descriptors and limits.connections.",
		"%d of at most %d; %d were closed to make room", s.Connections, s.ConnectionLimit, s.EvictedConnections)
	add("Free accounts", "The further sign-ups that the relay advertises and accepts.", "%d", s.FreeAccounts)
	add("Refused by limits", "Since this node began to serve.",
		"%d connections, %d logins, %d sign-ups", s.RefusedConnections, s.RefusedLogins, s.RefusedSignUps)
	add("Store", "", "%s", bytesize.Format(int64(s.DiskBytes)))
}
