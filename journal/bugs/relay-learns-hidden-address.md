# A relay learned a hidden address, or the device's IP address

**Found by** independent fault tests of moves.

| Symptom | Cause | Fix |
|---|---|---|
| After `move --no-forward`, the old relay logged a mail from the new address. | The state mail for siblings went to every draining mailbox, through the new relay. | A hidden mailbox gets it by `APPEND`, under its own address. |
| After `move B` and `move C --no-forward`, relay A forwarded to C. | The change hid the list only from the addresses that it removed. | It now lists the earlier ones as removed too, so a sibling on 013c8072 agrees. Their drains have no targets, and devices fetch them. |
| An address that was added again after `--no-forward` never forwarded. | The hiding outlasted the addition. | It ends with the addition. |
| One hanging record relay made the device connect to the other two. | A slow exchange started the direct reads. | They start only if no own relay has answered, and each has failed. The clock's measurement asks every own relay before any record relay. |

**Elsewhere.** The only other mail to a removed address is the drain order, which is never sent without targets. `listEndedObligations` skips unforwarded addresses.

**Tests.** `TestStateMailShowsAHiddenRelayNoNewAddress`, `TestUnforwardedMoveHidesTheListFromEarlierRelays`, `TestHidingCoversEveryAddressOnTheRelay`, `TestSlowExchangeCausesNoDirectRead`.

**Cost.** A device whose own relay answers, but reaches no record relay, learns of a sibling's change only from that relay's copy. Mail to an earlier address waits for a device after `--no-forward`.
