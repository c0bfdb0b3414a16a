package shell

import (
	"bufio"
	"fmt"
	"strings"

	"github.com/mattn/go-runewidth"
)

const (
	// pageBytes is the amount of text after which a table is printed and the next one begins.
	pageBytes = 1 << 20
	// maxPaddedWidth limits the width of a column. A longer value is printed whole and unaligned.
	maxPaddedWidth = 100
)

type tableFormatter struct {
	output     *bufio.Writer
	rows       [][]string // The header and the rows of the current page.
	byteCount  int
	hasPrinted bool
}

func escapeCell(text string) string { return escapeControlCharacters(text, "") }

func newTableFormatter(output *bufio.Writer, columns []string) rowFormatter {
	return &tableFormatter{output: output, rows: [][]string{formatValues(columns, "", escapeCell)}}
}

func (f *tableFormatter) writeRow(row []any) {
	cells := formatValues(row, "NULL", escapeCell)
	f.rows = append(f.rows, cells)
	for _, cell := range cells {
		f.byteCount += len(cell) + len(" | ")
	}
	if f.byteCount >= pageBytes {
		f.printPage()
	}
}

func (f *tableFormatter) finish() {
	if len(f.rows) > 1 || !f.hasPrinted {
		f.printPage()
	}
}

func (f *tableFormatter) printPage() {
	rules := make([]string, len(f.rows[0]))
	for column := range rules {
		width := 1
		for _, cells := range f.rows {
			width = max(width, runewidth.StringWidth(cells[column]))
		}
		rules[column] = strings.Repeat("-", min(width, maxPaddedWidth))
	}
	for index, cells := range f.rows {
		last := len(cells) - 1
		for column, cell := range cells[:last] {
			fmt.Fprint(f.output, runewidth.FillRight(cell, len(rules[column])), " | ")
		}
		fmt.Fprintln(f.output, cells[last])
		if index == 0 {
			fmt.Fprintln(f.output, strings.Join(rules, "-+-"))
		}
	}
	f.rows, f.byteCount, f.hasPrinted = f.rows[:1], 0, true
}
