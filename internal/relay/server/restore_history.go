package server

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"example.org/vostok/internal/atomicfile"
)

// restoreHistory lists directories outside a relay, in which each restore records how
// far it has skipped the UIDs. No backup knows of a restore that happened after it.
type restoreHistory []string

func formatRestoreRecordPath(directory, domain string) string {
	return filepath.Join(directory, "vostok-restored-"+domain)
}

// loadUIDSkip returns the greatest recorded skip, or 0.
func (h restoreHistory) loadUIDSkip(domain string) (uidSkip uint64) {
	const maxSkipBits = 31
	for _, directory := range h {
		content, _ := os.ReadFile(formatRestoreRecordPath(directory, domain)) // A first restore finds none.
		if recorded, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, maxSkipBits); err == nil {
			uidSkip = max(uidSkip, recorded)
		}
	}
	return uidSkip
}

// saveUIDSkip reports whether any directory was writable.
func (h restoreHistory) saveUIDSkip(domain string, uidSkip uint64) (isSaved bool) {
	for _, directory := range h {
		err := atomicfile.Write(formatRestoreRecordPath(directory, domain), []byte(strconv.FormatUint(uidSkip, 10)+"\n"), 0o644)
		isSaved = isSaved || err == nil
	}
	return isSaved
}

// recordUIDSkip runs before the relay serves, so that a later restore also knows of the
// skips after damage or a detach. If the relay cannot write beside its directory, it
// writes inside.
func (s *Server) recordUIDSkip(uidSkip uint64) {
	for _, directory := range []string{s.config.resolvePath(".."), s.config.Directory} {
		if history := (restoreHistory{directory}); history.loadUIDSkip(s.config.Domain) >= uidSkip || history.saveUIDSkip(s.config.Domain, uidSkip) {
			return
		}
	}
	s.options.Logger.Warn("cannot record the UID skip for a later restore", "path", formatRestoreRecordPath(s.config.Directory, s.config.Domain))
}
