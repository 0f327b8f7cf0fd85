package importer_test

import (
	"testing"

	"example.org/vostok/internal/relay/mailbox"
)

func TestImportKeepsTheUIDSkipOfARestore(t *testing.T) {
	const minUIDSkip = 1 << 16
	for _, hasRun := range []bool{false, true} {
		f := newFixture(t)
		writeFiles(t, f.directory, bob, fileSet{"password": passwordHash, "dovecot-uidlist": "3 V7 N1\n"})
		if f.runImport(); hasRun {
			f.recordRelayRun()
		}
		f.Update(mailbox.BeginIncarnation)
		f.SimulatePowerLoss()
		for range 2 {
			f.importFiles("3 V7 N1\n900000 :a\n", fileSet{"new/a": "a"}) // The backup lacks this account.
			f.requireMail(alice, "900000 0 a")
			if emptyUID, lostUID := f.GetStatus(bob).NextUID, f.GetStatus(alice).NextUID; emptyUID <= minUIDSkip || lostUID <= 900000+minUIDSkip {
				t.Errorf("the next UIDs are %d and %d, expected each to skip %d", emptyUID, lostUID, minUIDSkip)
			}
		}
		f.requireTotals(mailbox.Totals{Accounts: 2, Messages: 1})
	}
}

func TestImportIntoARestoredRelayKeepsTheUIDsOfTheSource(t *testing.T) {
	f := newFixture(t)
	f.Update(mailbox.BeginIncarnation)
	f.SimulatePowerLoss()
	f.importFiles("3 V7 N1\n5 :a\n6 :b\n", fileSet{"new/a": "a", "new/b": "b"})
	f.requireMail(alice, "5 0 a", "6 0 b")
	f.requireTotals(mailbox.Totals{Accounts: 1, Messages: 2})
	if nextUID := f.GetStatus(alice).NextUID; nextUID <= 1<<16 {
		t.Errorf("the next UID is %d, expected a skip", nextUID)
	}
}
