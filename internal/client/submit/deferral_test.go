package submit

import (
	"errors"
	"slices"
	"testing"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
)

func TestFullQueueDefersNoLaterMail(t *testing.T) {
	mails := append(slices.Repeat([]Mail{newMail("250", 452, 100)}, initialWindowSize), newMail("250", 250, 100))
	results, err := scriptedServer{extensions: extensionSets[2]}.openSession(t).sendBatch(t.Context(), mails)
	if err != nil || !errors.Is(results[0].Err, ErrDeferred) || results[initialWindowSize].Err != nil {
		t.Errorf("the results are %+v with the error %v, expected only the last mail to be accepted", results, err)
	}
}

func TestRelayNamesTheRecipientsWithoutWhichItTakesAMail(t *testing.T) {
	const stock, vostok = "PIPELINING\r\n250-CHUNKING", "PIPELINING\r\n250-CHUNKING\r\n250-" + api.DeliveryIDKeyword
	for _, test := range []struct {
		extensions string
		rejected   address.Address
		expected   error
	}{{vostok, "250@lagging.test", ErrDeferred}, {stock, "450@relay.test", ErrDeferred}, {stock, "550@relay.test", ErrRefused}} {
		// A stock relay would answer this content with 421, which ends the batch.
		mail := newMail("250", codeClosing, 100)
		mail.Recipients, mail.IsDivisible = append(mail.Recipients, test.rejected), true
		results, err := scriptedServer{extensions: test.extensions}.openSession(t).sendBatch(t.Context(), []Mail{mail})
		if err != nil || !errors.Is(results[0].Err, test.expected) || len(results[0].Rejections) != 1 || !errors.Is(results[0].Rejections[test.rejected], test.expected) {
			t.Errorf("%s: the results are %+v with the error %v, expected one rejection with %v", test.rejected, results, err, test.expected)
		}
	}
}
