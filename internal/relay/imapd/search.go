package imapd

import (
	"slices"
	"strings"
	"time"
)

const (
	// maxSearchKeys bounds the work per message, and the nesting.
	maxSearchKeys = 64
	dateLayout    = "2-Jan-2006"
)

// predicate reports whether a message matches a search key.
type predicate func(entry) bool

// searchParser compiles the keys of RFC 3501 section 6.4.4.
type searchParser struct {
	*command
	uids         *uidList
	keyCount     int
	comparesSize bool
}

func (s *session) runSearch(c *command) error {
	parser := searchParser{command: c, uids: &s.selection.uids}
	var conditions []predicate
	for c.expect(' '); len(conditions) == 0 || c.accept(' '); {
		conditions = append(conditions, parser.readKey())
	}
	if err := c.readEnd(); err != nil {
		return err
	}
	isMatch := matchAll(conditions)
	s.conn.Print("* SEARCH")
	defer s.conn.Print("\r\n")
	return s.visitPages([]span{{0, s.selection.uids.length}}, 4*maxPageMessages, func(page []entry) error {
		const comparisonsPerWorkUnit = 500
		s.Gate.Throttle(s.ctx, len(page)*parser.keyCount/comparisonsPerWorkUnit)
		for _, message := range page {
			if parser.comparesSize && message.IsSlice() {
				if content, err := s.Mailboxes.OpenMessage(s.ctx, message.Message); err == nil {
					message.Size = content.Size()
				} else if err := s.handleReadError(message, err); err != nil {
					return err
				}
			}
			if number := uint32(message.index + 1); isMatch(message) {
				if c.isUID {
					number = message.UID
				}
				s.conn.Print(" ", formatNumber(number))
			}
		}
		return nil
	})
}

func matchAll(conditions []predicate) predicate {
	return func(message entry) bool {
		return !slices.ContainsFunc(conditions, func(condition predicate) bool { return !condition(message) })
	}
}

func matchAlways(result bool) predicate { return func(entry) bool { return result } }

// readKey returns a predicate that is valid only if the command has no error.
func (p *searchParser) readKey() predicate {
	if p.keyCount++; p.keyCount > maxSearchKeys && p.err == nil {
		p.err = newRefusal("LIMIT", "the search exceeds "+formatNumber(maxSearchKeys)+" keys")
	}
	switch {
	case p.err != nil:
		return nil
	case p.hasNext('('):
		var conditions []predicate
		p.readList(func() { conditions = append(conditions, p.readKey()) })
		return matchAll(conditions)
	case p.hasNext('*') || len(p.line) > 0 && isDigit(p.line[0]):
		return p.readSetKey(false)
	}
	name := p.readKeyword()
	flagName, isNegated := strings.CutPrefix(name, "UN")
	if flag := parseFlag(flagName); flag != 0 {
		return func(message entry) bool { return (message.Flags&flag == 0) == isNegated }
	}
	switch name {
	case "ALL", "OLD", "NEW", "RECENT": // No message is recent.
		return matchAlways(name == "ALL" || name == "OLD")
	}
	p.expect(' ')
	return p.readKeyWithArgument(name)
}

func (p *searchParser) readKeyWithArgument(name string) predicate {
	switch name {
	case "CHARSET", "KEYWORD", "UNKEYWORD":
		p.readString()
		return matchAlways(name != "KEYWORD")
	case "UID":
		return p.readSetKey(true)
	case "NOT":
		negated := p.readKey()
		return func(message entry) bool { return !negated(message) }
	case "OR":
		first := p.readKey()
		p.expect(' ')
		second := p.readKey()
		return func(message entry) bool { return first(message) || second(message) }
	case "LARGER", "SMALLER":
		size := int64(p.readNumber())
		p.comparesSize = true
		return func(message entry) bool { return message.Size != size && (message.Size > size) == (name == "LARGER") }
	case "BEFORE", "ON", "SINCE":
		day, err := time.Parse(dateLayout, p.readString())
		if err != nil {
			p.fail("expected a date such as 1-Feb-2026")
		}
		return func(message entry) bool {
			order := message.Received.Truncate(24 * time.Hour).Compare(day)
			return name == "BEFORE" && order < 0 || name == "ON" && order == 0 || name == "SINCE" && order >= 0
		}
	case "BCC", "BODY", "CC", "FROM", "HEADER", "SENTBEFORE", "SENTON", "SENTSINCE", "SUBJECT", "TEXT", "TO":
		p.err = newRefusal("CANNOT", "searching message contents is not supported, because all mail is encrypted")
	default:
		p.fail("unknown search key %.20s", name)
	}
	return nil
}

func (p *searchParser) readSetKey(isUID bool) predicate {
	spans := p.uids.resolveSet(p.readNumberSet(), isUID)
	return func(message entry) bool { return containsIndex(spans, message.index) }
}
