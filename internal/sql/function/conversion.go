package function

import (
	"bytes"
	"strings"
	"unicode/utf8"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/types"
)

func newConversionFunctions() map[string]Scalar {
	functions := map[string]Scalar{
		"fit":                   newBinary(readValue, readName, fitValue),
		"store":                 newBinary(readValue, readName, storeValue),
		"not_null":              {ArgumentCount: 2, AcceptsNull: true, Call: requireNotNull},
		"lower":                 newUnary(readText, func(text []byte) (query.Value, error) { return query.NewTextBytes(bytes.ToLower(text)), nil }),
		"upper":                 newUnary(readText, func(text []byte) (query.Value, error) { return query.NewTextBytes(bytes.ToUpper(text)), nil }),
		"require_definition":    newBinary(readValue, readValue, requireDefinition),
		"require_sqlite_result": {ArgumentCount: 3, AcceptsNull: true, Call: requireSQLiteResult},
		"bytea_substr":          {ArgumentCount: 3, Call: sliceBlob},
		"require_ascii":         newUnary(readText, requireASCII),
		"limit_count":           newRowCountCheck("LIMIT", sqlstate.InvalidRowCountInLimit, -1),
		"offset_count":          newRowCountCheck("OFFSET", sqlstate.InvalidRowCountInOffset, 0),
		"refuse_duplicate_key":  newUnary(readValue, refuseDuplicateKey),
		"uuid_v4":               newUnary(readValue, newRandomUUID),
	}
	for kind := types.Boolean; kind < types.KindCount; kind++ {
		functions["to_"+kind.String()] = newUnary(readValue, kind.ConvertValue)
		functions["format_"+kind.String()] = newUnary(readValue, func(value query.Value) (query.Value, error) {
			return formatValue(value, types.Type{Kind: kind})
		})
		functions["check_"+kind.String()] = Scalar{ArgumentCount: 2, AcceptsNull: true, Call: func(arguments []query.Value) (query.Value, error) {
			return types.NewBoolean(true), checkComparable(kind, arguments[0], arguments[1].Bytes())
		}}
	}
	return functions
}

// These prefixes of a type name select further operations. Functions of their own would not compile on
// a node of release 0.3.0 during a rolling upgrade. Schemas contain them, so they cannot change.
const (
	// ErrorPrefix and a SQLSTATE make "fit" fail with its value as the message. Release 0.3.0 fails with 0A000.
	ErrorPrefix = "error "
	// LosslessPrefix makes "store" refuse to round or truncate. Release 0.3.0 ignores it.
	LosslessPrefix = "lossless "
	// CheckedPrefix makes "fit" and "store" refuse a time that rounds to 24:00:00. Without it the result is 00:00:00,
	// which the indexes and virtual columns of release 0.4.0 contain. That release ignores the prefix.
	CheckedPrefix = "checked "
)

func readName(name query.Value) (string, error) { return codec.AliasString(name.Bytes()), nil }

// allowsTimeWrap reports whether target, which was parsed from typeName, is a TIME(n) without CheckedPrefix.
func allowsTimeWrap(target types.Type, typeName string) bool {
	return target.Kind == types.Time && target.IsLimited && !strings.HasPrefix(typeName, CheckedPrefix)
}

func fitValue(value query.Value, typeName string) (query.Value, error) {
	if code, isError := strings.CutPrefix(typeName, ErrorPrefix); isError {
		return query.Value{}, sqlstate.NewError(sqlstate.Code(strings.Clone(code)), "%.400s", value.Bytes())
	}
	if convert, found := conversions[Conversion(typeName)]; found {
		return convert(value)
	}
	target, err := parseTypeName(typeName)
	if err != nil {
		return query.Value{}, err
	}
	if allowsTimeWrap(target, typeName) {
		return target.FitWrappingTime(value)
	}
	return target.FitValue(value)
}

func storeValue(value query.Value, typeName string) (query.Value, error) {
	typeName, isLossless := strings.CutPrefix(typeName, LosslessPrefix)
	switch target, err := parseTypeName(typeName); {
	case err != nil:
		return query.Value{}, err
	case isLossless:
		return target.StoreLosslessly(value)
	case allowsTimeWrap(target, typeName):
		return target.FitWrappingTime(value)
	default:
		return target.StoreValue(value)
	}
}

func readText(value query.Value) ([]byte, error) {
	text, err := types.Text.ConvertValue(value)
	if err == nil && !types.IsValidText(text.Bytes()) {
		return nil, types.Text.NewMismatchError(value)
	}
	return text.Bytes(), err
}

func formatValue(value query.Value, valueType types.Type) (query.Value, error) {
	if text, fits := valueType.AppendText(nil, value); fits {
		return query.NewTextBytes(text), nil
	}
	return query.Value{}, valueType.Kind.NewMismatchError(value)
}

func checkComparable(kind types.Kind, value query.Value, columnName []byte) error {
	if value.Kind() == query.KindNull || kind.IsComparable(value) {
		return nil
	}
	table, column, isQualified := strings.Cut(string(columnName), ".")
	if !isQualified {
		table, column = "table", table
	}
	return sqlstate.NewError(sqlstate.DatatypeMismatch, "column %.64q holds %.64q, which is not in the stored form of type %s and would compare wrongly",
		columnName, types.FormatValue(value), kind).
		WithHint("Convert the stored values with UPDATE " + table + " SET " + column + " = " + column + ", or use CAST(" + column + " AS " + kind.String() + ").")
}

func requireNotNull(arguments []query.Value) (query.Value, error) {
	if arguments[0].Kind() == query.KindNull {
		return query.Value{}, sqlstate.NewError(sqlstate.NotNullViolation, "null value in primary key column %.64q", arguments[1].Bytes()).
			WithHint("Only a column that is declared INTEGER PRIMARY KEY generates its values.")
	}
	return arguments[0], nil
}

// newRandomUUID sets the version and variant in random octets, which come from randomblob().
func newRandomUUID(random query.Value) (query.Value, error) {
	var octets [types.UUIDBytes]byte
	copy(octets[:], random.Bytes())
	octets[6], octets[8] = octets[6]&0x0f|0x40, octets[8]&0x3f|0x80
	return types.NewUUID(octets[:]), nil
}

func requireDefinition(actual, expected query.Value) (query.Value, error) {
	if !bytes.Equal(actual.Bytes(), expected.Bytes()) {
		return query.Value{}, sqlstate.NewError(sqlstate.SerializationFailure, "a table was altered while the transaction was planned: run it again")
	}
	return query.Value{}, nil
}

// sliceBlob has the arguments of substr: a blob, a start that counts from 1, and a length.
func sliceBlob(arguments []query.Value) (query.Value, error) {
	blob, start := arguments[0].Bytes(), arguments[1].Integer()-1
	if arguments[0].Kind() != query.KindBlob {
		return query.Value{}, types.Bytea.NewMismatchError(arguments[0])
	}
	end := min(max(start+arguments[2].Integer(), 0), int64(len(blob)))
	return query.NewBlob(blob[min(max(start, 0), end):end]), nil
}

func requireASCII(text []byte) (query.Value, error) {
	if utf8.RuneCount(text) != len(text) {
		return query.Value{}, sqlstate.NewError(sqlstate.FeatureNotSupported,
			"cannot look up %.64q in an index on SQLite's lower() or upper(), which map only ASCII letters", text).
			WithHint("Drop the index and create it again over the PostgreSQL protocol.")
	}
	return query.NewTextBytes(text), nil
}
