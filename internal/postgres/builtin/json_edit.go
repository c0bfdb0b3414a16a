package builtin

import (
	"bytes"
	"slices"

	"quorate/internal/postgres/jsonb"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func (c *Call) returnDocument(document jsonb.Document, err error) (Value, error) {
	if err == nil {
		err = document.CheckDepth()
	}
	if err != nil {
		return Value{}, err
	}
	return c.returnText(document)
}

func (t *table) addJSONEditing() {
	t.addScalar("jsonb_concat", func(c *Call, a []Value) (Value, error) {
		kind := jsonb.KindArray
		if jsonb.Document(a[0].Bytes()).Kind() == jsonb.KindObject && jsonb.Document(a[1].Bytes()).Kind() == jsonb.KindObject {
			kind = jsonb.KindObject
		}
		output := jsonb.Begin(c.getBuffer(), kind)
		for _, value := range a {
			document := jsonb.Document(value.Bytes())
			if document.Kind() == kind {
				document = document.GetContent()
			}
			output = append(output, document...)
		}
		return c.returnDocument(jsonb.Finish(output, 0), nil)
	})
	t.addScalar("jsonb_delete(jsonb,text)", func(c *Call, a []Value) (Value, error) { return deleteKeys(c, a[0].Bytes(), a[1:]) })
	t.addScalar("jsonb_delete(jsonb,_text)", func(c *Call, a []Value) (Value, error) {
		keys, err := readList(a[1])
		if err != nil {
			return Value{}, err
		}
		return deleteKeys(c, a[0].Bytes(), keys)
	})
	t.addScalar("jsonb_delete(jsonb,int4)", func(c *Call, a []Value) (Value, error) {
		if kind := jsonb.Document(a[0].Bytes()).Kind(); kind != jsonb.KindArray {
			return Value{}, newParameterError("cannot delete from a JSON %s using an integer index", kind)
		}
		return c.returnDocument(pathEdit{}.editArray(c.getBuffer(), a[0].Bytes(), a[1].Integer(), nil))
	})
	t.addScalar("jsonb_delete_path", func(c *Call, a []Value) (Value, error) { return pathEdit{}.apply(c, a) })
	set := func(c *Call, a []Value) (Value, error) {
		return pathEdit{value: a[2].Bytes(), createsMissing: a[3].Integer() != 0}.apply(c, a)
	}
	t.addScalar("jsonb_set", set)
	t.addScalar("jsonb_insert", func(c *Call, a []Value) (Value, error) {
		return pathEdit{value: a[2].Bytes(), createsMissing: true, isInsertion: true, insertsAfter: a[3].Integer() != 0}.apply(c, a)
	})
	t.addScalar("jsonb_set_lax", func(c *Call, a []Value) (Value, error) {
		switch treatment := aliasText(a[4]); {
		case isNull(a[0]) || isNull(a[1]) || isNull(a[3]):
			return Value{}, nil
		case !isNull(a[2]) && !isNull(a[4]):
			return set(c, a)
		case treatment == "use_json_null":
			return set(c, []Value{a[0], a[1], query.NewTextBytes(jsonb.Null), a[3]})
		case treatment == "delete_key":
			return pathEdit{}.apply(c, a)
		case treatment == "return_target":
			return a[0], nil
		case treatment == "raise_exception":
			return Value{}, query.NewSQLError(sqlstate.NullValueNotAllowed, "JSON value must not be null")
		}
		return Value{}, newParameterError(`null_value_treatment must be "delete_key", "return_target", "use_json_null", or "raise_exception"`)
	})
	for _, f := range t.matchFunctions(expandJSONNames("strip_nulls")) {
		f.Scalar = func(c *Call, a []Value) (Value, error) {
			v, err := readJSON(a[0], f.Result)
			if err != nil {
				return Value{}, err
			}
			w := jsonWriter{call: c, text: appendWithoutNulls(c.getBuffer(), v, a[1].Integer() != 0)}
			return w.finish(f.Result)
		}
	}
}

// appendWithoutNulls appends JSON text without white space.
func appendWithoutNulls(output []byte, v jsonValue, stripsArrays bool) []byte {
	kind := v.getKind()
	switch {
	case kind == jsonb.KindString:
		return jsonb.AppendQuoted(output, v.getString())
	case kind < jsonb.KindArray:
		return v.appendJSON(output)
	}
	brackets := map[jsonb.Kind]string{jsonb.KindArray: "[]", jsonb.KindObject: "{}"}[kind]
	output = append(output, brackets[0])
	start, key := len(output), jsonValue{}
	for child := range v.iterateChildren() {
		if kind == jsonb.KindObject && key.content == nil {
			key = child
			continue
		}
		if (child.getKind() != jsonb.KindNull || kind == jsonb.KindArray && !stripsArrays) && len(output) <= query.MaxValueBytes {
			if len(output) > start {
				output = append(output, ',')
			}
			if kind == jsonb.KindObject {
				output = append(jsonb.AppendQuoted(output, key.getString()), ':')
			}
			output = appendWithoutNulls(output, child, stripsArrays)
		}
		key = jsonValue{}
	}
	return append(output, brackets[1])
}

// deleteKeys removes the members of an object, or the strings of an array, that equal one of keys.
func deleteKeys(c *Call, document jsonb.Document, keys []Value) (Value, error) {
	if document.IsScalar() {
		return Value{}, newParameterError("cannot delete from scalar")
	}
	output, index, isDeleted := jsonb.Begin(c.getBuffer(), document.Kind()), 0, false
	for child := range document.IterateElements() {
		if document.Kind() == jsonb.KindArray || index%2 == 0 {
			isDeleted = child.Kind() == jsonb.KindString &&
				slices.ContainsFunc(keys, func(key Value) bool { return !isNull(key) && bytes.Equal(key.Bytes(), child.GetContent()) })
		}
		if index++; !isDeleted {
			output = append(output, child...)
		}
	}
	return c.returnText(jsonb.Finish(output, 0))
}

// pathEdit changes the item of a jsonb at a path.
type pathEdit struct {
	// value is nil to delete the item.
	value                                     jsonb.Document
	createsMissing, isInsertion, insertsAfter bool
}

// apply takes (document, path).
func (e pathEdit) apply(c *Call, a []Value) (Value, error) {
	document := jsonb.Document(a[0].Bytes())
	path, err := readList(a[1])
	switch {
	case err != nil:
		return Value{}, err
	case document.IsScalar():
		return Value{}, newParameterError("cannot change a path in a scalar")
	case len(path) == 0 || len(document.GetContent()) == 0 && !e.createsMissing:
		return a[0], nil
	}
	return c.returnDocument(e.editChild(c.getBuffer(), document, path))
}

func (e pathEdit) editChild(output []byte, document jsonb.Document, path []Value) ([]byte, error) {
	switch {
	case isNull(path[0]):
		return nil, query.NewSQLError(sqlstate.NullValueNotAllowed, "a path element is null")
	case document.IsScalar():
		return append(output, document...), nil
	case document.Kind() == jsonb.KindObject:
		return e.editObject(output, document, path[0].Bytes(), path[1:])
	}
	index, isValid := parseJSONIndex(path[0])
	if !isValid {
		return nil, query.NewSQLError(sqlstate.InvalidTextRepresentation, `path element is not an integer: "%.100s"`, path[0].Bytes())
	}
	return e.editArray(output, document, index, path[1:])
}

func (e pathEdit) editObject(output []byte, document jsonb.Document, key []byte, path []Value) (_ []byte, err error) {
	start, isFound := len(output), false
	output = jsonb.Begin(output, jsonb.KindObject)
	for name, value := range document.IterateMembers() {
		isMatch := bytes.Equal(name, key)
		switch isFound = isFound || isMatch; {
		case !isMatch:
			output = append(jsonb.AppendScalar(output, jsonb.KindString, name), value...)
		case len(path) > 0:
			if output, err = e.editChild(jsonb.AppendScalar(output, jsonb.KindString, name), value, path); err != nil {
				return nil, err
			}
		case e.isInsertion:
			return nil, newParameterError("cannot replace existing key").WithHint("Try using the function jsonb_set to replace key value.")
		}
	}
	if len(path) == 0 && e.value != nil && (isFound || e.createsMissing) {
		output = append(jsonb.AppendScalar(output, jsonb.KindString, key), e.value...)
	}
	return jsonb.Finish(output, start), nil
}

func (e pathEdit) editArray(output []byte, document jsonb.Document, index int64, path []Value) (_ []byte, err error) {
	start, count, creates := len(output), int64(document.CountChildren()), e.createsMissing && len(path) == 0
	if output = jsonb.Begin(output, jsonb.KindArray); index < 0 {
		index += count
	}
	if creates && index < 0 {
		output = append(output, e.value...)
	}
	for element := range document.IterateElements() {
		switch index--; {
		case index != -1:
			output = append(output, element...)
		case len(path) > 0:
			if output, err = e.editChild(output, element, path); err != nil {
				return nil, err
			}
		case e.insertsAfter:
			output = append(append(output, element...), e.value...)
		case e.isInsertion:
			output = append(append(output, e.value...), element...)
		default:
			output = append(output, e.value...)
		}
	}
	if creates && index >= 0 {
		output = append(output, e.value...)
	}
	return jsonb.Finish(output, start), nil
}
