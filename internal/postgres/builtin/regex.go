package builtin

import (
	"bytes"
	"cmp"
	"strings"
	"unicode/utf8"

	"quorate/internal/postgres/regex"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// regexCall holds the arguments of a function such as regexp_instr, which have the same names in all of them.
type regexCall struct {
	*regex.Expression
	text, replacement []byte
	isGlobal          bool
	// occurrence is the 1-based number of a match, or 0 for all.
	start, occurrence, group int64
	returnsEnd               bool
}

func readRegexCall(f *Function, a []Value) (call regexCall, err error) {
	var options regex.Options
	call = regexCall{text: a[0].Bytes(), start: 1, occurrence: 1}
	hasOccurrence := false
	for index := 2; index < len(a); index++ {
		name, number, minimum := f.ArgumentNames[index], a[index].Integer(), int64(0)
		switch name {
		case "replacement":
			call.replacement = a[index].Bytes()
		case "flags":
			if options, err = regex.ParseOptions(aliasText(a[index])); err != nil {
				return call, err
			}
		case "start":
			call.start, minimum = number, 1
		case "N":
			if call.occurrence, hasOccurrence = number, true; f.Name != "regexp_replace" {
				minimum = 1
			}
		case "endoption":
			call.returnsEnd = number == 1
		case "subexpr":
			call.group = number
		}
		if number < minimum || name == "endoption" && number > 1 {
			return call, newParameterError(`invalid value for parameter "%s": %d`, strings.ToLower(name), number)
		}
	}
	if call.isGlobal = options.IsGlobal; call.isGlobal && f.Name != "regexp_replace" && f.Name != "regexp_matches" {
		return call, newParameterError(`%s() does not support the "global" option`, f.Name)
	}
	if call.isGlobal && !hasOccurrence {
		call.occurrence = 0
	}
	call.Expression, err = regex.Compile(aliasText(a[1]), options)
	return call, err
}

func (call regexCall) startSearch(returnsGroups bool) (*regex.Search, error) {
	offset := types.FindCharacterOffset(call.text, int(call.start-1))
	if call.start > 1 && int(call.start-1) > utf8.RuneCount(call.text) {
		offset++
	}
	for rest, hasEscape := call.replacement, true; hasEscape && !returnsGroups; {
		_, rest, hasEscape = bytes.Cut(rest, []byte(`\`))
		returnsGroups = len(rest) > 0 && isDigit(rest[0])
	}
	return call.NewSearch(call.text, offset, returnsGroups || call.group > 0)
}

// findOccurrence returns the offsets of the selected group of the selected match, which are negative if it is absent.
func (call regexCall) findOccurrence(search *regex.Search) (start, end int) {
	match := search.FindNext()
	for index := int64(1); index < call.occurrence && match != nil; index++ {
		match = search.FindNext()
	}
	if call.group == 1 && call.CountGroups() == 0 {
		call.group = 0
	}
	if 2*call.group >= int64(len(match)) {
		return -1, -1
	}
	return match[2*call.group], match[2*call.group+1]
}

func (call regexCall) getText(start, end int) Value {
	if start < 0 {
		return Value{}
	}
	return query.NewTextBytes(call.text[start:end])
}

// getGroups returns an array of the groups, or of the whole match if there are none.
func (call regexCall) getGroups(match []int) Value {
	if match == nil {
		return Value{}
	}
	var groups []Value
	for rest := match[min(2, len(match)-2):]; len(rest) > 0; rest = rest[2:] {
		groups = append(groups, call.getText(rest[0], rest[1]))
	}
	return types.NewArray(types.Text, groups)
}

func (t *table) addRegularExpressions() {
	for _, name := range []string{"~", "!~", "~*", "!~*"} {
		options, isNegated := regex.Options{IgnoresCase: strings.HasSuffix(name, "*")}, name[0] == '!'
		t.addScalar(name+"(text,text) "+name+"(name,text) "+name+"(bpchar,text)", func(_ *Call, a []Value) (Value, error) {
			expression, err := regex.Compile(aliasText(a[1]), options)
			if err != nil {
				return Value{}, err
			}
			isMatch, err := expression.Match(a[0].Bytes())
			return types.NewBool(isMatch != isNegated), err
		})
	}
	for _, f := range t.matchFunctions("regexp_like") {
		f.Scalar = func(_ *Call, a []Value) (Value, error) {
			call, err := readRegexCall(f, a)
			if err != nil {
				return Value{}, err
			}
			isMatch, err := call.Match(call.text)
			return types.NewBool(isMatch), err
		}
	}
	findSubstring := func(_ *Call, call regexCall, search *regex.Search) (Value, error) {
		return call.getText(call.findOccurrence(search)), nil
	}
	for patterns, compute := range map[string]func(*Call, regexCall, *regex.Search) (Value, error){
		"regexp_replace": replaceMatches, "regexp_substr": findSubstring,
		"substring(text,text)": func(c *Call, call regexCall, search *regex.Search) (Value, error) {
			call.group = 1
			return findSubstring(c, call, search)
		},
		"regexp_match": func(_ *Call, call regexCall, search *regex.Search) (Value, error) {
			return call.getGroups(search.FindNext()), nil
		},
		"regexp_count": func(_ *Call, _ regexCall, search *regex.Search) (Value, error) {
			count := 0
			for search.FindNext() != nil {
				count++
			}
			return newCount(count)
		},
		"regexp_instr": func(_ *Call, call regexCall, search *regex.Search) (Value, error) {
			offset, end := call.findOccurrence(search)
			if offset < 0 {
				return newCount(0)
			}
			if call.returnsEnd {
				offset = end
			}
			return newCount(1 + utf8.RuneCount(call.text[:offset]))
		},
		"regexp_split_to_array": func(c *Call, call regexCall, search *regex.Search) (Value, error) {
			return collectArray(c, types.Text, openSplit(call, search))
		},
	} {
		for _, f := range t.matchFunctions(patterns) {
			f.Scalar = func(c *Call, a []Value) (Value, error) {
				call, search, err := startRegexCall(f, a)
				if err != nil {
					return Value{}, err
				}
				result, err := compute(c, call, search)
				return result, cmp.Or(search.Err, err)
			}
		}
	}
	for name, open := range map[string]func(regexCall, *regex.Search) RowSource{"regexp_matches": openMatches, "regexp_split_to_table": openSplit} {
		for _, f := range t.matchFunctions(name) {
			f.OpenRows = func(_ *Call, a []Value) (RowSource, error) {
				call, search, err := startRegexCall(f, a)
				return open(call, search), err
			}
		}
	}
}

func startRegexCall(f *Function, a []Value) (regexCall, *regex.Search, error) {
	call, err := readRegexCall(f, a)
	if err != nil {
		return call, nil, err
	}
	search, err := call.startSearch(f.Name == "substring" || strings.HasPrefix(f.Name, "regexp_match"))
	return call, search, err
}

func openMatches(call regexCall, search *regex.Search) RowSource {
	hasMore := true
	return func() (row []Value, _ error) {
		if hasMore {
			if match := search.FindNext(); match != nil {
				row = []Value{call.getGroups(match)}
			}
		}
		hasMore = call.isGlobal
		return row, search.Err
	}
}

// openSplit ignores an empty match at either end of the text, or directly after another match.
func openSplit(call regexCall, search *regex.Search) RowSource {
	partStart, previousEnd := 0, 0
	return func() ([]Value, error) {
		if partStart < 0 {
			return nil, nil
		}
		start := partStart
		for match := search.FindNext(); match != nil; match = search.FindNext() {
			isSeparator := match[0] < len(call.text) && match[1] > previousEnd
			if previousEnd = match[1]; isSeparator {
				partStart = match[1]
				return []Value{call.getText(start, match[0])}, nil
			}
		}
		partStart = -1
		return []Value{call.getText(start, len(call.text))}, search.Err
	}
}

func replaceMatches(c *Call, call regexCall, search *regex.Search) (Value, error) {
	output, copiedEnd := c.getBuffer(), 0
	for number := int64(1); (call.occurrence == 0 || number <= call.occurrence) && c.reserveValue(len(output)) == nil; number++ {
		match := search.FindNext()
		if match == nil {
			break
		}
		if number >= call.occurrence {
			output, copiedEnd = call.appendReplacement(c, append(output, call.text[copiedEnd:match[0]]...), match), match[1]
		}
	}
	return c.returnText(append(output, call.text[copiedEnd:]...))
}

// appendReplacement expands \1 to \9, \& and \\.
func (call regexCall) appendReplacement(c *Call, output []byte, match []int) []byte {
	for rest := call.replacement; c.reserveValue(len(output)) == nil; {
		plain, after, hasEscape := bytes.Cut(rest, []byte(`\`))
		if output, rest = append(output, plain...), after; !hasEscape {
			break
		}
		group := -1
		if len(rest) > 0 {
			group = strings.IndexByte("&123456789", rest[0])
		}
		switch {
		case group < 0:
			output, rest = append(output, '\\'), bytes.TrimPrefix(rest, []byte(`\`))
		case 2*group < len(match):
			output, rest = append(output, call.getText(match[2*group], match[2*group+1]).Bytes()...), rest[1:]
		default:
			rest = rest[1:]
		}
	}
	return output
}
