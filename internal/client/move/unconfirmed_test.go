package move_test

import (
	"testing"

	"example.org/vostok/internal/simtest"
)

// twoHolders has alice upload her update to new, and again to old while she cannot reach new. Only new gets
// the new address of frank. old claims first, at 14m, and its link to the relay of carol is open then.
const twoHolders = `settings final_phase=20m
relay old
relay new
relay other
relay far
relay second
relay third
relay fourth
relay fifth
user alice old
user bob old offline
user carol far offline
user dave second offline
user frank old offline
contacts alice bob carol dave frank
0s move bob other
1m move frank third
2m move alice new
12m partition alice from=new for=50s
13m30s send alice carol
`

// old never gets a reply from far, and takes a new lease for each retry at second.
func TestBatchToADeadRelayDoesNotBlockTheOtherHolder(t *testing.T) {
	runStrictly(t, twoHolders+"13m full_disk second for=20m\n13m55s destroy far silent", simtest.Options{},
		"chat_missing_recipient_without_relay", "update_missing_recipient_without_relay", "update_late_recipient_relay_down")
}

// far stores the update and crashes before its reply. old reports it as unconfirmed at 18m, and cannot ask.
func TestOtherHolderDoesNotRepeatAnUnconfirmedUpdate(t *testing.T) {
	const lostReply = "13m55s crash far relay.inbound.after-commit for=1m\n14m50s partition old from=far for=15m\n"
	for name, steps := range map[string]string{
		"destination is up":        "",
		"destination is just down": "17m30s kill far for=90s",
	} {
		t.Run(name, func(t *testing.T) { runStrictly(t, twoHolders+lostReply+steps, simtest.Options{}) })
	}
}
