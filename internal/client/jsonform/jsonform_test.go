package jsonform

import (
	"encoding/json"
	"errors"
	"reflect"
	"testing"
	"time"

	"example.org/vostok/client/types"
)

func TestTaggedTypeHasTheFormOfEncodingJSON(t *testing.T) {
	message := types.Message{
		ID: 1, Text: "a", From: "a@relay.test", SentAt: time.Unix(1, 5e6), Attachments: []types.Attachment{{Name: "b"}},
		IsEdited: true, Reactions: map[types.Fingerprint]string{"AB": "c"},
	}
	for _, value := range []types.Message{{}, message} {
		var actual, expected any
		encoded, encodeErr := Encode(value)
		marshalled, marshalErr := json.Marshal(value)
		if err := errors.Join(encodeErr, marshalErr, json.Unmarshal(encoded, &actual), json.Unmarshal(marshalled, &expected)); err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("Encode returned %s, expected %s", encoded, marshalled)
		}
	}
}

func TestEncodeOfUntaggedValues(t *testing.T) {
	for expected, value := range map[string]any{
		`"9999-12-30T00:00:00Z"`: time.Unix(1<<45, 0),
		`"0001-01-01T00:00:00Z"`: time.Unix(-1<<45, 0),
		`1.5`:                    1500 * time.Millisecond,
		`{"contacts":[],"rejected":["bad card"]}`:                                   types.ImportResult{Rejected: []error{errors.New("bad card")}},
		`{"mailbox":"","raw":"","type":"message_fetched","uid":0,"uid_validity":0}`: types.MessageFetched{},
	} {
		if encoded, err := Encode(value); err != nil || string(encoded) != expected {
			t.Errorf("Encode returned %s with error %v, expected %s", encoded, err, expected)
		}
	}
}
