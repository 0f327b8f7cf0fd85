package movelink

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"strings"
	"time"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/relay/store"
)

// A code is a MAC of the address, its generation and the week, so showing one takes no write. A
// token is the address and a code, joined by a dot. Each redemption starts a new generation.
const (
	// codeLength digits of base32 have 80 bits, and can be typed where an app shows no link.
	codeLength = 16
	week       = 7 * 24 * time.Hour
	// A code is valid in its own week and the following ones, for this many in all.
	tokenWeeks, ticketWeeks = 2, 6
	// anyRelay is the holder of a token. That of a ticket is the successor's domain.
	anyRelay = ""
)

// ErrInvalidToken does not tell an unknown token from an expired or a used one.
var ErrInvalidToken = errors.New("the move link is used, expired or mistyped; your app shows the current one under Settings, Connectivity")

// ticket lets one successor start the drain of one generation.
type ticket struct {
	Generation uint64 `json:"generation"`
	Code       string `json:"code"`
}

// computeCode returns the code of ageInWeeks weeks ago.
func (s *Service) computeCode(owner address.Address, generation uint64, holder string, ageInWeeks int64) string {
	mac := hmac.New(sha256.New, s.options.Secret)
	mac.Write(store.NewEncoder(1).PutString("move link").PutString(owner.String()).
		PutUint(generation).PutString(holder).PutInt(s.options.Clock.Now().Unix()/int64(week/time.Second) - ageInWeeks).Bytes())
	return strings.ToLower(base32.StdEncoding.EncodeToString(mac.Sum(nil))[:codeLength])
}

func (s *Service) verifyCode(code string, owner address.Address, generation uint64, holder string, weekCount int64) bool {
	for ageInWeeks := range weekCount {
		if hmac.Equal([]byte(code), []byte(s.computeCode(owner, generation, holder, ageInWeeks))) {
			return true
		}
	}
	return false
}

// splitToken separates the code from the address or the local part, in any letter case.
func splitToken(token string) (name, code string, _ error) {
	index := len(token) - codeLength - 1
	if index <= 0 || token[index] != '.' {
		return "", "", ErrInvalidToken
	}
	return strings.ToLower(token[:index]), strings.ToLower(token[index+1:]), nil
}
