package locator

import (
	"bytes"
	"testing"
	"time"

	"example.org/vostok/internal/format/cert/certtest"
)

func TestOnlyHoldersOfTheLocatorReadTheRecord(t *testing.T) {
	user, other := certtest.NewUser(t, "a@old.test"), certtest.NewUser(t, "b@old.test")
	owner := Derive(user.Identity, "", []string{"one.test", "two.test"})
	current := user.Certify(t, 1_900_000_000, "a@new.test")
	sealed, err := owner.Seal(current, time.Unix(1_800_000_000, 0))
	if err != nil {
		t.Fatal(err)
	}
	held, err := Parse(owner.Marshal())
	if err != nil {
		t.Fatal(err)
	}
	if opened, err := held.Open(sealed, user.Identity.Fingerprint()); err != nil || !bytes.Equal(opened.Bytes(), current.Bytes()) {
		t.Fatalf("the holder cannot read the certificate: %v", err)
	}
	if version := GetVersion(sealed); version != 1_900_000_000 {
		t.Errorf("record claims version %d", version)
	}
	if _, err := held.Open(sealed, other.Identity.Fingerprint()); err == nil {
		t.Error("the certificate of another key was accepted")
	}
	if _, err := (Locator{Key: owner.Key}).Open(sealed, user.Identity.Fingerprint()); err == nil {
		t.Error("the record key alone decrypts the record")
	}
	if next := Derive(user.Identity, "change-1", owner.Relays); next.Key == owner.Key || next.secret == owner.secret {
		t.Error("a new epoch shares a key with the retired one")
	}
}

func TestStaleDeviceSealsALowerSequence(t *testing.T) {
	user := certtest.NewUser(t, "a@old.test")
	owner := Derive(user.Identity, "", []string{"one.test"})
	newer, newerErr := owner.Seal(user.Certify(t, 1_900_000_001, "a@new.test"), time.Unix(1, 0))
	stale, staleErr := owner.Seal(user.Certify(t, 1_900_000_000, "a@old.test"), time.Unix(4_000_000_000, 0))
	if newerErr != nil || staleErr != nil || stale.Sequence >= newer.Sequence {
		t.Fatalf("sequences are %d (stale) and %d, errors %v and %v", stale.Sequence, newer.Sequence, staleErr, newerErr)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Locator{Relays: []string{"one.test", "two.test"}}.Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := Parse(data); err == nil && !bytes.Equal(parsed.Marshal(), data) {
			t.Fatalf("%x is encoded again as %x", data, parsed.Marshal())
		}
	})
}
