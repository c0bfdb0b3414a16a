package builtin

import (
	"bytes"
	"slices"
	"strings"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

func (t *table) addCitextFunctions() {
	for patterns, equivalent := range map[string]string{
		"citext.citext(bpchar)": "text(bpchar)", "citext.citext(bool)": "text(bool)", "citext.citext(inet)": "text(inet)",
		"citext.texticlike": "texticlike", "citext.texticnlike": "texticnlike", "citext.texticregexeq": "texticregexeq", "citext.texticregexne": "texticregexne",
	} {
		t.addScalar(patterns, t.matchFunctions(equivalent)[0].Scalar)
	}
	for _, f := range t.matchFunctions("citext.min citext.max") {
		f.Native = f.Name
	}
	for _, f := range t.matchFunctions("citext.regexp_match citext.regexp_matches citext.regexp_replace citext.regexp_split_to_array citext.regexp_split_to_table") {
		flagsIndex := map[bool]int{false: 2, true: 3}[f.Name == "regexp_replace"]
		equivalent := t.matchFunctions(f.Name + "(text" + strings.Repeat(",text", flagsIndex) + ")")[0]
		addFlag := func(a []Value) []Value {
			flags := aliasText(getOptional(a, flagsIndex, Value{}))
			if !strings.Contains(flags, "c") {
				flags += "i"
			}
			return append(slices.Clone(a[:flagsIndex]), query.NewText(flags))
		}
		if f.Kind == KindSetReturning {
			f.OpenRows = func(c *Call, a []Value) (RowSource, error) { return equivalent.OpenRows(c, addFlag(a)) }
		} else {
			f.Scalar = func(c *Call, a []Value) (Value, error) { return equivalent.Scalar(c, addFlag(a)) }
		}
	}
	findPosition, replace := t.matchFunctions("strpos")[0].Scalar, t.matchFunctions("regexp_replace(text,text,text,text)")[0].Scalar
	t.addScalar("citext.strpos", func(c *Call, a []Value) (Value, error) {
		return findPosition(c, []Value{query.NewTextBytes(appendLower(nil, a[0].Bytes())), query.NewTextBytes(appendLower(nil, a[1].Bytes()))})
	})
	t.addScalar("citext.replace", func(c *Call, a []Value) (Value, error) {
		return replace(c, []Value{a[0], newLiteralPattern(a[1]), a[2], query.NewText("gi")})
	})
	split := t.matchFunctions("regexp_split_to_array(text,text,text)")[0].Scalar
	t.addScalar("citext.split_part", func(c *Call, a []Value) (Value, error) {
		parts, err := split(c, []Value{a[0], newLiteralPattern(a[1]), query.NewText("i")})
		if array, index := types.DecodeArray(parts), int(a[2].Integer())-1; err == nil && index >= 0 && index < array.CountElements() {
			return array.FindElement(index), nil
		}
		return Value{}, err
	})
	translate := t.matchFunctions("translate")[0].Scalar
	t.addScalar("citext.translate", func(c *Call, a []Value) (Value, error) {
		result, err := translate(c, []Value{a[0], query.NewTextBytes(appendLower(nil, a[1].Bytes())), a[2]})
		if err != nil {
			return Value{}, err
		}
		return translate(c, []Value{query.NewTextBytes(bytes.Clone(result.Bytes())), query.NewTextBytes(appendUpper(nil, a[1].Bytes())), a[2]})
	})
}

// newLiteralPattern returns the regular expression that matches only text.
func newLiteralPattern(text Value) Value { return query.NewText("***=" + aliasText(text)) }
