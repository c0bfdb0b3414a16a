// Package types defines the PostgreSQL types that Quorate reports, their canonical forms as SQLite
// values, and the conversions between those forms and text.
//
// A canonical form sorts and compares correctly in SQLite, so indexes work on it. The exceptions are
// Numeric, whose stored form differs from its exact text (numeric.go), Interval and the JSON kinds.
// Every error is a *sqlstate.Error.
package types

import (
	"strconv"
	"strings"

	"quorate/internal/sql/sqlstate"
)

// Kind is a type without its modifiers.
type Kind uint8

// The kinds. Any is SQLite's dynamic typing.
const (
	Any Kind = iota
	Boolean
	Integer
	Numeric
	Float
	Text
	Bytea
	Date
	Timestamp
	Timestamptz
	Time
	Interval
	UUID
	JSON
	JSONB
	// KindCount is the number of kinds.
	KindCount
)

// String returns PostgreSQL's name for k as one word. Stored definitions contain these names.
func (k Kind) String() string {
	return [...]string{
		"any", "boolean", "bigint", "numeric", "float8", "text", "bytea", "date", "timestamp", "timestamptz",
		"time", "interval", "uuid", "json", "jsonb",
	}[k]
}

// IsNumber reports whether k is Integer, Numeric or Float. Each converts implicitly to the later ones.
func (k Kind) IsNumber() bool { return Integer <= k && k <= Float }

// HasDate reports whether k is Date, Timestamp or Timestamptz. Each converts implicitly to the later ones.
func (k Kind) HasDate() bool { return Date <= k && k <= Timestamptz }

// IsJSON reports whether k is JSON or JSONB.
func (k Kind) IsJSON() bool { return k == JSON || k == JSONB }

// Type is a Kind with the modifiers of a column or cast.
type Type struct {
	Kind Kind
	// IsLimited reports whether values must fit Precision and Scale.
	IsLimited bool
	// Scale is the number of fractional digits with which a Numeric is shown.
	Scale int16
	// Precision counts the bits of an Integer or Float, the digits of a Numeric, the characters of Text, or
	// the fractional digits of seconds. INTEGER has 32 bits that are not enforced.
	Precision int32
}

// String returns a name from which ParseName restores t.
func (t Type) String() string {
	precision := strconv.Itoa(int(t.Precision))
	switch {
	case t.Kind == Integer && t.IsLimited:
		return "int" + strconv.Itoa(int(t.Precision/8))
	case t.Kind == Integer && t.Precision != 0:
		return "int"
	case !t.IsLimited:
		return t.Kind.String()
	case t == Float4:
		return "float4"
	case t.Kind == Numeric:
		return "numeric(" + precision + "," + strconv.Itoa(int(t.Scale)) + ")"
	case t.Kind == Text:
		return "varchar(" + precision + ")"
	default:
		return t.Kind.String() + "(" + precision + ")"
	}
}

// nameRules is ordered. After the exceptions it has SQLite's rules for column affinity, and then
// divides the names of NUMERIC affinity.
var nameRules = []struct {
	fragment string
	kind     Kind
}{
	{"[", Any}, {"array", Any}, {"range", Any}, {"timetz", Any}, {"time with time zone", Any}, {"interval", Interval}, {"point", Any},
	{"int", Integer}, {"text", Text}, {"char", Text}, {"clob", Text}, {"blob", Bytea},
	{"real", Float}, {"floa", Float}, {"doub", Float}, //nolint:misspell // SQLite matches this prefix.
	{"bool", Boolean}, {"bytea", Bytea}, {"binary", Bytea}, {"serial", Integer}, {"jsonb", JSONB}, {"json", JSON}, {"uuid", UUID},
	{"timestamptz", Timestamptz}, {"timestamp with time zone", Timestamptz}, {"datetime", Timestamptz},
	{"timestamp", Timestamp}, {"date", Date}, {"time", Time}, {"numeric", Numeric}, {"decimal", Numeric},
}

var integerTypes = map[string]Type{
	"smallint": {Integer, true, 0, 16}, "int2": {Integer, true, 0, 16}, "int4": {Integer, true, 0, 32},
	"int": {Integer, false, 0, 32}, "integer": {Integer, false, 0, 32},
}

// ParseDeclared returns the type of an existing column. It is Any if Quorate has no such type, and
// has no modifiers if they are invalid. The name alone does not make a column a Float4.
func ParseDeclared(name string) Type {
	switch parsed, _ := parseName(name); parsed.Kind {
	case Interval:
		return Type{}
	case Float:
		return Type{Kind: Float}
	default:
		return parsed
	}
}

// ParseName returns the type of a cast or of a new column. It refuses one that Quorate cannot honour.
func ParseName(name string) (Type, error) {
	parsed, hasValidModifiers := parseName(name)
	switch {
	case parsed.Kind == Any:
		return Type{}, sqlstate.NewError(sqlstate.FeatureNotSupported, "type %.64q is not supported", name).
			WithHint("Use BIGINT, NUMERIC, DOUBLE PRECISION, BOOLEAN, TEXT, BYTEA, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, UUID, JSON or JSONB.")
	case !hasValidModifiers:
		return Type{}, sqlstate.NewError(sqlstate.InvalidParameterValue, "invalid or unsupported modifier in type %.64q", name)
	default:
		return parsed, nil
	}
}

func parseName(name string) (parsed Type, hasValidModifiers bool) {
	name, rest, hasModifiers := strings.Cut(strings.ToLower(name), "(")
	modifiers, suffix, _ := strings.Cut(rest, ")")
	if name += suffix; strings.ContainsAny(name, " \t\r\n") {
		name = strings.Join(strings.Fields(name), " ")
	}
	if integer, found := integerTypes[name]; found {
		return integer, true
	}
	if isFloat4Name(name, modifiers) {
		return Float4, true
	}
	for _, rule := range nameRules {
		if strings.Contains(name, rule.fragment) {
			parsed.Kind = rule.kind
			break
		}
	}
	if !hasModifiers {
		return parsed, parsed.Kind != Interval || name == "interval"
	}
	return applyModifiers(parsed.Kind, modifiers)
}

func applyModifiers(kind Kind, modifiers string) (_ Type, isValid bool) {
	precisionText, scaleText, _ := strings.Cut(modifiers, ",")
	precision, precisionErr := strconv.ParseUint(strings.TrimSpace(precisionText), 10, 31)
	scale, scaleErr := strconv.ParseUint("0"+strings.TrimSpace(scaleText), 10, 15)
	switch kind {
	case Numeric:
		isValid = precision > 0 && max(precision, scale) <= maxDecimalDigits
	case Text:
		isValid = precision > 0
	case Timestamp, Timestamptz, Time:
		precision, isValid = min(precision, maxSecondDigits), true
	default:
		return Type{Kind: kind}, kind != Interval
	}
	if !isValid || precisionErr != nil || scaleErr != nil {
		return Type{Kind: kind}, false
	}
	return Type{Kind: kind, IsLimited: true, Precision: int32(precision), Scale: int16(scale)}, true
}
