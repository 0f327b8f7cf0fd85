# `--no-forward` told the old relay the new address

**Found by** an independent tester (a model).

**Cause.** Hiding applied to one address, so an earlier drain on the same relay was given the new list.

**Fix.** Hiding covers the earlier addresses on that relay too.

**Test.** `TestHidingCoversEveryAddressOnTheRelay`.

**Cost.** That earlier drain stops forwarding, so a device has to fetch its mail.
