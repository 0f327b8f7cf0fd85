# The automatic minimization took a working relay down

**Found by** an independent test of the operator's tools. On a full disk the relay stopped serving for good. With a misspelt option that a
reload had refused, it exited.

**Cause.** It stopped first, and only then found out whether it could go on. It also read `relay.toml` again.

**Fix.** One check of configuration, keys, unsent mail, space and the store's mount runs in the serving relay and in `Minimize`. The status
reports what it finds. The restart keeps the running configuration, apart from the limits.

**Test.** `TestRelayReportsWhatPreventsItsMinimizationWhileItServes`.

**Cost.** One more pass over the mailboxes, hourly while something is in the way.
