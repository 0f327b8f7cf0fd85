package move_test

import (
	"testing"
	"time"

	"example.org/vostok/internal/simtest"
)

// Carol's relay dies with the update, and no holder reports that any more when alice returns.
func TestDeathOfAContactsRelayIsNoticedAfterTheUploadHasExpired(t *testing.T) {
	for name, steps := range map[string]string{
		"contact has added an address": "5m add carol spare\n1h destroy far",
		"contact moves afterwards":     "1h destroy far\n2h move carol spare",
	} {
		t.Run(name, func(t *testing.T) {
			simtest.RunText(t, offlineMover+"0s move alice new\n"+steps+"\n3h jump 100d\n+1m online alice for=30m", simtest.Options{Script: func(w *simtest.World) {
				time.Sleep(4 * time.Hour)
				_ = w.Do("sync carol") // The dead relay can fail it.
				requireContactDomain(t, w, "carol", "new")
			}})
		})
	}
}

func TestCleanShutdownCausesNoUpdateAfterTheUploadHasExpired(t *testing.T) {
	runStrictly(t, offlineMover+"0s notice far in=2h suggest=spare\n1m move alice new\n5m move carol spare\n2h close far\n3h jump 100d", simtest.Options{})
}

func TestRestoreOfAContactsRelayIsNoticedAfterTheUploadHasExpired(t *testing.T) {
	const steps = "0s backup far\n1m move alice new\n30m sync alice\n1h restore far\n3h jump 33d\n+1m online alice for=30m"
	simtest.RunText(t, offlineMover+steps, simtest.Options{Script: func(w *simtest.World) {
		time.Sleep(4 * time.Hour)
		runSteps(t, w, "sync carol")
		requireContactDomain(t, w, "carol", "new")
	}})
}

func TestRestoreAfterALateDeliveryIsNoticedAfterTheUploadHasExpired(t *testing.T) {
	const steps = "1m move alice new\n5m kill new for=70m\n1h backup far\n2h restore far\n3h jump 33d\n+1m online alice for=30m"
	simtest.RunText(t, offlineMover+steps, simtest.Options{Script: func(w *simtest.World) {
		time.Sleep(4 * time.Hour)
		runSteps(t, w, "sync carol")
		requireContactDomain(t, w, "carol", "new")
	}})
}

func TestRestoreOfABackupWithTheUpdateRepeatsNothingAfterTheUploadHasExpired(t *testing.T) {
	const steps = "1m move alice new\n1h backup far\n2h restore far\n3h jump 33d\n+1m online alice for=30m"
	simtest.RunText(t, offlineMover+steps, simtest.Options{Script: func(w *simtest.World) {
		time.Sleep(4 * time.Hour)
		if counts := getStatus(t, w, "alice").Contacts; counts.Repaired != 0 {
			t.Errorf("the contacts are %+v, expected no repaired one", counts)
		}
	}})
}

// Dave's message makes alice's relay learn of the restore.
func TestLaterRestoreCausesNoUpdateAfterTheUploadHasExpired(t *testing.T) {
	runStrictly(t, offlineMover+"user dave new\nknows dave carol\n"+
		"1m move alice new\n3h jump 33d\n+10m backup far\n+2m restore far\n+5m send dave carol\n+20m online alice for=30m", simtest.Options{})
}

// The delivery to carol precedes the backup, and the holder's last one follows it.
func TestRestoreOfABackupWithOnlySomeDeliveriesRepeatsNoneOfThem(t *testing.T) {
	const steps = "user dave spare offline\nknows alice dave\n" +
		"1m move alice new\n5m kill spare for=80m\n1h backup far\n150m restore far\n3h jump 33d\n+1m online alice for=30m"
	runScriptWithoutVerdict(t, offlineMover+steps, func(w *simtest.World) {
		time.Sleep(4 * time.Hour)
		counts := getStatus(t, w, "alice").Contacts
		if counts.Repaired != 0 {
			t.Errorf("the contacts are %+v, expected no repaired one", counts)
		}
	})
}

func TestDeathAfterTheExpiryRepeatsNoFetchedUpdate(t *testing.T) {
	runScriptWithoutVerdict(t, offlineMover+"1m move alice new\n1h sync carol\n3h jump 100d\n+1m move carol spare now\n+20m destroy far", func(w *simtest.World) {
		time.Sleep(4 * time.Hour)
		runSteps(t, w, "online alice for=40m")
		time.Sleep(time.Hour)
		counts := getStatus(t, w, "alice").Contacts
		if counts.Redirected != 0 {
			t.Errorf("the contacts are %+v, expected no redirected one", counts)
		}
	})
}
