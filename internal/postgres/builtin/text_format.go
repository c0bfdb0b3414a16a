package builtin

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func (t *table) addTextFormatting() {
	t.addScalar("concat", func(c *Call, a []Value) (Value, error) { return joinValues(c, a, c.Types, nil) })
	t.addScalar("concat_ws", func(c *Call, a []Value) (Value, error) {
		if isNull(a[0]) {
			return Value{}, nil
		}
		return joinValues(c, a[1:], c.Types[1:], a[0].Bytes())
	})
	t.addScalar("textanycat anytextcat", func(c *Call, a []Value) (Value, error) {
		output, err := appendCastText(c, c.getBuffer(), a[0], c.Types[0])
		if err == nil {
			output, err = appendCastText(c, output, a[1], c.Types[1])
		}
		if err != nil {
			return Value{}, err
		}
		return c.returnText(output)
	})
	t.addScalar("quote_ident", func(_ *Call, a []Value) (Value, error) {
		return query.NewText(types.QuoteIdentifier(aliasText(a[0]))), nil
	})
	for _, f := range t.matchFunctions("quote_literal quote_nullable") {
		f.Scalar = func(c *Call, a []Value) (_ Value, err error) {
			text := a[0].Bytes()
			if isNull(a[0]) {
				return query.NewText("NULL"), nil
			}
			if f.NeedsTypes {
				if text, err = appendCastText(c, nil, a[0], c.Types[0]); err != nil {
					return Value{}, err
				}
			}
			return c.returnText(appendLiteral(c.getBuffer(), text))
		}
	}
	t.addScalar("format", formatText)
	for name, radix := range map[string]int{"to_hex": 16, "to_oct": 8, "to_bin": 2} {
		for _, f := range t.matchFunctions(name) {
			mask := uint64(math.MaxUint64) >> (64 - 8*f.ArgumentTypes[0].Length)
			f.Scalar = func(c *Call, a []Value) (Value, error) {
				return c.returnText(strconv.AppendUint(c.getBuffer(), uint64(a[0].Integer())&mask, radix))
			}
		}
	}
	t.addScalar("parse_ident", parseQualifiedName)
	t.addScalar("pg_input_is_valid", func(c *Call, a []Value) (Value, error) {
		failure, err := checkInput(c, a[0], a[1])
		return types.NewBool(failure == nil), err
	})
	for _, f := range t.functions {
		if strings.HasSuffix(f.Name, "send") && len(f.ArgumentTypes) == 1 && f.ArgumentTypes[0].IsSupported() && !f.NeedsTypes {
			f.Scalar = func(c *Call, a []Value) (Value, error) {
				content, err := f.ArgumentTypes[0].AppendBinary(&c.Context, nil, a[0])
				return query.NewBlob(content), err
			}
		}
	}
	t.addScalar("pg_size_pretty", formatSize)
	t.addScalar("pg_typeof", func(c *Call, _ []Value) (Value, error) { return query.NewInteger(int64(c.Types[0].OID)), nil })
	t.addScalar("getdatabaseencoding pg_client_encoding", func(*Call, []Value) (Value, error) { return query.NewText("UTF8"), nil })
}

// appendCastText appends value::text, which for a few types differs from their text format.
func appendCastText(c *Call, output []byte, value Value, valueType *types.Type) ([]byte, error) {
	if cast := FindCast(valueType, types.Text); cast != nil && cast.Function != nil {
		text, err := cast.Function.Evaluate(&Call{Environment: c.Environment}, []Value{value})
		return append(output, text.Bytes()...), err
	}
	return valueType.AppendText(&c.Context, output, value)
}

// joinValues skips NULL.
func joinValues(c *Call, values []Value, valueTypes []*types.Type, separator []byte) (_ Value, err error) {
	output, isFirst := c.getBuffer(), true
	for index, value := range values {
		if isNull(value) {
			continue
		}
		if !isFirst {
			output = append(output, separator...)
		}
		if output, err = valueTypes[index].AppendText(&c.Context, output, value); err != nil {
			return Value{}, err
		}
		if isFirst = false; c.reserveValue(len(output)) != nil {
			break
		}
	}
	return c.returnText(output)
}

