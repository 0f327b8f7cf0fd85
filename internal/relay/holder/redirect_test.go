package holder

import (
	"slices"
	"testing"
	"time"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/timing"
)

func TestSuccessorsAreDiscardedOnceAllFormerAddressesAreDelivered(t *testing.T) {
	u := newModelUpload(t, 1, 2, modelStart)
	u.addRedirects([]api.Redirect{{Former: release.TagSet{8, 9}, Successors: release.TagSet{1, 2}}, {Successors: release.TagSet{3}}}, nil)
	for _, step := range []struct{ delivered, expected release.TagSet }{
		{release.TagSet{8}, release.TagSet{1, 2, 3, 4}},
		{release.TagSet{9}, release.TagSet{3, 4}},
	} {
		u.applyEvidence(evidence{delivered: step.delivered}, modelStart)
		if held := u.listHeldTags(); !slices.Equal(held, step.expected) {
			t.Errorf("the tags %v are held after the delivery of %v, expected %v", held, step.delivered, step.expected)
		}
	}
}

// The tag 1 had left the upload, and a request has added it again without a condition.
func TestRecipientThatIsAddedAgainLeavesItsRedirect(t *testing.T) {
	u := newModelUpload(t, 1, 2, modelStart)
	u.addRedirects([]api.Redirect{{Former: release.TagSet{9}, Successors: release.TagSet{1, 2}}}, nil)
	u.addRedirects(nil, release.TagSet{2, 3, 4})
	u.applyEvidence(evidence{delivered: release.TagSet{9}}, modelStart)
	if held := u.listHeldTags(); !slices.Equal(held, release.TagSet{1, 3, 4}) {
		t.Errorf("the tags %v are held, expected [1 3 4]", held)
	}
}

func TestRedirectsOfAnUploadAreBounded(t *testing.T) {
	u := newModelUpload(t, 1, 2, modelStart)
	u.addRedirects([]api.Redirect{{Former: make(release.TagSet, maxRedirectTags), Successors: release.TagSet{1}}}, nil)
	if len(u.redirects) != 0 {
		t.Errorf("the upload keeps a redirect with over %d tags", maxRedirectTags)
	}
	u.addRedirects(slices.Repeat([]api.Redirect{{Former: release.TagSet{9}, Successors: release.TagSet{1}}}, 2*maxRedirects), nil)
	if len(u.redirects) != maxRedirects {
		t.Errorf("the upload has %d redirects, expected %d", len(u.redirects), maxRedirects)
	}
}

func TestOverdueHolderWaitsForTheHolderOfTheSuccessors(t *testing.T) {
	r := round{upload: newModelUpload(t, 1, 2, modelStart), timers: modelTimers, lacksSuccessors: true}
	r.upload.waits.readySince = modelStart
	readAt := modelStart.Add(time.Hour)
	if atStart, atEnd := r.awaitsSuccessors(readAt), r.awaitsSuccessors(readAt.Add(timing.ForcedReleaseTimeout)); !atStart || atEnd {
		t.Errorf("awaitsSuccessors is %t at first and %t after %v, expected true and false", atStart, atEnd, timing.ForcedReleaseTimeout)
	}
}
