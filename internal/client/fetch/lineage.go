package fetch

import (
	"fmt"
	"strings"

	"example.org/vostok/internal/api"
)

// GetLineage returns the newest epochs of the relay as of SELECT, or nil if it has no lineage.
func (s *Session) GetLineage() api.Lineage { return readLocked(s, &s.lineage) }

// parseLineage returns nil for malformed arguments of XLINEAGE.
func parseLineage(arguments string) (lineage api.Lineage) {
	for field := range strings.FieldsSeq(arguments) {
		var position api.Position
		if _, err := fmt.Sscanf(field, "%x.%x", &position.Epoch, &position.Sequence); err != nil || len(lineage) == api.MaxLineageLength {
			return nil
		}
		lineage = append(lineage, position)
	}
	return lineage
}
