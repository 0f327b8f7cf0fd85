// Package interop tests Vostok against other programs: the official Delta Chat
// core and GnuPG. All traffic stays on loopback.
//
// The tests look for deltachat-rpc-server in $DELTACHAT_RPC_SERVER, in
// .cache/bin, where .ci/install-interop puts it, and in $PATH. A test whose
// program is missing is skipped, or fails if CI=true.
package interop
