package move

import (
	"context"
	"maps"
	"slices"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/query"
	"example.org/vostok/internal/format/cert"
)

// firstFailoverQuestionCount questions precede the others, because a holder that has failed before the release has reached
// nobody. Each costs the contact's relay a read from disk, and all users of that holder ask within minutes.
const firstFailoverQuestionCount = 16

// findReachedContacts maps a contact to true if their mailbox has an ID of questions, and otherwise to false
// if their relay has found one absent. After a failure it has no entry.
func (p *reconciliation) findReachedContacts(ctx context.Context, questions []announce.Question) map[cert.Fingerprint]bool {
	result, err := query.Ask(ctx, p.Profile, buildQuery(nil, questions))
	p.LogFailure(ctx, "query the updates of an earlier change", err)
	reached := map[cert.Fingerprint]bool{}
	for index, answers := range result.Answers {
		for _, answer := range answers {
			isReached := answer.Status == api.DeliveryStored || answer.Status == api.DeliveryFetched
			if contact := questions[index].Contact; isReached || answer.Status == api.DeliveryAbsent && answer.DomainState == api.DomainUp {
				reached[contact] = reached[contact] || isReached
			}
		}
	}
	return reached
}

// endHoldAfterLostBurst releases the required version at once if the holders of the previous burst have failed before
// they had delivered it. It reports whether a further reconciliation has to check that.
func (p *reconciliation) endHoldAfterLostBurst(ctx context.Context) (needsCheck bool) {
	questions, needsCheck := p.evidence.ListFailoverQuestions(p.account, p.assessment, p.answers, account.NewDeliveryKey(p.Identity), p.GetTimers(), p.getTime())
	isAnyAbsent := func(part []announce.Question) bool {
		return len(part) > 0 && slices.Contains(slices.Collect(maps.Values(p.findReachedContacts(ctx, part))), false)
	}
	// The questions about one contact are adjacent, and only decide together.
	count := min(len(questions), firstFailoverQuestionCount)
	for count < len(questions) && questions[count].Contact == questions[count-1].Contact {
		count++
	}
	if isAnyAbsent(questions[:count]) || isAnyAbsent(questions[count:]) {
		p.releasesNow = true
		p.applyHold()
	}
	return needsCheck
}

// uploadEarlierRedirects reports whether a further reconciliation may find more to upload soon. A relay's
// failure is no error: the required version reaches those contacts too.
func (p *reconciliation) uploadEarlierRedirects(ctx context.Context) (needsCheck bool, err error) {
	redirect, needsCheck := p.evidence.PlanEarlierRedirects(p.account, p.assessment, p.answers, nil, p.GetTimers(), p.getTime())
	if len(redirect.Plan.Steps) > 0 {
		reached := p.findReachedContacts(ctx, redirect.ListQuestions(account.NewDeliveryKey(p.Identity)))
		redirect, needsCheck = p.evidence.PlanEarlierRedirects(p.account, p.assessment, p.answers, reached, p.GetTimers(), p.getTime())
	}
	if len(redirect.Plan.Steps) == 0 {
		return needsCheck, nil
	}
	earlier := &reconciliation{Service: p.Service, proxy: p.proxy, account: redirect.Account, keys: p.keys, evidence: &announce.Evidence{Version: redirect.Account.State.RequiredVersion()}}
	groups, err := earlier.buildGroups(ctx, redirect.Plan)
	if err != nil {
		return false, err
	}
	for _, step := range redirect.Plan.Steps {
		upload, err := earlier.buildUpload(step, groups)
		if err != nil {
			return false, err
		}
		answer, err := earlier.sendUpload(ctx, step.Mailbox, upload)
		if err != nil {
			return false, err
		}
		p.LogFailure(ctx, "upload new addresses for an earlier change", answer.Err)
		needsCheck = needsCheck || answer.Err != nil
	}
	return needsCheck, nil
}
