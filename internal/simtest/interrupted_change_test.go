package simtest

import "testing"

// The checker would exempt a second set here as change_published_late. The device returns
// before the first version's deferral ends, so none is necessary.
func TestInterruptedChangeThatResumesInTimeCostsNoSecondSet(t *testing.T) {
	const text = `
relay old
relay new
relay other
relay spare
relay fifth
relay sixth
user alice old
user bob new
contacts alice bob
0s   crash alice client.move.after-publish count=2 for=23m11s
1m   add alice new
+48s remove alice old
`
	summary := RunText(t, text, Options{}).Summary
	if summary.FaultsFired["crash"] != 1 || len(summary.SecondSets) > 0 {
		t.Errorf("the faults are %v and the second sets %v, expected one crash and none", summary.FaultsFired, summary.SecondSets)
	}
}
