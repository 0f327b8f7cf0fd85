package imapd

import "fmt"

// reportedEpochCount keeps SELECT short. A device that has missed more epochs repeats its upload of fetched IDs.
const reportedEpochCount = 4

// writeLineage spares a device a request for the lineage of its own relay.
func (s *session) writeLineage() {
	lineage := s.Store.GetLineage()
	if len(lineage) == 0 {
		return
	}
	s.conn.Print("* OK [XLINEAGE")
	for _, position := range lineage[:min(len(lineage), reportedEpochCount)] {
		s.conn.Print(fmt.Sprintf(" %x.%x", uint64(position.Epoch), position.Sequence))
	}
	s.conn.Print("] newest epochs\r\n")
}
