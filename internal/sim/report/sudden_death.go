package report

import (
	"fmt"
	"math"
	"strings"
	"time"

	"example.org/vostok/internal/check"
)

// moverChatTarget is the time from the later move in which two movers are to reach each other.
const moverChatTarget = 5 * time.Minute

// SuddenDeath has the shares that matter when users leave a relay that has died. Both are rounded down.
type SuddenDeath struct {
	// TimelyUpdateShare is the share of the judged pairs of a mover and a contact with neither a violation nor an exemption.
	TimelyUpdateShare float64 `json:"timely_update_share"`
	// TimelyMoverChatShare is the share of the samples of Report.MoverChatLatency that took at most 5 minutes.
	TimelyMoverChatShare float64 `json:"timely_mover_chat_share"`
}

// summarizeSuddenDeath returns nil if no user who left a dead relay has written to another.
func summarizeSuddenDeath(total *check.Summary) *SuddenDeath {
	if total.MoverChat.Count() == 0 {
		return nil
	}
	timelyCount := total.Promises.Reach.Checked - total.Promises.Reach.Violations
	for key, count := range total.Exemptions {
		if strings.HasPrefix(key, "update_") {
			timelyCount -= count
		}
	}
	computeShare := func(count, totalCount int64) float64 {
		return math.Floor(1e5*float64(max(count, 0))/float64(max(totalCount, 1))) / 1e5
	}
	return &SuddenDeath{
		TimelyUpdateShare:    computeShare(timelyCount, total.Promises.Reach.Checked),
		TimelyMoverChatShare: computeShare(total.MoverChat.CountWithin(moverChatTarget), total.MoverChat.Count()),
	}
}

func (s *SuddenDeath) buildTable() table {
	result := table{Header: []string{"After a relay's death", "Share"}}
	if s != nil {
		result.addRow("contacts with each update within 30 minutes", fmt.Sprintf("%.3f%%", 100*s.TimelyUpdateShare))
		result.addRow("chat between online movers within 5 minutes", fmt.Sprintf("%.3f%%", 100*s.TimelyMoverChatShare))
	}
	return result
}
