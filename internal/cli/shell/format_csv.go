package shell

import (
	"bufio"
	"fmt"
	"regexp"
	"strings"

	"quorate/api/timestamp"
	"quorate/internal/sql/types"
)

// csvSpecialCharacters are those for which a field is quoted.
const csvSpecialCharacters = ",;\t\"\r\n"

var (
	formulaPattern = regexp.MustCompile(`^[\t\r]|^\s*[-=+@]`)
	// activeFormulaPattern omits signed numbers and telephone numbers: a formula needs a letter to name a function or cell.
	activeFormulaPattern = regexp.MustCompile(`(?s)^\s*(=|[-+@].*\pL)`)
)

// refuseFormulas fails for text that can be written neither unchanged nor escaped without a possible harm.
func refuseFormulas[T any](columns []string, row []T) error {
	for index, value := range row {
		if text, isText := any(value).(string); isText && activeFormulaPattern.MatchString(text) {
			return fmt.Errorf("a spreadsheet would run %.64q in column %.64q as a formula; "+
				"use the format csv-raw to write it unchanged, or csv-spreadsheet to put an apostrophe before it", text, columns[index])
		}
	}
	return nil
}

// escapeFormula puts an apostrophe before text that a spreadsheet would evaluate.
func escapeFormula(text string) string {
	if formulaPattern.MatchString(text) {
		return "'" + text
	}
	return text
}

type csvFormatter struct {
	output     *bufio.Writer
	escapeText func(string) string
}

func newCSVConstructor(escapeText func(string) string) formatterConstructor {
	return func(output *bufio.Writer, columns []string) rowFormatter {
		formatter := csvFormatter{output, escapeText}
		formatter.writeFields(formatValues(columns, "", formatter.quoteText))
		return formatter
	}
}

// quoteText quotes more than encoding/csv does: blank text, to distinguish it from NULL, and
// text with a semicolon or tab, at which a spreadsheet could start a new cell.
func (f csvFormatter) quoteText(text string) string {
	if f.escapeText != nil {
		text = f.escapeText(text)
	}
	if isBlank(text) || strings.ContainsAny(text, csvSpecialCharacters) {
		return `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
	}
	return text
}

func (f csvFormatter) writeFields(fields []string) { fmt.Fprintln(f.output, strings.Join(fields, ",")) }

func (f csvFormatter) writeRow(row []any) { f.writeFields(formatValues(row, "", f.quoteText)) }

func (csvFormatter) finish() {}

// isInstantType omits DATETIME, which holds local times in many SQLite databases.
func isInstantType(typeName string) bool {
	return types.ParseDeclared(typeName).Kind == types.Timestamptz && !strings.HasPrefix(typeName, "datetime")
}

// convertForExchange gives each blob of row the hexadecimal form of bytea, and each time at instantIndexes the offset of UTC.
func convertForExchange(row []any, instantIndexes []int) {
	for index, value := range row {
		if blob, isBlob := value.([]byte); isBlob {
			row[index] = fmt.Sprintf(`\x%x`, blob)
		}
	}
	for _, index := range instantIndexes {
		text, _ := row[index].(string)
		if instant, isTime := timestamp.Parse(text); isTime {
			row[index] = instant.Format("2006-01-02 15:04:05.999999999-07:00")
		}
	}
}
