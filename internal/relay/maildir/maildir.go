// Package maildir reads the mailboxes of a stock chatmail relay.
//
// Such a relay has one directory per address. It holds the password hash, whose
// modification time is the last login, the push tokens, and a Maildir with Dovecot's
// list of UIDs. Start at [Read]. Dovecot may be running meanwhile.
package maildir

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// maxSmallFileBytes limits the password and the metadata.
const maxSmallFileBytes = 1 << 20

// omittedFolders, with their subfolders, hold what the user has discarded or never sent.
// In the INBOX, apps would show that as new mail.
var omittedFolders = []string{"deleted items", "deleted messages", "drafts", "junk", "junk e-mail", "junk email", "spam", "trash"}

// isOmittedFolder ignores the prefix of a folder that a client has created inside the INBOX.
func isOmittedFolder(name string) bool {
	rootName, _, _ := strings.Cut(strings.TrimPrefix(strings.ToLower(name), "inbox."), ".")
	return slices.Contains(omittedFolders, rootName)
}

// Login is the account of one directory.
type Login struct {
	PasswordHash string
	LastLogin    time.Time
}

// ReadLogin returns an error that matches fs.ErrNotExist if directory has no password.
func ReadLogin(directory string) (Login, error) {
	content, modifiedAt, err := readSmallFile(filepath.Join(directory, "password"))
	return Login{string(content), modifiedAt}, err
}

// openRegular follows no link, so that a mailbox cannot name a file outside it.
func openRegular(path string) (*os.File, fs.FileInfo, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return nil, nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, nil, fmt.Errorf("%s is not a regular file", path)
	}
	file, err := os.Open(path)
	return file, info, err
}

func readSmallFile(path string) (content []byte, modifiedAt time.Time, err error) {
	file, info, err := openRegular(path)
	if err != nil {
		return nil, modifiedAt, err
	}
	defer file.Close() //nolint:errcheck // Nothing was written.
	content, err = io.ReadAll(io.LimitReader(file, maxSmallFileBytes))
	return content, info.ModTime(), err
}

