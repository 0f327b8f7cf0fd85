package submit

import (
	"errors"
	"slices"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/knownissue"
)

func TestFullQueueDefersNoLaterMail(t *testing.T) {
	mails := append(slices.Repeat([]Mail{newMail("250", 452, 100)}, initialWindowSize), newMail("250", 250, 100))
	results, err := scriptedServer{extensions: extensionSets[2]}.openSession(t).sendBatch(t.Context(), mails)
	if err != nil || !errors.Is(results[0].Err, ErrDeferred) || results[initialWindowSize].Err != nil {
		t.Errorf("the results are %+v with the error %v, expected only the last mail to be accepted", results, err)
	}
}

func TestLaggingDomainsDeferOnlyTheirOwnRecipients(t *testing.T) {
	lagging := []address.Address{"250@lagging1.test", "250@lagging2.test"}
	mail := newMail("250", 250, 100)
	mail.Recipients, mail.IsDivisible = append(mail.Recipients, lagging...), true
	results, err := scriptedServer{extensions: extensionSets[2]}.openSession(t).sendBatch(t.Context(), []Mail{mail})
	if err != nil || results[0].Err != nil || !slices.Equal(slices.Sorted(slices.Values(results[0].Deferred)), lagging) {
		t.Errorf("the results are %+v with the error %v, expected an acceptance that defers %q", results, err, lagging)
	}
}

func TestCopyIsNotSentWithoutAnotherRecipient(t *testing.T) {
	for _, hasHealthyRecipient := range []bool{false, true} {
		mail := newMail("250", 250, 100)
		mail.CopyRecipients, mail.IsDivisible = slices.Clone(mail.Recipients), true
		if mail.Recipients = append(mail.Recipients, "250@lagging1.test", "250@lagging2.test"); hasHealthyRecipient {
			mail.Recipients = append(mail.Recipients, "250@healthy.test")
		}
		results, err := scriptedServer{extensions: extensionSets[2]}.openSession(t).sendBatch(t.Context(), []Mail{mail})
		if err != nil || errors.Is(results[0].Err, ErrDeferred) == hasHealthyRecipient {
			t.Errorf("hasHealthyRecipient = %t: the results are %+v with the error %v", hasHealthyRecipient, results, err)
		}
	}
}

// The mail stands for the notice of a removal, whose copy is all that tells the siblings of it. Mail has no
// field yet that distinguishes it from the chat of TestCopyIsNotSentWithoutAnotherRecipient.
func TestKnownIssueDeferredRemovalMissesTheSiblings(t *testing.T) {
	notice := newMail("250", 250, 100)
	notice.CopyRecipients, notice.IsDivisible = slices.Clone(notice.Recipients), true
	notice.Recipients = append(notice.Recipients, "250@lagging1.test")
	results, err := scriptedServer{extensions: extensionSets[2]}.openSession(t).sendBatch(t.Context(), []Mail{notice})
	if err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, results[0].Err == nil, "the siblings' copy is not submitted: %v", results[0].Err)
}
