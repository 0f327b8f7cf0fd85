// Package docs tests the links and references to the project's documentation.
package docs

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"unicode/utf8"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.+)$`)
	// punctuationPattern matches what GitHub omits from the anchor of a heading.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	// linkPattern matches the target of a Markdown link that has no URL scheme.
	linkPattern = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	// referencePattern matches the path of a page from the repository's root, in any text.
	referencePattern = regexp.MustCompile(`(?:^|[^\w/.-])((?:docs|journal)/[a-z0-9/-]+\.md(?:#[\w-]+)?)`)
)

// checkTarget returns an error unless name exists and, if anchor is not empty, has that heading.
func checkTarget(root fs.FS, name, anchor string) error {
	if anchor == "" {
		_, err := fs.Stat(root, name)
		return err
	}
	text, err := fs.ReadFile(root, name)
	if err != nil {
		return err
	}
	for _, heading := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(string(text), ""), -1) {
		if strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor {
			return nil
		}
	}
	return fmt.Errorf("%s has no heading with the anchor %q", name, anchor)
}

// listTargets returns the targets in the file called name, as paths from the root with an optional anchor.
func listTargets(name, text string) (targets []string) {
	for _, match := range referencePattern.FindAllStringSubmatch(text, -1) {
		targets = append(targets, match[1])
	}
	if path.Ext(name) != ".md" {
		return targets
	}
	prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(text, ""), "")
	for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
		if strings.HasPrefix(match[1], "#") {
			targets = append(targets, name+match[1])
		} else {
			targets = append(targets, path.Join(path.Dir(name), match[1]))
		}
	}
	return targets
}

// listBrokenTargets checks the text files that match one of patterns, or are in a directory that does.
func listBrokenTargets(t *testing.T, root fs.FS, patterns ...string) (problems []string) {
	t.Helper()
	checkFile := func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		text, err := fs.ReadFile(root, name)
		if err != nil || !utf8.Valid(text) {
			return err
		}
		for _, target := range listTargets(name, string(text)) {
			targetName, anchor, _ := strings.Cut(target, "#")
			if err := checkTarget(root, targetName, anchor); err != nil {
				problems = append(problems, fmt.Sprintf("%s: %v", name, err))
			}
		}
		return nil
	}
	for _, pattern := range patterns {
		names, err := fs.Glob(root, pattern)
		if err != nil || len(names) == 0 {
			t.Fatalf("the pattern %q matches no file (error: %v)", pattern, err)
		}
		for _, name := range names {
			if err := fs.WalkDir(root, name, checkFile); err != nil {
				t.Fatal(err)
			}
		}
	}
	return slices.Compact(problems)
}

func TestLinksAndReferencesHaveTargets(t *testing.T) {
	// The directories are listed because a checkout can also hold profiles, relays and reports.
	problems := listBrokenTargets(t, os.DirFS("../.."), "*.md", ".ci", "bench", "client", "cmd", "contrib",
		"docs", "examples", "internal", "journal", "packaging", "relay", "scenarios", "test")
	for _, problem := range problems {
		t.Error(problem)
	}
}

func TestBrokenTargetsAreReported(t *testing.T) {
	// The concatenation keeps the test above from reading these paths as references.
	const directory = "docs" + "/"
	root := fstest.MapFS{
		directory + "a.md": {Data: []byte("# Why `run`, then?\n[1](#why-run-then) [2](b.md) [3](#code) [4](https://example.org/c.md)\n```\n# code\n[5](d.md)\n```\n")},
		"main.go":          {Data: []byte("// See " + directory + "a.md#why-run-then and " + directory + "e.md.\n")},
	}
	expected := []string{
		directory + "a.md: open " + directory + "b.md: file does not exist",
		directory + "a.md: " + directory + `a.md has no heading with the anchor "code"`,
		"main.go: open " + directory + "e.md: file does not exist",
	}
	if problems := listBrokenTargets(t, root, "*"); !slices.Equal(problems, expected) {
		t.Errorf("problems = %q, expected %q", problems, expected)
	}
}
