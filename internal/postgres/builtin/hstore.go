package builtin

import (
	"bytes"
	"cmp"
	"slices"

	"quorate/internal/postgres/jsonb"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func findHstoreMember(hstore, key Value) jsonb.Document {
	if isNull(key) {
		return nil
	}
	return jsonb.Document(hstore.Bytes()).FindMember(key.Bytes())
}

// filterHstore returns the pairs for which isKept holds.
func filterHstore(hstore Value, isKept func(key Value, member jsonb.Document) bool) (Value, error) {
	var pairs []Value
	for key, member := range jsonb.Document(hstore.Bytes()).IterateMembers() {
		if key := query.NewTextBytes(key); isKept(key, member) {
			pairs = append(pairs, key, types.GetHstoreValue(member))
		}
	}
	return types.NewHstore(pairs)
}

// listHstoreColumn returns the keys for column 0, and the values for column 1.
func listHstoreColumn(hstore Value, column int) (values []Value) {
	for pair := range slices.Chunk(types.ListHstorePairs(hstore), 2) {
		values = append(values, pair[column])
	}
	return values
}

func listElements(value Value) (elements []Value) {
	array := types.DecodeArray(value)
	for _, element := range array.IterateElements() {
		elements = append(elements, element)
	}
	return elements
}

func (t *table) addHstoreFunctions() {
	for patterns, equivalent := range map[string]string{
		"hstore.exist hstore.isexists": "jsonb_exists", "hstore.exists_any": "jsonb_exists_any", "hstore.exists_all": "jsonb_exists_all",
		"hstore.hs_contains": "jsonb_contains", "hstore.hs_contained": "jsonb_contained", "hstore.hs_concat": "jsonb_concat",
		"hstore.fetchval": "jsonb_object_field_text", "hstore.delete(hstore,text)": "jsonb_delete(jsonb,text)",
	} {
		t.addScalar(patterns, t.matchFunctions(equivalent)[0].Scalar)
	}
	t.addScalar("hstore.hstore_to_jsonb", returnFirst)
	t.addScalar("hstore.hstore_to_json", func(c *Call, a []Value) (Value, error) {
		return c.returnText(jsonb.Document(a[0].Bytes()).AppendText(c.getBuffer()))
	})
	t.addScalar("hstore.defined hstore.isdefined", func(_ *Call, a []Value) (Value, error) {
		return newBool(findHstoreMember(a[0], a[1]).Kind() == jsonb.KindString)
	})
	t.addScalar("hstore.slice_array", func(_ *Call, a []Value) (Value, error) {
		return types.DecodeArray(a[1]).MapElements(types.Text, func(key Value) (Value, error) { return types.GetHstoreValue(findHstoreMember(a[0], key)), nil })
	})
	for patterns, keepsListedKeys := range map[string]bool{"hstore.slice": true, "hstore.delete(hstore,_text)": false} {
		t.addScalar(patterns, func(_ *Call, a []Value) (Value, error) {
			isListed := map[string]bool{}
			for _, key := range slices.DeleteFunc(listElements(a[1]), isNull) {
				isListed[aliasText(key)] = true
			}
			return filterHstore(a[0], func(key Value, _ jsonb.Document) bool { return isListed[aliasText(key)] == keepsListedKeys })
		})
	}
	t.addScalar("hstore.delete(hstore,hstore)", func(_ *Call, a []Value) (Value, error) {
		return filterHstore(a[0], func(key Value, member jsonb.Document) bool { return !bytes.Equal(member, findHstoreMember(a[1], key)) })
	})
	for column, suffix := range []string{"keys", "vals"} {
		t.addScalar("hstore.a"+suffix, func(_ *Call, a []Value) (Value, error) {
			return types.NewArray(types.Text, listHstoreColumn(a[0], column)), nil
		})
		t.addRows("hstore.s"+suffix, func(_ *Call, a []Value) (RowSource, error) {
			return newTableSource(listHstoreColumn(a[0], column), 1), nil
		})
	}
	t.addRows("hstore.each", func(_ *Call, a []Value) (RowSource, error) {
		return newTableSource(types.ListHstorePairs(a[0]), 2), nil
	})
	t.addScalar("hstore.hstore_to_array", func(_ *Call, a []Value) (Value, error) {
		return types.NewArray(types.Text, types.ListHstorePairs(a[0])), nil
	})
	t.addScalar("hstore.hstore_to_matrix", func(_ *Call, a []Value) (Value, error) {
		array := types.DecodeArray(types.NewArray(types.Text, types.ListHstorePairs(a[0])))
		if err := array.SetDimensions(types.Dimension{Length: int32(array.CountElements() / 2), Lower: 1}, types.Dimension{Length: 2, Lower: 1}); err != nil {
			return Value{}, err
		}
		return array.Encode()
	})
	t.addHstoreConstructors()
}

func (t *table) addHstoreConstructors() {
	newShapeError := func(message string) (Value, error) {
		return Value{}, query.NewSQLError(sqlstate.ArraySubscriptError, "%s", message)
	}
	t.addScalar("hstore.hstore(text,text) hstore.tconvert", func(_ *Call, a []Value) (Value, error) {
		if isNull(a[0]) {
			return Value{}, nil
		}
		return types.NewHstore(a)
	})
	t.addScalar("hstore.hstore(_text)", func(_ *Call, a []Value) (Value, error) {
		array := types.DecodeArray(a[0])
		switch dimensions := array.Dimensions(); {
		case len(dimensions) > 2:
			return newShapeError("wrong number of array subscripts")
		case len(dimensions) == 2 && dimensions[1].Length != 2:
			return newShapeError("array must have two columns")
		case array.CountElements()%2 != 0:
			return newShapeError("array must have even number of elements")
		}
		return types.NewHstore(listElements(a[0]))
	})
	t.addScalar("hstore.hstore(_text,_text)", func(_ *Call, a []Value) (Value, error) {
		keys, values := types.DecodeArray(a[0]), types.DecodeArray(a[1])
		switch {
		case isNull(a[0]):
			return Value{}, nil
		case len(keys.Dimensions()) > 1 || len(values.Dimensions()) > 1:
			return newShapeError("wrong number of array subscripts")
		case !isNull(a[1]) && !slices.Equal(keys.Dimensions(), values.Dimensions()):
			return newShapeError("arrays must have same bounds")
		}
		var pairs []Value
		for _, key := range keys.IterateElements() {
			var value Value
			value, values.Elements = types.CutPacked(values.Elements)
			pairs = append(pairs, key, value)
		}
		return types.NewHstore(pairs)
	})
	t.addScalar("hstore.hstore(record)", func(c *Call, a []Value) (Value, error) {
		if isNull(a[0]) {
			return Value{}, newRefusal("hstore of a NULL record is not supported")
		}
		var pairs []Value
		for index, field := range types.IterateRecord(a[0]) {
			text := field.Value
			if !isNull(text) {
				fieldType, err := c.FindType(field.TypeOID)
				if err != nil {
					return Value{}, err
				}
				content, err := fieldType.AppendText(&c.Context, nil, field.Value)
				if err = cmp.Or(err, c.reserveValue(len(content))); err != nil {
					return Value{}, err
				}
				text = query.NewTextBytes(content)
			}
			pairs = append(pairs, query.NewTextBytes(field.GetName(index)), text)
		}
		return types.NewHstore(pairs)
	})
}
