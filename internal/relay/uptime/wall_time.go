package uptime

import "time"

// GetWallTime returns the time of the relay's wall clock at the reading, or zero if the row lacks it.
func (r Reading) GetWallTime() time.Time { return r.wallTime }
