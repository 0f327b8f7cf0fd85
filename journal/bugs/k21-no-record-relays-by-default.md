# K21: with default settings there were no record relays

**Found by** a review of the documents (a model), and shown on real processes: two users who left one dead relay never found each other.

**Cause.** A relay that knows no other suggests none, so its users' certificates name only itself.

**Fix.** Since 26255ff, `relay init` refuses to run without `--known-relay`, unless that is `none`. `relay check` reports an
existing relay that knows too few.

**Open** for a relay that knows no other, and no fix exists within the design. All that two such users know of each other names the dead
relay, and their new relays have no reason to meet. That would take a built-in list of public relays, of which there are none, or
asking every known relay for each contact, which floods relays and reveals whom a user looks for.
