package builtin

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/jsonb"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// readJSONSubscript returns subscript as the key of an object, and as the index of an array if it is one.
func readJSONSubscript(subscript Value) (key []byte, index int64, isIndex bool) {
	if subscript.Kind() == query.KindInteger {
		return strconv.AppendInt(nil, subscript.Integer(), 10), subscript.Integer(), true
	}
	index, err := strconv.ParseInt(strings.TrimLeft(aliasText(subscript), " \t\n\r\f\v"), 10, 32)
	return subscript.Bytes(), index, err == nil
}

func getJSONItem(_ *Call, a []Value) (Value, error) {
	document := jsonb.Document(a[0].Bytes())
	for _, subscript := range a[1:] {
		switch key, index, isIndex := readJSONSubscript(subscript); {
		case document.Kind() == jsonb.KindObject:
			document = document.FindMember(key)
		case document.Kind() == jsonb.KindArray && isIndex:
			if index < 0 {
				index += int64(document.CountChildren())
			}
			if index < 0 {
				return Value{}, nil
			}
			document = document.FindElement(int(index))
		default:
			document = nil
		}
		if document == nil {
			return Value{}, nil
		}
	}
	return newBytes(a[0].Kind(), document), nil
}

func setJSONItem(c *Call, a []Value) (Value, error) {
	document, item, path := jsonb.Document(a[0].Bytes()), jsonb.Document(a[1].Bytes()), a[2:]
	if slices.ContainsFunc(path, isNull) {
		return Value{}, query.NewSQLError(sqlstate.NullValueNotAllowed, "jsonb subscript in assignment must not be null")
	}
	if isNull(a[1]) {
		item = jsonNull
	}
	if isNull(a[0]) {
		document = newJSONContainer(path[0].Kind() == query.KindInteger)
	}
	return c.returnDocument(appendWithItem(c.getBuffer(), document, path, item))
}

var jsonNull = jsonb.Document(jsonb.AppendScalar(nil, jsonb.KindNull, nil))

func newJSONContainer(isArray bool) jsonb.Document {
	if isArray {
		return jsonb.Finish(jsonb.Begin(nil, jsonb.KindArray), 0)
	}
	return jsonb.Finish(jsonb.Begin(nil, jsonb.KindObject), 0)
}

// appendWithItem appends document, which is nil if it does not exist, with item at path. It fills arrays with null.
func appendWithItem(output []byte, document jsonb.Document, path []Value, item jsonb.Document) (_ []byte, err error) {
	if len(path) == 0 {
		return append(output, item...), nil
	}
	key, index, isIndex := readJSONSubscript(path[0])
	if document == nil {
		document, index = newJSONContainer(isIndex), max(index, 0)
	}
	start := len(output)
	switch {
	case document.IsScalar():
		return nil, newParameterError("cannot replace existing key")
	case document.Kind() == jsonb.KindObject:
		var later []byte
		output = jsonb.Begin(output, jsonb.KindObject)
		for name, value := range document.IterateMembers() {
			if order := jsonb.CompareKeys(name, key); order < 0 {
				output = append(jsonb.AppendScalar(output, jsonb.KindString, name), value...)
			} else if order > 0 {
				later = append(jsonb.AppendScalar(later, jsonb.KindString, name), value...)
			}
		}
		output, err = appendWithItem(jsonb.AppendScalar(output, jsonb.KindString, key), document.FindMember(key), path[1:], item)
		output = append(output, later...)
	case !isIndex:
		return nil, query.NewSQLError(sqlstate.InvalidTextRepresentation, `path element is not an integer: "%s"`, key)
	default:
		elements := slices.Collect(document.IterateElements())
		if index < 0 {
			if index += int64(len(elements)); index < 0 {
				return nil, newParameterError("path element is out of range: %s", key)
			}
		}
		if err = types.CheckSize(len(output) + int(index)); err != nil {
			return nil, err
		}
		output = jsonb.Begin(output, jsonb.KindArray)
		for position := 0; position < max(len(elements), int(index)+1) && err == nil; position++ {
			var element jsonb.Document
			if position < len(elements) {
				element = elements[position]
			}
			if position == int(index) {
				output, err = appendWithItem(output, element, path[1:], item)
			} else if output = append(output, element...); element == nil {
				output = append(output, jsonNull...)
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return jsonb.Finish(output, start), nil
}