func appendLiteral(output, text []byte) []byte {
	if bytes.IndexByte(text, '\\') >= 0 {
		output = append(output, 'E')
	}
	output = append(output, '\'')
	for _, character := range text {
		if output = append(output, character); character == '\'' || character == '\\' {
			output = append(output, character)
		}
	}
	return append(output, '\'')
}

// formatter reads the specifiers of format: %[POSITION$][-][WIDTH | * | *POSITION$]TYPE.
type formatter struct {
	call      *Call
	arguments []Value
	rest      string
	// lastIndex is that of the argument that was used last.
	lastIndex int
}

func formatText(c *Call, a []Value) (_ Value, err error) {
	if isNull(a[0]) {
		return Value{}, nil
	}
	f, output := formatter{call: c, arguments: a, rest: aliasText(a[0])}, c.getBuffer()
	for c.reserveValue(len(output)) == nil {
		plain, rest, hasSpecifier := strings.Cut(f.rest, "%")
		if output, f.rest = append(output, plain...), rest; !hasSpecifier {
			break
		}
		if f.accept('%') {
			output = append(output, '%')
		} else if output, err = f.appendSpecifier(output); err != nil {
			return Value{}, err
		}
	}
	return c.returnText(output)
}

func (f *formatter) accept(character byte) (isAccepted bool) {
	f.rest, isAccepted = strings.CutPrefix(f.rest, string(character))
	return isAccepted
}

// cutNumber returns -1 without digits.
func (f *formatter) cutNumber() (int, error) {
	rest := strings.TrimLeft(f.rest, "0123456789")
	if len(rest) == len(f.rest) {
		return -1, nil
	}
	number, err := strconv.ParseInt(f.rest[:len(f.rest)-len(rest)], 10, 32)
	if f.rest = rest; err != nil {
		return 0, query.NewSQLError(sqlstate.NumericValueOutOfRange, "number is out of range")
	}
	return int(number), nil
}

// cutPosition returns -1 if no position follows.
func (f *formatter) cutPosition() (int, error) {
	start := f.rest
	position, err := f.cutNumber()
	switch {
	case err != nil:
		return 0, err
	case position < 0 || !f.accept('$'):
		f.rest = start
		return -1, nil
	case position == 0:
		return 0, newParameterError("format specifies argument 0, but arguments are numbered from 1")
	}
	return position, nil
}

// getArgument returns the text of the argument at position, or of the next one if that is negative.
func (f *formatter) getArgument(position int) (Value, error) {
	if f.lastIndex++; position > 0 {
		f.lastIndex = position
	}
	if f.lastIndex >= len(f.arguments) {
		return Value{}, newParameterError("too few arguments for format()")
	}
	if isNull(f.arguments[f.lastIndex]) {
		return Value{}, nil
	}
	text, err := f.call.Types[f.lastIndex].AppendText(&f.call.Context, nil, f.arguments[f.lastIndex])
	return query.NewTextBytes(text), err
}

func (f *formatter) readWidth() (int, error) {
	if !f.accept('*') {
		width, err := f.cutNumber()
		return max(width, 0), err
	}
	position, err := f.cutPosition()
	if err != nil {
		return 0, err
	}
	width, err := f.getArgument(position)
	if err == nil && !isNull(width) {
		width, err = types.Int4.ParseText(&f.call.Context, width.Bytes())
	}
	return int(width.Integer()), err
}

