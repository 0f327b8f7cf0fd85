# A second reading of the limits

The table of limits had 23 rows with 30 tests, and an earlier review had judged only 15 cases impossible. Each argument was read again, against the test and the code.
A limit holds if two histories give a host the same input and need different results, and no host that runs could have been told the difference.

## Arguments that failed

| Limit | Why it was none | Now |
|---|---|---|
| A restore loses or revives a drain | The relay could have told its witnesses | [Fixed](witness-copies.md) where one answers |
| A restore gives a chosen name to a stranger, or locks its owner out | The same | The same |

Four tests still pin these for a relay without a witness. A relay's partners are its known relays by default, so that case, and the three rows about
relays that know no other, now need an operator who has named neither.

## Arguments that hold, and the fixes that were considered

| Limit | Fix | Why not |
|---|---|---|
| The only holder stops | The former relay as a standby | It doubles the uploads of a closing relay, for users who have no second address |
| Two lists with one version | Break the tie by a hash | Contacts would agree on a list that is as incomplete as the other. The merged list follows either way. |
| A second restore without its record lowers UIDs | A skip that grows with the time | Two restores at one time have equal inputs; see [the numbers](bugs/k31-second-restore.md) |
| A copy from before `node grow` serves | A file beside the directory | A snapshot of the machine lacks it too |
| A command after a `FETCH` confirms it | Wait for TCP's acknowledgement | The client's kernel has the whole response in both histories |
| A replay after 45 days | Refuse old signatures | A drain forwards older updates, and Delta Chat ignores one that is signed anew |
| Delta Chat ignores such an update | Trust the forwarding relay's `From` | Any relay could then forge a sender |
| A blocked Delta Chat user gets a hidden address | Share it with no group while one is blocked | Whoever retires a locator has usually blocked somebody, so new members would lose mail as in the other row, and the refusal would show the block |
| A removed member's addition stays | Whoever saw both removes the new member | Every such device would announce a removal in its user's name. The result equals an addition just before the removal, which the remover could not have known of either. |
| An offline block applies later on siblings | They erase what followed the block | A slow clock on the blocking device would erase earlier mail on all devices |
| A restore removes both clones | Remove neither | The lost one then holds back mail for 180 days. It is the same limit with the other wrong result. |
| A stopped clock expires an unsent message | Start timers at the submission | A message could then be sent after it should have disappeared |

The other rows cost a repeat or a delay, and their arguments stand as written.

## One test for each limit

Eight rows stated three limits: a relay without a witness, the changes of a former member, and a hidden address in a group with Delta Chat. Their 12 tests are now the cases of three tables, unchanged.
