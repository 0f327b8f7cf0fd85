// Package account stores a relay's accounts and checks their passwords.
//
// An account is created at first login ([Service.Authenticate]), may be retired
// at the end of a drain, and is finally deleted. Its row stays forever, so an
// address is never given to anyone else.
//
// The local part may contain a-z, 0-9, ".", "_" and "-". keyupdate and role names such as
// postmaster are reserved.
//
// A password has 9 to 1,024 bytes. A generated one, with at least 26 base32, 32 hexadecimal or
// 40 random alphanumeric characters, is hashed with salted SHA-256, and also yields the key for
// drain orders. Any other is hashed with Argon2id (19 MiB, 2 passes). An imported one keeps its
// SHA-512 crypt hash until the next login. At most two slow hashes run at a time, and one check
// per client address. Confirmed passwords are cached as keyed digests.
package account
