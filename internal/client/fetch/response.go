package fetch

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
)

const (
	// maxTextSize bounds a response without its literals, in bytes.
	maxTextSize = 64 << 10
	// literalPlaceholder stands for a literal in the text of a response.
	literalPlaceholder = "\x00"
)

// response is one response of the server (RFC 9051, section 7).
type response struct {
	// tag is "*", "+" or that of a command.
	tag  string
	text string
	// literals has a nil entry for one that exceeded MaxMessageSize.
	literals [][]byte
}

func readResponse(reader *bufio.Reader) (result response, err error) {
	var text []byte
	for allowance := int64(MaxMessageSize); ; {
		lineStart := len(text)
		for isPartial := true; isPartial; {
			var piece []byte
			if piece, isPartial, err = reader.ReadLine(); err != nil {
				return result, err
			}
			if text = append(text, piece...); len(text) > maxTextSize || bytes.Contains(piece, []byte(literalPlaceholder)) {
				return result, fmt.Errorf("response exceeds %d bytes or holds a NUL", maxTextSize)
			}
		}
		start := bytes.LastIndexByte(text, '{')
		if start < lineStart || !bytes.HasSuffix(text, []byte("}")) || !mayHaveLiteral(text) {
			break
		}
		size, err := strconv.ParseUint(string(text[start+1:len(text)-1]), 10, 32)
		if err != nil {
			return result, fmt.Errorf("size of a literal: %w", err)
		}
		var literal []byte
		if int64(size) > allowance {
			_, err = io.CopyN(io.Discard, reader, int64(size))
		} else {
			literal, allowance = make([]byte, size), allowance-int64(size)
			_, err = io.ReadFull(reader, literal)
		}
		if err != nil {
			return result, err
		}
		text, result.literals = append(text[:start], literalPlaceholder...), append(result.literals, literal)
	}
	result.tag, result.text, _ = strings.Cut(string(text), " ")
	return result, nil
}

// mayHaveLiteral is false for a status response, whose free text may end in braces.
func mayHaveLiteral(text []byte) bool {
	data, isUntagged := bytes.CutPrefix(text, []byte("* "))
	keyword, _, _ := bytes.Cut(data, []byte(" "))
	switch strings.ToUpper(string(keyword)) {
	case "OK", "NO", "BAD", "BYE":
		return false
	}
	return isUntagged
}

// statusError is a command's NO or BAD.
type statusError struct{ code, text string }

func (e *statusError) Error() string { return fmt.Sprintf("server replied %.300q", e.text) }

func hasCode(err error, code string) bool {
	status, isStatus := errors.AsType[*statusError](err)
	return isStatus && status.code == code
}

// cutCode returns the name and the arguments of the response code in a status response.
func cutCode(text string) (name, arguments string) {
	_, text, _ = strings.Cut(text, " ")
	if text, hasCode := strings.CutPrefix(text, "["); hasCode {
		text, _, _ = strings.Cut(text, "]")
		name, arguments, _ = strings.Cut(text, " ")
	}
	return strings.ToUpper(name), arguments
}

// cutValue returns the first atom, quoted string, literal mark or list of text, as it is written.
func cutValue(text string) (value, rest string) {
	depth, isQuoted := 0, false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case isQuoted && character == '\\':
			index++
		case character == '"':
			isQuoted = !isQuoted
		case isQuoted:
		case character == '(' || character == '[':
			depth++
		case character == ')' || character == ']':
			depth--
		case character == ' ' && depth == 0:
			return text[:index], text[index+1:]
		}
	}
	return text, ""
}

var unquoter = strings.NewReplacer(`\\`, `\`, `\"`, `"`)

// fetchData is what one FETCH response says.
type fetchData struct {
	Message
	size    int64
	hasSize bool
	// hasBody is also set for a body that exceeded MaxMessageSize. isPartial says that Raw is
	// a range of the message.
	hasBody, isPartial bool
}

// parseFetch reads the parenthesized list of a FETCH response. It ignores unknown items.
func parseFetch(list string, literals [][]byte) (data fetchData, err error) {
	for rest := strings.TrimSuffix(strings.TrimPrefix(list, "("), ")"); rest != "" && err == nil; {
		var name, value string
		name, rest = cutValue(rest)
		value, rest = cutValue(rest)
		switch name = strings.ToUpper(name); {
		case name == "UID":
			var uid uint64
			uid, err = strconv.ParseUint(value, 10, 32)
			data.UID = uint32(uid)
		case name == "RFC822.SIZE":
			data.size, err = strconv.ParseInt(value, 10, 64)
			data.hasSize = true
		case name == "FLAGS":
			data.IsAcknowledged = hasStoredKeyword(value)
		case name == "INTERNALDATE":
			// The date only refines the last-seen time, so a malformed one is no error.
			arrivedAt, _ := time.Parse(`"_2-Jan-2006 15:04:05 -0700"`, value)
			data.ArrivedAt = arrivedAt.UTC()
		case strings.HasPrefix(name, "BODY[]") && !strings.EqualFold(value, "NIL"):
			data.hasBody, data.isPartial = true, name != "BODY[]"
			if value == literalPlaceholder {
				data.Raw = literals[0]
			} else {
				data.Raw = append([]byte{}, unquoter.Replace(strings.TrimSuffix(strings.TrimPrefix(value, `"`), `"`))...)
			}
		}
		literals = literals[strings.Count(name+value, literalPlaceholder):]
	}
	if err != nil {
		return data, fmt.Errorf("malformed FETCH response: %w", err)
	}
	return data, nil
}
