package chat

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"encoding/json"
	"slices"
	"time"

	"example.org/vostok/internal/client/group"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/pgpmime"
)

// headerRecipientMask tells the user's other devices whom a message is for: one bit for each user
// that it lists. A second mask may follow, for the recipients for whom the sender has no usable key.
// The mask is encrypted, because the recipients must not learn who is blocked.
const headerRecipientMask = "vostok-recipient-mask"

// headerOmitted tells the user's other devices the addresses that the relay has rejected. It is encrypted like the mask.
const headerOmitted = "vostok-omitted"

func (c *Service) newSiblingCipher() cipher.AEAD {
	key := c.Identity.DeriveSecret("recipient mask")
	// These fail only for another key size or block size.
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

func (c *Service) sealHeader(plaintext []byte) string {
	return base64.StdEncoding.EncodeToString(c.newSiblingCipher().Seal(nil, nil, plaintext, nil))
}

// openHeader returns nil for an invalid value.
func (c *Service) openHeader(value string) []byte {
	sealed, _ := base64.StdEncoding.DecodeString(value)
	plaintext, _ := c.newSiblingCipher().Open(nil, nil, sealed, nil)
	return plaintext
}

// MarkOmitted adds to content that it is not submitted to addresses.
func (c *Service) MarkOmitted(content *pgpmime.Message, addresses []profile.Address) {
	encoded, _ := json.Marshal(addresses) // Strings always encode.
	content.Headers[headerOmitted] = c.sealHeader(encoded)
}

// readOmitted reverses MarkOmitted.
func (c *Service) readOmitted(content pgpmime.Message) (addresses []profile.Address) {
	_ = json.Unmarshal(c.openHeader(content.Headers[headerOmitted]), &addresses) // Without the header there are none.
	return addresses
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
		if hasKey, err := c.hasUsableKey(tx, user); err != nil {
			return err
		} else if !hasKey {
			unsentMask[index/8], hasUnsent = unsentMask[index/8]|1<<(index%8), true
		}
	}
	if hasUnsent {
		mask = append(mask, unsentMask...)
	}
	content.Headers[headerRecipientMask] = c.sealHeader(mask)
	return nil
}

func (c *Service) hasUsableKey(tx *store.Tx, user profile.Fingerprint) (bool, error) {
	contact, found, err := tx.GetContact(user)
	if err != nil || !found {
		return false, err
	}
	certificate, err := c.ParseCertificate(contact)
	return err == nil && c.CanEncryptTo(certificate, c.Clock.Now()), err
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

// readRecipients returns the recipients of content, a sibling's mail for row, and those of them for whom
// the sibling had no usable key. A one-to-one message that went to its contact has no mask.
func (c *Service) readRecipients(tx *store.Tx, row store.Message, content pgpmime.Message) (recipients, unsent []profile.Fingerprint, err error) {
	named := c.listNamedRecipients(row, content)
	if row.Group == "" && content.Headers[headerRecipientMask] == "" {
		row.Details.SendDeadline = time.Time{} // The device measures the relay's clock only after the fetch.
		recipients, err = c.FilterRecipients(tx, row, named, row.StoredAt)
		return recipients, nil, err
	}
	mask := c.openHeader(content.Headers[headerRecipientMask])
	return selectByMask(named, mask), selectByMask(named, mask[min(len(mask), getMaskSize(named)):]), nil
}
