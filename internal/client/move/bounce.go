package move

import (
	"encoding/base32"
	"fmt"
	"slices"
	"strings"

	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/dsn"
	"example.org/vostok/internal/format/keyupdate"
	"example.org/vostok/internal/format/pgpmime"
)

const (
	bouncesStateName = "release_bounces"
	// maxBounces bounds what other relays can make the device store for one version.
	maxBounces = keyupdate.MaxContacts
)

// bounces has the failures that servers have reported after accepting an update of Version. It only grows.
type bounces struct {
	Version    uint32          `json:"version"`
	Recipients []dsn.Recipient `json:"recipients"`
}

// loadBounces returns those of version, in the order of their arrival.
func loadBounces(tx *store.Tx, version uint32) ([]dsn.Recipient, error) {
	stored, err := profile.LoadJSONState[bounces](tx, bouncesStateName)
	if stored.Version != version {
		return nil, err
	}
	return stored.Recipients, err
}

// deriveMessageIDPrefix lets every device recognize the bounce of an update that one of them has submitted itself.
func (c *Service) deriveMessageIDPrefix(version uint32) string {
	secret := c.Identity.DeriveSecret(fmt.Sprintf("update message ID %d", version))
	return strings.ToLower(base32.StdEncoding.EncodeToString(secret[:5]))
}

// newMessageID has the form of a random Message-ID.
func (c *Service) newMessageID(version uint32) string {
	prefix := c.deriveMessageIDPrefix(version)
	return prefix + pgpmime.NewMessageID()[len(prefix):]
}

// ApplyReport records report if it is about an update of the required version.
func (c *Service) ApplyReport(tx *store.Tx, report dsn.Report) error {
	a, err := records.LoadAccount(tx)
	if err != nil {
		return err
	}
	version := a.State.RequiredVersion()
	if report.MessageID != api.FormatUpdateReference(version) && !strings.HasPrefix(report.MessageID, c.deriveMessageIDPrefix(version)) {
		return nil
	}
	failed, err := loadBounces(tx, version)
	if err != nil {
		return err
	}
	failed = append(failed, slices.DeleteFunc(slices.Clone(report.Recipients), func(each dsn.Recipient) bool { return each.Action != dsn.Failed })...)
	tx.Notify(store.TopicContact)
	return profile.SaveJSONState(tx, bouncesStateName, bounces{version, failed[:min(len(failed), maxBounces)]})
}
