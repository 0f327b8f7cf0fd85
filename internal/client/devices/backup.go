package devices

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/ProtonMail/go-crypto/openpgp"
	"github.com/ProtonMail/go-crypto/openpgp/packet"
	"github.com/ProtonMail/go-crypto/openpgp/s2k"

	"example.org/vostok/client/types"
	"example.org/vostok/internal/atomicfile"
	"example.org/vostok/internal/client/account"
	"example.org/vostok/internal/client/chat"
	"example.org/vostok/internal/client/move"
	"example.org/vostok/internal/client/profile"
	"example.org/vostok/internal/client/records"
	"example.org/vostok/internal/client/store"
)

// A backup is backupHeader and then a snapshot of the profile, encrypted with a
// passphrase: Argon2 and OCB, as in RFC 9580, sections 5.3.2 and 5.13.2. The file name in the
// encrypted data is the account.Location of the profile, and empty in the backups of earlier releases.
const backupHeader = "vostok profile backup 1\n"

var (
	// ErrNotBackup means that a file is not the output of Backup.
	ErrNotBackup = errors.New("it is not a backup of a Vostok profile")
	// ErrWrongPassphrase means that the passphrase does not open a backup.
	ErrWrongPassphrase = errors.New("the passphrase is wrong")
)

func isBackup(content io.Reader) bool {
	header := make([]byte, len(backupHeader))
	_, err := io.ReadFull(content, header)
	return err == nil && string(header) == backupHeader
}

// Backup writes an encrypted copy of the profile to path. It replaces only an empty file
// or an earlier backup. Unlike ExportDevice, it makes no relay keep mail.
func (c *Service) Backup(ctx context.Context, path, passphrase string) error {
	if passphrase == "" {
		return profile.NewArgumentError("the passphrase is empty")
	}
	if err := errors.Join(c.Store.CheckOutputPath(path), atomicfile.CheckReplaceable(path, "profile backup", isBackup)); err != nil {
		return err
	}
	location, err := profile.Read(c.Profile, func(tx *store.Tx) (account.Location, error) { return c.computeLocation(tx), nil })
	if err != nil {
		return err
	}
	config := &packet.Config{DefaultCipher: packet.CipherAES256, AEADConfig: &packet.AEADConfig{}, S2KConfig: &s2k.Config{S2KMode: s2k.Argon2S2K}}
	return atomicfile.WriteStreamOrRevert(path, 0o600, func(output io.Writer) error {
		if _, err := io.WriteString(output, backupHeader); err != nil {
			return err
		}
		plaintext, err := openpgp.SymmetricallyEncrypt(output, []byte(passphrase), &openpgp.FileHints{IsBinary: true, FileName: string(location)}, config)
		if err != nil {
			return err
		}
		return errors.Join(c.Store.WriteSnapshot(ctx, plaintext), plaintext.Close())
	})
}

// Restore creates the store in directory from the output of Backup, as a new device.
// prepare runs in the transaction that does so.
func (c *Service) Restore(ctx context.Context, directory string, backup io.Reader, options types.RestoreOptions, prepare func(*store.Tx) error) error {
	if err := store.CheckNoProfile(directory); err != nil {
		return err
	}
	if !isBackup(backup) {
		return ErrNotBackup
	}
	wasTried := false
	message, err := openpgp.ReadMessage(backup, openpgp.EntityList{}, func([]openpgp.Key, bool) ([]byte, error) {
		if wasTried {
			return nil, ErrWrongPassphrase
		}
		wasTried = true
		return []byte(options.Passphrase), nil
	}, nil)
	switch {
	case errors.Is(err, ErrWrongPassphrase):
		return err
	case err != nil:
		return fmt.Errorf("the backup is damaged: %w", err)
	case !message.IsSymmetricallyEncrypted:
		return ErrNotBackup
	}
	return c.createDevice(ctx, directory, damageReporter{message.UnverifiedBody}, func(tx *store.Tx, state *account.State, original account.Device) (string, error) {
		if !options.KeepOriginal {
			original.Unlinked, original.RelinkCount = true, original.RelinkCount+restoreRelinkIncrement
			original.Location = account.Location(message.LiteralData.FileName)
			state.PutDevice(original)
			if err := tx.SkipMessageIDs(original.LinkedAt.Time(), c.Clock.Now()); err != nil {
				return "", err
			}
			// A release that wrote no location did not record the ends of links to groups either.
			if err := records.RestoreInvitations(tx, state, original.ID, c.DeviceID, original.Location != ""); err != nil {
				return "", err
			}
		}
		return cmp.Or(options.DeviceName, original.Name), errors.Join(move.RequestStateMail(tx), chat.MarkRestored(tx, c.DeviceID), prepare(tx))
	})
}

// damageReporter tells a failure to decrypt from one to write the profile.
type damageReporter struct{ plaintext io.Reader }

func (r damageReporter) Read(buffer []byte) (int, error) {
	count, err := r.plaintext.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // A reader returns io.EOF unwrapped.
		err = fmt.Errorf("the backup is damaged: %w", err)
	}
	return count, err
}
