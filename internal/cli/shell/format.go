package shell

import (
	"bufio"
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode"

	"quorate/client"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// FormatNames lists the output formats.
const FormatNames = "table, csv, csv-raw, csv-spreadsheet or json"

// rowFormatter prints the rows of one statement. Its bufio.Writer keeps the first write error.
type rowFormatter interface {
	writeRow(row []any)
	finish()
}

type formatterConstructor func(output *bufio.Writer, columns []string) rowFormatter

var formatterConstructors = map[string]formatterConstructor{
	"table":           newTableFormatter,
	"csv":             newCSVConstructor(nil),
	"csv-spreadsheet": newCSVConstructor(escapeFormula),
	"csv-raw":         newCSVConstructor(nil),
	"json":            newJSONFormatter,
}

func validateFormat(name string) error {
	if formatterConstructors[name] == nil {
		return fmt.Errorf("unknown format %q, expected %s", name, FormatNames)
	}
	return nil
}

// resultPrinter gives each statement of a request its own formatter.
type resultPrinter struct {
	output         *bufio.Writer
	format         string
	formatter      rowFormatter // Prints the result of statementIndex; nil before the first row.
	statementIndex int
	rowCount       int
	statements     []inputItem
	// instantIndexes lists the timestamptz columns of the current result, if the format gives them an offset.
	instantIndexes []int
}

// isExchangeFormat reports whether programs and other databases read the format, so that each value must have
// a form that PostgreSQL's COPY reads correctly.
func isExchangeFormat(name string) bool { return name == "csv" || name == "csv-raw" }

func (p *resultPrinter) setTypes(typeNames []string) {
	p.instantIndexes = nil
	for index, typeName := range typeNames {
		if isExchangeFormat(p.format) && isInstantType(typeName) {
			p.instantIndexes = append(p.instantIndexes, index)
		}
	}
}

func (p *resultPrinter) printRow(statementIndex int, columns []string, row []any) error {
	if p.format == "csv" {
		if err := cmp.Or(refuseFormulas(columns, columns), refuseFormulas(columns, row)); err != nil {
			return err
		}
	}
	if p.formatter == nil || statementIndex != p.statementIndex {
		// The columns of an empty result are unknown until the response ends. Only json does not need them.
		for index := p.getNextIndex(); p.format == "json" && index < statementIndex; index++ {
			if hasResultColumns(p.statements[index].summary) {
				p.beginResult(index, nil)
			}
		}
		p.beginResult(statementIndex, columns)
	}
	if isExchangeFormat(p.format) {
		convertForExchange(row, p.instantIndexes)
	}
	p.formatter.writeRow(row)
	p.rowCount++
	_, err := p.output.Write(nil)
	return err
}

func (p *resultPrinter) beginResult(statementIndex int, columns []string) {
	p.endResult()
	p.statementIndex, p.formatter = statementIndex, formatterConstructors[p.format](p.output, columns)
}

// getNextIndex returns the index of the statement after the last one that was printed.
func (p *resultPrinter) getNextIndex() int {
	if p.formatter == nil {
		return 0
	}
	return p.statementIndex + 1
}

// printEmptyResults prints the results that have columns and follow the last row.
func (p *resultPrinter) printEmptyResults(results []client.Result) {
	for index := p.getNextIndex(); index < len(results); index++ {
		if columns := results[index].Columns; len(columns) > 0 && (p.format == "json" || len(results) == 1) {
			p.beginResult(index, columns)
		}
	}
}

func hasResultColumns(summary *syntax.Summary) bool {
	if summary.Verb == query.VerbPragma {
		return syntax.IsReportPragma(strings.ToLower(summary.Operands.Name))
	}
	return summary.Verb == query.VerbSelect || summary.Verb == query.VerbExplain || summary.HasReturning
}

func (p *resultPrinter) endResult() {
	if p.formatter != nil {
		p.formatter.finish()
	}
}

// formatValues applies escapeText, which may be nil, to the TEXT values.
func formatValues[T any](row []T, nullText string, escapeText func(string) string) []string {
	texts := make([]string, len(row))
	for index := range row {
		switch value := any(row[index]).(type) {
		case nil:
			texts[index] = nullText
		case string:
			if texts[index] = value; escapeText != nil {
				texts[index] = escapeText(value)
			}
		case []byte:
			texts[index] = fmt.Sprintf("x'%x'", value)
		case float64:
			texts[index] = formatReal(value)
		default:
			texts[index] = fmt.Sprint(value)
		}
	}
	return texts
}

// formatReal returns the shortest text that SQL and JSON both read back as the same REAL.
func formatReal(value float64) string {
	if math.IsInf(value, 0) {
		return fmt.Sprint(math.Copysign(9, value), "e999")
	}
	if magnitude := math.Abs(value); magnitude >= 1e15 || magnitude < 1e-4 && magnitude > 0 {
		return strconv.FormatFloat(value, 'e', -1, 64)
	}
	if value == math.Trunc(value) {
		return strconv.FormatFloat(value, 'f', 1, 64)
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}

// escapeControlCharacters keeps stored text from controlling the terminal.
func escapeControlCharacters(text, allowedCharacters string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsControl(character) && !strings.ContainsRune(allowedCharacters, character) {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}
