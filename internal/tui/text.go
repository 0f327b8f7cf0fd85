package tui

import (
	"strings"

	"github.com/rivo/uniseg"

	"example.org/vostok/internal/terminal"
)

// maxGraphemeSearch is the number of bytes in which getLastGrapheme looks for a
// boundary, so that editing a long paste takes constant time.
const maxGraphemeSearch = 256

func getFirstGrapheme(text string) string {
	grapheme, _, _, _ := uniseg.FirstGraphemeClusterInString(text, -1)
	return grapheme
}

func getLastGrapheme(text string) (last string) {
	for rest, state := text[max(len(text)-maxGraphemeSearch, 0):], -1; rest != ""; {
		last, rest, _, state = uniseg.FirstGraphemeClusterInString(rest, state)
	}
	return last
}

// cutAtWidth returns the longest prefix of text that takes at most width columns.
func cutAtWidth(text string, width int) (prefix, rest string, prefixWidth int) {
	rest = text
	for state := -1; rest != ""; {
		_, remainder, graphemeWidth, nextState := uniseg.FirstGraphemeClusterInString(rest, state)
		if prefixWidth+graphemeWidth > width {
			break
		}
		rest, state, prefixWidth = remainder, nextState, prefixWidth+graphemeWidth
	}
	return text[:len(text)-len(rest)], rest, prefixWidth
}

// fitLine returns untrusted text, escaped, in exactly width columns. All text
// reaches the screen through it.
func fitLine(text string, width int) string {
	prefix, rest, prefixWidth := cutAtWidth(terminal.EscapeLine(text), width)
	if rest != "" && width > 0 {
		prefix, _, prefixWidth = cutAtWidth(prefix, width-1)
		prefix, prefixWidth = prefix+"…", prefixWidth+1
	}
	return prefix + strings.Repeat(" ", max(width-prefixWidth, 0))
}

// wrapText returns the escaped lines of text, broken at spaces where possible.
func wrapText(text string, width int) (lines []string) {
	for paragraph := range strings.SplitSeq(strings.ReplaceAll(terminal.EscapeText(text), "\t", "    "), "\n") {
		for {
			line, rest, _ := cutAtWidth(paragraph, width)
			if space := strings.LastIndexByte(line, ' '); rest != "" && space > 0 {
				line, rest = paragraph[:space], paragraph[space+1:]
			} else if line == "" {
				line = getFirstGrapheme(rest) // It is wider than width by itself.
				rest = rest[len(line):]
			}
			if lines, paragraph = append(lines, line), rest; rest == "" {
				break
			}
		}
	}
	return lines
}
