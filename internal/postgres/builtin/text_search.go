package builtin

import (
	"slices"

	"quorate/internal/postgres/jsonb"
	"quorate/internal/postgres/textsearch"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func readVector(value Value) textsearch.Vector { return textsearch.DecodeVector(value.Bytes()) }

func readSearchQuery(value Value) *textsearch.Query {
	tree, _ := textsearch.DecodeQuery(value.Bytes()) // A stored value is valid.
	return tree
}

// readConstantQuery is readSearchQuery for a result that does not change.
func (c *Call) readConstantQuery(value Value) *textsearch.Query {
	if len(value.Bytes()) > maxRetainedBufferBytes {
		return readSearchQuery(value)
	}
	tree, _ := c.lastSearchQuery.load(aliasText(value), func(encoded string) (*textsearch.Query, error) { return textsearch.DecodeQuery([]byte(encoded)) })
	return tree
}

func (c *Call) poll() error { return c.checkProgress(0) }

// ConfiguredFunctions lists the functions whose overload without a regconfig uses the setting default_text_search_config.
var ConfiguredFunctions = [...]string{"to_tsquery", "plainto_tsquery", "phraseto_tsquery", "websearch_to_tsquery", "to_tsvector"}

func (t *table) addTextSearch() {
	for index, name := range ConfiguredFunctions {
		for _, f := range t.matchFunctions(name) {
			if f.ArgumentTypes[0] == types.Regconfig {
				f.Scalar = func(c *Call, a []Value) (Value, error) { return analyzeText(c, f, a, textsearch.Syntax(index)) }
			}
		}
	}
	for _, f := range t.matchFunctions("ts_headline") {
		if f.ArgumentTypes[0] == types.Regconfig && f.Result == types.Text {
			f.Scalar = func(c *Call, a []Value) (Value, error) { return analyzeText(c, f, a, 0) }
		}
	}
	for name, vectorIndex := range map[string]int{"ts_match_vq": 0, "ts_match_qv": 1} {
		t.addScalar(name, func(c *Call, a []Value) (Value, error) {
			return newBool(readVector(a[vectorIndex]).Matches(c.readConstantQuery(a[1-vectorIndex])))
		})
	}
	for _, f := range t.matchFunctions("ts_rank ts_rank_cd") {
		f.Scalar = func(c *Call, a []Value) (Value, error) { return computeRank(c, f, a) }
	}
	for name, operator := range map[string]textsearch.Operator{"tsquery_and": textsearch.And, "tsquery_or": textsearch.Or, "tsquery_phrase": textsearch.Phrase} {
		t.addScalar(name, func(_ *Call, a []Value) (Value, error) {
			distance := getOptional(a, 2, query.NewInteger(1)).Integer()
			if distance < 0 || distance > textsearch.MaxDistance {
				return Value{}, textsearch.NewDistanceError()
			}
			return types.NewSearchQuery(textsearch.Combine(operator, readSearchQuery(a[0]), readSearchQuery(a[1]), int(distance)), nil)
		})
	}
	t.addScalar("tsquery_not", func(_ *Call, a []Value) (Value, error) {
		if operand := readSearchQuery(a[0]); operand != nil {
			return types.NewSearchQuery(&textsearch.Query{Operator: textsearch.Not, Right: operand}, nil)
		}
		return a[0], nil
	})
	t.addScalar("numnode", func(_ *Call, a []Value) (Value, error) { return newCount(readSearchQuery(a[0]).CountNodes()) })
	t.addVectorFunctions()
}

// analyzeText uses syntax only for a result of type tsquery.
func analyzeText(c *Call, f *Function, a []Value, syntax textsearch.Syntax) (Value, error) {
	analyzer := textsearch.Analyzer{Configuration: textsearch.Configuration(a[0].Integer()), Poll: c.poll}
	switch {
	case analyzer.String() == "":
		return Value{}, newRefusal("the text search configuration with OID %d is not supported", a[0].Integer())
	case f.Result == types.SearchQuery:
		return types.NewSearchQuery(analyzer.BuildQuery(aliasText(a[1]), syntax))
	case f.Result == types.Text:
		return buildHeadline(c, analyzer, a[1:])
	case f.ArgumentTypes[1] == types.Text:
		return types.NewSearchVector(analyzer.BuildVector(slices.Values([]string{aliasText(a[1])})))
	}
	document, err := readJSON(a[1], f.ArgumentTypes[1])
	if err != nil {
		return Value{}, err
	}
	return types.NewSearchVector(analyzer.BuildVector(func(yield func(string) bool) { document.visitStrings(yield) }))
}

// visitStrings passes the strings of v that are no keys. It ignores the result of visit.
func (v jsonValue) visitStrings(visit func(string) bool) {
	if v.getKind() == jsonb.KindString {
		visit(string(v.getString()))
	} else if v.getKind() >= jsonb.KindArray {
		isKey := false
		for child := range v.iterateChildren() {
			if isKey = !isKey && v.getKind() == jsonb.KindObject; !isKey {
				child.visitStrings(visit)
			}
		}
	}
}

func computeRank(c *Call, f *Function, a []Value) (Value, error) {
	weights := textsearch.DefaultWeights
	if f.ArgumentTypes[0].Element != nil {
		elements, err := readList(a[0])
		switch {
		case err != nil || len(elements) < len(weights):
			return Value{}, newSubscriptError("array of weight must be one-dimensional, with four elements")
		case slices.ContainsFunc(elements, isNull):
			return Value{}, query.NewSQLError(sqlstate.NullValueNotAllowed, "array of weight must not contain nulls")
		}
		for index := range weights {
			if weight := float32(types.GetFloat(elements[index])); weight > 1 {
				return Value{}, newParameterError("weight out of range")
			} else if weight >= 0 {
				weights[index] = weight
			}
		}
		a = a[1:]
	}
	compute := textsearch.Vector.ComputeRank
	if f.Name == "ts_rank_cd" {
		compute = textsearch.Vector.ComputeCoverRank
	}
	rank, err := compute(readVector(a[0]), c.readConstantQuery(a[1]), weights, getOptional(a, 2, Value{}).Integer(), c.poll)
	return query.NewReal(float64(rank)), err
}

// readLexemeSet takes a text or an array of texts.
func readLexemeSet(value Value, isArray bool) map[string]bool {
	lexemes, isListed := []Value{value}, map[string]bool{}
	if isArray {
		lexemes = listElements(value)
	}
	for _, lexeme := range lexemes {
		isListed[aliasText(lexeme)] = true
	}
	return isListed
}

func (t *table) addVectorFunctions() {
	t.addScalar("length(tsvector)", func(_ *Call, a []Value) (Value, error) { return newCount(len(readVector(a[0]))) })
	t.addScalar("tsvector_concat", func(_ *Call, a []Value) (Value, error) {
		return types.NewSearchVector(readVector(a[0]).Concatenate(readVector(a[1])), nil)
	})
	t.addScalar("strip", func(_ *Call, a []Value) (Value, error) {
		vector := readVector(a[0])
		for index := range vector {
			vector[index].Positions = nil
		}
		return types.NewSearchVector(vector, nil)
	})
	t.addScalar("setweight", func(_ *Call, a []Value) (Value, error) {
		vector, weight, isListed := readVector(a[0]), textsearch.ParseWeight(types.GetChar(a[1])), readLexemeSet(getOptional(a, 2, Value{}), true)
		if weight < 0 {
			return Value{}, newRefusal("a weight other than A, B, C or D is not supported")
		}
		for _, entry := range vector {
			for index := 0; index < len(entry.Positions) && (len(a) == 2 || isListed[entry.Lexeme]); index++ {
				entry.Positions[index] = textsearch.NewPosition(entry.Positions[index].GetOffset(), weight)
			}
		}
		return types.NewSearchVector(vector, nil)
	})
	for _, f := range t.matchFunctions("ts_delete") {
		f.Scalar = func(_ *Call, a []Value) (Value, error) {
			isListed := readLexemeSet(a[1], f.ArgumentTypes[1].Element != nil)
			return types.NewSearchVector(slices.DeleteFunc(readVector(a[0]), func(entry textsearch.Entry) bool { return isListed[entry.Lexeme] }), nil)
		}
	}
	t.addScalar("tsvector_to_array", func(_ *Call, a []Value) (Value, error) {
		var lexemes []Value
		for _, entry := range readVector(a[0]) {
			lexemes = append(lexemes, query.NewText(entry.Lexeme))
		}
		return types.NewArray(types.Text, lexemes), nil
	})
	t.addScalar("array_to_tsvector", func(_ *Call, a []Value) (Value, error) {
		var vector textsearch.Vector
		for _, element := range listElements(a[0]) {
			if isNull(element) {
				return Value{}, query.NewSQLError(sqlstate.NullValueNotAllowed, "lexeme array may not contain nulls")
			} else if len(element.Bytes()) == 0 {
				return Value{}, query.NewSQLError("2200F", "lexeme array may not contain empty strings")
			}
			vector = append(vector, textsearch.Entry{Lexeme: aliasText(element)})
		}
		return types.NewSearchVector(vector.Normalize(), nil)
	})
}
