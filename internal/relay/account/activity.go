package account

import (
	"hash/maphash"
	"sync"
	"time"

	"example.org/vostok/internal/address"
)

// maxUnrecordedActivity is how long after LastLogin a connection can have closed: a
// login, or a daily sweep that finds it open, renews one that is older than LoginResolution.
const maxUnrecordedActivity = 2 * LoginResolution

var activitySeed = maphash.MakeSeed()

// activityLog has the time of each account's last activity since startedAt.
type activityLog struct {
	startedAt time.Time
	mutex     sync.Mutex
	// seconds is by the hash of the address.
	seconds map[uint64]int64
}

// NoteActivity records, only in memory, that owner has logged in or closed a connection.
func (s *Service) NoteActivity(owner address.Address) {
	s.activity.mutex.Lock()
	defer s.activity.mutex.Unlock()
	s.activity.seconds[maphash.String(activitySeed, owner.String())] = s.clock.Now().Unix()
}

// GetAbsenceStart returns a time since which holder has certainly not logged in or closed
// a connection. It is exact unless that happened before the service started.
func (s *Service) GetAbsenceStart(holder Account) time.Time {
	s.activity.mutex.Lock()
	defer s.activity.mutex.Unlock()
	unrecorded := min(holder.LastLogin.Add(maxUnrecordedActivity).Unix(), s.activity.startedAt.Unix())
	return time.Unix(max(holder.LastLogin.Unix(), unrecorded, s.activity.seconds[maphash.String(activitySeed, holder.Address.String())]), 0)
}
