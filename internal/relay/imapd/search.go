package imapd

import (
	"cmp"
	"slices"
	"time"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapserver"

	"example.org/vostok/internal/relay/mailbox"
)

// predicate reports whether a message matches search criteria.
type predicate func(entry) bool

func (s *session) Search(kind imapserver.NumKind, criteria *imap.SearchCriteria, _ *imap.SearchOptions) (*imap.SearchData, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	matches, err := s.selected.compileCriteria(criteria)
	if err != nil {
		return nil, err
	}
	var needsContents func(mailbox.Message) bool
	if comparesSize(criteria) {
		needsContents = mailbox.Message.IsSlice
	}
	var result imap.SearchData
	var sequenceNumbers imap.SeqSet
	var uids imap.UIDSet
	err = s.visitPages([]span{{0, len(s.selected.uids)}}, needsContents, func(page []entry) error {
		for _, message := range page {
			if !matches(message) {
				continue
			}
			if kind == imapserver.NumKindUID {
				uids.AddNum(imap.UID(message.UID))
				result.Max = message.UID
			} else {
				sequenceNumbers.AddNum(message.sequenceNumber)
				result.Max = message.sequenceNumber
			}
			result.Min = cmp.Or(result.Min, result.Max)
			result.Count++
		}
		return nil
	})
	result.All = sequenceNumbers
	if kind == imapserver.NumKindUID {
		result.All = uids
	}
	return &result, err
}

func comparesSize(criteria *imap.SearchCriteria) bool {
	nested := slices.Clone(criteria.Not)
	for _, alternatives := range criteria.Or {
		nested = append(nested, alternatives[:]...)
	}
	return criteria.Larger != 0 || criteria.Smaller != 0 ||
		slices.ContainsFunc(nested, func(inner imap.SearchCriteria) bool { return comparesSize(&inner) })
}

func (selected *selection) compileCriteria(criteria *imap.SearchCriteria) (predicate, error) {
	if len(criteria.Header)+len(criteria.Body)+len(criteria.Text) > 0 || !criteria.SentSince.IsZero() || !criteria.SentBefore.IsZero() {
		return nil, newRefusal(imap.ResponseCodeCannot, "searching message contents is not supported, because all mail is encrypted")
	}
	conditions := []predicate{func(message entry) bool { return matchAttributes(criteria, message) }}
	for _, set := range criteria.SeqNum {
		conditions = append(conditions, selected.compileSet(set))
	}
	for _, set := range criteria.UID {
		conditions = append(conditions, selected.compileSet(set))
	}
	for index := range criteria.Not {
		negated, err := selected.compileCriteria(&criteria.Not[index])
		if err != nil {
			return nil, err
		}
		conditions = append(conditions, func(message entry) bool { return !negated(message) })
	}
	for index := range criteria.Or {
		first, firstErr := selected.compileCriteria(&criteria.Or[index][0])
		second, secondErr := selected.compileCriteria(&criteria.Or[index][1])
		if err := cmp.Or(firstErr, secondErr); err != nil {
			return nil, err
		}
		conditions = append(conditions, func(message entry) bool { return first(message) || second(message) })
	}
	return func(message entry) bool {
		return !slices.ContainsFunc(conditions, func(condition predicate) bool { return !condition(message) })
	}, nil
}

func (selected *selection) compileSet(set imap.NumSet) predicate {
	spans := selected.resolveSet(set)
	return func(message entry) bool {
		position, _ := slices.BinarySearchFunc(spans, int(message.sequenceNumber), func(indexes span, sequenceNumber int) int {
			return cmp.Compare(indexes.end, sequenceNumber)
		})
		return position < len(spans) && spans[position].start < int(message.sequenceNumber)
	}
}

func matchAttributes(criteria *imap.SearchCriteria, message entry) bool {
	receivedDay := message.Received.Truncate(24 * time.Hour)
	lacksFlag := func(name imap.Flag) bool { return message.Flags&parseFlags(name) == 0 }
	return !slices.ContainsFunc(criteria.Flag, lacksFlag) &&
		message.Flags&parseFlags(criteria.NotFlag...) == 0 &&
		!receivedDay.Before(criteria.Since) &&
		(criteria.Before.IsZero() || receivedDay.Before(criteria.Before)) &&
		(criteria.Larger == 0 || message.Size > criteria.Larger) &&
		(criteria.Smaller == 0 || message.Size < criteria.Smaller)
}
