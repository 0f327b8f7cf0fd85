package history

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func readEvents(data []byte) ([]Event, error) {
	var events []Event
	err := Read(bytes.NewReader(data), func(event Event) { events = append(events, event) })
	return events, err
}

func writeEvents(t *testing.T, directory string, events []Event) []byte {
	t.Helper()
	writer, err := Create(directory)
	if err != nil {
		t.Fatal(err)
	}
	for _, event := range events {
		writer.Append(event)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(writer.file.Name())
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func makeSampleEvents() []Event {
	return []Event{
		{Kind: ChangeSaved, At: 5, User: 7, Version: 9, List: 1 << 63},
		{Kind: UpdateFetched, At: -1, Peer: 7, Flags: Decrypted},
		{Kind: FaultFired, Text: "kill"},
	}
}

func TestEventRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.Make[Event]().Draw(t, "event")
		expected.Kind = expected.Kind%(kindLimit-1) + 1
		actual, rest, err := decodeEvent(appendEvent(nil, &expected))
		expected.Text = expected.Text[:min(len(expected.Text), MaxTextLength)]
		if err != nil || len(rest) != 0 || actual != expected {
			t.Fatalf("decoded %+v with %d bytes left and error %v, expected %+v", actual, len(rest), err, expected)
		}
	})
}

func TestTruncatedFileYieldsPrefix(t *testing.T) {
	expected := makeSampleEvents()
	data := writeEvents(t, t.TempDir(), expected)
	for length := range len(data) {
		actual, err := readEvents(data[:length])
		if err != nil || len(actual) == len(expected) || !slices.Equal(actual, expected[:len(actual)]) {
			t.Fatalf("length %d: read %+v, error %v", length, actual, err)
		}
	}
}

func TestCorruptFileIsAnError(t *testing.T) {
	data := writeEvents(t, t.TempDir(), makeSampleEvents())
	for offset, expected := range map[int]string{15: "header", len(fileHeader) + frameHeaderLength: "checksum"} {
		corrupt := bytes.Clone(data)
		corrupt[offset] ^= 2
		if _, err := readEvents(corrupt); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("offset %d: error is %v, expected it to contain %q", offset, err, expected)
		}
	}
}

func TestReadDirectoryKeepsOrderAcrossRestarts(t *testing.T) {
	directory := t.TempDir()
	var expected, actual []Event
	for version := range uint32(20) {
		expected = append(expected, Event{Kind: ContactUpdated, Version: version})
		writeEvents(t, directory, expected[version:])
	}
	err := ReadDirectory(directory, func(event Event) { actual = append(actual, event) })
	if err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("read %+v, error %v", actual, err)
	}
}

func TestDigestListIgnoresOrder(t *testing.T) {
	if DigestList([]string{"a@x", "b@x"}) != DigestList([]string{"b@x", "a@x"}) {
		t.Error("the digest depends on the order")
	}
	if DigestList([]string{"a@x", "b@x"}) == DigestList([]string{"a@x"}) {
		t.Error("different lists have the same digest")
	}
}

func FuzzDecodeEvent(f *testing.F) {
	for _, event := range makeSampleEvents() {
		f.Add(appendEvent(nil, &event))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = Decode(data, func(expected Event) {
			if actual, _, err := decodeEvent(appendEvent(nil, &expected)); err != nil || actual != expected {
				t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
			}
		})
	})
}
