package shell

import (
	"encoding/hex"
	"errors"
	"math"
	"regexp"
	"strconv"
	"strings"

	"quorate/internal/sql/translate"
	"quorate/internal/sql/types"
)

type columnKind int

const (
	columnText columnKind = iota
	columnInteger
	columnNumber
	columnBoolean
	columnDate
	columnBlob
)

type importColumn struct {
	name         string
	kind         columnKind
	declaredType types.Type
	isNotNull    bool
	// isSkipped marks a name in the header whose fields are not imported.
	isSkipped bool
	// coercesText marks an unknown type, whose NUMERIC affinity converts text that resembles a number.
	coercesText bool
}

// typeKeywords starts with SQLite's affinity rules, in their order.
var typeKeywords = []struct {
	keyword string
	kind    columnKind
}{
	{"INT", columnInteger}, {"CHAR", columnText}, {"CLOB", columnText}, {"TEXT", columnText}, {"BLOB", columnBlob},
	{"REAL", columnNumber}, {"FLOA", columnNumber},
	{"DOUB", columnNumber}, {"NUM", columnNumber}, {"DEC", columnNumber}, //nolint:misspell // These are prefixes.
	{"BOOL", columnBoolean}, {"DATE", columnDate}, {"TIMESTAMP", columnDate}, {"BYTEA", columnBlob},
}

func newImportColumn(name, declaredType string, isNotNull bool, typedTable *translate.Relation) importColumn {
	column := importColumn{name: name, declaredType: types.ParseDeclared(declaredType), isNotNull: isNotNull}
	if typedTable != nil {
		if columnType, _ := typedTable.FindColumnType(name); columnType == types.Float4 {
			column.declaredType = columnType
		}
	}
	for _, rule := range typeKeywords {
		if strings.Contains(strings.ToUpper(declaredType), rule.keyword) {
			column.kind = rule.kind
			return column
		}
	}
	column.coercesText = declaredType != "" && column.declaredType.Kind == types.Any
	return column
}

// numberStyle matches one spelling of numbers and rewrites it in Go's syntax.
type numberStyle struct {
	pattern  *regexp.Regexp
	replacer *strings.Replacer
}

func newNumberStyle(decimalMark string, groupSeparators ...string) *numberStyle {
	digits, replacements := `\d*`, []string{decimalMark, ".", "\u2212", "-"}
	for _, separator := range groupSeparators {
		digits += `|[1-9]\d{0,2}([` + separator + `]\d{3})+`
		replacements = append(replacements, separator, "")
	}
	pattern := regexp.MustCompile(`^[-+\x{2212}]?(` + digits + `)([` + decimalMark + `]\d*)?([eE][-+]?\d+)?$`)
	return &numberStyle{pattern, strings.NewReplacer(replacements...)}
}

// numberStyles is keyed by the value of --decimal.
var numberStyles = map[string]*numberStyle{
	"":      newNumberStyle("."),
	"point": newNumberStyle(".", ",", "'", " ", "\u00a0", "\u202f"),
	"comma": newNumberStyle(",", ".", "'", " ", "\u00a0", "\u202f"),
}

var (
	// ambiguousNumberPattern matches 1.234, which is an integer where the decimal mark is a comma.
	ambiguousNumberPattern = regexp.MustCompile(`^\D?[1-9]\d{0,2}\.\d{3}$`)
	blobPattern            = regexp.MustCompile(`^(?:[xX]'((?:[[:xdigit:]]{2})*)'|\\x((?:[[:xdigit:]]{2})*))$`)
	errNotNumber           = errors.New("is not a number in the expected style; " +
		"a decimal comma or grouped digits need --decimal=comma or --decimal=point, and a missing value is an empty field")
)

// fieldConverter refuses what SQLite would silently store as text in a column of another type.
// Its errors complete a sentence that starts with the field.
type fieldConverter struct {
	decimalStyle   string
	delimiter      rune
	allowsRounding bool
}

