# A subscriber's move started no drain

**Found by** an independent test with the real Delta Chat core. A subscriber changed relays on a second device, or after deleting the postmaster's chat. Later mail to the old address reached no device.

**Cause.** The app sends its relay list only to accepted chats, and the postmaster's was a contact request there. A subscriber was shown no move link.

**Fix.** Notices go to [a channel](../delta-chat-overrides.md), which every device accepts by itself. Subscribers get the move link too, and a list that has the link's target no longer ends its drain.

**Tests.** `TestSubscriberWhoMovesOnASecondDeviceGetsADrain`, `TestSubscriberWhoHasDeletedThePostmastersChatsGetsADrain`, `TestRelayListEndsTheDrainOfAMoveLinkOnlyWithoutItsTarget`.

**Cost.** A second chat in the app, and one more message per subscription.
