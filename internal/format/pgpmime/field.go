package pgpmime

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"mime"
	"strings"
	"time"

	"github.com/emersion/go-message/charset"
	gomail "github.com/emersion/go-message/mail"

	"example.org/vostok/internal/address"
)

// The bounds of the values of header fields.
const (
	// maxMessageIDSize is in bytes, and fits one header line (RFC 5322, section 2.1.1).
	maxMessageIDSize = 900
	// maxDateYear leaves room for arithmetic below the year 10000, which JSON cannot represent.
	minDateYear, maxDateYear = 1900, 9000
	maxParameterCount        = 200
	maxRecipientCount        = 5 * MaxKeyPackets
)

// limitMessageID replaces an oversized messageID with its digest, so that references to it
// still match.
func limitMessageID(messageID string) string {
	if len(messageID) <= maxMessageIDSize {
		return messageID
	}
	return fmt.Sprintf("%x@digest", sha256.Sum256([]byte(messageID)))
}

// readDate returns the zero time if Date is missing, malformed or out of range.
func readDate(header gomail.Header) time.Time {
	date, err := header.Date()
	if err != nil || date.Year() < minDateYear || date.Year() > maxDateYear {
		return time.Time{}
	}
	return date.UTC()
}

// splitField returns the first maxCount entries of value that are not blank. A separator in a
// quoted string or a comment separates nothing.
func splitField(value string, separator byte, maxCount int) (entries []string) {
	start, commentDepth, isQuoted := 0, 0, false
	endEntry := func(end int) {
		if entry := strings.TrimSpace(value[start:end]); entry != "" && len(entries) < maxCount {
			entries = append(entries, entry)
		}
		start = end + 1
	}
	for index := 0; index < len(value); index++ {
		switch character := value[index]; {
		case character == '\\':
			index++
		case character == '"' && commentDepth == 0:
			isQuoted = !isQuoted
		case isQuoted:
		case character == '(':
			commentDepth++
		case character == ')':
			commentDepth = max(commentDepth-1, 0)
		case character == separator && commentDepth == 0:
			endEntry(index)
		}
	}
	endEntry(len(value))
	return entries
}

// readSender returns the values of Message.From and Message.FromName. A relay that signs a forward
// anew replaces the outer From with noreply@, so that address yields to the one in Autocrypt, or none.
func readSender(header gomail.Header) (address.Address, string) {
	senders, err := header.AddressList("From")
	if err != nil || len(senders) != 1 {
		return "", ""
	}
	from, _ := address.Parse(senders[0].Address)
	if from.Local() == address.ForwardLocalPart {
		from, _ = readKeyAttributes(header.Get("Autocrypt"))
	}
	return from, senders[0].Name
}

// readRecipients returns the value of Message.To.
func readRecipients(header gomail.Header) (recipients []address.Address) {
	list, err := header.AddressList("To")
	if err != nil {
		// The library refuses the whole field for one malformed entry.
		for _, entry := range splitField(header.Get("To"), ',', maxRecipientCount) {
			text, _, _ := strings.Cut(entry[strings.LastIndexByte(entry, '<')+1:], ">")
			list = append(list, &gomail.Address{Address: text})
		}
	}
	for _, entry := range list[:min(len(list), maxRecipientCount)] {
		parsed, _ := address.Parse(entry.Address)
		recipients = append(recipients, parsed)
	}
	return recipients
}

// parseParameters reads the value of Content-Type or Content-Disposition. Beyond
// mime.ParseMediaType, it accepts values that lack their quotes, repeated parameters, encoded
// words, and every character set in an extended value (RFC 2231, section 4).
func parseParameters(value string) (token string, parameters map[string]string) {
	token, list, _ := strings.Cut(value, ";")
	token, _, _ = strings.Cut(token, "(")
	normalized, isSeen, charsets := []string{"token"}, make(map[string]bool), make(map[string]string)
	for _, entry := range splitField(list, ';', maxParameterCount) {
		name, content, _ := strings.Cut(entry, "=")
		name, content = strings.ToLower(strings.TrimSpace(name)), strings.TrimSpace(content)
		if !strings.HasPrefix(content, `"`) {
			content = `"` + content + `"`
		}
		if baseName, suffix, isExtended := strings.Cut(name, "*"); isExtended && (suffix == "" || suffix == "0*") {
			if label, rest, hasLabel := strings.Cut(content[1:], "'"); hasLabel {
				charsets[baseName], content = label, `"utf-8'`+rest
			}
		}
		entry = name + "=" + content
		if _, _, err := mime.ParseMediaType("token;" + entry); err == nil && !isSeen[name] {
			normalized, isSeen[name] = append(normalized, entry), true
		}
	}
	_, parameters, _ = mime.ParseMediaType(strings.Join(normalized, ";"))
	for name, content := range parameters {
		if label, isExtended := charsets[name]; isExtended {
			parameters[name] = string(convertCharset(label, []byte(content)))
		} else if decoded, err := (&mime.WordDecoder{CharsetReader: charset.Reader}).DecodeHeader(content); err == nil && name != "boundary" {
			parameters[name] = decoded
		}
	}
	return strings.ToLower(strings.TrimSpace(token)), parameters
}

// convertCharset returns data in UTF-8, or unchanged if the character set is unknown. Text that
// is labelled ASCII is read as UTF-8, its superset.
func convertCharset(label string, data []byte) []byte {
	if label = strings.ToLower(label); label == "" || label == "utf-8" || label == "us-ascii" {
		return data
	}
	reader, err := charset.Reader(label, bytes.NewReader(data))
	if err != nil {
		return data
	}
	converted, err := io.ReadAll(reader)
	if err != nil {
		return data
	}
	return converted
}
