package release

import (
	"encoding/json"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.org/vostok/internal/format/record"
)

func drawTagSet(random *rand.Rand, count int, limit uint64) TagSet {
	var tags []Tag
	for range count {
		tags = append(tags, Tag(random.Uint64N(limit)))
	}
	return NewTagSet(tags)
}

// The expected values come from `openssl dgst -sha256 [-mac HMAC]`.
func TestTagVectors(t *testing.T) {
	tag := NewTagger([32]byte{}).ComputeTextTag("bob@b.example")
	if tag != 0x0eea0e376c || tag.WithCounter(0) != tag || tag.WithCounter(1) != 0xfde0f441b1 {
		t.Errorf("tag is %#x, and %#x with counter 1", tag, tag.WithCounter(1))
	}
	if tagger := NewTagger([32]byte{}); tagger.ComputeTag("AB", "bob@b.example") != tagger.ComputeTextTag("AB bob@b.example") {
		t.Error("the tag of an address is not that of the fingerprint, a space and the address")
	}
}

func TestTagSetMatchesNaiveModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		first, second := drawTagSet(random, random.IntN(12), 10), drawTagSet(random, random.IntN(5), 10)
		union, difference, includes := first.Union(second), first.Subtract(second), true
		for tag := range Tag(10) {
			inFirst, inSecond := slices.Contains(first, tag), slices.Contains(second, tag)
			includes = includes && (inFirst || !inSecond)
			if union.Contains(tag) != (inFirst || inSecond) || difference.Contains(tag) != (inFirst && !inSecond) {
				t.Fatalf("%v and %v have union %v and difference %v", first, second, union, difference)
			}
		}
		var decoded TagSet
		encoded, _ := json.Marshal(first)
		if err := json.Unmarshal(encoded, &decoded); err != nil || !slices.Equal(decoded, first) || first.Includes(second) != includes {
			t.Fatalf("%v decodes to %v (%v), or Includes(%v) is not %v", first, decoded, err, second, includes)
		}
	}
}

func TestRecordsRoundTripAndArePaddedToPowersOfTwo(t *testing.T) {
	random, signer, encryptionKey := rand.New(rand.NewPCG(3, 4)), record.NewSigner([32]byte{1}), [32]byte{2}
	const sealingOverhead = 1 + 24 + 16
	for _, count := range []int{0, 33, 34, 35, 48, 49, 400, MaxTags} {
		tags := drawTagSet(random, count, 1<<40)
		release := Release{Reference: Reference{7, record.Key{9}, 720}, Earlier: []Reference{{3, record.Key{8}, 10}}, Revision: 2, Skip: tags}
		progress := Progress{Claimant: 5, Delivered: tags}
		if count < MaxTags {
			progress.Unconfirmed = tags
		}
		sealedRelease, releaseErr := release.Seal(signer, encryptionKey)
		sealedProgress, progressErr := progress.Seal(signer, encryptionKey, 1)
		if releaseErr != nil || progressErr != nil {
			t.Fatal(releaseErr, progressErr)
		}
		for _, sealed := range []record.Record{sealedRelease, sealedProgress} {
			if size := len(sealed.Ciphertext) - sealingOverhead; bits.OnesCount(uint(size)) != 1 {
				t.Errorf("%d tags are padded to %d bytes", count, size)
			}
		}
		if opened, err := OpenRelease(sealedRelease, signer.Key(), encryptionKey); err != nil || !reflect.DeepEqual(opened, release) {
			t.Errorf("release record with %d tags differs: %v", count, err)
		}
		if opened, err := OpenProgress(sealedProgress, signer.Key(), encryptionKey); err != nil || !reflect.DeepEqual(opened, progress) {
			t.Errorf("progress record with %d tags differs: %v", count, err)
		}
		if _, err := OpenProgress(sealedProgress, record.NewSigner([32]byte{3}).Key(), encryptionKey); err == nil {
			t.Error("the progress record of one version opens under the key of another")
		}
	}
}

func FuzzParseContent(f *testing.F) {
	f.Add(encodeContent(make([]byte, 8), TagSet{1, 2}, nil))
	f.Fuzz(func(t *testing.T, content []byte) {
		parsed, err := parseContent(content, 8)
		if err == nil && !slices.Equal(parsed.tags, NewTagSet(slices.Clone(parsed.tags))) {
			t.Errorf("tags %v are no set", parsed.tags)
		}
		if opened := (Release{Skip: parsed.tags}); opened.parseExtension(parsed.extension) == nil && !opened.Skip.Includes(opened.Replaced) {
			t.Errorf("the replaced tags %v are not among the skipped ones", opened.Replaced)
		}
	})
}

func TestSortTagsMatchesTheStandardSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 63, 64, 400, 1024, 1025} {
		for _, limit := range []uint64{1, 100, 1 << 33, 1 << 40, 1 << 63} {
			tags := make([]Tag, count)
			for index := range tags {
				tags[index] = Tag(random.Uint64N(limit))
			}
			expected := slices.Sorted(slices.Values(tags))
			if sortTags(tags); !slices.Equal(tags, expected) {
				t.Errorf("%d tags below %d are not sorted", count, limit)
			}
		}
	}
}
