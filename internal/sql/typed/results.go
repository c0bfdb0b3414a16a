package typed

import (
	"math"
	"strconv"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/types"
)

// maxRoundedMagnitude is the magnitude below which the nearest real keeps three fractional digits.
const maxRoundedMagnitude = 1e12

// ConvertRow replaces the canonical forms in row that a SQLite client does not expect.
func (p *Plan) ConvertRow(row []query.Value) {
	if p.convertsDefinitions {
		convertDefinition(row)
	}
	for index := range min(len(row), len(p.Columns)) {
		switch columnType := &p.Columns[index].Type; {
		case columnType.Kind == types.Numeric && row[index].Kind() == query.KindText:
			row[index] = convertNumeric(row[index])
		case columnType.Kind == types.Interval && row[index].Kind() != query.KindNull:
			if text, fits := columnType.AppendText(nil, row[index]); fits {
				row[index] = query.NewTextBytes(text)
			}
		}
	}
}

// convertNumeric returns the exact text of a computed numeric as a number, unless it is too large for one.
func convertNumeric(exact query.Value) query.Value {
	text := codec.AliasString(exact.Bytes())
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
		return query.NewInteger(integer)
	}
	if number, err := strconv.ParseFloat(text, 64); err == nil && math.Abs(number) < maxRoundedMagnitude {
		return query.NewReal(number)
	}
	if stored, err := (types.Type{Kind: types.Numeric}).StoreValue(exact); err == nil {
		return stored
	}
	return exact
}
