package docs_test

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

var updatesIndex = flag.Bool("update", false, "write journal/README.md")

const indexIntroduction = "# Journal\n\n" +
	"The entries are model-written. Each starts with a title and a line `Status: ...`, from which " +
	"`go test ./test/docs -update` writes this index.\n"

var (
	entryStartPattern = regexp.MustCompile(`^# (.*)\n\nStatus: (.*)\n`)
	symptomPattern    = regexp.MustCompile(`Symptom:(?:\*\*)? (.*?)(?:\. |\.?\n)`)
	inlineLinkPattern = regexp.MustCompile(`\[([^\]]*)\]\([^)]*\)`)
)

// formatIndexRow describes a bug whose title is only its name by the first sentence of its symptom.
func formatIndexRow(t *testing.T, name string) string {
	entry, identifier := readFile(t, name), strings.TrimSuffix(path.Base(name), ".md")
	start := entryStartPattern.FindStringSubmatch(entry)
	if start == nil {
		t.Errorf("%s does not start with a title, a blank line and a status", name)
		return ""
	}
	subject := strings.TrimPrefix(strings.TrimPrefix(start[1], identifier), ": ")
	if symptom := symptomPattern.FindStringSubmatch(entry); subject == "" && symptom != nil {
		subject = symptom[1]
	}
	formatCell := func(text string) string {
		return strings.ReplaceAll(inlineLinkPattern.ReplaceAllString(text, "$1"), "|", `\|`)
	}
	return fmt.Sprintf("| [%s](%s) | %s | %s |\n", identifier, strings.TrimPrefix(name, "journal/"), formatCell(subject), formatCell(start[2]))
}

func TestJournalIndexListsEveryEntry(t *testing.T) {
	expected := indexIntroduction
	for _, heading := range []string{"Decisions", "Bugs"} {
		expected += "\n## " + heading + "\n\n| Entry | Subject | Status |\n|---|---|---|\n"
		names, err := fs.Glob(repository, "journal/"+strings.ToLower(heading)+"/*.md")
		require.NoError(t, err)
		for _, name := range names {
			expected += formatIndexRow(t, name)
		}
	}
	if *updatesIndex {
		require.NoError(t, os.WriteFile("../../journal/README.md", []byte(expected), 0o644))
	}
	if readFile(t, "journal/README.md") != expected {
		t.Error("journal/README.md is outdated; run go test ./test/docs -update")
	}
}
