package records

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/vostok/internal/client/announce"
)

// loadProgress copies each field that a caller can modify in place, so a new one has to be added there.
func TestProgressHasNoUncopiedReferenceField(t *testing.T) {
	var names []string
	for field := range reflect.TypeFor[announce.Progress]().Fields() {
		if kind := field.Type.Kind(); kind == reflect.Map || kind == reflect.Slice || kind == reflect.Pointer {
			names = append(names, field.Name)
		}
	}
	require.Equal(t, []string{"Proposal", "Copies", "Locators", "Drains"}, names) // A Change is immutable.
}
