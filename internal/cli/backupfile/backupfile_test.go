package backupfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"quorate/internal/harness/require"
)

const sampleContent = "SQLite format 3\x00 and the pages"

func requireSuccess(t *testing.T, failures ...error) {
	t.Helper()
	require.NoError(t, errors.Join(failures...))
}

func writeSample(destination io.Writer) error {
	_, firstErr := io.WriteString(destination, sampleContent[:5])
	_, secondErr := io.WriteString(destination, sampleContent[5:])
	return errors.Join(firstErr, secondErr)
}

func readAllFiles(t *testing.T, directory string) (contents []string) {
	t.Helper()
	entries, err := os.ReadDir(directory)
	requireSuccess(t, err)
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		requireSuccess(t, err)
		contents = append(contents, string(content))
	}
	return contents
}

func TestFailedBackupNeverLooksWholeAndKeepsThePreviousOne(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "backup.db")
	requireSuccess(t, os.WriteFile(path, nil, 0o600), Write(path, false, writeSample))
	err := Write(path, true, func(destination io.Writer) error {
		requireSuccess(t, writeSample(destination))
		if contents := readAllFiles(t, directory); len(contents) != 2 || strings.Contains(contents[0], "SQLite") {
			t.Errorf("files during the download hold %q, expected a partial one without a signature", contents)
		}
		return io.ErrUnexpectedEOF
	})
	if contents := readAllFiles(t, directory); !errors.Is(err, io.ErrUnexpectedEOF) || len(contents) != 1 || contents[0] != sampleContent {
		t.Errorf("error %v and files %q, expected the download's error and the previous backup", err, contents)
	}
}

func TestBackupRefusesUnsafeDestinations(t *testing.T) {
	t.Chdir(t.TempDir())
	requireSuccess(t, os.WriteFile("existing", []byte{1}, 0o600),
		os.WriteFile("stale-wal", []byte{1}, 0o600), os.Symlink("existing", "link"))
	for path, overwrite := range map[string]bool{"existing": false, "stale": true, "link": true} {
		if Write(path, overwrite, writeSample) == nil {
			t.Errorf("destination %q was accepted with overwrite = %t", path, overwrite)
		}
	}
}

func TestRestoreIncludesTheWriteAheadLogOfAnOpenDatabase(t *testing.T) {
	t.Chdir(t.TempDir())
	source, err := sqlite3.Open("source #1?.db")
	requireSuccess(t, err)
	defer source.Close()
	requireSuccess(t, source.Exec("PRAGMA journal_mode = WAL; CREATE TABLE only_in_wal(id)"), os.Symlink("source #1?.db", "link"))
	requireSuccess(t, Read(t.Context(), "link", func(reader io.Reader, _ int64) error {
		content, err := io.ReadAll(reader)
		return errors.Join(err, os.WriteFile("uploaded.db", content, 0o600))
	}))
	uploaded, err := sqlite3.Open("uploaded.db")
	requireSuccess(t, err)
	requireSuccess(t, uploaded.Exec("SELECT * FROM only_in_wal"), uploaded.Close())
}

func TestRestoreRefusesAFileThatChanges(t *testing.T) {
	path := filepath.Join(t.TempDir(), "source.db")
	requireSuccess(t, Write(path, false, writeSample))
	err := Read(t.Context(), path, func(reader io.Reader, _ int64) error {
		requireSuccess(t, os.Truncate(path, 20))
		_, err := io.ReadAll(reader)
		return err
	})
	if err == nil || !strings.Contains(err.Error(), "changed while it was read") {
		t.Errorf("error %v, expected a refusal of the changed file", err)
	}
}

func TestReadRefusesADirectory(t *testing.T) {
	if err := Read(t.Context(), t.TempDir(), nil); err == nil || !strings.Contains(err.Error(), "is a directory") {
		t.Errorf("error %v, expected a refusal of the directory", err)
	}
}
