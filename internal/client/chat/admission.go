package chat

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/timing"
)

const (
	admissionStateName = "group_admissions"
	// maxAdmissionCount bounds what the holders of a link can make the device store.
	maxAdmissionCount = 2 * MaxGroupMembers
)

// admission is a valid request to join a group or to become a contact. It waits until the rest of the mail and
// the account record are read, which may withdraw its link.
type admission struct {
	Token  string              `json:"token"`
	Joiner profile.Fingerprint `json:"joiner"`
	// RequestedAt dates the addition, so that it loses against a removal that is still in transit.
	RequestedAt time.Time `json:"requested_at"`
	// ListedIn, unless empty, is the group of which the joiner was still a member. The request then waits for a
	// departure that it may have overtaken.
	ListedIn string `json:"listed_in,omitempty"`
}

func listAdmissions(tx *store.Tx) ([]admission, error) {
	return profile.LoadJSONState[[]admission](tx, admissionStateName)
}

func queueAdmission(tx *store.Tx, added admission) error {
	queued, err := listAdmissions(tx)
	queued = slices.DeleteFunc(queued, func(entry admission) bool { return entry.Token == added.Token && entry.Joiner == added.Joiner })
	if err != nil || len(queued) >= maxAdmissionCount {
		return err
	}
	tx.Notify(store.TopicChat)
	return profile.SaveJSONState(tx, admissionStateName, append(queued, added))
}

// isDue reports whether admitMember has to decide the request now.
func (a admission) isDue(tx *store.Tx) (bool, error) {
	if a.ListedIn == "" {
		return true, nil
	}
	state, found, err := tx.GetGroup(a.ListedIn)
	return !found || !state.HasMember(a.Joiner), err
}

// HasAdmissions reports whether AdmitJoiners has work.
func HasAdmissions(tx *store.Tx) (bool, error) {
	queued, err := listAdmissions(tx)
	var isDue bool
	for index := 0; index < len(queued) && !isDue && err == nil; index++ {
		isDue, err = queued[index].isDue(tx)
	}
	return isDue, err
}

// AdmitJoiners answers the queued requests to join. The caller first applies the waiting mail.
func (c *Service) AdmitJoiners(ctx context.Context) error {
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		queued, err := listAdmissions(tx)
		if err != nil {
			return err
		}
		var kept []admission
		for _, request := range queued {
			isDue, err := request.isDue(tx)
			if isDue && err == nil {
				err = c.admitMember(tx, &request)
			}
			if err != nil {
				return err
			}
			if request.ListedIn != "" && c.Clock.Now().Sub(request.RequestedAt) < timing.QueueLifetime {
				kept = append(kept, request)
			}
		}
		if len(kept) == 0 {
			return tx.DeleteState(admissionStateName)
		}
		return profile.SaveJSONState(tx, admissionStateName, kept[max(len(kept)-MaxGroupMembers, 0):])
	})
}

// admitMember ignores the request if its link is withdrawn, if the joiner is blocked or has left since, if
// the user has left the group, or if that is full. It sets request.ListedIn.
func (c *Service) admitMember(tx *store.Tx, request *admission) error {
	request.ListedIn = ""
	used, err := c.findInvitation(tx, request.Token)
	if used == nil {
		return err
	}
	isBlocked, err := loadBlockPredicate(tx)
	if err != nil {
		return err
	}
	if joiner, _, err := tx.GetContact(request.Joiner); err != nil || isBlocked(joiner) {
		return err
	}
	if used.Group == "" {
		return c.queueStep(tx, request.Joiner, map[string]string{headerStep: stepContactAdded})
	}
	state, found, err := tx.GetGroup(used.Group)
	if err != nil || !found || !state.HasMember(c.Fingerprint()) {
		return err
	}
	switch entry := state.FindMember(request.Joiner); {
	case entry != nil && !entry.Removed:
		// A renewed entry would outlast a removal that is still in transit.
		request.ListedIn = state.ID
	case entry != nil && request.RequestedAt.Unix() < min(entry.ChangedAt, cmp.Or(entry.Origin.StoredAt, entry.ChangedAt)):
		return nil
	default:
		err = c.addMember(tx, state, request.Joiner, request.RequestedAt)
	}
	if errors.Is(err, errGroupFull) {
		return nil
	} else if err != nil {
		return err
	}
	headers := group.BuildMemberHeaders(request.Joiner, false)
	headers[headerStep], state.GossipedAt = stepMemberAdded, 0
	row := store.Message{Group: state.ID, Text: "Added " + describeMember(state, request.Joiner) + ".", Details: store.MessageDetails{Headers: headers}}
	return c.queueMessage(tx, &row, nil, state)
}
