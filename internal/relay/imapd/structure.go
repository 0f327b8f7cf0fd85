package imapd

import (
	"cmp"
	"maps"
	"mime"
	"slices"
	"strings"

	"example.org/vostok/internal/address"
)

// formatEnvelope returns the envelope structure of RFC 3501 section 7.4.2.
func formatEnvelope(fields header) string {
	formatText := func(name string) string { return formatNullableString(fields.getField(name)) }
	from := fields.getField("From")
	return "(" + strings.Join([]string{
		formatText("Date"), formatText("Subject"), formatAddresses(from),
		formatAddresses(cmp.Or(fields.getField("Sender"), from)), formatAddresses(cmp.Or(fields.getField("Reply-To"), from)),
		formatAddresses(fields.getField("To")), formatAddresses(fields.getField("Cc")), formatAddresses(fields.getField("Bcc")),
		formatText("In-Reply-To"), formatText("Message-ID"),
	}, " ") + ")"
}

// formatAddresses lists the members of a group without its name.
func formatAddresses(field string) string {
	addresses, err := address.NewHeaderParser().ParseList(field)
	if err != nil || len(addresses) == 0 {
		return "NIL"
	}
	var text strings.Builder
	for _, parsed := range addresses {
		separator := max(strings.LastIndexByte(parsed.Address, '@'), 0)
		text.WriteString("(" + formatNullableString(mime.QEncoding.Encode("utf-8", strings.ToValidUTF8(parsed.Name, "?"))) + " NIL " +
			formatString(parsed.Address[:separator]) + " " + formatString(strings.TrimPrefix(parsed.Address[separator:], "@")) + ")")
	}
	return "(" + text.String() + ")"
}

func formatParameters(parameters map[string]string) string {
	var items []string
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		items = append(items, formatString(name), formatString(parameters[name]))
	}
	if len(items) == 0 {
		return "NIL"
	}
	return "(" + strings.Join(items, " ") + ")"
}

// formatExtensions returns the disposition, language and location of a part.
func formatExtensions(fields header) string {
	disposition := "NIL"
	if name, parameters, _ := mime.ParseMediaType(fields.getField("Content-Disposition")); name != "" {
		disposition = "(" + formatString(name) + " " + formatParameters(parameters) + ")"
	}
	return disposition + " " + formatNullableString(fields.getField("Content-Language")) + " " + formatNullableString(fields.getField("Content-Location"))
}

// writeStructure writes the body structure of RFC 3501 section 7.4.2.
func (s *session) writeStructure(p *part, isExtended bool) {
	children, fields := p.listChildren(), p.readHeader()
	mediaType, parameters := fields.parseContentType()
	if len(children) == 0 && (strings.HasPrefix(mediaType, "multipart/") || mediaType == "message/rfc822") {
		mediaType = "application/octet-stream" // The grammar requires the contents of those types.
	}
	mainType, subtype, _ := strings.Cut(mediaType, "/")
	extensions := " NIL " + formatExtensions(fields)
	s.conn.Print("(")
	if mainType == "multipart" {
		extensions = " " + formatParameters(parameters) + " " + formatExtensions(fields)
		for _, child := range children {
			s.writeStructure(child, isExtended)
		}
		s.conn.Print(" ", formatString(subtype))
	} else {
		s.conn.Print(formatString(mainType), " ", formatString(subtype), " ", formatParameters(parameters), " ",
			formatNullableString(fields.getField("Content-ID")), " ", formatNullableString(fields.getField("Content-Description")), " ",
			formatString(cmp.Or(fields.getField("Content-Transfer-Encoding"), "7bit")), " ", formatNumber(p.openBody().Size()))
	}
	if p.isMessage {
		s.conn.Print(" ", formatEnvelope(children[0].readHeader()), " ")
		s.writeStructure(children[0], isExtended)
	}
	if p.isMessage || mainType == "text" {
		lineCount := 0
		for range scanLines(p.openBody()) {
			lineCount++
		}
		s.conn.Print(" ", formatNumber(lineCount))
	}
	if isExtended {
		s.conn.Print(extensions)
	}
	s.conn.Print(")")
}
