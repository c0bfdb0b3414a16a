package types

import (
	"bytes"
	"regexp"
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// LabelSeparator replaces the dots in a stored ltree. It precedes every character of a label, so the bytes sort like the labels.
const LabelSeparator = "\x01"

// MaxLabelCount limits an ltree and the levels of an lquery.
const MaxLabelCount = 65535

const labelPattern = `[-\w]{1,1000}`

var (
	labelSyntax = regexp.MustCompile(`^` + labelPattern + `$`)
	// levelSyntax captures the negation, the alternatives, the minimum, the comma and the maximum.
	levelSyntax = regexp.MustCompile(`^(?:\*|(!?)([-\w]+[%@*]*(?:\|[-\w]+[%@*]*)*))(?:\{(\d*)(,?)(\d*)\})?$`)
)

func newLabelSyntaxError(t *Type) error {
	return query.NewSQLError(sqlstate.SyntaxError, "%s syntax error", t.Name)
}

// CheckLabelCount refuses a path of too many labels.
func CheckLabelCount(count int) error {
	if count > MaxLabelCount {
		return query.NewSQLError(sqlstate.ProgramLimitExceeded, "number of ltree labels (%d) exceeds the maximum allowed (%d)", count, MaxLabelCount)
	}
	return nil
}

func parseLtreeText(_ *Context, t *Type, input []byte) (Value, error) {
	if err := CheckLabelCount(bytes.Count(input, []byte(".")) + 1); err != nil {
		return Value{}, err
	}
	for label := range bytes.SplitSeq(input, []byte(".")) {
		if len(input) > 0 && !labelSyntax.Match(label) {
			return Value{}, newLabelSyntaxError(t)
		}
	}
	return query.NewTextBytes(bytes.ReplaceAll(input, []byte("."), []byte(LabelSeparator))), nil
}

func appendLtreeText(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
	return append(output, bytes.ReplaceAll(value.Bytes(), []byte(LabelSeparator), []byte("."))...), nil
}

// QueryLevel is one item of an lquery, which matches MinCount to MaxCount labels.
type QueryLevel struct {
	// Alternatives is nil for *. Each is a label, followed by its flags in the order %@*.
	Alternatives       []string
	IsNegated          bool
	MinCount, MaxCount int
	hasCount           bool
}

// ParseLevels decodes the text of an lquery, which is also its stored form.
func ParseLevels(text string) (levels []QueryLevel, _ error) {
	if err := CheckLabelCount(strings.Count(text, ".") + 1); err != nil {
		return nil, err
	}
	for item := range strings.SplitSeq(text, ".") {
		parts := levelSyntax.FindStringSubmatch(item)
		if parts == nil || strings.HasSuffix(item, "{}") {
			return nil, newLabelSyntaxError(Lquery)
		}
		level := QueryLevel{IsNegated: parts[1] != "", MaxCount: MaxLabelCount, hasCount: strings.HasSuffix(item, "}")}
		for alternative := range strings.FieldsFuncSeq(parts[2], func(character rune) bool { return character == '|' }) {
			canonical := strings.TrimRight(alternative, "%@*")
			for _, flag := range []string{"%", "@", "*"} {
				if strings.Contains(alternative, flag) {
					canonical += flag
				}
			}
			level.Alternatives = append(level.Alternatives, canonical)
		}
		level.MinCount, _ = strconv.Atoi(parts[3])
		switch {
		case !level.hasCount && level.Alternatives != nil:
			level.MinCount, level.MaxCount = 1, 1
		case level.hasCount && parts[4] == "":
			level.MaxCount = level.MinCount
		case parts[5] != "":
			level.MaxCount, _ = strconv.Atoi(parts[5])
		}
		if err := CheckLabelCount(max(level.MinCount, level.MaxCount)); err != nil {
			return nil, err
		} else if level.MinCount > level.MaxCount {
			return nil, newLabelSyntaxError(Lquery)
		}
		levels = append(levels, level)
	}
	return levels, nil
}

func (l *QueryLevel) formatCount() string {
	low, high := strconv.Itoa(l.MinCount), strconv.Itoa(l.MaxCount)
	switch {
	case !l.hasCount || l.Alternatives == nil && l.MinCount == 0 && l.MaxCount == MaxLabelCount:
		return ""
	case low == high:
		return "{" + low + "}"
	}
	if l.MinCount == 0 {
		low = ""
	}
	if l.MaxCount == MaxLabelCount {
		high = ""
	}
	return "{" + low + "," + high + "}"
}

func parseLqueryText(_ *Context, _ *Type, input []byte) (Value, error) {
	levels, err := ParseLevels(string(input))
	items := make([]string, len(levels))
	for index, level := range levels {
		if items[index] = strings.Join(level.Alternatives, "|"); level.IsNegated {
			items[index] = "!" + items[index]
		} else if level.Alternatives == nil {
			items[index] = "*"
		}
		items[index] += level.formatCount()
	}
	return query.NewText(strings.Join(items, ".")), err
}

// newVersionedCodec returns the codec of a type whose binary format is the version 1, followed by its text.
func newVersionedCodec(parse func(*Context, *Type, []byte) (Value, error), format func(*Context, *Type, []byte, Value) ([]byte, error)) *codec {
	return &codec{
		parseText: parse, appendText: format,
		parseBinary: func(c *Context, t *Type, input []byte) (Value, error) {
			if len(input) == 0 || input[0] != 1 {
				return Value{}, query.NewSQLError(sqlstate.InternalError, "unsupported version of the binary format of %s", t.Name)
			}
			return parse(c, t, input[1:])
		},
		appendBinary: func(c *Context, t *Type, output []byte, value Value) ([]byte, error) {
			return format(c, t, append(output, 1), value)
		},
	}
}
