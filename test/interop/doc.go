// Package interop tests Vostok against other programs: the official Delta Chat
// core and GnuPG. All traffic stays on loopback.
//
// The tests look for deltachat-rpc-server in $DELTACHAT_RPC_SERVER, in
// .cache/bin, where .ci/install-interop puts it, and in $PATH. A test whose
// program is missing is skipped, or fails if CI=true.
//
// Set $GPG to test another GnuPG. The tests with a stock relay need root, and the packages that
// .ci/install-mail-servers installs.
//
// The stock relay is Postfix and Dovecot, with OpenDKIM signing outgoing mail and refusing
// incoming mail without a valid signature. It has chatmail's rules for the EHLO name, TLS 1.3,
// the sender, sizes, header removal, quota and compressed storage. Submitted mail passes a
// filter of ours with filtermail's rate limit, sender check and encryption check. The tests
// check the strict form of the armor themselves, and do not cover /mxdeliv. The filter and
// /mxdeliv were checked separately against filtermail 0.8.2, without its DKIM code; see
// journal/stock-relays.md#filtermail.
package interop
