package host

import (
	"bytes"
	"slices"
	"testing"

	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/sim/population"
	"example.org/vostok/internal/sim/scenario"
)

func openTestKeyring(t testing.TB, users *population.Population, directory string) *keyring {
	t.Helper()
	keys, err := openKeyring(users, directory)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := keys.close(); err != nil {
			t.Error(err)
		}
	})
	return keys
}

func loadPopulation(t testing.TB, overrides ...string) *population.Population {
	t.Helper()
	settings, err := scenario.Load("../../../scenarios/vostok")
	if err == nil {
		settings, err = settings.ApplyOverrides(overrides)
	}
	if err != nil {
		t.Fatal(err)
	}
	return population.New(settings)
}

func TestKeyringsShareValidCertificates(t *testing.T) {
	t.Parallel()
	// The last users have the longest domains.
	for _, weights := range []string{"[1]", "[0,0,0,0,1]"} {
		users, directory := loadPopulation(t, "relays.count=1000", "accounts.address_weights="+weights), t.TempDir()
		writer, reader := openTestKeyring(t, users, directory), openTestKeyring(t, users, directory)
		for user := users.GetUserCount() - 100; user < users.GetUserCount(); user++ {
			if _, err := writer.getEncodedCertificate(user); err != nil {
				t.Fatal(err)
			}
			cached, found, err := reader.certificates.readCertificate(user)
			if !found || err != nil {
				t.Fatalf("user %d: found is %v, error %v", user, found, err)
			}
			verified, err := cert.Parse(cached.data)
			if err != nil || verified.Fingerprint() != cached.fingerprint || !verified.RelayList().Equal(users.GetInitialList(user)) {
				t.Fatalf("user %d: the cached certificate differs from the population, error %v", user, err)
			}
		}
	}
}

func TestTornSlotIsDerivedAgain(t *testing.T) {
	t.Parallel()
	keys := openTestKeyring(t, loadPopulation(t, "accounts.count=6000"), t.TempDir())
	expected, err := keys.getEncodedCertificate(0)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := keys.certificates.file.WriteAt(make([]byte, 100), 300); err != nil {
		t.Fatal(err)
	}
	if actual, err := keys.getEncodedCertificate(0); err != nil || !bytes.Equal(actual.data, expected.data) {
		t.Errorf("the certificate changed after a torn write, error %v", err)
	}
}

func FuzzDecodeSlot(f *testing.F) {
	f.Add(make([]byte, baseSlotSize))
	f.Add(slices.Concat([]byte{0, 0, 0, 0, 255, 255}, make([]byte, 50)))
	f.Fuzz(func(t *testing.T, slot []byte) {
		if certificate, isValid := decodeSlot(slot); isValid && (len(certificate.fingerprint) != fingerprintSize || len(certificate.data) == 0) {
			t.Errorf("decodeSlot accepted %+v", certificate)
		}
	})
}