// ReadPushTokens returns each token with the time at which it was last set.
func ReadPushTokens(directory string) (map[string]time.Time, error) {
	content, modifiedAt, err := readSmallFile(filepath.Join(directory, "metadata.json"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var metadata struct {
		Tokens json.RawMessage `json:"devicetoken"`
	}
	if err == nil {
		err = json.Unmarshal(content, &metadata)
	}
	tokens := map[string]time.Time{}
	var timestamps map[string]float64
	var undated []string // as older relays store them
	if err == nil && len(metadata.Tokens) > 0 && json.Unmarshal(metadata.Tokens, &timestamps) != nil {
		err = json.Unmarshal(metadata.Tokens, &undated)
	}
	if err != nil {
		return nil, fmt.Errorf("metadata.json: %w", err)
	}
	for token, seconds := range timestamps {
		tokens[token] = time.Unix(int64(seconds), 0)
	}
	for _, token := range undated {
		tokens[token] = modifiedAt
	}
	return tokens, nil
}

// Mailbox is the INBOX of one directory.
type Mailbox struct {
	// UIDValidity is zero if Dovecot has never opened the mailbox.
	UIDValidity, NextUID uint32
	// Messages has those with a UID in ascending order, then the others of the INBOX
	// by age, and then those of each folder.
	Messages []Message
	// OtherFolders names the folders whose mail is not in Messages: omittedFolders, links and unreadable ones.
	OtherFolders []string
}

// Message is one file.
type Message struct {
	// UID is zero for a file that Dovecot has not listed yet, or outside the INBOX.
	UID uint32
	// Flags has a letter for each flag: D, F, R, S and T.
	Flags string
	// Name is unique in the mailbox, and stays when the flags or the UIDs change.
	Name string
	path string
}

// Read lists the mail in directory. It may miss a file that is renamed meanwhile.
func Read(directory string) (mailbox Mailbox, err error) {
	uids, err := mailbox.readUIDList(filepath.Join(directory, "dovecot-uidlist"))
	if err != nil {
		return mailbox, err
	}
	if err := mailbox.addFiles(directory, "", uids); err != nil {
		return mailbox, err
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		name, isFolder := strings.CutPrefix(entry.Name(), ".")
		if !isFolder || entry.Type().IsRegular() {
			continue
		}
		var listed Mailbox
		listErr := listed.addFiles(filepath.Join(directory, entry.Name()), entry.Name()+"/", nil)
		if listErr != nil || !entry.IsDir() || len(listed.Messages) > 0 && isOmittedFolder(name) {
			mailbox.OtherFolders = append(mailbox.OtherFolders, name)
		} else {
			mailbox.Messages = append(mailbox.Messages, listed.Messages...)
		}
	}
	return mailbox, err
}

// addFiles lists new before cur, the order in which a file moves.
func (m *Mailbox) addFiles(directory, namePrefix string, uids map[string]uint32) error {
	files := map[string]Message{}
	for _, part := range []string{"new", "cur"} {
		entries, err := os.ReadDir(filepath.Join(directory, part))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, entry := range entries {
			if baseName, flags, _ := strings.Cut(entry.Name(), ":2,"); !strings.HasPrefix(baseName, ".") {
				files[baseName] = Message{UID: uids[baseName], Flags: flags, Name: namePrefix + baseName, path: filepath.Join(directory, part, entry.Name())}
			}
		}
	}
	m.Messages = append(m.Messages, slices.SortedFunc(maps.Values(files), compareMessages)...)
	return nil
}

// compareMessages orders the files of one folder as Dovecot numbers them.
func compareMessages(first, second Message) int {
	if first.UID != second.UID {
		return cmp.Compare(first.UID-1, second.UID-1) // Subtracting 1 puts UID 0 last.
	}
	return cmp.Or(first.parseDeliveryTime().Compare(second.parseDeliveryTime()), cmp.Compare(first.Name, second.Name))
}

// parseDeliveryTime reads a name of the form "<seconds>.M<microseconds>P<pid>", whose
// numbers have no leading zeros. A missing number counts as zero.
func (m Message) parseDeliveryTime() time.Time {
	secondsText, rest, _ := strings.Cut(filepath.Base(m.path), ".")
	microsecondsText, _, _ := strings.Cut(strings.TrimPrefix(rest, "M"), "P")
	seconds, _ := strconv.ParseInt(secondsText, 10, 40)
	microseconds, _ := strconv.ParseInt(microsecondsText, 10, 32)
	return time.Unix(seconds, microseconds*int64(time.Microsecond))
}

func (m *Mailbox) readUIDList(path string) (map[string]uint32, error) {
	file, _, err := openRegular(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close() //nolint:errcheck // Nothing was written.
	uids, err := m.parseUIDList(file)
	if err != nil {
		return nil, fmt.Errorf("dovecot-uidlist: %w", err)
	}
	return uids, nil
}

// parseUIDList returns the UID of each file name. The header is "3 V<validity> N<next>"
// or "1 <validity> <next>". Dovecot appends lines "<uid> [fields] :<name>" without
// updating the header, and keeps those of deleted files for a while.
func (m *Mailbox) parseUIDList(input io.Reader) (map[string]uint32, error) {
	lines, uids := bufio.NewReader(input), map[string]uint32{}
	var lastUID uint64
	for number := 1; ; number++ {
		line, err := lines.ReadSlice('\n')
		if errors.Is(err, io.EOF) { // An unfinished line is still being written.
			return uids, nil
		} else if err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		fields := strings.Fields(string(line))
		if number == 1 {
			if err := m.parseHeader(fields); err != nil {
				return nil, err
			}
			continue
		}
		if len(fields) < 2 {
			return nil, fmt.Errorf("line %d has %d fields, expected a UID and a name", number, len(fields))
		}
		uid, err := strconv.ParseUint(fields[0], 10, 32)
		if err != nil || uid <= lastUID || uid == math.MaxUint32 {
			return nil, fmt.Errorf("line %d starts with %.20q, expected a UID above %d", number, fields[0], lastUID)
		}
		baseName, _, _ := strings.Cut(strings.TrimPrefix(fields[len(fields)-1], ":"), ":")
		uids[baseName], lastUID, m.NextUID = uint32(uid), uid, max(m.NextUID, uint32(uid)+1)
	}
}

func (m *Mailbox) parseHeader(fields []string) error {
	if len(fields) == 3 && fields[0] == "1" {
		fields = []string{"3", "V" + fields[1], "N" + fields[2]}
	}
	if len(fields) == 0 || fields[0] != "3" {
		return errors.New("the header is not of version 1 or 3")
	}
	for _, field := range fields[1:] {
		if number, err := strconv.ParseUint(field[1:], 10, 32); err == nil && field[0] == 'V' {
			m.UIDValidity = uint32(number)
		} else if err == nil && field[0] == 'N' {
			m.NextUID = uint32(number)
		}
	}
	if m.UIDValidity == 0 {
		return errors.New("the header has no UIDVALIDITY")
	}
	return nil
}
