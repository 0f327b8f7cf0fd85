# Limits of chat, devices and the ledger that remain

These were argued, and none was tried.

| Limit | Why it remains |
|---|---|
| Chat that a relay loses is sent again only once a device of the sender is online | Only devices have it. The sender's relay would have to keep all confirmed mail for 30 days, and could still not find a recipient's new address, which needs the contact's locator. |
| Lost chat from Delta Chat, or through only stock relays, is not sent again | Delta Chat keeps no ledger, and a stock relay gives no evidence of a loss |
| An only device that is restored lacks the mail that it fetched after the backup | The lost device had the only copy. A backup could reserve a device, but then each mailbox keeps all mail until it is full, and deleted text stays on the relay. |
| A relay that loses its disks loses what no sender repeats | No other copy exists |
| A device that is silent for 180 days, or a second import of a link file, misses mail in the mailbox | The gap in the UIDs starts a comparison, so it is lost only if no sibling is left. Keeping it on the relay lets one lost phone fill the mailbox. [Copied directories](bugs/copied-profile-splits-mail.md) are fixed. |
| Mail at a stock old address is lost unless a device fetches it within 20 days | A stock relay forwards nothing. The new relay would need an IMAP client and the user's password. |
| With only stock relays, a sibling that is off for 20 days misses a move | Mail is the only channel, and it expires. It needs an account on a Vostok relay. |
| A contact whom only an offline device knows gets no update from the others | No other party knows of them. That device sends the update when it returns. |
| A removed or stolen device can read mail and sign lists | The account has one key. It needs keys per device under a root, which Delta Chat does not read. New passwords alone would let the thief lock out the owner. |
| Profiles and link files are not encrypted | It needs a passphrase or key store for every command and for `run` |
| A blocked contact can learn the new address from a group | Any member can pass on what they know |
| Of two Delta Chat lists of one second, the first to arrive stays | Nothing signed orders them. Sending to both lets a replay add a removed address, which B2 forbids. |
