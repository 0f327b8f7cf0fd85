package submit

import (
	"errors"
	"slices"
	"testing"

	"example.org/vostok/internal/address"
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

// The first recipient stands for the siblings, who must learn of a removal that all members get late.
func TestCopyIsSentAlthoughAllOtherRecipientsAreDeferred(t *testing.T) {
	notice := newMail("250", 250, 100)
	notice.Recipients, notice.IsDivisible = append(notice.Recipients, "250@lagging1.test"), true
	results, err := scriptedServer{extensions: extensionSets[2]}.openSession(t).sendBatch(t.Context(), []Mail{notice})
	if err != nil || results[0].Err != nil || len(results[0].Deferred) != 1 {
		t.Errorf("the results are %+v with the error %v, expected an acceptance that defers one recipient", results, err)
	}
}
