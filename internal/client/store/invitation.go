package store

import (
	"time"

	"example.org/vostok/internal/address"
)

// maxHandshakes bounds the mails that holders of an invite link can make the device owe.
const maxHandshakes = 1000

// Invitation is an invite link that the user has made.
type Invitation struct {
	// Group is empty for the link to a one-to-one chat.
	Group string
	Token string
	// Scope is the state in which the link is valid. It starts with the ID of the device that answers.
	Scope string
}

// ListInvitations returns all invitations.
func (tx *Tx) ListInvitations() ([]Invitation, error) {
	return listRows(tx, func(row rowScanner) (invitation Invitation, err error) {
		err = row.Scan(&invitation.Group, &invitation.Token, &invitation.Scope)
		return invitation, err
	}, "SELECT group_id, token, scope FROM invitations")
}

// PutInvitation inserts or replaces the invitation of a group.
func (tx *Tx) PutInvitation(invitation Invitation) error {
	_, err := tx.execute("INSERT OR REPLACE INTO invitations (group_id, token, scope) VALUES (?, ?, ?)", invitation.Group, invitation.Token, invitation.Scope)
	return err
}

// DeleteInvitation removes the invitation of a group, if there is one.
func (tx *Tx) DeleteInvitation(groupID string) error {
	_, err := tx.execute("DELETE FROM invitations WHERE group_id = ?", groupID)
	return err
}

// Handshake is a mail of an invitation that goes to somebody whose key is unknown.
type Handshake struct {
	Token      string
	Recipients []address.Address
	// Link is the invite link in a request for the inviter's key, and empty in an answer.
	Link         string
	AttemptCount int
	DueAt        time.Time
}

// ListHandshakes returns all handshakes, in the order of DueAt.
func (tx *Tx) ListHandshakes() ([]Handshake, error) {
	return listRows(tx, func(row rowScanner) (handshake Handshake, err error) {
		var recipients string
		var dueAt int64
		err = row.Scan(&handshake.Token, &recipients, &handshake.Link, &handshake.AttemptCount, &dueAt)
		handshake.Recipients, handshake.DueAt = decodeAddresses(recipients), decodeTime(dueAt)
		return handshake, err
	}, "SELECT token, recipients, link, attempt_count, due_at FROM handshakes ORDER BY due_at")
}

// PutHandshake inserts or replaces the handshake with the Token and the Recipients. It drops
// an answer beyond maxHandshakes.
func (tx *Tx) PutHandshake(handshake Handshake) error {
	tx.Notify(TopicChat)
	_, err := tx.execute(`INSERT OR REPLACE INTO handshakes (token, recipients, link, attempt_count, due_at)
		SELECT ?1, ?2, ?3, ?4, ?5 WHERE ?3 != '' OR (SELECT count(*) FROM handshakes) < ?6`,
		handshake.Token, encodeAddresses(handshake.Recipients), handshake.Link, handshake.AttemptCount, encodeTime(handshake.DueAt), maxHandshakes)
	return err
}

// PostponeHandshake stores the AttemptCount and DueAt of a handshake that still exists.
func (tx *Tx) PostponeHandshake(handshake Handshake) error {
	_, err := tx.execute("UPDATE handshakes SET attempt_count = ?, due_at = ? WHERE token = ? AND recipients = ?",
		handshake.AttemptCount, encodeTime(handshake.DueAt), handshake.Token, encodeAddresses(handshake.Recipients))
	return err
}

// DeleteHandshake removes a handshake, if it exists.
func (tx *Tx) DeleteHandshake(handshake Handshake) error {
	_, err := tx.execute("DELETE FROM handshakes WHERE token = ? AND recipients = ?", handshake.Token, encodeAddresses(handshake.Recipients))
	return err
}
