// Package watchdog closes a connection whose peer owes a reply and makes no
// progress. No timeout covers a whole transfer, so a slow link is no failure.
// If another node of the relay answers meanwhile, it does not wait for the timeout.
//
// A connection fails after 30 s without progress. Bytes that were just written extend that by
// their transfer time at 32 KiB/s, for up to 8 MiB of socket buffers. A request that follows an
// unanswered one extends nothing.
package watchdog
