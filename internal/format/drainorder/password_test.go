package drainorder

import (
	"encoding/base32"
	"math/rand/v2"
	"testing"
)

func TestOnlyRandomPasswordsGetTheFastHash(t *testing.T) {
	for _, passphrase := range []string{
		"correct horse battery staple", "correcthorsebatterystaple2", "CORRECTHORSEBATTERYSTAPLES", "ILOVEMYDOGANDMYCATSINCE2023",
		"CorrectHorseBatteryStapleAndSomeMoreWords2027", "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA2", "Aa1Aa1Aa1Aa1Aa1Aa1Aa1Aa1Aa1Aa1Aa1Aa1Aa1Aa1", "",
	} {
		if IsGeneratedPassword(passphrase) {
			t.Errorf("%q counts as generated", passphrase)
		}
	}
	const sampleCount, alphanumerics = 5000, "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	source := rand.NewChaCha8([32]byte{1})
	missedCount := 0
	for range sampleCount {
		random := make([]byte, 50)
		_, _ = source.Read(random) // It never fails.
		if password := base32.StdEncoding.EncodeToString(random)[:26]; !IsGeneratedPassword(password) {
			t.Errorf("%q does not count as generated", password)
		}
		for index := range random {
			random[index] = alphanumerics[rand.New(source).IntN(len(alphanumerics))]
		}
		if !IsGeneratedPassword(string(random)) {
			missedCount++
		}
	}
	if missedCount > sampleCount/100 {
		t.Errorf("%d of %d passwords in Delta Chat's form get the slow hash, expected at most 1%%", missedCount, sampleCount)
	}
}
