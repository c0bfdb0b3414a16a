package builtin

import (
	"bytes"
	"iter"
	"strconv"
	"strings"

	"quorate/internal/postgres/jsonb"
	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// jsonValue is a value of type json or jsonb, or a part of one. Its content is nil if it is absent.
type jsonValue struct {
	content  []byte
	isBinary bool
}

func readJSON(value Value, valueType *types.Type) (jsonValue, error) {
	if valueType == types.JSONB {
		return jsonValue{content: value.Bytes(), isBinary: true}, nil
	}
	text := jsonb.NewText(value.Bytes())
	return jsonValue{content: text}, text.CheckEscapes()
}

func (v jsonValue) getKind() jsonb.Kind {
	if v.isBinary {
		return jsonb.Document(v.content).Kind()
	}
	return jsonb.Text(v.content).Kind()
}

// iterateChildren yields the elements of an array, or the keys and values of an object in turn.
func (v jsonValue) iterateChildren() iter.Seq[jsonValue] {
	return func(yield func(jsonValue) bool) {
		if v.isBinary {
			jsonb.Document(v.content).IterateElements()(func(child jsonb.Document) bool { return yield(jsonValue{child, true}) })
		} else {
			jsonb.Text(v.content).IterateChildren()(func(child jsonb.Text) bool { return yield(jsonValue{child, false}) })
		}
	}
}

func (v jsonValue) countChildren() (count int64) {
	if v.isBinary {
		return int64(jsonb.Document(v.content).CountChildren())
	}
	for range v.iterateChildren() {
		count++
	}
	return count
}

// appendJSON appends the text format.
func (v jsonValue) appendJSON(output []byte) []byte {
	if v.isBinary {
		return jsonb.Document(v.content).AppendText(output)
	}
	return append(output, v.content...)
}

// getString returns the content of a string.
func (v jsonValue) getString() []byte {
	if v.isBinary {
		return jsonb.Document(v.content).GetContent()
	}
	content, _ := jsonb.Text(v.content).DecodeString() // readJSON has checked the escapes.
	return content
}

// convert returns v as a SQL value. As text, a string loses its quotes and null becomes NULL.
func (v jsonValue) convert(c *Call, asText bool) (Value, error) {
	switch {
	case v.content == nil || asText && v.getKind() == jsonb.KindNull:
		return Value{}, nil
	case !asText || !v.isBinary && v.getKind() != jsonb.KindString:
		return query.NewTextBytes(v.content), nil
	case v.getKind() == jsonb.KindString:
		return query.NewTextBytes(v.getString()), nil
	case v.isBinary:
		return c.returnDocumentText(v.content, false)
	}
	return c.returnText(v.appendJSON(c.getBuffer()))
}

func (c *Call) returnDocumentText(document jsonb.Document, isPretty bool) (Value, error) {
	text, err := document.AppendCheckedText(c.getBuffer(), isPretty, func(output []byte) error { return c.reserveValue(len(output)) })
	if err != nil {
		return Value{}, err
	}
	return c.returnText(text)
}

// findMember returns the last value of key.
func (v jsonValue) findMember(key []byte) (member jsonValue) {
	if v.isBinary {
		return jsonValue{jsonb.Document(v.content).FindMember(key), true}
	}
	if v.getKind() != jsonb.KindObject {
		return member
	}
	isKey, isMatch := true, false
	for child := range v.iterateChildren() {
		if isMatch {
			member = child
		}
		isKey, isMatch = !isKey, isKey && bytes.Equal(child.getString(), key)
	}
	return member
}

// findElement counts a negative index from the end.
func (v jsonValue) findElement(index int64) jsonValue {
	if v.getKind() != jsonb.KindArray {
		return jsonValue{}
	}
	if index < 0 {
		index += v.countChildren()
	}
	if v.isBinary {
		return jsonValue{jsonb.Document(v.content).FindElement(int(index)), true}
	}
	for element := range v.iterateChildren() {
		if index--; index == -1 {
			return element
		}
	}
	return jsonValue{}
}

func parseJSONIndex(step Value) (_ int64, isValid bool) {
	index, err := strconv.ParseInt(strings.TrimLeft(aliasText(step), " \t\n\r\v\f"), 10, 32)
	return index, err == nil
}

func (v jsonValue) findPath(path Value) jsonValue {
	steps := types.DecodeArray(path)
	for _, step := range steps.IterateElements() {
		if isNull(step) {
			return jsonValue{}
		}
		if v.getKind() != jsonb.KindArray {
			v = v.findMember(step.Bytes())
		} else if index, isValid := parseJSONIndex(step); isValid {
			v = v.findElement(index)
		} else {
			return jsonValue{}
		}
	}
	return v
}

func (v jsonValue) requireKind(kind jsonb.Kind, functionName string) error {
	if v.getKind() != kind {
		return newParameterError("cannot call %s on a JSON %s, expected an %s", functionName, v.getKind(), kind)
	}
	return nil
}

// expandJSONNames returns the names for both json and jsonb.
func expandJSONNames(suffixes string) (patterns string) {
	for suffix := range strings.FieldsSeq(suffixes) {
		patterns += " json_" + suffix + " jsonb_" + suffix
	}
	return patterns
}

func (t *table) addJSONAccess() {
	for suffixes, find := range map[string]func(jsonValue, Value) jsonValue{
		"object_field object_field_text": func(v jsonValue, key Value) jsonValue { return v.findMember(key.Bytes()) },
		"extract_path extract_path_text": jsonValue.findPath,
		"array_element array_element_text": func(v jsonValue, index Value) jsonValue {
			if v.isBinary && v.getKind() < jsonb.KindArray && (index.Integer() == 0 || index.Integer() == -1) { // To PostgreSQL, it is an array of one.
				return v
			}
			return v.findElement(index.Integer())
		},
	} {
		for _, f := range t.matchFunctions(expandJSONNames(suffixes)) {
			valueType, asText := f.ArgumentTypes[0], f.Result == types.Text
			f.Scalar = func(c *Call, a []Value) (Value, error) {
				v, err := readJSON(a[0], valueType)
				if err != nil {
					if f.Variadic != nil && hasNullElement(a[1]) { // PostgreSQL then does not read the value.
						err = nil
					}
					return Value{}, err
				}
				return find(v, a[1]).convert(c, asText)
			}
		}
	}
	for _, f := range t.matchFunctions(expandJSONNames("typeof array_length")) {
		f.Scalar = func(c *Call, a []Value) (Value, error) {
			v, _ := readJSON(a[0], f.ArgumentTypes[0])
			if f.Result == types.Text {
				return c.returnText(append(c.getBuffer(), v.getKind().String()...))
			}
			if err := v.requireKind(jsonb.KindArray, f.Name); err != nil {
				return Value{}, err
			}
			return query.NewInteger(v.countChildren()), nil
		}
	}
	for _, f := range t.matchFunctions(expandJSONNames("array_elements array_elements_text each each_text object_keys")) {
		f.OpenRows = func(c *Call, a []Value) (RowSource, error) { return openJSONChildren(c, f, a[0]) }
	}
	t.addScalar("jsonb_contains", func(_ *Call, a []Value) (Value, error) {
		return newBool(jsonb.Document(a[0].Bytes()).Contains(a[1].Bytes()))
	})
	t.addScalar("jsonb_contained", func(_ *Call, a []Value) (Value, error) {
		return newBool(jsonb.Document(a[1].Bytes()).Contains(a[0].Bytes()))
	})
	t.addScalar("jsonb_exists", func(_ *Call, a []Value) (Value, error) {
		return newBool(jsonb.Document(a[0].Bytes()).HasKey(a[1].Bytes()))
	})
	for name, needsAll := range map[string]bool{"jsonb_exists_all": true, "jsonb_exists_any": false} {
		t.addScalar(name, func(_ *Call, a []Value) (Value, error) {
			keys := types.DecodeArray(a[1])
			for _, key := range keys.IterateElements() {
				if !isNull(key) && jsonb.Document(a[0].Bytes()).HasKey(key.Bytes()) != needsAll {
					return newBool(!needsAll)
				}
			}
			return newBool(needsAll)
		})
	}
	t.addScalar("jsonb_pretty", func(c *Call, a []Value) (Value, error) {
		return c.returnDocumentText(a[0].Bytes(), true)
	})
	for _, cast := range t.casts {
		if cast.Source == types.JSONB && cast.Function != nil {
			cast.Function.Scalar = func(c *Call, a []Value) (Value, error) { return castJSONScalar(c, a[0].Bytes(), cast.Target) }
		}
	}
	GetJSONField.Scalar = getJSONField
}

func castJSONScalar(c *Call, document jsonb.Document, target *types.Type) (Value, error) {
	switch kind := document.Kind(); {
	case kind == jsonb.KindNull:
		return Value{}, nil
	case target == types.Bool && (kind == jsonb.KindFalse || kind == jsonb.KindTrue):
		return newBool(kind == jsonb.KindTrue)
	case target != types.Bool && kind == jsonb.KindNumber:
		return convertNumber(c, numeric.Decode(document.GetContent()), target)
	default:
		return Value{}, newParameterError("cannot cast jsonb %s to type %s", kind, target)
	}
}

func openJSONChildren(c *Call, f *Function, value Value) (RowSource, error) {
	expectedKind, returnsKeys := jsonb.KindObject, strings.HasSuffix(f.Name, "_keys")
	if strings.Contains(f.Name, "array") {
		expectedKind = jsonb.KindArray
	}
	v, err := readJSON(value, f.ArgumentTypes[0])
	if err != nil && f.Name != "json_array_elements" {
		return nil, err
	}
	if err := v.requireKind(expectedKind, f.Name); err != nil {
		return nil, err
	}
	var children [][]byte
	for child := range v.iterateChildren() {
		children = append(children, child.content)
		if err := c.reserveElements(len(children)); err != nil {
			return nil, err
		}
	}
	row, own, asText := make([]Value, 0, 2), &Call{}, strings.HasSuffix(f.Name, "_text")
	return func() (_ []Value, err error) {
		if len(children) == 0 {
			return nil, nil
		}
		if row = row[:0]; expectedKind == jsonb.KindObject {
			row, children = append(row, query.NewTextBytes(jsonValue{children[0], v.isBinary}.getString())), children[1:]
		}
		if !returnsKeys {
			row = row[:len(row)+1]
			row[len(row)-1], err = jsonValue{children[0], v.isBinary}.convert(own, asText)
		}
		children = children[1:]
		return row, err
	}, nil
}

func getJSONField(c *Call, a []Value) (Value, error) {
	fallback := getOptional(a, 4, Value{})
	if isNull(a[0]) {
		return fallback, nil
	}
	v, err := readJSON(a[0], c.Types[0])
	if err == nil {
		err = v.requireKind(jsonb.KindObject, "populate_composite")
	}
	if err != nil {
		return Value{}, err
	}
	target, err := c.FindType(types.OID(a[2].Integer()))
	if v = v.findMember(a[1].Bytes()); err != nil || v.content == nil {
		return fallback, err
	}
	return populateValue(c, v, target.GetBase(), types.Modifier(a[3].Integer()))
}

// populateValue converts v to any type.
func populateValue(c *Call, v jsonValue, target *types.Type, modifier types.Modifier) (_ Value, err error) {
	var text []byte
	switch kind := v.getKind(); {
	case kind == jsonb.KindNull:
		return Value{}, nil
	case target.Kind == types.KindComposite && kind != jsonb.KindString:
		if err := v.requireKind(jsonb.KindObject, "populate_composite"); err != nil {
			return Value{}, err
		}
		for _, field := range target.Fields {
			value, err := populateValue(c, v.findMember([]byte(field.Name)), field.Type.GetBase(), field.Modifier)
			if err != nil {
				return Value{}, err
			}
			text = types.AppendRecordField(text, field.Type, []byte(field.Name), value)
		}
		return query.NewTextBytes(text), nil
	case target.Element != nil && kind == jsonb.KindArray:
		if text, err = appendArrayLiteral(c, nil, v, target.Element.GetBase()); err != nil {
			return Value{}, err
		}
	case target.Element != nil && kind != jsonb.KindString:
		return Value{}, errExpectedJSONArray
	case kind == jsonb.KindString && target != types.JSON && target != types.JSONB:
		text = v.getString()
	default:
		if text = v.content; v.isBinary {
			formatted, err := c.returnDocumentText(v.content, false)
			if err != nil {
				return Value{}, err
			}
			text = bytes.Clone(formatted.Bytes())
		}
	}
	return target.ParseTextWithModifier(&c.Context, text, modifier)
}

// appendArrayLiteral appends a JSON array in the text format of a SQL array.
func appendArrayLiteral(c *Call, output []byte, v jsonValue, elementType *types.Type) (_ []byte, err error) {
	output, isFirst := append(output, '{'), true
	for child := range v.iterateChildren() {
		if !isFirst {
			output = append(output, ',')
		}
		var element Value
		var text []byte
		switch isFirst = false; child.getKind() {
		case jsonb.KindNull:
			output = append(output, "NULL"...)
		case jsonb.KindArray:
			output, err = appendArrayLiteral(c, output, child, elementType)
		default:
			if element, err = populateValue(c, child, elementType, types.NoModifier); err == nil {
				text, err = elementType.AppendText(&c.Context, nil, element)
			}
			output = append(append(append(output, '"'), arrayEscaper.Replace(string(text))...), '"')
		}
		if err != nil {
			return nil, err
		}
	}
	return append(output, '}'), c.reserveValue(len(output))
}

var arrayEscaper = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
