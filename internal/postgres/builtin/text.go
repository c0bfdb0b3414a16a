package builtin

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Most of these functions also serve bytea, whose characters are bytes, and bit strings, which are stored as text.

func countCharacters(value Value) int {
	if value.Kind() == query.KindBlob {
		return len(value.Bytes())
	}
	return utf8.RuneCount(value.Bytes())
}

// sliceCharacters returns the characters with zero-based indexes from start to before end, as far as they exist.
func sliceCharacters(value Value, start, end int64) Value {
	content := value.Bytes()
	start = min(max(start, 0), int64(len(content)))
	count := int(min(max(end, start)-start, int64(len(content))))
	if value.Kind() == query.KindBlob {
		content = content[start:]
		return query.NewBlob(content[:min(count, len(content))])
	}
	content = content[types.FindCharacterOffset(content, int(start)):]
	return query.NewTextBytes(content[:types.FindCharacterOffset(content, count)])
}

func newSubstringError() error {
	return query.NewSQLError(sqlstate.SubstringError, "negative substring length not allowed")
}

func toLower(character byte) byte { return types.ToLower(character) }

func toUpper(character byte) byte {
	if character-'a' < 26 {
		return character + 'A' - 'a'
	}
	return character
}

func isDigit(character byte) bool        { return character-'0' <= 9 }
func isLetter(character byte) bool       { return toLower(character)-'a' < 26 }
func isAlphanumeric(character byte) bool { return isLetter(character) || isDigit(character) }

// Under the collation C, only the letters of ASCII have cases.
func appendLower(output, text []byte) []byte {
	for _, character := range text {
		output = append(output, toLower(character))
	}
	return output
}

func appendUpper(output, text []byte) []byte {
	for _, character := range text {
		output = append(output, toUpper(character))
	}
	return output
}

func appendCapitalized(output, text []byte) []byte {
	for index, character := range text {
		if index > 0 && isAlphanumeric(text[index-1]) {
			output = append(output, toLower(character))
		} else {
			output = append(output, toUpper(character))
		}
	}
	return output
}

