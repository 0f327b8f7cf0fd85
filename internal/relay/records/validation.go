package records

import (
	"bytes"
	"strings"

	"example.org/vostok/internal/api"
)

const (
	// maxErrorCodeBytes and maxErrorTextBytes limit what is kept of another relay's error.
	maxErrorCodeBytes, maxErrorTextBytes = 32, 200
	// maxResultOverheadBytes exceeds the encoded size of a result without its ciphertext.
	maxResultOverheadBytes = 512
)

// replaceInvalidResults bounds the results of the relay at domain. An invalid one fails only its own operation.
func replaceInvalidResults(domain string, results []api.RecordResult) {
	for index, result := range results {
		if result.Record != nil && result.Record.Validate() != nil || result.Error != nil && len(result.Error.Code) > maxErrorCodeBytes {
			results[index] = api.RecordResult{Error: api.Errorf(api.CodeUnavailable, "%s has sent an invalid result", domain)}
		} else if result.Error != nil && len(result.Error.Message) > maxErrorTextBytes {
			result.Error.Message = strings.Clone(result.Error.Message[:maxErrorTextBytes])
		}
	}
}

// detachRecords copies the records out of their response, which has responseBytes, if they would keep more than themselves in memory.
func detachRecords(results []api.RecordResult, responseBytes int) {
	for _, result := range results {
		if responseBytes -= maxResultOverheadBytes; result.Record != nil {
			responseBytes -= len(result.Record.Ciphertext)
		}
	}
	for _, result := range results {
		if kept := result.Record; kept != nil && responseBytes > 0 {
			kept.Ciphertext, kept.Signature = bytes.Clone(kept.Ciphertext), bytes.Clone(kept.Signature)
		}
	}
}
