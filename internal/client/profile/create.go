package profile

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"

	"example.org/vostok/internal/address"
	"example.org/vostok/internal/api"
	"example.org/vostok/internal/client/store"
	"example.org/vostok/internal/format/cert"
	"example.org/vostok/internal/format/drainorder"
)

// NormalizeName returns name as one line of bounded length.
func NormalizeName(name string) string {
	words := strings.FieldsFunc(name, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) })
	characters := []rune(strings.Join(words, " "))
	return string(characters[:min(len(characters), maxNameLength)])
}

// maxNameLength is in characters.
const maxNameLength = 100

// DeviceID identifies one of the user's devices.
type DeviceID = api.ID

const (
	profileStateName   = "profile"
	profileStateFormat = 1

	// localPartLength is the length that stock chatmail relays accept by default.
	localPartLength = 9

	// APITimeout limits a small request to a relay, in real time.
	APITimeout = 30 * time.Second
)

var (
	// ErrNoProfile means that Open found no profile in the directory.
	ErrNoProfile = store.ErrNoProfile
	// ErrProfileExists means that Create found a profile in the directory.
	ErrProfileExists = store.ErrProfileExists
)

// profileState identifies the user and the device.
type profileState struct {
	Identity []byte `json:"identity"`
	DeviceID api.ID `json:"device_id"`
	Name     string `json:"name,omitempty"`
}

// CreateStore stores c.identity and c.deviceID in a new profile, together
// with what fill writes, and sets c.store.
func (c *Profile) CreateStore(ctx context.Context, directory string, fill func(*store.Tx) error) (err error) {
	c.Name = NormalizeName(c.Options.Name)
	c.Store, err = store.Create(ctx, directory, func(tx *store.Tx) error {
		if err := errors.Join(c.Save(tx), c.keyPins.saveUnstored(tx)); err != nil {
			return err
		}
		return fill(tx)
	})
	return err
}

// Save stores the identity, the device ID and the name.
func (c *Profile) Save(tx *store.Tx) error {
	encoded, err := json.Marshal(profileState{Identity: c.Identity.Marshal(), DeviceID: c.DeviceID, Name: c.Name})
	if err != nil {
		return err
	}
	return tx.PutState(profileStateName, store.State{Format: profileStateFormat, Value: encoded})
}

// Load reads what Save stored.
func (c *Profile) Load(tx *store.Tx) error {
	encoded, err := tx.RequireState(profileStateName, profileStateFormat)
	if err != nil {
		return err
	}
	var state profileState
	if err := json.Unmarshal(encoded, &state); err != nil {
		return fmt.Errorf("profile is damaged: %w", err)
	}
	c.DeviceID, c.Name = state.DeviceID, state.Name
	if c.Identity, err = cert.ParseIdentity(state.Identity); err != nil {
		return fmt.Errorf("profile is damaged: %w", err)
	}
	return nil
}

// GenerateCredentials returns a random address on domain, with 45 bits of
// entropy, and a password with 130.
func GenerateCredentials(domain string) api.Credentials {
	return FormatCredentials(domain, rand.Text(), drainorder.DrawPassword(func(int) string { return rand.Text() }))
}

// FormatCredentials returns the login whose local part is the start of the base32 text name.
func FormatCredentials(domain, name, password string) api.Credentials {
	return api.Credentials{Address: address.Address(strings.ToLower(name[:localPartLength]) + "@" + domain), Password: password}
}

// GenerateDeviceID returns a random ID.
func GenerateDeviceID() api.ID { return api.ID(strings.ToLower(rand.Text())) }

// GetCredentials returns the login of mailbox.
func GetCredentials(mailbox store.Mailbox) api.Credentials {
	return api.Credentials{Address: mailbox.Address, Password: mailbox.Password}
}

// LoadJSONState returns the zero value if the profile has no state of that name.
func LoadJSONState[Value any](tx *store.Tx, name string) (value Value, err error) {
	return loadState(tx, name, decodeJSON[Value])
}

// LoadSharedJSONState is LoadJSONState for frequent reads. The caller must not modify the result.
func LoadSharedJSONState[Value any](tx *store.Tx, name string) (value Value, err error) {
	return loadState(tx, name, func(encoded []byte) (Value, error) { return store.DecodeShared(tx, name, encoded, decodeJSON[Value]) })
}

func decodeJSON[Value any](encoded []byte) (value Value, err error) {
	err = json.Unmarshal(encoded, &value)
	return value, err
}

func loadState[Value any](tx *store.Tx, name string, decode func([]byte) (Value, error)) (value Value, err error) {
	state, found, err := tx.GetState(name)
	if err != nil || !found {
		return value, err
	}
	if state.Format != 1 {
		return value, fmt.Errorf("state %s has format %d, expected 1", name, state.Format)
	}
	return decode(state.Value)
}

// SaveJSONState stores a value as a named state.
func SaveJSONState(tx *store.Tx, name string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return tx.PutState(name, store.State{Format: 1, Value: encoded})
}
