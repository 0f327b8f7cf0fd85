package pgpmime

import (
	"regexp"
	"strings"
)

// Delta Chat hides everything after a line that starts with "--", as a mail
// footer, unless a zero-width space separates the hyphens. It takes lines that
// start with ">" for a quoted message, unless an empty line precedes them. Adding
// and removing exactly one such character keeps every text intact.
var (
	footerPattern        = regexp.MustCompile("(?m)^-(\u200B*-)")
	escapedFooterPattern = regexp.MustCompile("(?m)^-\u200B(\u200B*-)")
	forwardPattern       = regexp.MustCompile(`^---------- Forwarded message ----------\nFrom: .*\n\n`)
)

// footerSeparator is the line between a text and its sender's bio.
const footerSeparator = "-- \n"

func startsWithQuote(text string) bool { return strings.HasPrefix(strings.TrimLeft(text, "\n"), ">") }

func encodeText(text string) []byte {
	text = footerPattern.ReplaceAllString(strings.ReplaceAll(text, "\r\n", "\n"), "-\u200B${1}")
	if startsWithQuote(text) {
		text = "\n" + text
	}
	return []byte(strings.ReplaceAll(text, "\n", "\r\n"))
}

func normalizeText(data []byte) string {
	return strings.ToValidUTF8(strings.ReplaceAll(string(data), "\r\n", "\n"), "\uFFFD")
}

// setChatText reverses encodeText, and separates what Delta Chat adds.
func (m *Message) setChatText(text string) {
	if banner := forwardPattern.FindString(text); banner != "" {
		m.IsForwarded, text = true, text[len(banner):]
	}
	// Without InReplyTo, the lines are the text of a sender that does not escape them.
	if strings.HasPrefix(text, ">") && m.InReplyTo != "" {
		var quote strings.Builder
		for strings.HasPrefix(text, ">") {
			var line string
			line, text, _ = strings.Cut(text, "\n")
			quote.WriteString(strings.TrimPrefix(line[1:], " ") + "\n")
		}
		m.Quote, text = strings.TrimSuffix(quote.String(), "\n"), strings.TrimPrefix(text, "\n")
	} else if startsWithQuote(text) {
		text = strings.TrimPrefix(text, "\n")
	}
	if before, bio, hasBio := strings.Cut("\n"+text, "\n"+footerSeparator); hasBio {
		text, m.Bio = strings.TrimPrefix(strings.TrimSuffix(before, "\n"), "\n"), strings.TrimSpace(bio)
	}
	m.Text = escapedFooterPattern.ReplaceAllString(text, "-${1}")
}

// joinFlowedLines undoes format=flowed (RFC 3676, section 4).
func joinFlowedLines(text string, deletesSpace bool) string {
	var output strings.Builder
	isContinued, previousDepth := false, 0
	for line := range strings.SplitSeq(text, "\n") {
		content := strings.TrimLeft(line, ">")
		depth := len(line) - len(content)
		content = strings.TrimPrefix(content, " ")
		if isContinued && depth != previousDepth {
			output.WriteByte('\n')
		}
		if depth > 0 && (!isContinued || depth != previousDepth) {
			output.WriteString(line[:depth] + " ")
		}
		isContinued, previousDepth = strings.HasSuffix(content, " ") && content+"\n" != footerSeparator, depth
		switch {
		case !isContinued:
			content += "\n"
		case deletesSpace:
			content = content[:len(content)-1]
		}
		output.WriteString(content)
	}
	return strings.TrimSuffix(output.String(), "\n")
}