func (t *table) addTextFunctions() {
	for patterns, convert := range map[string]func(output, text []byte) []byte{
		"lower(text) casefold": appendLower, "upper(text)": appendUpper, "initcap": appendCapitalized,
	} {
		t.addScalar(patterns, func(c *Call, a []Value) (Value, error) { return c.returnText(convert(c.getBuffer(), a[0].Bytes())) })
	}
	t.addScalar("textcat byteacat bitcat", func(c *Call, a []Value) (Value, error) {
		return c.returnBytes(a[0].Kind(), append(append(c.getBuffer(), a[0].Bytes()...), a[1].Bytes()...))
	})
	t.addAggregate("string_agg", func(f *Function) Accumulator { return &concatenation{kind: f.Result.Storage} })
	t.addScalar("length(text) length(bytea) length(bit) bit_length(bit) char_length(text) character_length(text) textlen",
		func(_ *Call, a []Value) (Value, error) { return newCount(countCharacters(a[0])) })
	t.addScalar("length(bpchar) char_length(bpchar) character_length(bpchar)", func(_ *Call, a []Value) (Value, error) {
		return newCount(utf8.RuneCount(types.TrimPadding(a[0].Bytes())))
	})
	t.addScalar("octet_length(text) octet_length(bpchar) octet_length(bytea)", func(_ *Call, a []Value) (Value, error) { return newCount(len(a[0].Bytes())) })
	t.addScalar("bit_length(text) bit_length(bytea)", func(_ *Call, a []Value) (Value, error) { return newCount(8 * len(a[0].Bytes())) })
	t.addScalar("substr substring(text,int4) substring(text,int4,int4) substring(bytea,int4) substring(bytea,int4,int4) substring(bit,int4) substring(bit,int4,int4)",
		func(_ *Call, a []Value) (Value, error) {
			start, count := a[1].Integer()-1, getOptional(a, 2, query.NewInteger(math.MaxUint32)).Integer()
			if count < 0 {
				return Value{}, newSubstringError()
			}
			return sliceCharacters(a[0], start, start+count), nil
		})
	t.addScalar("left", func(_ *Call, a []Value) (Value, error) {
		if count := a[1].Integer(); count >= 0 {
			return sliceCharacters(a[0], 0, count), nil
		}
		return sliceCharacters(a[0], 0, int64(countCharacters(a[0]))+a[1].Integer()), nil
	})
	t.addScalar("right", func(_ *Call, a []Value) (Value, error) {
		if count := a[1].Integer(); count < 0 {
			return sliceCharacters(a[0], int64(-int32(count)), math.MaxInt32), nil
		}
		return sliceCharacters(a[0], int64(countCharacters(a[0]))-a[1].Integer(), math.MaxInt32), nil
	})
	t.addScalar("overlay", overlayText)
	t.addScalar("strpos position(text,text) position(bytea,bytea)", func(_ *Call, a []Value) (Value, error) {
		index := bytes.Index(a[0].Bytes(), a[1].Bytes())
		if index < 0 {
			return newCount(0)
		}
		return newCount(1 + countCharacters(newBytes(a[0].Kind(), a[0].Bytes()[:index])))
	})
	t.addScalar("starts_with", func(_ *Call, a []Value) (Value, error) { return newBool(bytes.HasPrefix(a[0].Bytes(), a[1].Bytes())) })
	for name, sides := range map[string][2]bool{"ltrim": {true, false}, "rtrim": {false, true}, "btrim": {true, true}} {
		space := query.NewText(" ")
		t.addScalar(name, func(_ *Call, a []Value) (Value, error) {
			return trimCharacters(a[0], aliasText(getOptional(a, 1, space)), sides[0], sides[1]), nil
		})
	}
	t.addScalar("lpad", func(c *Call, a []Value) (Value, error) { return padText(c, a, true) })
	t.addScalar("rpad", func(c *Call, a []Value) (Value, error) { return padText(c, a, false) })
	t.addScalar("repeat", func(c *Call, a []Value) (Value, error) {
		count := int(max(a[1].Integer(), 0))
		if err := c.reserveValue(count * len(a[0].Bytes())); err != nil {
			return Value{}, err
		}
		return query.NewTextBytes(bytes.Repeat(a[0].Bytes(), count)), nil
	})
	t.addScalar("replace", func(c *Call, a []Value) (Value, error) {
		text, old, replacement := a[0].Bytes(), a[1].Bytes(), a[2].Bytes()
		if len(old) == 0 {
			return a[0], nil
		}
		if err := c.reserveValue(len(text) + bytes.Count(text, old)*(len(replacement)-len(old))); err != nil {
			return Value{}, err
		}
		return query.NewTextBytes(bytes.ReplaceAll(text, old, replacement)), nil
	})
	t.addScalar("reverse", func(c *Call, a []Value) (Value, error) {
		output := c.getBuffer()
		for rest, size := a[0].Bytes(), 1; len(rest) > 0; rest = rest[:len(rest)-size] {
			if a[0].Kind() == query.KindText {
				_, size = utf8.DecodeLastRune(rest)
			}
			output = append(output, rest[len(rest)-size:]...)
		}
		return c.returnBytes(a[0].Kind(), output)
	})
	t.addScalar("translate", translateText)
	t.addScalar("split_part", findPart)
	t.addScalar("string_to_array", func(c *Call, a []Value) (Value, error) {
		if isNull(a[0]) {
			return Value{}, nil
		}
		return collectArray(c, types.Text, openParts(a))
	})
	t.addRows("string_to_table", func(_ *Call, a []Value) (RowSource, error) { return openParts(a), nil })
	t.addScalar("ascii", func(_ *Call, a []Value) (Value, error) {
		character, size := utf8.DecodeRune(a[0].Bytes())
		return newCount(int(character) * min(size, 1))
	})
	t.addScalar("chr", func(c *Call, a []Value) (Value, error) {
		switch character := rune(a[0].Integer()); {
		case character < 0:
			return Value{}, newParameterError("character number must be positive")
		case character == 0 || !utf8.ValidRune(character):
			return Value{}, query.NewSQLError(sqlstate.ProgramLimitExceeded, "requested character not valid for encoding: %d", character)
		default:
			return c.returnText(utf8.AppendRune(c.getBuffer(), character))
		}
	})
	for _, f := range t.matchFunctions("normalize is_normalized") {
		f.Scalar = func(c *Call, a []Value) (Value, error) {
			index := slices.Index([]string{norm.NFC: "NFC", norm.NFD: "NFD", norm.NFKC: "NFKC", norm.NFKD: "NFKD"}, strings.ToUpper(aliasText(a[1])))
			switch {
			case index < 0:
				return Value{}, newParameterError("invalid normalization form: %.100s", a[1].Bytes())
			case f.Result == types.Bool:
				return newBool(norm.Form(index).IsNormal(a[0].Bytes()))
			}
			return c.returnText(norm.Form(index).Append(c.getBuffer(), a[0].Bytes()...))
		}
	}
}

