package move

import (
	"context"

	"example.org/vostok/internal/client/announce"
)

// uploadEarlierRedirects reports whether a further pass may find more to upload soon. A relay's
// failure is no error: the required version reaches those contacts too.
func (p *pass) uploadEarlierRedirects(ctx context.Context) (needsCheck bool, err error) {
	redirect, needsCheck := p.evidence.PlanEarlierRedirects(p.account, p.assessment, p.answers, p.GetTimers(), p.getTime())
	if len(redirect.Plan.Steps) == 0 {
		return needsCheck, nil
	}
	earlier := &pass{Service: p.Service, proxy: p.proxy, account: redirect.Account, keys: p.keys, evidence: &announce.Evidence{Version: redirect.Account.State.RequiredVersion()}}
	groups, err := earlier.buildGroups(ctx, redirect.Plan)
	if err != nil {
		return false, err
	}
	for _, step := range redirect.Plan.Steps {
		upload, err := earlier.buildUpload(step, groups)
		if err != nil {
			return false, err
		}
		answer := earlier.sendUpload(ctx, step.Mailbox, upload)
		p.LogFailure(ctx, "upload new addresses for an earlier change", answer.Err)
		needsCheck = needsCheck || answer.Err != nil
	}
	return needsCheck, nil
}
