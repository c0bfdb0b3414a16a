package session

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// parameter is one placeholder of a statement.
type parameter struct {
	// name includes the prefix. It is empty for "?".
	name string
	// number is N for ?N and $N, and otherwise 0.
	number int
	// position is the index among the distinct parameters of the statement.
	position int
}

type parameterList struct {
	placeholders  []parameter
	distinctCount int
	hasNumbers    bool
}

func newParameterList(names []string) parameterList {
	list := parameterList{placeholders: make([]parameter, len(names))}
	indexByName := map[string]int{}
	for index, name := range names {
		if firstIndex, found := indexByName[name]; found {
			list.placeholders[index] = list.placeholders[firstIndex]
			continue
		}
		list.placeholders[index].position = list.distinctCount
		list.distinctCount++
		if name == "" {
			continue
		}
		indexByName[name] = index
		list.placeholders[index].name = name
		if name[0] != '?' && name[0] != '$' {
			continue
		}
		if number, err := strconv.Atoi(name[1:]); err == nil && number > 0 {
			list.placeholders[index].number, list.hasNumbers = number, true
			if name[0] == '?' { // As in SQLite, the next "?" follows the highest ?N.
				list.distinctCount = max(list.distinctCount-1, min(number, maxParameters))
			}
		}
	}
	return list
}

const maxParameters = 32766 // SQLITE_MAX_VARIABLE_NUMBER

// anonymizeParameters returns the first statement of text with each placeholder replaced by a
// padded "?", and the names of the placeholders. SQLite's time to compile a statement grows with the
// number of placeholders times the number of distinct names, even if it then refuses the statement.
// The results are empty for a statement that has few distinct names.
func anonymizeParameters(text string, hasManyPlaceholders bool) (replacement string, names []string, err error) {
	if !hasManyPlaceholders {
		return "", nil, nil
	}
	_, rest := syntax.CutStatement(text)
	text = text[:len(text)-len(rest)]
	placeholderCount, hasManyNames := countPlaceholders(text)
	if !hasManyNames {
		return "", nil, nil
	}
	if placeholderCount > maxParameters {
		return "", nil, query.NewError(query.ClassLimit,
			"too many SQL variables: the statement has %d, the limit is %d; pass a long list as one JSON array to json_each",
			placeholderCount, maxParameters)
	}
	var rewritten strings.Builder
	for token := range syntax.ListPlaceholders(text) {
		if token.Text == "?" {
			names = append(names, "")
		} else {
			names = append(names, strings.Clone(token.Text))
			rewritten.WriteString(text[rewritten.Len():token.Offset] + "?" + strings.Repeat(" ", len(token.Text)-1))
		}
	}
	return rewritten.String(), names, nil
}

// countPlaceholders also reports whether statement has syntax.ManyPlaceholders distinct names.
func countPlaceholders(statement string) (placeholderCount int, hasManyNames bool) {
	distinctNames := map[string]bool{}
	for token := range syntax.ListPlaceholders(statement) {
		placeholderCount++
		if len(distinctNames) < syntax.ManyPlaceholders {
			distinctNames[token.Text] = true
		}
	}
	return placeholderCount, len(distinctNames) == syntax.ManyPlaceholders
}

// maxScannedNames is the number of named values above which a map replaces a linear search.
const maxScannedNames = 32

// binder distributes the values of a query.Statement to the statements of its text.
type binder struct {
	source *query.Statement
	// consumedCount is the number of positional values that earlier statements have taken.
	consumedCount int
	hasNumbers    bool
	indexByName   map[string]int
}

func (b *binder) bind(statement *preparedStatement) error {
	return b.takeValues(&statement.parameters, statement.isLast, statement.Bind)
}

// takeValues calls use with the value of each of parameters, which belong to the next statement.
func (b *binder) takeValues(parameters *parameterList, isLast bool, use func(index int, value *query.Value) error) error {
	values := b.source.Parameters
	for index, placeholder := range parameters.placeholders {
		valueIndex := b.consumedCount + placeholder.position
		if len(b.source.Names) > 0 {
			bareName := placeholder.name[min(1, len(placeholder.name)):]
			if valueIndex = b.findName(placeholder.name); valueIndex < 0 {
				valueIndex = b.findName(bareName)
			}
			if valueIndex < 0 {
				return query.NewError(query.ClassInvalid, "no value for the parameter named %q", bareName)
			}
		} else if placeholder.number > 0 {
			valueIndex = placeholder.number - 1
		}
		if valueIndex >= len(values) {
			return query.NewError(query.ClassInvalid, "no value for parameter %d: received %d values", valueIndex+1, len(values))
		}
		if size := len(values[valueIndex].Bytes()); size > query.MaxValueBytes {
			return query.NewError(query.ClassLimit, "parameter %d has %d bytes, the limit is %d", valueIndex+1, size, query.MaxValueBytes)
		}
		if err := use(index, &values[valueIndex]); err != nil {
			return err
		}
	}
	b.consumedCount += parameters.distinctCount
	b.hasNumbers = b.hasNumbers || parameters.hasNumbers
	if isLast && b.consumedCount < len(values) && !b.hasNumbers && len(b.source.Names) == 0 {
		return query.NewError(query.ClassInvalid, "received %d values for %d parameters", len(values), b.consumedCount)
	}
	return nil
}

// findName returns the index of the first value with the given name, or -1.
func (b *binder) findName(name string) int {
	names := b.source.Names
	if len(names) <= maxScannedNames {
		return slices.Index(names, name)
	}
	if b.indexByName == nil {
		b.indexByName = make(map[string]int, len(names))
		for index, name := range slices.Backward(names) {
			b.indexByName[name] = index
		}
	}
	if index, found := b.indexByName[name]; found {
		return index
	}
	return -1
}