// convertField takes an empty field of a text column for NULL, unless isEmptyText is set or the column is NOT NULL.
func (c fieldConverter) convertField(field string, isEmptyText bool, column *importColumn) (any, error) {
	if column.coercesText && !c.allowsRounding && isChangedByAffinity(field) {
		return nil, errors.New("would be stored as a number with another spelling; declare the column as TEXT, or pass --round to store the number")
	}
	keepsSpaces := column.kind == columnText && (column.declaredType.Kind == types.Any || column.declaredType.Kind == types.Text)
	if keepsSpaces && (field != "" || isEmptyText || column.isNotNull) {
		return c.storeTypedField(field, column.declaredType)
	}
	field = strings.TrimSpace(field)
	if field == "" {
		return nil, nil
	}
	switch column.kind {
	case columnText:
		return c.storeTypedField(field, column.declaredType)
	case columnBoolean:
		if value, err := types.ParseBoolean(field); err == nil {
			return value, nil
		}
		return nil, errors.New("is not true, false, yes, no, 1 or 0")
	case columnDate:
		return c.storeDateField(field, column.declaredType)
	case columnBlob:
		if match := blobPattern.FindStringSubmatch(field); match != nil {
			return hex.DecodeString(match[1] + match[2])
		}
		return nil, errors.New("is not a BLOB in the form x'cafe'")
	default:
		return c.parseNumber(field, column)
	}
}

// isPlainNumber spares the most common fields the patterns: they are in Go's syntax, and no point can be a group separator.
func (c fieldConverter) isPlainNumber(field string) bool {
	whole, fraction, hasPoint := strings.Cut(strings.TrimPrefix(field, "-"), ".")
	isOther := func(character rune) bool { return character < '0' || character > '9' }
	return !strings.ContainsFunc(whole, isOther) && !strings.ContainsFunc(fraction, isOther) && len(fraction) != 3 && (!hasPoint || c.decimalStyle != "comma")
}

func (c fieldConverter) parseNumber(field string, column *importColumn) (any, error) {
	style, needsInteger := numberStyles[c.decimalStyle], column.kind == columnInteger
	normalized := field
	if !c.isPlainNumber(field) {
		if !style.pattern.MatchString(field) {
			return nil, errNotNumber
		}
		if c.decimalStyle == "" && (c.delimiter != ',' || needsInteger) && ambiguousNumberPattern.MatchString(field) {
			return nil, errors.New("is ambiguous; pass --decimal=point or --decimal=comma")
		}
		normalized = style.replacer.Replace(field)
	}
	if column.declaredType.Kind == types.Numeric {
		return c.storeTypedField(normalized, column.declaredType)
	}
	if column.declaredType.Kind == types.Float {
		return c.parseFloat(normalized, column.declaredType)
	}
	whole, fraction, _ := strings.Cut(normalized, ".")
	if integer, err := strconv.ParseInt(whole, 10, 64); err == nil && strings.Trim(fraction, "0") == "" {
		if column.declaredType.IsLimited {
			return c.storeTypedField(whole, column.declaredType)
		}
		return integer, nil
	}
	if needsInteger {
		return nil, errors.New("is not a 64-bit integer written in full")
	}
	return c.parseFloat(normalized, types.Type{Kind: types.Float})
}

// parseFloat refuses a field with significant digits that the precision of columnType does not reproduce.
func (c fieldConverter) parseFloat(field string, columnType types.Type) (any, error) {
	bitCount := 64
	if columnType == types.Float4 {
		bitCount = 32
	}
	number, err := strconv.ParseFloat(field, 64)
	if math.IsInf(number, 0) && field == formatReal(number) { // The shell's own output.
		return number, nil
	}
	if err != nil {
		return nil, errNotNumber
	}
	digits := getSignificantDigits(field)
	for _, precision := range []int{-1, len(digits) - 1} {
		if c.allowsRounding || getSignificantDigits(strconv.FormatFloat(number, 'e', precision, bitCount)) == digits {
			return number, nil
		}
	}
	return nil, newRoundingError(columnType)
}

func getSignificantDigits(number string) string {
	mantissa, _, _ := strings.Cut(strings.ToLower(number), "e")
	return strings.Trim(strings.Replace(mantissa, ".", "", 1), "+-0")
}

// isChangedByAffinity reports whether field reads back differently from a column with NUMERIC affinity.
func isChangedByAffinity(field string) bool {
	trimmed := strings.TrimSpace(field)
	if integer, err := strconv.ParseInt(trimmed, 10, 64); err == nil {
		return strconv.FormatInt(integer, 10) != field
	}
	number, err := strconv.ParseFloat(trimmed, 64)
	if errors.Is(err, strconv.ErrSyntax) || !numberStyles[""].pattern.MatchString(trimmed) {
		return false
	}
	return formatReal(number) != field || strings.HasSuffix(field, ".0")
}
