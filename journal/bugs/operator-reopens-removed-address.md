# An operator's command made a removed address active for good

**Found by** an independent check of a recorded history. After `relay forward` and `--stop` on a retired address, or a ban and `resume` during a drain, the address accepted mail that no device fetched.

**Cause.** Ending an override always made the address active. The drain did not record that its owner had removed it.

**Fix.** An override keeps the owner's phase, also in its copy for witnesses. `--stop` and a ban remove the targets, and the owner's drain runs to its end. A retired address is retired again, unless an app
without linked devices has logged in since the forward began.

**Tests.** `TestOperatorDoesNotUndoTheRemovalOfAnAddress`, `TestStoppedForwardRestoresTheStateOfTheAddress`.

**Cost.** A field in the drain's row, and version 2 of an override's copy.
