package rowchange

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// keyComputation evaluates the expressions of a unique index for one row.
type keyComputation struct {
	// statement takes the values of UniqueKey.Columns. It returns no row if the condition of the index is false. It is
	// nil if the definition cannot be evaluated, and all rows then share one value.
	statement *sqlite.Statement
}

// prepareComputation makes key a computed one.
func (r *Recorder) prepareComputation(key *UniqueKey, layout *Layout, table *Table, indexName string) error {
	var definition string
	err := r.conn.ForEachRow("SELECT sql FROM main.sqlite_schema WHERE type = 'index' AND name = "+syntax.QuoteString(indexName)+" LIMIT 1", func(row []query.Value) error {
		definition = string(row[0].Bytes())
		return nil
	})
	if err != nil {
		return err
	}
	key.computation = &keyComputation{}
	tree, _ := syntax.SQLite.Parse(definition)
	index, isIndex := tree.(*syntax.CreateIndex)
	if !isIndex {
		key.Columns = layout.listInputs("", true)
		return nil
	}
	expressions, condition := make([]string, len(index.Columns)), "1"
	for position, term := range index.Columns {
		expressions[position] = term.Expression.GetText(definition)
	}
	if index.Where != nil {
		condition = index.Where.GetText(definition)
	}
	key.Columns = layout.listInputs(strings.Join(expressions, ",")+","+condition, false)
	if slices.ContainsFunc(key.Columns, func(column int) bool { return layout.Columns[column].IsGenerated }) {
		key.Columns = layout.listInputs("", true)
		return nil
	}
	inputs := []string{"1"}
	for _, column := range key.Columns {
		inputs = append(inputs, "? AS "+syntax.QuoteWithBackticks(layout.Columns[column].Name))
	}
	key.computation.statement, err = r.conn.Prepare(fmt.Sprintf("SELECT %s FROM (SELECT %s) AS %s WHERE %s",
		strings.Join(expressions, ", "), strings.Join(inputs, ", "), syntax.QuoteWithBackticks(table.Name), condition))
	if err == nil {
		r.statements = append(r.statements, key.computation.statement)
	} else if query.GetClass(err) == query.ClassSQL {
		return nil
	}
	return err
}

// listInputs returns the columns that sql names, or all that are not generated.
func (l *Layout) listInputs(sql string, selectsAll bool) (columns []int) {
	tokens := syntax.Tokenize(sql)
	for index, column := range l.Columns {
		if selectsAll && !column.IsGenerated || slices.ContainsFunc(tokens, func(token syntax.Token) bool {
			return token.IsName() && sqlite.IsSameName(token.Unquote(), column.Name)
		}) {
			columns = append(columns, index)
		}
	}
	return columns
}

// hashComputedValues is UniqueKey.hashValues for the columns of a row.
func (r *Recorder) hashComputedValues(key *UniqueKey, getColumn func(column int) query.Value) (hash uint64, hasValue bool, err error) {
	statement := key.computation.statement
	if statement == nil {
		return key.seed, true, nil
	}
	err = r.conn.RunNested(func() (err error) {
		defer statement.Reset()
		for index := 0; index < len(key.Columns) && err == nil; index++ {
			value := getColumn(key.Columns[index])
			err = statement.Bind(index, &value)
		}
		var row []query.Value
		if err == nil {
			row, err = statement.Step()
		}
		if row != nil {
			hash, hasValue = key.hashValues(func(position int) query.Value { return row[position] })
		}
		return err
	})
	return hash, hasValue, err
}
