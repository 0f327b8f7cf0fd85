package move

import (
	"context"
	"maps"
	"slices"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/announce"
	"example.org/vostok/internal/client/profile"
)

// reopenLostForwards reopens the updates that a closed relay has not forwarded, or that the
// contact's new relay has lost. No holder monitors those.
func (p *pass) reopenLostForwards(ctx context.Context) {
	forwards, domains := p.evidence.ListForwards(p.book, p.GetTimers(), p.getTime())
	candidates := p.account.ListHolderCandidates()
	index := slices.IndexFunc(p.answers, func(answer announce.Answer) bool {
		return answer.Err == nil && slices.Contains(candidates, answer.Mailbox)
	})
	if len(forwards) == 0 || index < 0 {
		p.evidence.UpdateAwaitsProbe(forwards, api.ProgressReport{})
		return
	}
	report, err := p.requestClaimsAndGaps(ctx, p.answers[index].Mailbox, domains)
	p.evidence.UpdateAwaitsProbe(forwards, report)
	if p.LogFailure(ctx, "ask a relay about forwarded updates", err); err == nil {
		p.evidence.UpdateUnreadable(forwards, report)
		p.reopenTargets(p.evidence.ListLostForwards(p.account, forwards, report, p.GetTimers(), p.getTime()))
	}
}

func (p *pass) requestClaimsAndGaps(ctx context.Context, observer announce.Mailbox, domains []string) (api.ProgressReport, error) {
	ctx, cancel := context.WithTimeout(ctx, p.Clock.ShortenTimeout(profile.AccountRequestTimeout))
	defer cancel()
	merged := api.ProgressReport{Destinations: map[string]api.Destination{}, Gaps: map[string][]api.Gap{}}
	for batch := range slices.Chunk(domains, api.MaxProgressDomains) {
		report, err := p.API.GetProgress(ctx, observer.Credentials, api.ProgressRequest{Domains: batch, IncludesClaims: true})
		if err != nil {
			return merged, err
		}
		maps.Copy(merged.Destinations, report.Destinations)
		maps.Copy(merged.Gaps, report.Gaps)
	}
	return merged, nil
}
