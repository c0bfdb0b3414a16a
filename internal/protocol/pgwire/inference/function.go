package inference

import "quorate/internal/protocol/pgwire/datatype"

// signature constrains the arguments of a function call and returns the type of its result.
type signature func(arguments []term) term

// signatures covers SQLite's built-in functions. The result of any other has no known type.
var signatures = indexByName(map[string]signature{
	"count length octet_length instr unicode random changes total_changes last_insert_rowid unixepoch " +
		"json_array_length json_valid json_error_position row_number rank dense_rank": newSignature(integerTerm),
	"ntile generate_series":            newSignature(integerTerm, integerTerm),
	"sign":                             newSignature(integerTerm, numericTerm),
	"julianday percent_rank cume_dist": newSignature(realTerm),
	"avg total median percentile percentile_cont percentile_disc acos acosh asin asinh atan atan2 atanh cos cosh " +
		"degrees exp ln log log10 log2 mod pi pow power radians sin sinh sqrt tan tanh": newSignature(realTerm, realTerm),
	"round": newSignature(realTerm, realTerm, integerTerm),
	"lower upper trim ltrim rtrim replace concat concat_ws printf format quote typeof soundex unistr group_concat " +
		"string_agg sqlite_version date time datetime strftime timediff json json_array json_object json_insert " +
		"json_replace json_set json_remove json_patch json_pretty json_quote json_type json_group_array " +
		"json_group_object": newSignature(textTerm),
	"json_extract":     newSignature(jsonValueTerm),
	"substr substring": inferSubstring,
	"char":             newSignature(textTerm, integerTerm),
	"hex":              newSignature(textTerm, blobTerm),
	"unhex jsonb jsonb_array jsonb_object jsonb_insert jsonb_replace jsonb_set jsonb_remove jsonb_patch " +
		"jsonb_group_array jsonb_group_object": newSignature(blobTerm),
	"randomblob zeroblob":              newSignature(blobTerm, integerTerm),
	"like glob":                        newSignature(boolTerm, textTerm),
	"sum abs ceil ceiling floor trunc": inferNumberFunction,
	"min max coalesce ifnull nullif first_value last_value likely unlikely": mergeArguments,
	"lag lead nth_value likelihood":                                         inferOffsetFunction,
	"iif if":                                                                inferConditional,
})

// tableFunctionFields has the typed columns of the table-valued functions.
var tableFunctionFields = indexByName(map[string][]term{
	"generate_series": {{oid: datatype.Int8, name: "value"}},
	"json_each json_tree": {
		{oid: datatype.Unknown, name: "key"}, {oid: datatype.Unknown, name: "value"}, {oid: datatype.Text, name: "type"},
		{oid: datatype.Unknown, name: "atom"}, {oid: datatype.Int8, name: "id"}, {oid: datatype.Int8, name: "parent"},
		{oid: datatype.Text, name: "fullkey"}, {oid: datatype.Text, name: "path"},
	},
})

// newSignature returns a signature with fixed types. The last of parameters repeats.
func newSignature(result term, parameters ...term) signature {
	return func(arguments []term) term {
		for index := 0; index < len(arguments) && len(parameters) > 0; index++ {
			unifyTerms(arguments[index], parameters[min(index, len(parameters)-1)])
		}
		return result
	}
}

func mergeArguments(arguments []term) (result term) {
	for _, argument := range arguments {
		result = mergeTerms(result, argument)
	}
	return result
}

func inferNumberFunction(arguments []term) term {
	operand := mergeArguments(arguments)
	return inferArithmetic(operand, operand)
}

func inferSubstring(arguments []term) term {
	result := textTerm
	if len(arguments) > 0 && arguments[0].getType() == blobTerm.oid {
		result = blobTerm
	}
	return newSignature(result, result, integerTerm)(arguments)
}

// inferOffsetFunction is the signature (value, offset, default value).
func inferOffsetFunction(arguments []term) term {
	if len(arguments) > 1 {
		unifyTerms(arguments[1], integerTerm)
		arguments[1] = term{}
	}
	return mergeArguments(arguments)
}

// inferConditional is the signature (condition, value, condition, value, ..., default value).
func inferConditional(arguments []term) term {
	for index := 0; index+1 < len(arguments); index += 2 {
		unifyTerms(arguments[index], boolTerm)
		arguments[index] = term{}
	}
	return mergeArguments(arguments)
}

// parseCall parses the arguments of the named function and its FILTER and OVER clauses.
func (p *parser) parseCall(s *scope, name string) (result term) {
	p.parseGroup(func() {
		if name == "cast" {
			result = p.parseCast(s)
			return
		}
		p.acceptToken("DISTINCT", "ALL")
		arguments := p.parseExpressionList(s)
		p.parseClauses(s)
		if inferResult, found := signatures[name]; found {
			result = inferResult(arguments)
		}
	})
	if p.acceptToken("FILTER") {
		p.parseGroup(func() { p.parseClauses(s) })
	}
	if p.acceptToken("OVER") {
		if p.isAt("(") {
			p.parseWindow(s)
		} else {
			p.takeToken()
		}
	}
	return result
}
