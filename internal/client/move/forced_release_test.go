package move_test

import (
	"testing"

	"example.org/vostok/internal/simtest"
)

// The standby forces its release and can record it nowhere. The record relays return before the first holder would force its own.
func TestHolderThatHasLackedAMajorityAsksBeforeItSends(t *testing.T) {
	runStrictly(t, `
relay old
relay new
relay x
relay y
relay z
user alice old offline
user bob new offline
contacts alice bob
0s  add alice new stay=0s
11m kill x for=9m
11m kill y for=9m
11m kill z for=9m
11m partition old from=x for=15m
11m partition old from=y for=15m
11m partition old from=z for=15m
11m kill new for=4m
`, simtest.Options{})
}
