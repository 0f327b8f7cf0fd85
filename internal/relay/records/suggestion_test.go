package records

import (
	"slices"
	"strconv"
	"testing"
)

func TestGrowingRelaySpreadsItsAccountsOverTheWholeList(t *testing.T) {
	var directory Directory
	for index := range 2*SuggestionCount + 1 {
		directory.listed = append(directory.listed, strconv.Itoa(index))
	}
	for accountCount, expected := range map[uint64][]string{
		0:                         directory.listed[:SuggestionCount],
		AccountsPerSuggestion - 1: directory.listed[:SuggestionCount],
		AccountsPerSuggestion:     directory.listed[SuggestionCount : 2*SuggestionCount],
		2 * AccountsPerSuggestion: slices.Concat(directory.listed[2*SuggestionCount:], directory.listed[:SuggestionCount-1]),
	} {
		if actual := directory.SuggestForSignUp(accountCount); !slices.Equal(actual, expected) {
			t.Errorf("with %d accounts the suggestions are %q, expected %q", accountCount, actual, expected)
		}
	}
}
