package builtin

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/textsearch"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// headlineOptionPattern captures a name in quotes or without, and a value in single quotes, in double quotes or without.
var headlineOptionPattern = regexp.MustCompile(`^[\s\v,]*(?:"((?:[^"]|"")*)"|([^\s\v,"][^\s\v=]*))[\s\v]*=[\s\v]*(?:E?('(?:[^']|'')*'?)|("(?:[^"]|"")*"?)|([^\s\v][^\s\v,]*))`)

// splitHeadlineOptions returns pairs of a name and a value.
func splitHeadlineOptions(text string) (pairs [][2]string, err error) {
	for rest := text; strings.Trim(rest, " \t\n\v\f\r,") != ""; {
		groups := headlineOptionPattern.FindStringSubmatch(rest)
		if groups == nil || strings.Count(groups[3], "'")%2+strings.Count(groups[4], `"`)%2 > 0 {
			return nil, query.NewSQLError(sqlstate.SyntaxError, `invalid parameter list format: "%.100s"`, text)
		}
		value := groups[5]
		if quoted := groups[3]; quoted != "" {
			value = strings.NewReplacer("''", "'", `\\`, `\`).Replace(quoted[1 : len(quoted)-1])
		} else if quoted = groups[4]; quoted != "" {
			value = strings.ReplaceAll(quoted[1:len(quoted)-1], `""`, `"`)
		} else if number, err := strconv.ParseInt(value, 10, 32); err == nil {
			value = strconv.FormatInt(number, 10)
		}
		pairs, rest = append(pairs, [2]string{groups[1] + groups[2], value}), rest[len(groups[0]):]
	}
	return pairs, nil
}

func parseHeadlineOptions(c *Call, text string) (textsearch.HeadlineOptions, error) {
	options := textsearch.HeadlineOptions{MinWords: 15, MaxWords: 35, ShortWord: 3, StartSel: "<b>", StopSel: "</b>", FragmentDelimiter: " ... "}
	if len(text) > 4*math.MaxInt16 {
		return options, newParameterError("the options of a headline are too long")
	}
	numbers := map[string]*int{"minwords": &options.MinWords, "maxwords": &options.MaxWords, "shortword": &options.ShortWord, "maxfragments": &options.MaxFragments}
	markers := map[string]*string{"startsel": &options.StartSel, "stopsel": &options.StopSel, "fragmentdelimiter": &options.FragmentDelimiter}
	pairs, err := splitHeadlineOptions(text)
	for _, pair := range pairs {
		switch name, value := strings.ToLower(pair[0]), pair[1]; {
		case numbers[name] != nil:
			number, err := types.Int4.ParseText(&c.Context, []byte(value))
			if err != nil {
				return options, err
			}
			*numbers[name] = int(number.Integer())
		case markers[name] != nil:
			*markers[name] = value
		case name == "highlightall":
			options.HighlightAll = slices.Contains([]string{"1", "on", "true", "t", "y", "yes"}, strings.ToLower(value))
		default:
			return options, newParameterError(`unrecognized headline parameter: "%.100s"`, pair[0])
		}
	}
	switch {
	case !options.HighlightAll && (options.MinWords <= 0 || options.MinWords >= options.MaxWords):
		err = newParameterError("MinWords must be positive and less than MaxWords")
	case !options.HighlightAll && min(options.ShortWord, options.MaxFragments) < 0:
		err = newParameterError("ShortWord and MaxFragments must be >= 0")
	case options.MaxFragments > 0 && options.MaxWords <= 0:
		err = newRefusal("fragments with a MaxWords of %d are not supported", options.MaxWords)
	case max(len(options.StartSel), len(options.StopSel), len(options.FragmentDelimiter)) > math.MaxInt16:
		err = newParameterError("the value of StartSel, StopSel or FragmentDelimiter is too long")
	}
	return options, err
}

// buildHeadline takes a text, a query and optionally the options.
func buildHeadline(c *Call, analyzer textsearch.Analyzer, a []Value) (Value, error) {
	options, err := parseHeadlineOptions(c, aliasText(getOptional(a, 2, query.NewText(""))))
	if err != nil {
		return Value{}, err
	}
	result := c.getBuffer()
	err = analyzer.WriteHeadline(aliasText(a[0]), c.readConstantQuery(a[1]), options, func(parts ...string) error {
		for _, part := range parts {
			result = append(result, part...)
		}
		return c.reserveValue(len(result))
	})
	if err != nil {
		return Value{}, err
	}
	return c.returnText(result)
}
