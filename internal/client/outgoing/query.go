package outgoing

import (
	"context"
	"maps"
	"slices"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/ledger"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/query"
	"example.org/vostok/internal/client/store"
)

// QueryOptions say what QueryDeliveries asks beside the queries that are due.
type QueryOptions struct {
	// IsSurvey also asks for the state of each domain with an open delivery and of Domains, and tries the user's failing relays.
	IsSurvey bool
	Domains  []string
	// IsForced ends the backoff of the deliveries without a valid receipt.
	IsForced bool
	// IsUnverified is as in query.Request.
	IsUnverified bool
	// Messages, unless empty, limits the call to the messages with these IDs.
	Messages []int64
}

// askedDelivery has the answers about a delivery whose ledger.Query.At was queriedAt.
type askedDelivery struct {
	queriedAt time.Time
	answers   ledger.Answers
}

// inquiry is one request with the delivery of each of its questions.
type inquiry struct {
	query.Request
	subjects []store.DeliveryKey
	asked    map[store.DeliveryKey]askedDelivery
	// receipts has, by index, the valid receipts of the questions that only a hidden relay gets.
	receipts map[int]api.Position
	// isReceivedID marks, by index, the questions for account.DeriveReceivedID. They can only close a delivery.
	isReceivedID map[int]bool
}

// QueryDeliveries makes the queries that are due, and stores the decisions. It submits nothing, and makes no
// request unless there is something to ask. It returns the domains that it has asked about.
func (c *Service) QueryDeliveries(ctx context.Context, options QueryOptions) (ledger.Domains, error) {
	domains, start := make(ledger.Domains), c.Clock.Now()
	// The answers can change the state of a domain, which makes further deliveries due.
	for ; ; options = (QueryOptions{IsUnverified: options.IsUnverified, Messages: options.Messages}) {
		keys, err := profile.Read(c.Profile, func(tx *store.Tx) ([]store.DeliveryKey, error) { return tx.ListDueDeliveries(start, options.IsForced) })
		if len(options.Messages) > 0 {
			keys = slices.DeleteFunc(keys, func(key store.DeliveryKey) bool { return !slices.Contains(options.Messages, key.Message) })
		}
		if err != nil || len(keys) == 0 && !options.IsSurvey {
			return domains, err
		}
		for ; len(keys) > 0 || options.IsSurvey; options.IsSurvey = false {
			count := min(len(keys), maxReviewsPerTransaction)
			reported, err := c.queryBatch(ctx, keys[:count], options)
			if maps.Copy(domains, reported); err != nil {
				return domains, err
			}
			keys = keys[count:]
		}
		// ListDueDeliveries would otherwise take every new review time for that of a wrong clock.
		if now := c.Clock.Now(); now.Before(start) || now.Sub(start) > 24*time.Hour {
			return domains, nil
		}
	}
}

