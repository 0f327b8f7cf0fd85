package release

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"reflect"
	"slices"
	"testing"

	"example.org/vostok/internal/format/record"
)

func TestReleaseRecordIsCompatibleWithThePreviousRelease(t *testing.T) {
	signer, encryptionKey := record.NewSigner([32]byte{1}), [32]byte{2}
	var previous record.Record
	encoded, err := os.ReadFile("testdata/dcdf494-release.json")
	if err := errors.Join(err, json.Unmarshal(encoded, &previous)); err != nil {
		t.Fatal(err)
	}
	content := Release{Reference: Reference{Version: 7, ProgressKey: record.NewSigner([32]byte{3}).Key()}, Revision: 2, Skip: TagSet{5, 6}}
	if opened, err := OpenRelease(previous, signer.Key(), encryptionKey); err != nil || !reflect.DeepEqual(opened, content) {
		t.Errorf("the record of dcdf494 opens as %+v and %v, expected %+v", opened, err, content)
	}

	// That release reads up to the last tag, and ignores the rest.
	content.DueAt, content.Earlier, content.Replaced = 720, []Reference{{3, record.Key{8}, 10}}, TagSet{6}
	current, sealErr := content.Seal(signer, encryptionKey)
	currentContent, currentErr := current.Open(signer.Key(), encryptionKey)
	previousContent, previousErr := previous.Open(signer.Key(), encryptionKey)
	if err := errors.Join(sealErr, currentErr, previousErr); err != nil {
		t.Fatal(err)
	}
	if expected := bytes.TrimRight(previousContent, "\x00"); !bytes.HasPrefix(currentContent, expected) {
		t.Errorf("the content is %x, expected the prefix %x", currentContent, expected)
	}
}

func TestLargestReleaseRecordRoundTrips(t *testing.T) {
	signer := record.NewSigner([32]byte{1})
	content := Release{Reference: Reference{7, record.Key{9}, 720}, Earlier: slices.Repeat([]Reference{{3, record.Key{8}, 10}}, MaxEarlierVersions)}
	for tag := range Tag(MaxTags) {
		if content.Skip = append(content.Skip, tag); tag%3 == 0 {
			content.Replaced = append(content.Replaced, tag)
		}
	}
	sealed, err := content.Seal(signer, [32]byte{})
	if err != nil {
		t.Fatal(err)
	}
	if opened, err := OpenRelease(sealed, signer.Key(), [32]byte{}); err != nil || !reflect.DeepEqual(opened, content) {
		t.Errorf("the record with %d tags differs: %v", MaxTags, err)
	}
}
