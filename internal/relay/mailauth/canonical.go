package mailauth

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"strings"
)

// field is one header field.
type field struct {
	// name is in lower case, and raw has the final CRLF.
	name, raw string
}

func (f field) getValue() string { return f.raw[strings.IndexByte(f.raw, ':')+1:] }

// canonicalize follows RFC 6376 sections 3.4.1 and 3.4.2.
func (f field) canonicalize(isRelaxed bool) string {
	if !isRelaxed {
		return f.raw
	}
	words := strings.FieldsFunc(f.getValue(), func(character rune) bool { return strings.ContainsRune(" \t\r\n", character) })
	return f.name + ":" + strings.Join(words, " ") + "\r\n"
}

// splitFields splits a header section that ParseHeader has accepted.
func splitFields(section string) (fields []field) {
	start, end := 0, 0
	for line := range strings.Lines(section) {
		if isContinuation := line[0] == ' ' || line[0] == '\t'; !isContinuation && end > start {
			name, _, _ := strings.Cut(section[start:end], ":")
			fields, start = append(fields, field{strings.ToLower(strings.TrimRight(name, " \t")), section[start:end]}), end
		}
		end += len(line)
	}
	return fields
}

// hashFields returns the digest that signature signs (RFC 6376 section 3.7).
func hashFields(fields []field, signedNames []string, signature field, isRelaxed bool) []byte {
	byName := map[string][]field{}
	for _, each := range fields {
		byName[each.name] = append(byName[each.name], each)
	}
	var signed []byte
	for _, name := range signedNames {
		if unused := byName[name]; len(unused) > 0 { // A repeated name selects from the bottom up.
			signed, byName[name] = append(signed, unused[len(unused)-1].canonicalize(isRelaxed)...), unused[:len(unused)-1]
		}
	}
	value := signature.getValue()
	tags := strings.Split(strings.TrimSuffix(value, "\r\n"), ";")
	for index, tag := range tags {
		if name, _, _ := strings.Cut(tag, "="); strings.TrimSpace(name) == "b" {
			tags[index] = name + "="
		}
	}
	signature.raw = strings.TrimSuffix(signature.raw, value) + strings.Join(tags, ";")
	digest := sha256.Sum256(append(signed, strings.TrimSuffix(signature.canonicalize(isRelaxed), "\r\n")...))
	return digest[:]
}

// writeCanonicalBody follows RFC 6376 sections 3.4.3 and 3.4.4. A bare LF counts as
// CRLF, which SMTP turns it into. size is that of body.
func writeCanonicalBody(output io.Writer, body io.Reader, size int64, isRelaxed bool) error {
	bufferBytes := int(min(size+1, copyBufferBytes))
	reader, writer := bufio.NewReaderSize(body, bufferBytes), bufio.NewWriterSize(output, bufferBytes)
	// Line ends and white space are held back until text follows them. The writer
	// keeps its first error for Flush.
	var heldLineCount int
	var hasHeldSpace, hasText bool
	writeText := func(text []byte) {
		if len(text) == 0 {
			return
		}
		for ; heldLineCount > 0; heldLineCount-- {
			_, _ = writer.WriteString("\r\n")
		}
		if hasHeldSpace {
			_ = writer.WriteByte(' ')
		}
		_, _ = writer.Write(text)
		hasHeldSpace, hasText = false, true
	}
	for {
		text, err := reader.ReadSlice('\n')
		isPartial := errors.Is(err, bufio.ErrBufferFull)
		switch {
		case err == nil:
			text = bytes.TrimSuffix(text[:len(text)-1], []byte("\r"))
		case isPartial && text[len(text)-1] == '\r':
			text, _ = text[:len(text)-1], reader.UnreadByte()
		case !isPartial && err != io.EOF:
			return err
		}
		for isRelaxed {
			index := bytes.IndexAny(text, " \t")
			if index < 0 {
				break
			}
			writeText(text[:index])
			text, hasHeldSpace = text[index+1:], true
		}
		if writeText(text); err == nil {
			heldLineCount, hasHeldSpace = heldLineCount+1, false
		} else if !isPartial {
			break
		}
	}
	if hasText || !isRelaxed {
		_, _ = writer.WriteString("\r\n")
	}
	return writer.Flush()
}
