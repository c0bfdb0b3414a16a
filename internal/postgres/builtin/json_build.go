package builtin

import (
	"bytes"
	"strings"

	"quorate/internal/postgres/jsonb"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// jsonWriter builds the text of a value of type json, with the spacing that PostgreSQL has in each function. A jsonb is
// parsed from that text. After an error, its methods only keep the first one.
type jsonWriter struct {
	call *Call
	text []byte
	err  error
}

func (w *jsonWriter) write(text string) { w.text = append(w.text, text...) }

func (w *jsonWriter) fail(err error) {
	if w.err == nil {
		w.err = err
	}
}

// finish returns the text, which started as the buffer of the call, as a value of resultType.
func (w *jsonWriter) finish(resultType *types.Type) (Value, error) {
	result, err := w.call.returnText(w.text)
	switch w.fail(err); {
	case w.err != nil:
		return Value{}, w.err
	case resultType == types.JSONB:
		return resultType.ParseText(&w.call.Context, w.text)
	case len(w.text) > 2*jsonb.MaxDepth && bytes.Count(w.text, []byte("["))+bytes.Count(w.text, []byte("{")) > jsonb.MaxDepth:
		return result, jsonb.Validate(w.text)
	}
	return result, nil
}

// writeValue puts separator between the items of an array or record.
func (w *jsonWriter) writeValue(value Value, valueType *types.Type, separator string) {
	if w.fail(w.call.reserveValue(len(w.text))); w.err != nil {
		return
	}
	var err error
	start := len(w.text)
	switch valueType = valueType.GetBase(); {
	case isNull(value):
		w.write("null")
	case valueType == types.Text || valueType == types.Varchar:
		w.text = jsonb.AppendQuoted(w.text, value.Bytes())
	case valueType == types.Hstore:
		w.text = jsonb.Document(value.Bytes()).AppendText(w.text)
	case valueType == types.Bool:
		w.write([...]string{"false", "true"}[value.Integer()&1])
	case valueType == types.Timestamp || valueType == types.Timestamptz:
		format := w.call.GetTimestampFormat(valueType)
		format.IsJSON = true
		w.text = append(format.AppendTimestamp(append(w.text, '"'), value.Integer()), '"')
	case valueType.Element != nil:
		w.writeArray(value, valueType.Element, separator)
	case valueType == types.Record || valueType.Kind == types.KindComposite:
		w.writeRecord(value, separator)
	default:
		w.text, err = valueType.AppendText(&w.call.Context, w.text, value)
		isNumber := isIntegerType(valueType) || isFloatType(valueType) || valueType == types.Numeric
		if isPlain := isNumber && isDigit(w.text[len(w.text)-1]) || valueType == types.JSON || valueType == types.JSONB; !isPlain {
			w.quoteTail(start)
		}
	}
	w.fail(err)
}

// quoteTail turns the text from start on into a string.
func (w *jsonWriter) quoteTail(start int) {
	end := len(w.text)
	w.text = jsonb.AppendQuoted(w.text, w.text[start:end])
	w.text = append(w.text[:start], w.text[end:]...)
}

func (w *jsonWriter) writeArray(value Value, elementType *types.Type, separator string) {
	const openers, closers = "[[[[[[", "]]]]]]"
	array := types.DecodeArray(value)
	rank := max(len(array.Dimensions()), 1)
	w.write(openers[:rank])
	for index, element := range array.IterateElements() {
		if count := array.CountBoundaries(index); index > 0 {
			if w.write(closers[:count]); count == rank-1 {
				w.write(separator)
			} else {
				w.write(",")
			}
			w.write(openers[:count])
		}
		w.writeValue(element, elementType, ",")
	}
	w.write(closers[:rank])
}

func (w *jsonWriter) writeRecord(value Value, separator string) {
	w.write("{")
	for index, field := range types.IterateRecord(value) {
		fieldType, err := w.call.FindType(field.TypeOID)
		if w.fail(err); err != nil {
			return
		}
		if index > 0 {
			w.write(separator)
		}
		w.text = append(jsonb.AppendQuoted(w.text, field.GetName(index)), ':')
		w.writeValue(field.Value, fieldType, ",")
	}
	w.write("}")
}

func isStructured(t *types.Type) bool {
	return t.Element != nil || t == types.Record || t.Kind == types.KindComposite
}

func (w *jsonWriter) writeMember(a []Value, argumentTypes []*types.Type, resultType *types.Type) {
	switch keyType := argumentTypes[0]; {
	case isNull(a[0]) && resultType == types.JSON:
		w.fail(query.NewSQLError(sqlstate.NullValueNotAllowed, "null value not allowed for object key"))
	case isNull(a[0]):
		w.fail(newParameterError("key must not be null"))
	case isStructured(keyType) || keyType == types.JSON || keyType == types.JSONB:
		w.fail(newParameterError("key value must be scalar, not array, composite, or json"))
	}
	start := len(w.text)
	if w.writeValue(a[0], argumentTypes[0], ","); w.err == nil && w.text[start] != '"' {
		w.quoteTail(start)
	}
	w.write(" : ")
	w.writeValue(a[1], argumentTypes[1], ",")
}

func (t *table) addJSONBuilders() {
	addBuilder := func(patterns string, build func(w *jsonWriter, a []Value, resultType *types.Type)) {
		for _, f := range t.matchFunctions(patterns) {
			f.Scalar = func(c *Call, a []Value) (Value, error) {
				w := jsonWriter{call: c, text: c.getBuffer()}
				build(&w, a, f.Result)
				return w.finish(f.Result)
			}
		}
	}
	addBuilder("to_json to_jsonb array_to_json row_to_json", func(w *jsonWriter, a []Value, _ *types.Type) {
		w.writeValue(a[0], w.call.Types[0], [...]string{",", ",\n "}[getOptional(a, 1, Value{}).Integer()&1])
	})
	addBuilder(expandJSONNames("build_array"), func(w *jsonWriter, a []Value, _ *types.Type) {
		w.write("[")
		for index, value := range a {
			if index > 0 {
				w.write(", ")
			}
			w.writeValue(value, w.call.Types[index], ",")
		}
		w.write("]")
	})
	addBuilder(expandJSONNames("build_object"), func(w *jsonWriter, a []Value, resultType *types.Type) {
		if len(a)%2 != 0 {
			w.fail(newParameterError("argument list must have even number of elements"))
		}
		w.write("{")
		for index := 0; index+1 < len(a); index += 2 {
			if index > 0 {
				w.write(", ")
			}
			w.writeMember(a[index:], w.call.Types[index:], resultType)
		}
		w.write("}")
	})
	addBuilder(expandJSONNames("object"), writeTextObject)
	for _, f := range t.matchFunctions(expandJSONNames("agg agg_strict object_agg") + " json_object_agg_strict") {
		f.NewAccumulator = func() Accumulator {
			return &jsonAggregate{function: f, skipsNull: strings.HasSuffix(f.Name, "_strict")}
		}
	}
}

// writeTextObject takes an array of keys and values, or an array of each.
func writeTextObject(w *jsonWriter, a []Value, _ *types.Type) {
	var texts [2][]Value // The keys and the values.
	rankSum := 0
	for argumentIndex, argument := range a {
		array := types.DecodeArray(argument)
		for index, element := range array.IterateElements() {
			side := argumentIndex + index%2*(2-len(a))
			texts[side] = append(texts[side], element)
		}
		if rankSum += len(array.Dimensions()); len(array.Dimensions()) == 2 && array.Dimensions()[1].Length != 2 {
			rankSum++
		}
	}
	if rankSum > 2 || len(texts[0]) != len(texts[1]) {
		w.fail(newSubscriptError("mismatched array dimensions"))
		return
	}
	w.write("{")
	for index, key := range texts[0] {
		if index > 0 {
			w.write(", ")
		}
		w.writeMember([]Value{key, texts[1][index]}, []*types.Type{types.Text, types.Text}, types.JSON)
	}
	w.write("}")
}

type jsonAggregate struct {
	function  *Function
	skipsNull bool
	// items is the text between the brackets.
	items []byte
}

func (g *jsonAggregate) AddRow(c *Call, a []Value) error {
	w := jsonWriter{call: c, text: g.items}
	if g.skipsNull && isNull(a[len(a)-1]) && (len(a) == 1 || !isNull(a[0])) {
		return nil
	}
	if len(w.text) > 0 {
		if w.write(", "); len(a) == 1 && !isNull(a[0]) && isStructured(c.Types[0]) {
			w.write("\n ")
		}
	}
	if len(a) == 1 {
		w.writeValue(a[0], c.Types[0], ",")
	} else {
		w.writeMember(a, c.Types, g.function.Result)
	}
	g.items = w.text
	w.fail(c.reserveValue(len(w.text)))
	return w.err
}

func (g *jsonAggregate) GetResult(c *Call) (Value, error) {
	opener, closer := "[", "]"
	if len(g.function.ArgumentTypes) == 2 {
		opener, closer = "{ ", " }"
	}
	w := jsonWriter{call: c, text: append(append(append(c.getBuffer(), opener...), g.items...), closer...)}
	return w.finish(g.function.Result)
}
