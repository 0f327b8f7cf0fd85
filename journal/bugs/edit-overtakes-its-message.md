# Delta Chat lost an edit that overtook its file

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A caption that was edited while its 3 MB file was still queued stayed unedited in Delta Chat.

**Cause:** Files and small mail use separate queue streams, and Delta Chat drops an edit whose message it
lacks.

**Fix:** The edit is sent at once. For each recipient without a locator whose relay has not confirmed the
message, the device repeats the present text after the confirmation, under a new Message-ID. Holding the edit
back instead would leave a plain `message edit` unsent until the next `sync`. Ordering the streams would let a
file delay chat again.

**Test:** `TestEditThatOvertakesItsFileReachesDeltaChat`, against Delta Chat.

**Cost:** One more mail per edited message and such recipient. The repeat needs a later `sync` or `run` on the
editing device.

**Found in the review of the repairs,** by another tester (a model), and replacing the above where they differ:
The repeat was dated at its sending, and so replaced a later edit from an offline sibling. It now keeps the edit's
date (`TestEditRepeatOutranksNoLaterEdit`).
