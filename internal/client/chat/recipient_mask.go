package chat

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"slices"

	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
)

// headerRecipientMask tells the user's other devices whom a message is for: one bit for each user
// that it lists. The mask is encrypted, because the recipients must not learn who is blocked.
const headerRecipientMask = "vostok-recipient-mask"

func (c *Service) newMaskCipher() (cipher.AEAD, error) {
	key := c.Identity.DeriveSecret("recipient mask")
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// listNamedRecipients returns the users to whom content, the mail of row, could go.
func (c *Service) listNamedRecipients(row store.Message, content pgpmime.Message) []profile.Fingerprint {
	if view := group.Decode(content, c.Fingerprint()); view != nil {
		return c.listRecipients(row, &view.Group)
	}
	return c.listRecipients(row, nil)
}

// addRecipientMask completes content, the mail of row.
func (c *Service) addRecipientMask(tx *store.Tx, content *pgpmime.Message, row store.Message) error {
	recipients, err := tx.ListRecipients(row.ID)
	if err == nil {
		recipients, err = c.FilterRecipients(tx, row, recipients, c.Clock.Now())
	}
	if err != nil || row.Group == "" && len(recipients) > 0 {
		return err
	}
	named := c.listNamedRecipients(row, *content)
	mask := make([]byte, (len(named)+7)/8)
	for index, user := range named {
		if _, found := slices.BinarySearch(recipients, user); found {
			mask[index/8] |= 1 << (index % 8)
		}
	}
	aead, err := c.newMaskCipher()
	if err == nil {
		content.Headers[headerRecipientMask] = base64.StdEncoding.EncodeToString(aead.Seal(nil, nil, mask, nil))
	}
	return err
}

// readRecipients returns whom a sibling has sent content, the mail of row. An earlier release
// sends no mask, so the blocks that this device knows stand in for it.
func (c *Service) readRecipients(tx *store.Tx, row store.Message, content pgpmime.Message) (recipients []profile.Fingerprint, err error) {
	named := c.listNamedRecipients(row, content)
	if content.Headers[headerRecipientMask] == "" {
		return c.FilterRecipients(tx, row, named, row.StoredAt)
	}
	aead, err := c.newMaskCipher()
	if err != nil {
		return nil, err
	}
	// An invalid mask selects nobody.
	sealed, _ := base64.StdEncoding.DecodeString(content.Headers[headerRecipientMask])
	mask, _ := aead.Open(nil, nil, sealed, nil)
	for index, user := range named {
		if index/8 < len(mask) && mask[index/8]&(1<<(index%8)) != 0 {
			recipients = append(recipients, user)
		}
	}
	return recipients, nil
}