func (c *Service) queryBatch(ctx context.Context, keys []store.DeliveryKey, options QueryOptions) (domains ledger.Domains, err error) {
	var next inquiry
	var needsRequest bool
	err = c.Store.View(ctx, func(tx *store.Tx) error {
		r, err := c.newReviewer(tx)
		if err == nil {
			next, err = r.prepareInquiry(keys, options)
			needsRequest = len(next.Questions)+len(next.Domains) > 0 || options.IsSurvey && r.input.OwnRelays.HasFailingRoute()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if needsRequest {
		result, err := query.Ask(ctx, c.Profile, next.Request)
		if err != nil {
			return nil, err
		}
		for index, answers := range result.Answers {
			// A hidden relay can close a delivery. It must not cause a resend, whose time would show it the new address.
			if position, found := next.receipts[index]; found {
				answers = append(answers, ledger.Answer{DeliveryAnswer: api.DeliveryAnswer{Status: api.DeliveryStored, Position: position}})
			}
			if next.isReceivedID[index] {
				answers = slices.DeleteFunc(answers, func(answer ledger.Answer) bool { return answer.Status != api.DeliveryFetched })
			}
			known, to := next.asked[next.subjects[index]].answers, next.Questions[index].Address
			known[to] = append(known[to], answers...)
		}
		domains = result.Domains
	}
	if len(keys) == 0 {
		return domains, nil
	}
	return domains, c.commitDecisions(context.WithoutCancel(ctx), keys, next.asked)
}

// prepareInquiry asks about each listed address of those of keys that need a query.
func (r *reviewer) prepareInquiry(keys []store.DeliveryKey, options QueryOptions) (next inquiry, err error) {
	next.asked, next.IncludesFailing, r.input.IsForced = make(map[store.DeliveryKey]askedDelivery), options.IsSurvey, options.IsForced
	next.receipts, next.isReceivedID = make(map[int]api.Position), make(map[int]bool)
	if next.IsUnverified = options.IsUnverified; options.IsSurvey {
		if next.Domains, err = r.tx.ListWatchedDomains(); err != nil {
			return next, err
		}
		next.Domains = append(next.Domains, options.Domains...)
	}
	return next, visitMessages(r.tx, keys, func(message store.Message, deliveries []store.Delivery) error {
		decisions, err := r.decideDeliveries(message, deliveries)
		for index, decision := range decisions {
			if decision.NeedsQuery {
				r.addQuestions(&next, message, deliveries[index], decision.FormerAddress)
			}
		}
		return err
	})
}

// addQuestions asks about each listed address, and about formerAddress unless that is empty.
func (r *reviewer) addQuestions(next *inquiry, message store.Message, delivery store.Delivery, formerAddress profile.Address) {
	next.asked[delivery.DeliveryKey] = askedDelivery{delivery.Query.At, make(ledger.Answers)}
	for _, location := range delivery.ListLocations() {
		// A probe by the new relay would show a hidden one where the user has gone.
		if !r.account.State.IsHiddenFrom(location) {
			next.Domains = append(next.Domains, location.Domain())
		}
	}
	addresses := r.contacts[delivery.Contact].addresses
	if formerAddress != "" {
		addresses = append(slices.Clip(addresses), ledger.ListedAddress{Address: formerAddress, IsFlagged: true})
	}
	for _, listed := range addresses {
		state := r.account.State
		question := query.Question{ListedAddress: listed, ID: r.deriveID(state, message, delivery.Contact, listed.Address)}
		switch via := delivery.GetTarget(listed.Address).Via; {
		case via == "":
		case !state.IsHiddenFrom(via):
			// A draining relay may still have it in its queue or in its index of handovers. It learns no other address of the recipient.
			if delivery.Receipt.Position.Epoch == 0 {
				question.ExtraRoutes = []profile.Address{via}
			}
		case state.IsHiddenFrom(listed.Address) && delivery.Receipt.Address == listed.Address && r.input.Domains.IsReceiptValid(delivery.Receipt) && r.input.OwnRelays.HasRelay(via):
			// The mailbox has only the earlier ID, which must appear only with the former address.
			question.ID = r.deriveID(&account.State{Changes: state.Changes[:state.FindAddition(via)+1]}, message, delivery.Contact, listed.Address)
			question.ExtraRoutes, question.IsForDrainsOnly = []profile.Address{via}, true
			next.receipts[len(next.Questions)] = delivery.Receipt.Position
		}
		next.Questions, next.subjects = append(next.Questions, question), append(next.subjects, delivery.DeliveryKey)
		if delivery.Receipt.IsHandover() && listed.IsFlagged && listed.Address != delivery.Receipt.Address {
			id := account.DeriveReceivedID(r.service.Fingerprint(), delivery.Contact, r.contacts[delivery.Contact].certificate.Salt(), message.MessageID)
			next.isReceivedID[len(next.Questions)] = true
			next.Questions, next.subjects = append(next.Questions, query.Question{ListedAddress: listed, ID: id}), append(next.subjects, delivery.DeliveryKey)
		}
	}
}
