package chat

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"slices"
	"time"

	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
)

// headerRecipientMask tells the user's other devices whom a message is for: one bit for each user
// that it lists. A second mask may follow, for the recipients whose key the sender lacks.
// The mask is encrypted, because the recipients must not learn who is blocked.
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
	mask, unsentMask, hasUnsent := make([]byte, getMaskSize(named)), make([]byte, getMaskSize(named)), false
	for index, user := range named {
		if _, found := slices.BinarySearch(recipients, user); !found {
			continue
		}
		mask[index/8] |= 1 << (index % 8)
		if content.Headers[group.HeaderLacksKeys] == "" {
			continue
		}
		if hasKey, err := tx.HasContact(user); err != nil {
			return err
		} else if !hasKey {
			unsentMask[index/8], hasUnsent = unsentMask[index/8]|1<<(index%8), true
		}
	}
	if hasUnsent {
		mask = append(mask, unsentMask...)
	}
	aead, err := c.newMaskCipher()
	if err == nil {
		content.Headers[headerRecipientMask] = base64.StdEncoding.EncodeToString(aead.Seal(nil, nil, mask, nil))
	}
	return err
}

func getMaskSize(named []profile.Fingerprint) int { return (len(named) + 7) / 8 }

func selectByMask(named []profile.Fingerprint, mask []byte) (selected []profile.Fingerprint) {
	for index, user := range named {
		if index/8 < len(mask) && mask[index/8]&(1<<(index%8)) != 0 {
			selected = append(selected, user)
		}
	}
	return selected
}

// readRecipients returns the recipients of content, a sibling's mail for row, and those of them whose
// key the sibling lacked. A one-to-one message that went to its contact has no mask.
func (c *Service) readRecipients(tx *store.Tx, row store.Message, content pgpmime.Message) (recipients, unsent []profile.Fingerprint, err error) {
	named := c.listNamedRecipients(row, content)
	if row.Group == "" && content.Headers[headerRecipientMask] == "" {
		row.Details.SendDeadline = time.Time{} // The device measures the relay's clock only after the fetch.
		recipients, err = c.FilterRecipients(tx, row, named, row.StoredAt)
		return recipients, nil, err
	}
	aead, err := c.newMaskCipher()
	if err != nil {
		return nil, nil, err
	}
	// An invalid mask selects nobody.
	sealed, _ := base64.StdEncoding.DecodeString(content.Headers[headerRecipientMask])
	mask, _ := aead.Open(nil, nil, sealed, nil)
	return selectByMask(named, mask), selectByMask(named, mask[min(len(mask), getMaskSize(named)):]), nil
}
