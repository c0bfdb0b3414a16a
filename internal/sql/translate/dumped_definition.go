package translate

import (
	"fmt"
	"hash/crc32"
	"regexp"
	"strings"

	"quorate/internal/sql/syntax"
)

// A second translation can change or refuse a translated view or trigger. A dump therefore writes a checksum
// before its name, where SQLite stores no comment. Dumps contain it, so neither its text nor its algorithm can change.
const checksumFormat = "/* quorate_checksum %08x */ "

var viewOrTriggerPrefix = regexp.MustCompile(`^CREATE (VIEW|TRIGGER) `)

// formatChecksum ignores the amount of white space in body, because psql drops empty lines.
func formatChecksum(body string) string {
	return fmt.Sprintf(checksumFormat, crc32.ChecksumIEEE([]byte(strings.Join(strings.Fields(body), " "))))
}

// AddChecksum returns definition, a stored statement, with a checksum if it is a translation that records its dependencies.
// With isDependency, an untranslated view gets one too, because a translation would outdate its copies.
func AddChecksum(definition string, isDependency bool) string {
	prefix, isCopied := viewOrTriggerPrefix.FindString(definition), isDependency && !strings.Contains(definition, viewTypesPrefix)
	if prefix == "" || !isCopied && !strings.Contains(definition, columnDependencyPrefix) && !strings.Contains(definition, viewDependencyPrefix) {
		return definition
	}
	return prefix + formatChecksum(definition[len(prefix):]) + definition[len(prefix):]
}

// CollectViewDependencies adds the lower-case names of the views that definition records to names.
func CollectViewDependencies(names map[string]bool, definition string) {
	for name := range listViewDependencies(definition) {
		names[strings.ToLower(name)] = true
	}
}

// isValidTranslation reports whether statement, which creates name, is an unedited result of AddChecksum, and
// whether the columns and views that it uses are as recorded.
func (t *translator) isValidTranslation(statement syntax.Statement, name syntax.Token) bool {
	if !strings.HasSuffix(t.text[:name.Offset], "*/ ") || !strings.HasSuffix(t.text[:name.Offset], formatChecksum(t.text[name.Offset:statement.GetSpan().End])) {
		return false
	}
	checker := translator{translation: &translation{catalog: t.catalog}, text: t.text}
	defer checker.expansion.Resize(0)
	return catchError(func() { checker.checkDependencies(name) }) == nil && checker.catalogError == nil
}
