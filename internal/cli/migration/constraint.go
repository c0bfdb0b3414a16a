package migration

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/sql/syntax"
)

// constraint is a key or a check in PostgreSQL's dialect, as a table constraint.
type constraint struct {
	sql string
	// isBuiltLater says that the constraint is faster to add after the rows.
	isBuiltLater, isForeignKey bool
}

// constraintReader walks the tokens of a table's definition, because its tree has neither the names of constraints, nor the
// order of a key's columns, nor the options of foreign keys.
type constraintReader struct {
	schema    *sourceSchema
	converter *expressionConverter
	tokens    []syntax.Token
	// column is nil inside a table constraint.
	column *syntax.ColumnDefinition
}

func (r *constraintReader) takeToken() (token syntax.Token) {
	if len(r.tokens) > 0 {
		token, r.tokens = r.tokens[0], r.tokens[1:]
	}
	return token
}

func (r *constraintReader) isAt(keywords ...string) bool {
	return len(r.tokens) > 0 && r.tokens[0].IsAny(keywords...)
}

// takeGroup returns the tokens between the next parenthesis and its counterpart.
func (r *constraintReader) takeGroup() (group []syntax.Token) {
	r.takeToken()
	for depth := 1; len(r.tokens) > 0; {
		token := r.takeToken()
		if token.Is("(") {
			depth++
		} else if token.Is(")") {
			depth--
		}
		if depth == 0 {
			break
		}
		group = append(group, token)
	}
	return group
}

// takeColumnList formats the next list of columns of table, or else the current column.
func (r *constraintReader) takeColumnList(table *sourceTable) (string, error) {
	if !r.isAt("(") {
		return "(" + formatName(r.column.Name) + ")", nil
	}
	var names []string
	group := r.takeGroup()
	for index, token := range group {
		isName := index == 0 || group[index-1].Is(",")
		if column := table.findColumn(token.Unquote()); isName && column != nil {
			names = append(names, formatName(column.Name))
		} else if isName || !token.IsAny(",", "ASC", "DESC", "AUTOINCREMENT") {
			return "", fmt.Errorf("a key has %s, which is no column of %s", token.Text, table.name)
		}
	}
	return "(" + strings.Join(names, ", ") + ")", nil
}

// readConstraints calls reportProblem for each constraint that it omits.
func (r *constraintReader) readConstraints(reportProblem func(error)) (constraints []constraint) {
	table := r.converter.table
	r.tokens = syntax.Tokenize(table.sql)
	r.tokens = r.tokens[slices.IndexFunc(r.tokens, func(token syntax.Token) bool { return token.Is("(") })+1:]
	for prefix := ""; len(r.tokens) > 0; {
		if r.isAt("(") {
			r.takeGroup()
			continue
		}
		keyword := r.takeToken()
		r.column = nil
		for _, column := range table.Columns {
			if column.Start <= keyword.Offset && keyword.Offset < column.End {
				r.column = column
			}
		}
		if keyword.Is("CONSTRAINT") {
			prefix = "CONSTRAINT " + formatName(r.takeToken()) + " "
			continue
		}
		converted, err := r.readConstraint(keyword)
		if err != nil {
			reportProblem(err)
		} else if converted.sql != "" && !strings.HasPrefix(prefix, "CONSTRAINT quorate_") { // Such a check is a typing marker.
			converted.sql = prefix + converted.sql
			constraints = append(constraints, converted)
		}
		prefix = ""
	}
	return constraints
}

// readConstraint returns the zero constraint unless keyword begins one.
func (r *constraintReader) readConstraint(keyword syntax.Token) (constraint, error) {
	table := r.converter.table
	switch {
	case keyword.Is("PRIMARY"):
		r.takeToken()
		columns, err := r.takeColumnList(table)
		return constraint{sql: "PRIMARY KEY " + columns}, err
	case keyword.Is("UNIQUE"):
		columns, err := r.takeColumnList(table)
		return constraint{sql: "UNIQUE " + columns, isBuiltLater: true}, err
	case keyword.Is("CHECK"):
		return r.readCheck()
	case keyword.Is("FOREIGN"):
		r.takeToken()
		columns, err := r.takeColumnList(table)
		r.takeToken()
		converted, referenceError := r.readReference(columns)
		return converted, errors.Join(err, referenceError)
	case keyword.Is("REFERENCES"):
		return r.readReference("(" + formatName(r.column.Name) + ")")
	case keyword.Is("ON") && r.isAt("CONFLICT"):
		r.takeToken()
		if action := r.takeToken(); !action.Is("ABORT") {
			return constraint{}, fmt.Errorf("PostgreSQL has no ON CONFLICT %s in a constraint", action.Text)
		}
	case keyword.Is("INITIALLY") && r.isAt("DEFERRED"):
		return constraint{}, errors.New("INITIALLY DEFERRED does not follow its foreign key")
	}
	return constraint{}, nil
}

func (r *constraintReader) readCheck() (constraint, error) {
	start, checks := r.takeGroup()[0].Offset, r.converter.table.Checks
	if r.column != nil {
		checks = r.column.Checks
	}
	check := checks[slices.IndexFunc(checks, func(check *syntax.Expression) bool { return check.End > start })]
	r.converter.refusal = nil
	condition := r.converter.convertCondition(check)
	return constraint{sql: "CHECK " + enclose(condition)}, r.converter.refusal
}

// readReference reads what follows REFERENCES. columns is the formatted list of the referring columns.
func (r *constraintReader) readReference(columns string) (_ constraint, err error) {
	parentName := r.takeToken().Unquote()
	parent := r.schema.findTable(parentName)
	if parent == nil {
		return constraint{}, fmt.Errorf("the foreign key %s refers to %s, which is no table", columns, parentName)
	}
	sql := "FOREIGN KEY " + columns + " REFERENCES " + formatName(parent.Name)
	if r.isAt("(") {
		var parentColumns string
		parentColumns, err = r.takeColumnList(parent)
		sql += " " + parentColumns
	}
	match, actions := "", ""
	for r.isAt("MATCH") || r.isAt("ON") && !r.tokens[1].Is("CONFLICT") {
		clause := r.takeToken().Text + " " + r.takeToken().Text
		if clause = strings.ToUpper(clause); strings.HasPrefix(clause, "MATCH") {
			match = " " + clause
			continue
		}
		if r.isAt("SET", "NO") {
			clause += " " + strings.ToUpper(r.takeToken().Text)
		}
		actions += " " + clause + " " + strings.ToUpper(r.takeToken().Text)
	}
	if r.isAt("DEFERRABLE") && len(r.tokens) > 2 && r.tokens[1].Is("INITIALLY") && r.tokens[2].Is("DEFERRED") {
		r.tokens, actions = r.tokens[3:], actions+" DEFERRABLE INITIALLY DEFERRED"
	}
	return constraint{sql: sql + match + actions, isBuiltLater: true, isForeignKey: true}, err
}
