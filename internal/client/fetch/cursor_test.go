package fetch

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
)

func TestCursorMatchesOnlyItsOwnMessage(t *testing.T) {
	original := formatListed(1, "BODY[]<0>", "one")
	oversized := strings.Replace(formatListed(1, "", "one"), "SIZE 3", fmt.Sprint("SIZE ", MaxMessageSize+1), 1)
	for name, script := range map[string][]exchange{
		"downloaded": {{"UID FETCH 1:", original + completion}},
		"oversized":  {{"UID FETCH 1:", oversized + completion}, {"UID FETCH 1 ", original + completion}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var digest string
			err := startScriptedSession(t, "IDLE", 2, script...).Fetch(t.Context(), 0, func(batch []Message) error {
				digest = batch[0].ComputeDigest()
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			for index, test := range []struct {
				digest, response string
				expected         bool
			}{
				{digest, original, true},
				{digest, "", true},
				{fmt.Sprintf("%.16x", sha256.Sum256([]byte("one"))), original, true},
				{digest, formatListed(1, "BODY[]<0>", "two"), false},
				{digest, strings.Replace(original, "12:00:00", "12:05:00", 1), false},
				{"", original, false},
			} {
				session := startScriptedSession(t, "IDLE", 2, exchange{"UID FETCH 1 ", test.response + completion})
				if isValid, err := session.CheckCursor(t.Context(), 7, 1, test.digest); err != nil || isValid != test.expected {
					t.Errorf("%s, case %d: CheckCursor = %v, %v; expected %v", name, index, isValid, err, test.expected)
				}
			}
		})
	}
}

func TestHugeBacklogIsListedInPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expectBatches(t, startScriptedSession(t, "IDLE", 140_001,
			exchange{"UID FETCH 1:65536 (UID INTERNALDATE RFC822.SIZE)", formatListed(65536, "", "one") + completion},
			exchange{"UID FETCH 65536 ", formatFetch(65536, "", "BODY[]", "one") + completion},
			exchange{"UID FETCH 65537:131072 (UID INTERNALDATE RFC822.SIZE)", completion},
			exchange{"UID FETCH 131073:140000 (UID INTERNALDATE RFC822.SIZE)", formatListed(131073, "", "two") + completion},
			exchange{"UID FETCH 131073 ", formatFetch(131073, "", "BODY[]", "two") + completion},
			exchange{"UID FETCH 140001:4294967295 ", formatListed(140001, "BODY[]<0>", "later") + completion},
		), 0, "65536:3 |131073:3 |140001:5 |")
	})
}
