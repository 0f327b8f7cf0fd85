package account

import (
	"bytes"
	"fmt"
	"testing"
)

func TestOnlyACompleteAnnouncementOfTheRequiredVersionBecomesASummary(t *testing.T) {
	state := newState(t, "a@old.test")
	applyChange(t, state, "edit-0001", 100, "a@new.test", "a@old.test")
	encoded, err := state.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	version := state.RequiredVersion()
	for fields, expectsSummary := range map[string]bool{
		fmt.Sprintf(`"released_version":%d,"served":true,"complete":true`, version):   true,
		fmt.Sprintf(`"released_version":%d,"served":true,"complete":true`, version-1): false,
		fmt.Sprintf(`"released_version":%d,"served":true`, version):                   false,
		fmt.Sprintf(`"held_version":%d`, version):                                     false,
	} {
		parsed, err := Parse(fmt.Appendf(nil, `{"announcements":[{%s}],%s`, fields, encoded[1:]))
		if err != nil {
			t.Fatal(err)
		}
		if hasSummary := parsed.GetRelease().Summary != nil; hasSummary != expectsSummary {
			t.Errorf("announcement {%s}: summary is set: %t, expected %t", fields, hasSummary, expectsSummary)
		}
		if rewritten, err := parsed.Marshal(); err != nil || bytes.Contains(rewritten, []byte("announcements")) {
			t.Errorf("announcement {%s}: Marshal returned %s, %v, expected no announcements", fields, rewritten, err)
		}
	}
}
