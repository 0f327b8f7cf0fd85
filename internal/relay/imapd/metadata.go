package imapd

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
)

const (
	// deviceTokenEntry is where Delta Chat registers for push notifications. Each
	// SETMETADATA adds a token, and none can be read back.
	deviceTokenEntry = "/private/devicetoken"
	// maxDeviceTokenBytes is the longest token that Delta Chat sends.
	maxDeviceTokenBytes = 4096
)

// metadataOptions are those of RFC 5464 sections 4.2.1 and 4.2.2.
type metadataOptions struct {
	maxSize int
	depth   int
}

func (c *command) readMetadataOption(options *metadataOptions) {
	name := c.readKeyword()
	c.expect(' ')
	switch name {
	case "MAXSIZE":
		options.maxSize = int(min(c.readNumber(), math.MaxInt32))
	case "DEPTH":
		if options.depth = slices.Index([]string{"0", "1", "INFINITY"}, c.readKeyword()); options.depth < 0 {
			c.fail("expected DEPTH 0, 1 or infinity")
		}
	default:
		c.fail("unknown option %.20s", name)
	}
}

// isSelected reports whether a request for parent includes the entry name.
func (o metadataOptions) isSelected(name, parent string) bool {
	suffix, isBelow := strings.CutPrefix(name, parent+"/")
	return name == parent || isBelow && (o.depth > 1 || o.depth == 1 && !strings.Contains(suffix, "/"))
}

func (s *session) runGetMetadata(c *command) error {
	options := metadataOptions{maxSize: math.MaxInt32}
	if c.expect(' '); c.hasNext('(') {
		c.readList(func() { c.readMetadataOption(&options) })
		c.expect(' ')
	}
	mailboxName := c.readString()
	var requested []string
	c.expect(' ')
	c.readItemOrList(func() { requested = append(requested, strings.ToLower(c.readString())) })
	if err := c.readEnd(); err != nil {
		return err
	}
	if mailboxName != "" {
		return checkMailboxName(mailboxName) // The INBOX has no readable entry.
	}
	var entries []string
	omittedSize := 0
	for _, name := range slices.Sorted(maps.Keys(s.ServerMetadata)) {
		if !slices.ContainsFunc(requested, func(parent string) bool { return options.isSelected(name, parent) }) {
			continue
		}
		if value := s.ServerMetadata[name](s.ctx); len(value) > options.maxSize {
			omittedSize = max(omittedSize, len(value))
		} else if value != "" {
			entries = append(entries, name+" "+formatString(value))
		}
	}
	if len(entries) > 0 {
		s.conn.Print("* METADATA \"\" (", strings.Join(entries, " "), ")\r\n")
	}
	if omittedSize > 0 {
		c.code = "METADATA LONGENTRIES " + formatNumber(omittedSize)
	}
	return nil
}

func (s *session) runSetMetadata(c *command) error {
	mailboxName := c.readArgument()
	var names, values []string
	c.expect(' ')
	c.readList(func() {
		names, values = append(names, strings.ToLower(c.readString())), append(values, c.readArgument())
	})
	if err := cmp.Or(c.readEnd(), checkMailboxName(cmp.Or(mailboxName, inboxName))); err != nil {
		return err
	}
	switch {
	case s.AddDeviceToken == nil:
		return newRefusal("NOPERM", "this relay sends no push notifications")
	case len(names) != 1 || names[0] != deviceTokenEntry:
		return newRefusal("NOPERM", "the only writable entry is "+deviceTokenEntry)
	case len(values[0]) > maxDeviceTokenBytes:
		return newRefusal("METADATA MAXSIZE "+formatNumber(maxDeviceTokenBytes), "the token is too long")
	case values[0] == "" || strings.EqualFold(values[0], "NIL"):
		return newRefusal("CANNOT", "a token cannot be removed; it expires when it is no longer set")
	}
	return s.AddDeviceToken(s.ctx, s.owner, values[0])
}
