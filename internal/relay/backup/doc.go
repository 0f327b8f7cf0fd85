// Package backup reads and writes the backup file of a relay.
//
// A backup is a tar archive of regular files. Its last entry is a manifest with
// the SHA-256 digest of each, so a truncated or damaged backup is detected. The
// digests do not authenticate it. See docs/backup.md.
//
// The manifest is backup.json, which also has the version, the domain and the time. The store
// of an earlier release stays in its format, in the backup too.
package backup
