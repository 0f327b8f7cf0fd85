package envelope

import (
	"testing"

	"example.org/vostok/internal/address"
)

func TestOnlyDefiniteRepliesEndRetries(t *testing.T) {
	for code, expected := range map[int]Status{0: Deferred, 250: Delivered, 354: Deferred, 452: Deferred, 550: Refused, 999: Deferred} {
		if actual := NewResult(code, "").Status; actual != expected {
			t.Errorf("code %d is %v, expected %v", code, actual, expected)
		}
	}
}

func TestClassifySender(t *testing.T) {
	for from, expected := range map[address.Address]Class{"": Chat, "alice@relay.test": Chat, "keyupdate@relay.test": Update} {
		if actual := ClassifySender(from); actual != expected {
			t.Errorf("sender %q is %v, expected %v", from, actual, expected)
		}
	}
}
