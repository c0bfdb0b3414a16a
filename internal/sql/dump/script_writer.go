package dump

import (
	"encoding/hex"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// section is the part of the script that creates and fills one table.
type section struct {
	prologue, selectSQL, rowPrefix string
}

// scriptWriter is the query.ResultWriter of schemaSQL followed by the selectSQL of each section.
type scriptWriter struct {
	output         io.Writer
	expectedSchema []schemaObject
	sections       []section // Those that have not begun.

	schema    []schemaObject
	rowPrefix string // Empty while the schema is being read.
	line      []byte
}

func (w *scriptWriter) BeginRows([]query.Column) error { return nil }

func (w *scriptWriter) WriteRow(row []query.Value) error {
	if w.rowPrefix == "" {
		getText := func(index int) string { return string(row[index].Bytes()) }
		w.schema = append(w.schema, schemaObject{getText(0), getText(1), getText(2), getText(3), getText(4), false})
		return nil
	}
	w.line = append(w.line[:0], w.rowPrefix...)
	for _, value := range row {
		w.line = append(appendLiteral(w.line, value), ',')
	}
	w.line = append(w.line[:len(w.line)-1], ");\n"...)
	_, err := w.output.Write(w.line)
	return err
}

func (w *scriptWriter) EndStatement(outcome query.Outcome) error {
	switch {
	case outcome.Error != nil:
		return outcome.Error
	case len(w.sections) == 0:
		return nil
	case w.rowPrefix == "" && !slices.Equal(w.schema, w.expectedSchema):
		return query.NewError(query.ClassConflict, "the schema changed as the dump began; repeat the request")
	}
	_, err := io.WriteString(w.output, w.sections[0].prologue)
	w.rowPrefix, w.sections = w.sections[0].rowPrefix, w.sections[1:]
	return err
}

// appendLiteral appends an expression that has the storage class and content of value.
func appendLiteral(buffer []byte, value query.Value) []byte {
	switch value.Kind() {
	case query.KindInteger:
		return strconv.AppendInt(buffer, value.Integer(), 10)
	case query.KindReal:
		if math.IsInf(value.Real(), 0) {
			return append(strconv.AppendInt(buffer, int64(math.Copysign(9, value.Real())), 10), "e999"...)
		}
		// SQLite's parser does not always round correctly, so the shortest form may read back wrong.
		return strconv.AppendFloat(buffer, value.Real(), 'e', 18, 64)
	case query.KindText:
		// NUL ends SQL text, and the sqlite3 shell drops a carriage return before a line feed.
		if text := string(value.Bytes()); utf8.ValidString(text) && !strings.ContainsAny(text, "\x00\r") {
			return append(buffer, syntax.QuoteString(text)...)
		}
		return append(appendLiteral(append(buffer, "CAST("...), query.NewBlob(value.Bytes())), " AS TEXT)"...)
	case query.KindBlob:
		return append(hex.AppendEncode(append(buffer, "X'"...), value.Bytes()), '\'')
	default:
		return append(buffer, "NULL"...)
	}
}
