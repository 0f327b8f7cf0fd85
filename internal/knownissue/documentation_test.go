package knownissue

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	testPattern = regexp.MustCompile(`(?m)^func TestKnownIssue(\w+)\(`)
	// testColumnPattern matches the last column of a table row.
	testColumnPattern = regexp.MustCompile("(?m)\\| `([^|]+)` \\|$")
)

// listKnownIssueTests returns the names of the Go tests without their prefix, and those of the schedules.
func listKnownIssueTests(root fs.FS) (names []string, err error) {
	err = fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case path.Dir(name) == "internal/simtest/testdata/known-issues":
			names = append(names, entry.Name())
		case strings.HasSuffix(name, "_test.go"):
			source, err := fs.ReadFile(root, name)
			for _, match := range testPattern.FindAllSubmatch(source, -1) {
				names = append(names, string(match[1]))
			}
			return err
		}
		return nil
	})
	return slices.DeleteFunc(names, func(name string) bool { return name == "Schedules" }), err
}

func TestDocumentationListsExactlyTheTestedIssues(t *testing.T) {
	root := os.DirFS("../..")
	tested, err := listKnownIssueTests(root)
	if err != nil {
		t.Fatal(err)
	}
	var listed []string
	for _, page := range []string{"README.md", "docs/guarantees.md"} {
		text, err := fs.ReadFile(root, page)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range testColumnPattern.FindAllSubmatch(text, -1) {
			listed = append(listed, strings.Split(string(match[1]), "`, `")...)
		}
	}
	for _, name := range tested {
		if !slices.Contains(listed, name) {
			t.Errorf("%s has no row in README.md or docs/guarantees.md", name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(tested, name) {
			t.Errorf("the documentation names the test %s, which does not exist", name)
		}
	}
}
