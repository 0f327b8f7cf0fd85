package announce

import (
	"slices"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/format/cert"
)

// ListForwardQuestions asks the former addresses that have got the update whether their forwards are delayed, because no relay
// would drop the second copy after a resend. targets has the current address that each question is about.
//
// Most forwards have arrived by the first query, so there these questions follow answers that say absent. With nil
// for answers it returns those of the later queries, which come first and spare the relay that is late.
func (e *Evidence) ListForwardQuestions(a *Account, assessment *Assessment, key account.DeliveryKey, domains ledger.Domains, answers map[cert.Fingerprint]ledger.Answers) (questions []Question, targets []address.Address) {
	for _, contact := range assessment.unresolved {
		isNeeded := contact.decision.Query.Count > 0 || !contact.decision.AbsentSince.IsZero()
		if answers != nil {
			isNeeded = !isNeeded && isAbsent(answers[contact.Fingerprint])
		}
		// A contact with a salt may be hiding from the former relay, which must then be unable to stop a resend.
		if !isNeeded || len(contact.former) == 0 || contact.readNotations().Salt != 0 {
			continue
		}
		locations := contact.decision.ListLocations()
		for _, source := range contact.former {
			if !slices.Contains(locations, source.Address) || domains[source.Address.Domain()].State != api.DomainUp || a.State.IsHiddenFrom(source.Address) {
				continue
			}
			asked, id := ledger.ListedAddress{Address: source.Address, IsFlagged: true}, key.DeriveUpdateID(source.getFirstTag(), 0, e.Version)
			for _, target := range contact.current {
				questions, targets = append(questions, Question{contact.Fingerprint, asked, id.DeriveForwardID(target.Address)}), append(targets, target.Address)
			}
		}
	}
	return questions, targets
}

// isAbsent reports whether an address lacks a delivery, and none has it.
func isAbsent(answers ledger.Answers) bool {
	statuses := map[api.DeliveryStatus]bool{}
	for _, list := range answers {
		for _, answer := range list {
			statuses[answer.Status] = true
		}
	}
	return statuses[api.DeliveryAbsent] && !statuses[api.DeliveryStored] && !statuses[api.DeliveryFetched]
}
