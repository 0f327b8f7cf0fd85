// Package push wakes the phones of Delta Chat users when chat arrives.
//
// A device registers an encrypted token ([Service.AddToken]). For new chat the relay
// posts each of the account's tokens to a notifier, as chatmail/notifiers expects,
// and nothing else. Updates wake nobody, and chat wakes an account at a limited
// rate. A pending wake-up is stored with its mail, so it outlives a restart.
//
//   - An account's copies to itself wake nobody. Updates that Delta Chat sends look like chat,
//     and count as such.
//   - An account is woken 10 times without delay, and then once per 30 s. The last message of a
//     flood still wakes it.
//   - An account keeps its 10 newest tokens, each for 90 days after it was last set. A token
//     that gets the status 410 is removed. Other failures are retried for about three hours.
//   - A relay on a local network never calls the default notifier.
package push
