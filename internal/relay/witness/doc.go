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
// key, and a second record lists the witnesses. A one-node relay waits for the first witness that is
// up to date, and at most 2 s; a new store waits for none. If a witness reports a greater
// generation later, the relay skips UIDs and drops its connections once, or stops. Three nodes
// do not wait: if all three stores are old copies, the leader skips UIDs once a witness has answered.
//
// A snapshot of the running relay has the current generation. So each write of copies includes
// the store's commit position, and a store that ends before it counts as an old copy too. Three nodes
// also write their position every 5 s.
//
// # Copies
//
// A copy is an encrypted record with one named value, which a witness keeps for 3 years.
//
//   - Of an account: the password's hash unless the relay has issued the name, the restriction,
//     the drain, and the subscription.
//   - Of the relay: the shutdown notice, the postmaster's key, the blocked domains, the sign-up
//     mode and the invitations. A value above 128 KiB gets no copy, nor does a large one
//     on a witness whose quota is half used.
//
// The transaction that changes a value stores its revision, and adds it to an outbox, where it stays
// until every witness has it. Nothing waits for these writes. A copy is applied only if its revision is
// greater than the store's. Earlier releases wrote each copy to one witness and stored no revision, so
// their values count as being from the store's last saved clock reading.
//
// # After a loss
//
// [MarkLoss] is permanent. The sources of the lost copies are the store's witnesses and those in the
// later store's record. If neither is known to be complete, the relay searches the public list for a
// day for relays that have its record.
//
//  1. Before it serves, the relay reads the settings, within the 2 s.
//  2. A scan reads the copies of all accounts. Until its end, a login reads those of its own account.
//     A source that is silent is scanned when it returns.
//  3. A missing account is looked up at each login, operator's command and deferred mail. The copies are
//     applied in the transaction that creates it. Mail creates only an account whose owner has left.
//
// A missing account with a chosen name is created only once every source has answered. One with issued
// credentials is created at once, and the silent sources are scanned again. A source is given up after
// [MaxSilence] in which another has answered, or by the operator.
package witness
