// Package witness tells a relay that its disk is an old copy, which the disk itself cannot show.
//
// The relay keeps a signed record with a generation on up to three other relays, its witnesses.
// [Run] commits each generation to the store before it publishes it, so a witness has a greater
// one only if the store is an old copy. [Check] looks for that before a one-node relay serves.
// A witness can withhold the record or replay an earlier one, and neither stops the relay.
// [Copies] keeps on the witnesses what a restore must not lose, and no device repeats.
//
// # Generations
//
// The generation grows at each start and once a day. The record's key derives from the DKIM
// key. A one-node relay waits for the first witness that is up to date, and at most 2 s; a new
// store waits for none. If a witness reports a greater generation later, the relay skips UIDs
// and drops its connections once, or stops. Three nodes do not wait: if all three stores are
// old copies, the leader skips UIDs once a witness has answered.
//
// # Copies
//
// The relay writes an encrypted record to one witness for each change of a drain, for each
// suspension, ban, resumption and deletion, and for each new account whose name it has not
// issued. Each has the password's hash, and stays there for 3 years. Nothing waits for these
// writes, so a restart loses those that no witness has accepted yet.
//
// After a restore or a rollback, the relay reads the copies of all its accounts in the
// background. For 30 days, it also looks up a missing account at a login, and its drain when
// mail for it arrives.
package witness
