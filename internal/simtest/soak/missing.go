package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.org/vostok/internal/check"
)

// transientCauses have all ended by the final phase, in which every surviving device runs.
var transientCauses = []string{"sender_offline", "holder_down", "recipient_relay_down", "partition", "calendar_jump", "device_offline", "sender_offline_after_loss"}

// listUnexplainedExemptions returns a violation for each missing delivery that the checker
// exempts although all parties that it needs still exist.
func listUnexplainedExemptions(summary *check.Summary) (violations []string) {
	if summary == nil {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(summary.Exemptions)) {
		if _, cause, _ := strings.Cut(name, "_missing_"); slices.Contains(transientCauses, cause) {
			violations = append(violations, fmt.Sprintf("final_phase: %d deliveries end as %s", summary.Exemptions[name], name))
		}
	}
	return violations
}
