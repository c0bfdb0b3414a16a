package main

import (
	"log/slog"
	"slices"
	"testing"
)

func TestMisspelledVariablesAreNamed(t *testing.T) {
	environment := []string{"QUORATE_DATA_DIR=a", "QUORATE_URL=b", "QUORATE_PASSWORD=c", "QUORATE_DATADIR=d", "HOME=e", "QUORATE_PORT=f"}
	if actual := listUnknownVariables(newRootCommand(), environment); !slices.Equal(actual, []string{"QUORATE_DATADIR", "QUORATE_PORT"}) {
		t.Errorf("unknown variables = %q", actual)
	}
}

func TestMisspelledArchiveVariableIsRefusedWithoutAnArchive(t *testing.T) {
	t.Setenv("QUORATE_ARCHIVE_URI", "file:///backups")
	var flags serveFlags
	flags.config.Node.Logger = slog.New(slog.DiscardHandler)
	for _, flags.archive.url = range []string{"", "file:///backups"} {
		if err := flags.checkEnvironment(newRootCommand()); (err == nil) != (flags.archive.url != "") {
			t.Errorf("--archive-url %q: error = %v", flags.archive.url, err)
		}
	}
}
