package relay

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/relay/mailbox"
	"example.org/vostok/internal/relay/store"
)

// restoreHistory lists directories outside a relay, in which each restore records how
// far it has skipped the UIDs. No backup knows of a restore that happened after it.
type restoreHistory []string

// ListHistoryDirectories returns the directories that outlive the relay directory at path and can
// have its UID skip. The systemd unit creates the first, and makes the second read-only.
func ListHistoryDirectories(path string) []string {
	if absolutePath, err := filepath.Abs(path); err == nil {
		path = absolutePath
	}
	return []string{path + "-history", filepath.Join(path, "..")}
}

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
	for _, directory := range append(ListHistoryDirectories(s.config.Directory), s.config.Directory) {
		if history := (restoreHistory{directory}); history.loadUIDSkip(s.config.Domain) >= uidSkip || history.saveUIDSkip(s.config.Domain, uidSkip) {
			return
		}
	}
	s.options.Logger.Warn("cannot record the UID skip for a later restore", "path", formatRestoreRecordPath(s.config.Directory, s.config.Domain))
}

// skipReservedUIDs continues above the UIDs that Minimize has given to a copy of this relay.
func (s *Server) skipReservedUIDs(ctx context.Context) error {
	uidSkip := restoreHistory{s.config.Directory}.loadUIDSkip(s.config.Domain)
	if uidSkip == 0 {
		return nil
	}
	return s.store.Update(ctx, func(tx *store.Tx) error { return mailbox.RaiseUIDSkip(tx, uidSkip) })
}
