package holder

import (
	"errors"
	"slices"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/format/release"
	"example.org/vostok/internal/relay/store"
)

// A device cannot tell whether another holder sends to a former address while it uploads the new
// one. A holder can, because it reads all deliveries before each lease. This file does no I/O.

// These bound the row of an upload. The successors of older redirects are sent in any case.
const (
	maxRedirects    = 64
	maxRedirectTags = 2048
)

// addRedirects stores redirects for those of their successors that the request has added. An earlier
// redirect keeps only those of previouslyHeld: a recipient that was added again is needed again.
func (u *upload) addRedirects(redirects []api.Redirect, previouslyHeld release.TagSet) {
	for index, earlier := range u.redirects {
		u.redirects[index].Successors = earlier.Successors.Subtract(earlier.Successors.Subtract(previouslyHeld))
	}
	for _, redirect := range redirects[:min(len(redirects), maxRedirects)] {
		u.redirects = slices.Insert(u.redirects, 0, api.Redirect{Former: redirect.Former, Successors: redirect.Successors.Subtract(previouslyHeld)})
	}
	tagCount := 0
	u.redirects = slices.DeleteFunc(u.redirects, func(redirect api.Redirect) bool {
		tagCount += len(redirect.Former) + len(redirect.Successors)
		return len(redirect.Former) == 0 || len(redirect.Successors) == 0 || tagCount > maxRedirectTags
	})
	u.redirects = u.redirects[:min(len(u.redirects), maxRedirects)]
	u.deleteRedundantSuccessors()
}

// deleteRedundantSuccessors discards the successors of each redirect whose former addresses all
// have the version. Those with an open attempt stay, so that their outcome is recorded.
func (u *upload) deleteRedundantSuccessors() {
	u.redirects = slices.DeleteFunc(u.redirects, func(redirect api.Redirect) bool {
		if !u.delivered.Includes(redirect.Former) {
			return false
		}
		redundant := redirect.Successors.Subtract(u.listUnconfirmedTags())
		u.deleteRecipients(func(held recipient) bool { return redundant.Contains(held.getDeliveryTag()) })
		return true
	})
}

func encodeRedirects(row *store.Encoder, redirects []api.Redirect) {
	row.PutUint(uint64(len(redirects)))
	for _, redirect := range redirects {
		row.PutBytes(redirect.Former.Append(nil)).PutBytes(redirect.Successors.Append(nil))
	}
}

func decodeRedirects(row *store.Decoder) (redirects []api.Redirect, err error) {
	for range row.ReadCount() {
		former, formerErr := release.ParseTagSet(row.ReadSharedBytes())
		successors, successorsErr := release.ParseTagSet(row.ReadSharedBytes())
		redirects, err = append(redirects, api.Redirect{Former: former, Successors: successors}), errors.Join(err, formerErr, successorsErr)
	}
	return redirects, err
}
