package bulkload

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/staged"
)

// copyTextFormat is the Format of an Import into a PostgreSQL database. It passes the rows on in the text format of COPY.
type copyTextFormat struct {
	source *Import
	next   Format
}

func (f copyTextFormat) AppendRecords(rows *staged.RowBuffer, chunk Chunk) (_ bool, err error) {
	if chunk.Data, err = f.source.encodeRows(chunk, appendCopyRow); err != nil {
		return false, err
	}
	return f.next.AppendRecords(rows, chunk)
}

func (f copyTextFormat) EncodeChunk(chunk Chunk) (_ []byte, err error) {
	if chunk.Data, err = f.source.encodeRows(chunk, appendCopyRow); err != nil {
		return nil, err
	}
	return f.next.EncodeChunk(chunk)
}

var copyEscapes = [256]byte{'\\': '\\', '\t': 't', '\n': 'n', '\r': 'r'}

func appendCopyRow(buffer []byte, row []query.Value) []byte {
	for _, value := range row {
		switch value.Kind() {
		case query.KindNull:
			buffer = append(buffer, `\N`...)
		case query.KindInteger:
			buffer = strconv.AppendInt(buffer, value.Integer(), 10)
		case query.KindReal:
			buffer = strconv.AppendFloat(buffer, value.Real(), 'g', -1, 64)
		case query.KindBlob:
			buffer = hex.AppendEncode(append(buffer, `\\x`...), value.Bytes())
		default:
			text, start := value.Bytes(), 0
			for offset, character := range text {
				if escape := copyEscapes[character]; escape != 0 {
					buffer, start = append(append(buffer, text[start:offset]...), '\\', escape), offset+1
				}
			}
			buffer = append(buffer, text[start:]...)
		}
		buffer = append(buffer, '\t')
	}
	buffer[len(buffer)-1] = '\n'
	return buffer
}

// recordFormat is the Format of an Import in SQLite's dialect.
type recordFormat struct {
	source *Import
	// fields has an element for each value of a row.
	fields []recordField
	// rowidColumn is -1 unless the rows have the rowid.
	columnCount, rowidColumn int
}

type recordField struct {
	column int
	// affinity is the kind to which SQLite converts a value if it can. KindInteger stands for NUMERIC too.
	affinity            query.Kind
	isNotNull, isStrict bool
}

// findAffinity applies the rules in section 3.1 of "Datatypes In SQLite". The result for ANY in a STRICT table is KindNull.
func findAffinity(declaredType string, isStrict bool) query.Kind {
	name := strings.ToUpper(declaredType)
	containsAny := func(parts ...string) bool {
		return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(name, part) })
	}
	switch {
	case isStrict && name == "ANY":
		return query.KindNull
	case containsAny("INT"):
		return query.KindInteger
	case containsAny("CHAR", "CLOB", "TEXT"):
		return query.KindText
	case name == "" || containsAny("BLOB"):
		return query.KindBlob
	case containsAny("REAL", "FLOA", "DOUB"): //nolint:misspell // These are prefixes.
		return query.KindReal
	}
	return query.KindInteger
}

func (i *Import) configureRecords(config *Config, encodedPlan []byte) error {
	plan, err := staged.Decode[staged.Plan](encodedPlan)
	if err != nil {
		return err
	}
	format, takesRecords := &recordFormat{source: i, fields: make([]recordField, len(i.Columns)), columnCount: len(plan.Columns), rowidColumn: -1}, plan.Target.TakesRecords
	foundCount := 0
	for index, column := range plan.Columns {
		position := slices.IndexFunc(i.Columns, func(name string) bool { return sqlite.IsSameName(name, column.Name) })
		if position < 0 {
			takesRecords = takesRecords && (index == plan.Target.RowidColumn || !column.HasDefault && !column.IsNotNull)
			continue
		}
		if foundCount++; index == plan.Target.RowidColumn {
			format.rowidColumn = index
		}
		affinity := findAffinity(column.DeclaredType, plan.IsStrict)
		format.fields[position] = recordField{column: index, affinity: affinity, isNotNull: column.IsNotNull, isStrict: plan.IsStrict && affinity != query.KindNull}
	}
	if !takesRecords || foundCount < len(i.Columns) { // A name is repeated, or is that of the hidden rowid.
		plan.Target.TakesRecords, plan.Target.IsEmpty = false, false
	}
	config.Target, config.PlanHash, config.Format = plan.Target, xxh3.HashString(plan.Target.Table.SQL), format
	return nil
}

func (f *recordFormat) AppendRecords(rows *staged.RowBuffer, chunk Chunk) (bool, error) {
	record := make([]query.Value, f.columnCount)
	return f.source.forEachRow(chunk, func(row []query.Value) (isConverted bool) {
		for position, value := range row {
			field := &f.fields[position]
			if record[field.column], isConverted = field.convertValue(value); !isConverted {
				return false
			}
		}
		return rows.AddRow(record, f.rowidColumn)
	})
}

func (f *recordFormat) EncodeChunk(chunk Chunk) ([]byte, error) {
	return f.source.encodeRows(chunk, query.AppendRow)
}

// convertValue returns what SQLite stores for value. It returns false for a violation, and leaves the conversions between
// reals and text to SQLite.
func (f *recordField) convertValue(value query.Value) (_ query.Value, isConverted bool) {
	const maxExactInteger = 1 << 51 // SQLite converts a real to an integer only below it.
	switch kind := value.Kind(); {
	case kind == query.KindNull:
		return value, !f.isNotNull
	case kind == query.KindInteger && f.affinity == query.KindText:
		return query.NewTextBytes(strconv.AppendInt(nil, value.Integer(), 10)), true
	case kind == query.KindInteger && f.affinity == query.KindReal:
		return query.NewReal(float64(value.Integer())), -maxExactInteger < value.Integer() && value.Integer() < maxExactInteger
	case kind == query.KindReal && f.affinity == query.KindInteger && value.Real() == math.Trunc(value.Real()):
		return query.NewInteger(int64(value.Real())), math.Abs(value.Real()) < maxExactInteger
	case kind == query.KindReal && f.affinity == query.KindReal && value.Real() == 0: // The sign is lost.
		return query.NewReal(0), true
	case kind == f.affinity:
		return value, true
	case f.isStrict, kind == query.KindReal && f.affinity == query.KindText:
		return value, false
	case kind == query.KindText && (f.affinity == query.KindInteger || f.affinity == query.KindReal):
		return value, !mayBeNumber(value.Bytes())
	}
	return value, true
}

func mayBeNumber(text []byte) bool {
	number, _, _ := bytes.Cut(text, []byte{0})
	if len(bytes.Trim(number, " \t\n\v\f\r0123456789+-.eE")) > 0 {
		return false
	}
	_, err := strconv.ParseFloat(string(bytes.TrimSpace(number)), 64)
	return !errors.Is(err, strconv.ErrSyntax)
}
