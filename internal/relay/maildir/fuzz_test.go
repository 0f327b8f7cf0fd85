package maildir

import (
	"strings"
	"testing"
)

func FuzzUIDList(f *testing.F) {
	f.Add("3 V1700000000 N3 G0123\n1 W12 :1.M1.host,S=10\n2 :2.M2.host:2,S\n")
	f.Add("1 7 4\n1 a\n4294967295 b\n")
	f.Fuzz(func(t *testing.T, list string) {
		var mailbox Mailbox
		uids, err := mailbox.parseUIDList(strings.NewReader(list))
		seen := map[uint32]bool{}
		for _, uid := range uids {
			if err != nil || uid == 0 || uid >= mailbox.NextUID || seen[uid] || mailbox.UIDValidity == 0 {
				t.Fatalf("UID %d is invalid for %+v with error %v", uid, mailbox, err)
			}
			seen[uid] = true
		}
	})
}
