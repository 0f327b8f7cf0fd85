package account

import "math"

// formerAnnouncement is one set of updates in a state that 7266670 wrote.
type formerAnnouncement struct {
	ReleasedVersion uint32 `json:"released_version"`
	// Complete means that the relay has delivered to every address.
	Complete bool `json:"complete"`
}

// migrateAnnouncements turns a complete announcement of the required version into a summary
// without tags, so that the upgrade does not repeat its updates. Any other announcement
// is dropped, so the version is uploaded again, and no update depends on the former relay.
func (s *State) migrateAnnouncements(announcements []formerAnnouncement) {
	version := s.RequiredVersion()
	for _, announcement := range announcements {
		if announcement.Complete && announcement.ReleasedVersion >= version && s.GetRelease().Summary == nil {
			// The number of deliveries is unknown, so no evidence is ever complete.
			s.PutRelease(Release{Version: version, Summary: &Summary{DeliveredCount: math.MaxInt32}})
		}
	}
}

// dropOversizedSummary removes a summary of 013c8072 that may leave no room in the account record. A device
// that has the evidence writes another.
func (s *State) dropOversizedSummary() {
	if summary := s.Release.Summary; summary != nil && len(summary.Undelivered) > MaxSummaryTags {
		s.Release.Summary = nil
	}
}
