package shell

import (
	"encoding/hex"
	"errors"
	"math/big"
	"regexp"
	"strconv"
	"strings"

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

func classifyType(declaredType string) columnKind {
	for _, rule := range typeKeywords {
		if strings.Contains(strings.ToUpper(declaredType), rule.keyword) {
			return rule.kind
		}
	}
	return columnText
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

func (c fieldConverter) parseNumber(field string, column *importColumn) (any, error) {
	style, needsInteger := numberStyles[c.decimalStyle], column.kind == columnInteger
	if !style.pattern.MatchString(field) {
		return nil, errNotNumber
	}
	if c.decimalStyle == "" && (c.delimiter != ',' || needsInteger) && ambiguousNumberPattern.MatchString(field) {
		return nil, errors.New("is ambiguous; pass --decimal=point or --decimal=comma")
	}
	normalized := style.replacer.Replace(field)
	if column.declaredType.Kind == types.Numeric {
		return c.storeTypedField(normalized, column.declaredType)
	}
	whole, fraction, _ := strings.Cut(normalized, ".")
	if integer, err := strconv.ParseInt(whole, 10, 64); err == nil && strings.Trim(fraction, "0") == "" {
		if column.declaredType.IsLimited {
			return c.storeTypedField(whole, column.declaredType)
		}
		if _, accuracy := new(big.Float).SetInt64(integer).Float64(); column.declaredType.Kind == types.Float && accuracy != big.Exact && !c.allowsRounding {
			return nil, newRoundingError(column.declaredType)
		}
		return integer, nil
	}
	if needsInteger {
		return nil, errors.New("is not a 64-bit integer written in full")
	}
	if number, err := strconv.ParseFloat(normalized, 64); err == nil {
		return number, nil
	}
	return nil, errNotNumber
}
