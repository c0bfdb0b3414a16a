package shell

import (
	"bufio"
	"fmt"
	"regexp"
	"strings"
)

var formulaPattern = regexp.MustCompile(`^[\t\r]|^\s*[-=+@]`)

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

// quoteText quotes more than encoding/csv does: the empty string, to distinguish it from NULL, and
// text with a semicolon or tab, at which a spreadsheet could start a new cell.
func (f csvFormatter) quoteText(text string) string {
	if f.escapeText != nil {
		text = f.escapeText(text)
	}
	if text == "" || strings.ContainsAny(text, ",;\t\"\r\n") {
		return `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
	}
	return text
}

func (f csvFormatter) writeFields(fields []string) { fmt.Fprintln(f.output, strings.Join(fields, ",")) }

func (f csvFormatter) writeRow(row []any) { f.writeFields(formatValues(row, "", f.quoteText)) }

func (csvFormatter) finish() {}