func (f *formatter) appendSpecifier(output []byte) ([]byte, error) {
	position, err := f.cutPosition()
	if err != nil {
		return nil, err
	}
	isLeftAligned := false
	for f.accept('-') {
		isLeftAligned = true
	}
	width, err := f.readWidth()
	switch {
	case err != nil:
		return nil, err
	case f.rest == "" || strings.IndexByte("sIL", f.rest[0]) < 0:
		return nil, newParameterError(`unrecognized or unterminated format() type specifier "%.1s"`, f.rest)
	}
	argument, err := f.getArgument(position)
	text, letter := argument.Bytes(), f.rest[0]
	switch f.rest = f.rest[1:]; {
	case err != nil:
		return nil, err
	case letter == 'I' && isNull(argument):
		return nil, query.NewSQLError(sqlstate.NullValueNotAllowed, "null values cannot be formatted as an SQL identifier")
	case letter == 'I':
		text = []byte(types.QuoteIdentifier(string(text)))
	case letter == 'L' && isNull(argument):
		text = []byte("NULL")
	case letter == 'L':
		text = appendLiteral(nil, text)
	}
	paddingCount := max(max(width, -width)-utf8.RuneCount(text), 0)
	if err := f.call.reserveValue(paddingCount); err != nil {
		return nil, err
	}
	if isLeftAligned || width < 0 {
		return append(append(output, text...), strings.Repeat(" ", paddingCount)...), nil
	}
	return append(append(output, strings.Repeat(" ", paddingCount)...), text...), nil
}

func formatSize(c *Call, a []Value) (Value, error) {
	size := readNumber(a[0])
	if size.Abs().Compare(numeric.New(10<<10, 0)) < 0 {
		return c.returnText(fmt.Appendf(c.getBuffer(), "%s bytes", size))
	}
	for index, unit := range [...]string{"kB", "MB", "GB", "TB", "PB"} {
		rounded, _ := size.DivideWithScale(numeric.New(1<<(10*index+10), 0), 0, numeric.RoundNearest)
		if unit == "PB" || rounded.Abs().Compare(numeric.New(10<<10, 0)) < 0 {
			return c.returnText(fmt.Appendf(c.getBuffer(), "%s %s", rounded, unit))
		}
	}
	return Value{}, nil
}

// checkInput returns the failure of the conversion of input to the named type, or nil.
func checkInput(c *Call, input, typeName Value) (failure, err error) {
	if c.Catalog == nil {
		return nil, newRefusal("names of types are not available in this context")
	}
	oid, err := c.Catalog.ResolveObject(types.Regtype, string(typeName.Bytes()))
	if err != nil {
		return nil, err
	}
	target, err := c.FindType(oid)
	if err != nil {
		return nil, err
	}
	if element := cmp.Or(target.Element, target); !target.IsSupported() || element.Base != nil || element == types.Bpchar || element == types.Bit ||
		element == types.Interval && len(strings.Fields(aliasText(typeName))) > 1 || bytes.ContainsRune(typeName.Bytes(), '(') {
		return nil, newRefusal("pg_input_is_valid is not supported for type %s", typeName.Bytes())
	}
	_, failure = target.ParseText(&c.Context, input.Bytes())
	if queryError, found := errors.AsType[*query.Error](failure); found && queryError.Code == sqlstate.FeatureNotSupported {
		return nil, failure
	}
	return failure, nil
}

// parseQualifiedName takes (text, isStrict). Unless it is strict, anything may follow the last name.
func parseQualifiedName(_ *Call, a []Value) (Value, error) {
	const spaces = " \t\n\r\v\f"
	var names []Value
	for rest, hasMore := aliasText(a[0]), true; hasMore; {
		rest = strings.TrimLeft(rest, spaces)
		text := getNamePattern().FindString(rest)
		rest, hasMore = strings.CutPrefix(strings.TrimLeft(rest[len(text):], spaces), ".")
		switch {
		case text == "" || text[0] == '"' && strings.HasPrefix(rest, `"`) && !hasMore || !hasMore && rest != "" && a[1].Integer() != 0:
			return Value{}, newParameterError(`string is not a valid identifier: "%.100s"`, a[0].Bytes())
		case text[0] == '"':
			names = append(names, query.NewText(strings.ReplaceAll(text[1:len(text)-1], `""`, `"`)))
		default:
			names = append(names, query.NewTextBytes(appendLower(nil, []byte(text))))
		}
	}
	return types.NewArray(types.Text, names), nil
}

var getNamePattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(?:"(?:[^"]|"")+"|[A-Za-z_[:^ascii:]][\w$[:^ascii:]]*)`)
})
