# After `address forget`, a drain kept forwarding to a dead relay

**Found by** an independent tester (a model), on real processes. A user moved, forgot the old address, and moved again when the second
relay died. The first relay accepted chat and forwarded it there.

**Cause.** Forgetting ended both the fetching and the device's duty to keep the drain's targets current.

**Fix.** A change before the drain's end is still sent to that relay, by request or as an order by mail. The device does not wait for the
order's confirmation, since the user has said that the relay may be gone.

**Test.** `TestFurtherMoveRetargetsTheDrainOfAForgottenAddress`. **Cost.** One request per forgotten address and change, for 30 days.

**Found in the review of this fix,** by another tester (a model): If that relay hung, `move` took 15 s instead of 0.1 s. Other hung relays are skipped after 3 s of the fetch, which leaves out
forgotten addresses. Their request now has the same 3 s, and then goes by mail (`TestMoveSkipsTheHungRelayOfAForgottenAddress`, in virtual time).
