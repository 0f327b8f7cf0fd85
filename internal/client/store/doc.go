// Package store keeps a device's profile in one SQLite database.
//
// Start at Open, View and Update. Any number of processes may open the same
// profile: SQLite orders their transactions, Lock keeps them from doing the
// same network step twice, and Watch tells a long-running process that another
// one left work for it. Every file of a profile is private to the user.
//
// The schema is versioned: Open upgrades an older profile and refuses a newer
// one.
//
// The files are profile.db, lock files and a FIFO. None is encrypted. The search index is a
// second copy of the texts in the database, and deleting a message overwrites both. An upgrade
// is refused while an older release's Run uses the profile.
package store
