# A move link or `relay forward` retired an address that was in use

**Found by** an independent test with the real Delta Chat core. A user added a relay, removed it again, and stayed connected to the first. After 30 days the only address refused mail.

**Cause.** The drain's period began when a relay was added, and nothing says when Delta Chat has removed one.

**Fix.** An override [ends 30 days after the last use](../delta-chat-overrides.md#when-the-address-is-retired), or at the closing date if the app keeps the address until then.

**Tests.** `TestOverrideRetiresNoAddressInUse`, `TestUseExtendsNoOverrideBeyondTheClosingDate`.

**Cost.** Such a drain can last as long as the account.
