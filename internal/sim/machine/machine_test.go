package machine

import (
	"database/sql"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	_ "modernc.org/sqlite"

	"example.org/vostok/internal/clock"
)

func attachMachine(t *testing.T, local, reference *clock.Clock) (*Controller, *Machine) {
	t.Helper()
	controller, err := NewController(t.TempDir())
	require.NoError(t, err)
	t.Setenv(EnvironmentVariable, controller.directory)
	m, err := Attach(t.Context(), local, reference)
	require.NoError(t, err)
	return controller, m
}

func setConditions(t *testing.T, controller *Controller, m *Machine, conditions Conditions) {
	t.Helper()
	require.NoError(t, controller.Update(func(current *Conditions) { *current = conditions }))
	for *m.conditions.Load() != conditions {
		time.Sleep(time.Millisecond)
	}
}

func TestClockErrorSparesTheReferenceClock(t *testing.T) {
	const day = 24 * time.Hour
	local, reference := clock.System(), clock.System()
	controller, m := attachMachine(t, local, reference)
	setConditions(t, controller, m, Conditions{CalendarOffset: 10 * day, ClockError: -3 * day})
	for controller.CountEffects() == 0 {
		time.Sleep(time.Millisecond)
	}
	if localOffset, referenceOffset := time.Until(local.Now()).Round(day), time.Until(reference.Now()).Round(day); localOffset != 7*day || referenceOffset != 10*day {
		t.Errorf("offsets are %v and %v, expected 7 and 10 days", localOffset, referenceOffset)
	}
}

func TestPebbleFileLosesOnlyUnsyncedWrites(t *testing.T) {
	controller, m := attachMachine(t, clock.System(), nil)
	path := filepath.Join(t.TempDir(), "log")
	file, err := m.NewFS().Create(path, "")
	require.NoError(t, err)
	write := func(text string) error {
		_, err := file.Write([]byte(text))
		return err
	}
	require.NoError(t, errors.Join(write("synced"), file.SyncData(), write(" and"), write(" unsynced")))
	setConditions(t, controller, m, Conditions{IsDiskFull: true})
	if err := write(" refused"); !errors.Is(err, syscall.ENOSPC) || controller.CountEffects() != 1 {
		t.Errorf("error is %v with %d effects, expected ENOSPC and 1", err, controller.CountEffects())
	}
	require.NoError(t, file.Close())
	_, err = controller.RevertUnsyncedWrites()
	require.NoError(t, err)
	if content, err := os.ReadFile(path); err != nil || string(content) != "synced" {
		t.Errorf("content is %q, expected %q; error %v", content, "synced", err)
	}
}

func TestSQLiteLosesOnlyUnsyncedCommits(t *testing.T) {
	controller, m := attachMachine(t, clock.System(), nil)
	require.NoError(t, m.InstallSQLite())
	directory, copyDirectory := t.TempDir(), t.TempDir()
	database, err := sql.Open("sqlite", filepath.Join(directory, "test.db"))
	require.NoError(t, err)
	database.SetMaxOpenConns(1)
	_, err = database.Exec(`PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
		CREATE TABLE item (name TEXT); INSERT INTO item VALUES ('synced');
		PRAGMA wal_checkpoint(RESTART); INSERT INTO item VALUES ('synced again');
		PRAGMA synchronous = OFF; INSERT INTO item VALUES ('unsynced')`)
	require.NoError(t, err)
	setConditions(t, controller, m, Conditions{IsDiskFull: true})
	if _, err := database.Exec("INSERT INTO item VALUES ('refused')"); err == nil || !strings.Contains(err.Error(), "full") {
		t.Errorf("error is %v, expected a full disk", err)
	}
	setConditions(t, controller, m, Conditions{})

	// The copy stands for the files of a process that never closed them.
	writeCount, err := controller.RevertUnsyncedWrites()
	require.NoError(t, errors.Join(err, os.CopyFS(copyDirectory, os.DirFS(directory)), database.Close()))
	recovered, err := sql.Open("sqlite", filepath.Join(copyDirectory, "test.db"))
	require.NoError(t, err)
	var names string
	require.NoError(t, errors.Join(recovered.QueryRow("SELECT group_concat(name) FROM item").Scan(&names), recovered.Close()))
	if names != "synced,synced again" || writeCount == 0 {
		t.Errorf("rows are %q after %d reverted writes, expected the two synced ones", names, writeCount)
	}
}

func TestPowerLossKeepsADirectoryThatAnotherProcessHasSynced(t *testing.T) {
	controller, m := attachMachine(t, clock.System(), clock.System())
	var paths []string
	for range 2 {
		directory, err := filepath.EvalSymlinks(t.TempDir())
		require.NoError(t, err)
		path := filepath.Join(directory, "file")
		require.NoError(t, m.appendUndo(undoEntry{Path: path}))
		require.NoError(t, os.WriteFile(path, []byte("data"), 0o600))
		paths = append(paths, path)
	}
	require.NoError(t, controller.SyncDirectory(filepath.Dir(paths[0])))
	_, err := controller.RevertUnsyncedWrites()
	require.NoError(t, err)
	for index, expected := range []string{"data", ""} {
		if content, err := os.ReadFile(paths[index]); err != nil || string(content) != expected {
			t.Errorf("file %d has %q (error %v), expected %q", index, content, err, expected)
		}
	}
}
