package report

import (
	"strings"
	"testing"
)

func TestAutomaticMovesOfAllHostsDecideTheVerdict(t *testing.T) {
	for expected, edit := range map[string]func(*AutomaticMoves){
		"":                                 func(*AutomaticMoves) {},
		"in time and did not move: 1":      func(m *AutomaticMoves) { m.InTime.Moved-- },
		"late and did not move: 1":         func(m *AutomaticMoves) { m.Late.Moved-- },
		"several changes: 1":               func(m *AutomaticMoves) { m.SeveralLists++ },
		"several sets: 1":                  func(m *AutomaticMoves) { m.SeveralSets++ },
		"10 free accounts and received 11": func(m *AutomaticMoves) { m.Received["relay2.test"]++ },
	} {
		hosts := []Host{makeHost(0, 2), makeHost(1, 2)}
		for index := range hosts {
			hosts[index].AutomaticMoves = &AutomaticMoves{InTime: MoveCounts{4, 4}, Late: MoveCounts{1, 1}, Received: map[string]uint64{"relay2.test": 5}}
		}
		hosts[0].AutomaticMoves.Advertised = map[string]uint64{"relay2.test": 10}
		edit(hosts[1].AutomaticMoves)
		report, err := mergeHosts(t, hosts...)
		if err != nil {
			t.Fatal(err)
		}
		if err := report.Err(); report.Passed != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("Passed is %t and Err returned %v, expected the failure %q", report.Passed, err, expected)
		}
	}
}
