package main

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.org/vostok/client"
)

// The generator fills every field by reflection, so that a new field of Message
// fails the test until writeMessageJSON has it.
func TestMessageJSONEqualsTheStandardEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var message client.Message
		for _, field := range reflect.ValueOf(&message).Elem().Fields() {
			if !rapid.Bool().Draw(t, "is set") {
				continue
			}
			switch target := field.Addr().Interface().(type) {
			case *time.Time:
				*target = time.UnixMilli(rapid.Int64Range(0, 1<<45).Draw(t, "time")).UTC()
			case *int64:
				*target = rapid.Int64().Draw(t, "number")
			case *bool:
				*target = true
			case *[]client.Attachment:
				*target = []client.Attachment{{Name: "a"}}
			case *map[client.Fingerprint]string:
				*target = map[client.Fingerprint]string{"A": "+"}
			default:
				field.SetString(rapid.OneOf(rapid.String(), rapid.StringMatching(`[ -~]*`)).Draw(t, "text"))
			}
		}
		if rapid.Bool().Draw(t, "is common") {
			message.Group, message.Failure, message.Attachments = "", "", nil
			message.ExpiresAt, message.Quote, message.IsForwarded, message.IsEdited, message.Reactions = time.Time{}, "", false, false, nil
			message.IsFromNonMember, message.DeliveryReason = false, ""
		}
		var actual, expected bytes.Buffer
		if err := errors.Join(writeMessageJSON(&actual, &message), encodeJSON(&expected, message)); err != nil {
			t.Fatal(err)
		}
		if actual.String()+"\n" != expected.String() {
			t.Fatalf("JSON is %s, expected %s", &actual, &expected)
		}
	})
}
