package api

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

func TestLineageContainsOnlyItsOwnHistory(t *testing.T) {
	lineage := Lineage{{Epoch: 7, Sequence: 20}, {Epoch: 3, Sequence: 10}}
	for position, expected := range map[Position]bool{
		{Epoch: 7, Sequence: 900}: true,
		{Epoch: 3, Sequence: 10}:  true,
		{Epoch: 3, Sequence: 11}:  false,
		{Epoch: 5, Sequence: 1}:   false,
		{}:                        false,
	} {
		if actual := lineage.Contains(position); actual != expected {
			t.Errorf("Contains(%v) = %t, expected %t", position, actual, expected)
		}
	}
}

func TestDeliveryRequestSurvivesJSON(t *testing.T) {
	request := DeliveryRequest{
		Domains: map[string]Epoch{"a.test": 1<<63 + 1},
		Queries: []DeliveryQuery{{Address: "bob@b.test", IsFlagged: true, IDs: []DeliveryID{{1, 2, 3, 4, 5, 6, 7, 255}}}},
	}
	encoded, err := json.Marshal(request)
	if err != nil || !strings.Contains(string(encoded), `"01020304050607ff"`) {
		t.Fatalf("Marshal = %s, %v", encoded, err)
	}
	var decoded DeliveryRequest
	if err := json.Unmarshal(encoded, &decoded); err != nil || !reflect.DeepEqual(decoded, request) {
		t.Fatalf("Unmarshal = %v, %v, expected %v", decoded, err, request)
	}
	if err := decoded.Validate(); err != nil {
		t.Error(err)
	}
}

func TestInvalidDeliveryRequestsAreRefused(t *testing.T) {
	domains := map[string]Epoch{}
	for index := range MaxDeliveryDomains {
		domains[fmt.Sprintf("relay%d.test", index)] = 0
	}
	for expected, request := range map[string]DeliveryRequest{
		"not a normalized domain":  {Domains: map[string]Epoch{"A.test": 0}},
		"not a normalized address": {Queries: []DeliveryQuery{{Address: "bob", IDs: make([]DeliveryID, 1)}}},
		"ids is empty":             {Queries: []DeliveryQuery{{Address: "bob@b.test"}}},
		"8193 IDs":                 {Queries: []DeliveryQuery{{Address: "bob@b.test", IDs: make([]DeliveryID, MaxDeliveryIDs+1)}}},
		"513 domains":              {Domains: domains, Queries: []DeliveryQuery{{Address: "bob@b.test", IDs: make([]DeliveryID, 1)}}},
	} {
		if err := request.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Validate = %v, expected an error with %q", err, expected)
		}
	}
	for _, text := range []string{"", "0102", "01020304050607zz", "01020304050607ff00"} {
		if _, err := ParseDeliveryID(text); err == nil {
			t.Errorf("ParseDeliveryID(%q) succeeded", text)
		}
	}
}
