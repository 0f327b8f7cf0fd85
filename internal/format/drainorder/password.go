package drainorder

import (
	"slices"
	"strings"
)

// IsGeneratedPassword reports whether password has the form of a program's random one, of
// at least 128 bits, to which a slow hash would add nothing. Length alone proves
// nothing, since people write long passphrases too. A relay has an order key for exactly these.
func IsGeneratedPassword(password string) bool {
	const (
		base32Digits, base32Length = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567", 26 // as from Vostok
		alphanumericLength         = 40                                     // Delta Chat draws 50
		hexadecimalLength          = 32
		minDistinctCount           = 11
	)
	var isPresent [256]bool
	distinctCount, classChangeCount, previousClass := 0, 0, 0
	for _, character := range []byte(password) {
		class := slices.IndexFunc([]string{"09", "AZ", "az"}, func(bounds string) bool { return bounds[0] <= character && character <= bounds[1] })
		if class < 0 {
			return false
		}
		if class != previousClass {
			previousClass, classChangeCount = class, classChangeCount+1
		}
		if !isPresent[character] {
			isPresent[character], distinctCount = true, distinctCount+1
		}
	}
	if distinctCount < minDistinctCount {
		return false
	}
	if strings.Trim(password, "0123456789abcdef") == "" {
		return len(password) >= hexadecimalLength
	}
	if strings.Trim(password, base32Digits) == "" {
		// Words in capitals have few of these, and 26 random digits have twelve.
		rareCount := 0
		for _, rare := range "234567FJKQVWXYZ" {
			rareCount += strings.Count(password, string(rare))
		}
		return len(password) >= base32Length && rareCount >= 3 && strings.ContainsAny(password, "234567JQXZ")
	}
	// The class changes at 62% of the positions of a random password, and at most
	// twice per word of a passphrase.
	return len(password) >= alphanumericLength && classChangeCount*5 >= len(password)*2
}

// DrawPassword returns the first result of draw, for the attempts 0, 1 and so on, that IsGeneratedPassword
// accepts. That rejects up to 1 in 10,000 random passwords, whose accounts would have no order key.
func DrawPassword(draw func(attempt int) string) string {
	for attempt := 0; ; attempt++ {
		if password := draw(attempt); IsGeneratedPassword(password) {
			return password
		}
	}
}
