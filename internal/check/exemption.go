package check

import "strings"

// exemptionSubjects maps the prefixes of the keys of Summary.Exemptions to what they count. Longer ones come first.
var exemptionSubjects = [][2]string{
	{"update_late_", "late update"}, {"update_missing_", "missing update"}, {"update_", "untimed update"},
	{"chat_late_", "late chat message"}, {"chat_missing_", "missing chat message"}, {"repeat_", "repeated update"},
	{"own_chat_missing_", "unsynchronized sent message"}, {"own_list_missing_", "outdated own list"},
}

var exemptionReasons = map[cause]string{
	causeSenderOffline:            "No relay had the mail, and no device that had it was online.",
	causeSenderCutOff:             "No relay had the mail, and the devices that had it reached no relay of the sender.",
	causeAllCopiesLost:            "Every copy was on a disk that a fault destroyed.",
	causeHolderDown:               "The relays that had the mail were down, and no device could replace them.",
	causeRecipientDown:            "Every relay of the recipient was down, or had lost the account.",
	causeRecipientGone:            "Every relay of the recipient was permanently removed.",
	causeRecordRelaysGone:         "Every relay and record relay that the sender knew of the recipient was permanently removed.",
	causeSenderOfflineAfterLoss:   "The relay that got the mail lost it or no longer forwarded it, and no device of the sender was online.",
	causePartition:                "A partition separated the sender's relays from the recipient's.",
	causeCalendarJump:             "The time passed in a jump of the calendar.",
	causeDeviceOffline:            "The receiving device was offline or cut off.",
	causeDeviceIsolated:           "The device had missed a sibling's change, and all relays that it knew were permanently removed.",
	causeDeviceRestored:           "The device had the mail and lost it in a restore, and no sibling had it.",
	causeHolderLostData:           "The relay that sent the updates lost its disk or its host, and with it the record of what it had sent.",
	causeRecordRelayLostData:      "A relay that records which updates were sent lost its disk or its host.",
	causeLongOutage:               "The relay that sent the updates was unreachable for over 6 minutes, so another took over.",
	causeRecordRelaysDown:         "The sending relay reached no majority of the record relays for over 6 minutes, and sent without them.",
	causeClockStep:                "The clock of the sending relay stepped, which can end a hold early.",
	causePublishedLate:            "A device reached no relay for 3 minutes after it saved a change.",
	causeContactRelayLostData:     "The contact's relay lost its disk or its host, and with it the first copy or the record of its fetch.",
	causeFormerRelayReturned:      "A former relay of the contact was unreachable for 10 minutes, and forwarded its copy after the sender had sent another.",
	"recipient_without_device":    "A fault destroyed every device of the recipient.",
	"devices_not_online_together": "The device was not online for 30 minutes together with a sibling that had the message.",
	"real_time_timeouts":          "On a fast clock, a fault on the path made it late by at most 5 real seconds.",
	"arrival_time_unknown":        "The relay had a wrong clock, or the first mailbox was retired unread, so the time of arrival is unknown.",
	"merged_in_audit":             "The list first existed when the audit merged the changes of the user's devices.",
}

// DescribeExemption returns what a key of Summary.Exemptions counts, as a singular noun, and
// its cause as a sentence. A key of Summary.SecondSets has only a cause.
func DescribeExemption(key string) (noun, reason string) {
	noun = "check"
	for _, subject := range exemptionSubjects {
		if rest, found := strings.CutPrefix(key, subject[0]); found {
			noun, key = subject[1], rest
			break
		}
	}
	if reason = exemptionReasons[cause(key)]; reason == "" {
		reason = "The cause is: " + strings.ReplaceAll(key, "_", " ") + "."
	}
	return noun, reason
}
