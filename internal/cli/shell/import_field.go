package shell

import (
	"encoding/hex"
	"errors"
	"regexp"
	"strconv"
	"strings"
	"time"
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
	name      string
	kind      columnKind
	isNotNull bool
}

// typeKeywords starts with SQLite's affinity rules, in their order.
var typeKeywords = []struct {
	keyword string
	kind    columnKind
}{
	{"INT", columnInteger}, {"CHAR", columnText}, {"CLOB", columnText}, {"TEXT", columnText}, {"BLOB", columnBlob},
	{"REAL", columnNumber}, {"FLOA", columnNumber},
	{"DOUB", columnNumber}, {"NUM", columnNumber}, {"DEC", columnNumber}, //nolint:misspell // These are prefixes.
	{"BOOL", columnBoolean}, {"DATE", columnDate}, {"TIMESTAMP", columnDate},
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
	blobPattern            = regexp.MustCompile(`^[xX]'((?:[[:xdigit:]]{2})*)'$`)
	errNotNumber           = errors.New("is not a number in the expected style; " +
		"a decimal comma or grouped digits need --decimal=comma or --decimal=point, and a missing value is an empty field")
)

// fieldConverter refuses what SQLite would silently store as text in a column of another type.
// Its errors complete a sentence that starts with the field.
type fieldConverter struct {
	decimalStyle string
	delimiter    rune
}

func (c fieldConverter) convertField(field string, column *importColumn) (any, error) {
	if column.kind == columnText && (field != "" || column.isNotNull) {
		return field, nil
	}
	if field = strings.TrimSpace(field); field == "" {
		return nil, nil
	}
	switch column.kind {
	case columnBoolean:
		if value, err := strconv.ParseBool(field); err == nil {
			return value, nil
		}
		return nil, errors.New("is not true, false, 1 or 0")
	case columnDate:
		if _, err := time.Parse(time.DateOnly, field[:min(len(field), len(time.DateOnly))]); err == nil {
			return field, nil
		}
		return nil, errors.New("does not start with a date in the form YYYY-MM-DD")
	case columnBlob:
		if match := blobPattern.FindStringSubmatch(field); match != nil {
			return hex.DecodeString(match[1])
		}
		return nil, errors.New("is not a BLOB in the form x'cafe'")
	default:
		return c.parseNumber(field, column.kind == columnInteger)
	}
}

func (c fieldConverter) parseNumber(field string, needsInteger bool) (any, error) {
	style := numberStyles[c.decimalStyle]
	if !style.pattern.MatchString(field) {
		return nil, errNotNumber
	}
	if c.decimalStyle == "" && (c.delimiter != ',' || needsInteger) && ambiguousNumberPattern.MatchString(field) {
		return nil, errors.New("is ambiguous; pass --decimal=point or --decimal=comma")
	}
	normalized := style.replacer.Replace(field)
	whole, fraction, _ := strings.Cut(normalized, ".")
	if integer, err := strconv.ParseInt(whole, 10, 64); err == nil && strings.Trim(fraction, "0") == "" {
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
