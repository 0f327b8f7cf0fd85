package api

import (
	"bytes"
	"fmt"

	json "github.com/go-json-experiment/json/v1"
)

// MaxBodyValues bounds the JSON values of a request body. The largest announcement has
// three for each of its 50,000 recipients.
const MaxBodyValues = 1 << 18

// CountBodyValues returns an upper bound of the JSON values in a body. One of two bytes
// can decode to a struct of a hundred, so the length of a body does not bound its memory.
func CountBodyValues(data []byte) int {
	document, _, _ := bytes.Cut(data, []byte{groupsSeparator})
	return 1 + bytes.Count(document, []byte(",")) + bytes.Count(document, []byte("[")) + bytes.Count(document, []byte("{"))
}

// DecodeJSON is json.Unmarshal for a document of at most maxValues values. It uses the encoding/json
// of Go 1.27, which decodes the records of a move in less than half of the time.
func DecodeJSON(document []byte, maxValues int, result any) error {
	if valueCount := CountBodyValues(document); valueCount > maxValues {
		return fmt.Errorf("JSON document has %d values, the limit is %d", valueCount, maxValues)
	}
	return json.Unmarshal(document, result)
}
