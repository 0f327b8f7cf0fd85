package chat

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
)

const (
	admissionStateName = "group_admissions"
	// maxAdmissionCount bounds what the holders of a link can make the device store.
	maxAdmissionCount = 2 * MaxGroupMembers
)

// admission is a valid request to join a group. It waits until the rest of the mail is read,
// which may withdraw its link.
type admission struct {
	Token  string              `json:"token"`
	Joiner profile.Fingerprint `json:"joiner"`
	// RequestedAt dates the addition, so that it loses against a removal that is still in transit.
	RequestedAt time.Time `json:"requested_at"`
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

// HasAdmissions reports whether AdmitJoiners has work.
func HasAdmissions(tx *store.Tx) (bool, error) {
	queued, err := listAdmissions(tx)
	return len(queued) > 0, err
}

// AdmitJoiners answers the queued requests to join a group. The caller first applies the waiting mail.
func (c *Service) AdmitJoiners(ctx context.Context) error {
	return c.Store.Update(ctx, func(tx *store.Tx) error {
		queued, err := listAdmissions(tx)
		for _, request := range queued {
			if err == nil {
				err = c.admitMember(tx, request)
			}
		}
		return errors.Join(err, tx.DeleteState(admissionStateName))
	})
}

// admitMember ignores the request if its link is withdrawn, if the user has left the group, or
// if that is full.
func (c *Service) admitMember(tx *store.Tx, request admission) error {
	used, err := c.findInvitation(tx, request.Token)
	if used == nil {
		return err
	}
	state, found, err := tx.GetGroup(used.Group)
	if err != nil || !found || !state.HasMember(c.Fingerprint()) {
		return err
	}
	if err := c.addMember(tx, state, request.Joiner, request.RequestedAt); errors.Is(err, errGroupFull) {
		return nil
	} else if err != nil {
		return err
	}
	headers := group.BuildMemberHeaders(request.Joiner, false)
	headers[headerStep], state.GossipedAt = stepMemberAdded, 0
	row := store.Message{Group: state.ID, Text: "Added " + describeMember(state, request.Joiner) + ".", Details: store.MessageDetails{Headers: headers}}
	return c.queueMessage(tx, &row, nil, state)
}
