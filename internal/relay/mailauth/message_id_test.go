package mailauth

import (
	"bytes"
	"errors"
	"slices"
	"testing"
)

func TestPrependedMessageIDRepeatsTheOriginal(t *testing.T) {
	const message = "From: <author@relay.test>\r\nMessage-ID: <signed@localhost>\r\n\r\nbody\r\n"
	original, originalErr := ParseHeader([]byte(message))
	replay, err := ParseHeader([]byte("Message-ID: <other@localhost>\r\n" + message))
	if err = errors.Join(originalErr, err); err != nil || !slices.EqualFunc([][]byte{original.ComputeDeduplicationKey()}, ListPlainerKeys(replay.ComputeDeduplicationKey()), bytes.Equal) {
		t.Errorf("the replay has the Message-ID %s and the error %v, expected the key of the original as its plainer one", replay.MessageID, err)
	}
}