func overlayText(c *Call, a []Value) (Value, error) {
	start, count := a[2].Integer(), getOptional(a, 3, query.NewInteger(int64(countCharacters(a[1])))).Integer()
	if start <= 0 {
		return Value{}, newSubstringError()
	}
	if _, err := newInteger(types.Int4, start+count, false); err != nil {
		return Value{}, err
	}
	output := append(append(c.getBuffer(), sliceCharacters(a[0], 0, start-1).Bytes()...), a[1].Bytes()...)
	return c.returnBytes(a[0].Kind(), append(output, sliceCharacters(a[0], start+count-1, math.MaxInt32).Bytes()...))
}

func trimCharacters(value Value, set string, trimsStart, trimsEnd bool) Value {
	content := value.Bytes()
	if value.Kind() == query.KindText {
		if trimsStart {
			content = bytes.TrimLeft(content, set)
		}
		if trimsEnd {
			content = bytes.TrimRight(content, set)
		}
		return query.NewTextBytes(content)
	}
	for trimsStart && len(content) > 0 && strings.IndexByte(set, content[0]) >= 0 {
		content = content[1:]
	}
	for trimsEnd && len(content) > 0 && strings.IndexByte(set, content[len(content)-1]) >= 0 {
		content = content[:len(content)-1]
	}
	return query.NewBlob(content)
}

func padText(c *Call, a []Value, isLeft bool) (Value, error) {
	fill, missingCount := getOptional(a, 2, query.NewText(" ")), int(a[1].Integer())-countCharacters(a[0])
	fillCount := countCharacters(fill)
	if missingCount <= 0 || fillCount == 0 {
		return sliceCharacters(a[0], 0, a[1].Integer()), nil
	}
	if err := c.reserveValue(missingCount / fillCount * len(fill.Bytes())); err != nil {
		return Value{}, err
	}
	output := c.getBuffer()
	if !isLeft {
		output = append(output, a[0].Bytes()...)
	}
	for range missingCount / fillCount {
		output = append(output, fill.Bytes()...)
	}
	if output = append(output, sliceCharacters(fill, 0, int64(missingCount%fillCount)).Bytes()...); isLeft {
		output = append(output, a[0].Bytes()...)
	}
	return c.returnText(output)
}

func translateText(c *Call, a []Value) (Value, error) {
	const deleted = -1
	replacements, targets := map[rune]rune{}, bytes.Runes(a[2].Bytes())
	for index, source := range slices.Backward(bytes.Runes(a[1].Bytes())) {
		if replacements[source] = deleted; index < len(targets) {
			replacements[source] = targets[index]
		}
	}
	output := c.getBuffer()
	for _, character := range aliasText(a[0]) {
		if character = cmp.Or(replacements[character], character); character != deleted {
			output = utf8.AppendRune(output, character)
		}
	}
	return c.returnText(output)
}

func findPart(_ *Call, a []Value) (Value, error) {
	text, separator, position := a[0].Bytes(), a[1].Bytes(), a[2].Integer()
	switch {
	case position == 0:
		return Value{}, newParameterError("field position must not be zero")
	case len(separator) == 0:
		if position == 1 || position == -1 {
			return a[0], nil
		}
		return query.NewText(""), nil
	case position < 0:
		position += int64(bytes.Count(text, separator)) + 2
	}
	for part := range bytes.SplitSeq(text, separator) {
		if position--; position == 0 {
			return query.NewTextBytes(part), nil
		}
	}
	return query.NewText(""), nil
}

// openParts takes (text, separator[, text of NULL]). A NULL separator splits the text into characters.
func openParts(a []Value) RowSource {
	rest, separator, nullText := a[0].Bytes(), a[1], getOptional(a, 2, Value{})
	row, hasMore := make([]Value, 1), len(rest) > 0
	return func() ([]Value, error) {
		if !hasMore {
			return nil, nil
		}
		part := rest
		switch {
		case isNull(separator):
			_, size := utf8.DecodeRune(rest)
			part, rest, hasMore = rest[:size], rest[size:], size < len(rest)
		case len(separator.Bytes()) == 0:
			hasMore = false
		default:
			part, rest, hasMore = bytes.Cut(rest, separator.Bytes())
		}
		if row[0] = query.NewTextBytes(part); !isNull(nullText) && bytes.Equal(part, nullText.Bytes()) {
			row[0] = Value{}
		}
		return row, nil
	}
}
