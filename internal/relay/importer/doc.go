// Package importer takes over the accounts and the mail of a stock chatmail relay.
//
// [Run] is level-triggered: it compares each mailbox with what it has imported so far,
// so the same call starts an import, resumes one, and copies the last changes.
//
// It reads these files of each address:
//
//   - password: the SHA-512 crypt hash. The file's modification time is the last login.
//   - dovecot-uidlist: UIDVALIDITY, each message's UID, and the next UID.
//   - new and cur: the mail, plain or compressed with gzip, bzip2 or Zstandard.
//   - .FOLDER: more mail for the INBOX. Drafts, Junk, Junk Email, Junk E-mail, Spam, Trash,
//     Deleted Items and Deleted Messages are reported instead, also below INBOX.
//   - metadata.json: the push tokens.
//
// Until the relay has run, a later import also applies the source's passwords, flags, UIDs and deletions.
// What reappears in the source is imported again, and a login can create a deleted account
// again, as on the stock relay. An account that was imported from another directory stays.
// Imported mail counts as unfetched until an app fetches it here.
//
// 350,000 accounts with 355,000 messages took 39 s and 559 MiB, in one run on an idle 8-core
// AMD EPYC virtual machine:
//
//	go test -run XXX -bench Import -benchtime 350000x ./internal/relay/importer
package importer
