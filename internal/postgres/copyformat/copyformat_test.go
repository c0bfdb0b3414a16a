package copyformat

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/sqlc-dev/oliphant"

	"quorate/internal/harness/require"
)

var optionLists = []string{"FORMAT text", "FORMAT csv", `FORMAT csv, ESCAPE '\', DELIMITER ';', NULL 'none'`, "FORMAT binary", "DELIMITER '|'"}

func parseOptionList(list string) (*Options, error) {
	tree, err := oliphant.Parse("COPY t FROM STDIN (" + list + ")")
	if err != nil {
		return nil, err
	}
	return ParseOptions(tree.Stmts[0].Stmt.GetCopyStmt())
}

func readRows(options *Options, chunk []byte, isFirst bool) (rows []string, err error) {
	reader, err := options.NewReader(chunk, isFirst)
	for err == nil {
		fields, found, err := reader.ReadRow()
		if !found || err != nil {
			return rows, err
		}
		rows = append(rows, formatFields(fields))
	}
	return nil, err
}

func formatFields(fields []Field) string {
	texts := make([]string, len(fields))
	for index, field := range fields {
		if texts[index] = fmt.Sprintf("%q", field.Data); field.IsNull {
			texts[index] = "NULL"
		}
	}
	return strings.Join(texts, " ")
}

func FuzzRowsSurviveWritingAndSplitting(f *testing.F) {
	for index, seed := range []string{"", `\.`, "a\tb\r\n", `"x",\"`, `\N`, "none", ";|\\"} {
		f.Add([]byte(seed), []byte("\n"), uint8(3*index))
	}
	f.Fuzz(func(t *testing.T, first, second []byte, cutOffset uint8) {
		for _, list := range optionLists {
			options, err := parseOptionList(list)
			require.NoError(t, err)
			_, _ = readRows(options, first, cutOffset%2 == 0) // Arbitrary input must not panic.
			options.FindBoundary(first, cutOffset%2 == 0)

			var expected []string
			encoded := options.AppendHeader(nil, nil)
			for _, fields := range [][]Field{{{Data: first}}, {{IsNull: true}, {Data: second}}, {{Data: second}, {Data: first}}} {
				encoded, expected = options.AppendRow(encoded, fields), append(expected, formatFields(fields))
			}
			encoded = options.AppendTrailer(encoded)
			var actual []string
			boundary := options.FindBoundary(encoded[:min(int(cutOffset), len(encoded))], true)
			if boundary > 0 {
				actual, err = readRows(options, encoded[:boundary], true)
				require.NoError(t, err)
			}
			rest, err := readRows(options, encoded[boundary:], boundary == 0)
			if actual = append(actual, rest...); err != nil || !slices.Equal(actual, expected) {
				t.Fatalf("%s: rows = %v, error %v, expected %v", list, actual, err, expected)
			}
		}
	})
}

func TestReaderDecodesOrRefusesInput(t *testing.T) {
	for _, test := range []struct{ list, input, expected string }{
		{"FORMAT text", `\101\x41\xz\q\7` + "\t\\N\r\n\\.\r\nignored", `"AAxzq\a" NULL`},
		{"FORMAT text", "a\\\nb", `"a\nb"`},
		{"FORMAT text", "a\nb\r\n", "literal carriage return found in data"},
		{"FORMAT text", "a\\.\n", "end-of-copy marker is not alone on its line"},
		{"FORMAT csv", "a\"b,\"\"\"c,,\"\"\n", `"ab,\"c" NULL ""`},
		{"FORMAT csv", "\"a\n", "unterminated CSV quoted field"},
		{"FORMAT binary", "PGCOPY", "COPY file signature not recognized"},
		{"FORMAT binary, NULL 'x'", "", "cannot specify NULL in BINARY mode"},
		{"QUOTE 'x'", "", "COPY QUOTE requires CSV mode"},
	} {
		var rows []string
		options, err := parseOptionList(test.list)
		if err == nil {
			rows, err = readRows(options, []byte(test.input), true)
		}
		actual := strings.Join(rows, "/")
		if err != nil {
			actual = err.Error()
		}
		if actual != test.expected {
			t.Errorf("%s, %q: result = %s, expected %s", test.list, test.input, actual, test.expected)
		}
	}
}
