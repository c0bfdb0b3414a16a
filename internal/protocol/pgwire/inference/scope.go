package inference

import (
	"slices"

	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/sql/query"
)

// relation is the ordered columns of a table, view, common table expression or subquery.
type relation struct {
	fields        []term
	indexesByName map[string]int
}

func newRelation(fields []term) *relation {
	result := &relation{fields: fields, indexesByName: make(map[string]int, len(fields))}
	for index, field := range slices.Backward(fields) {
		result.indexesByName[field.name] = index
	}
	return result
}

func (r *relation) findField(name string) (term, bool) {
	if index, found := r.indexesByName[name]; found {
		return r.fields[index], true
	}
	if name == "rowid" || name == "oid" || name == "_rowid_" {
		return term{oid: datatype.Int8, name: name}, true
	}
	return term{name: name}, false
}

// renameFields returns a copy of fields in which the first len(names) have the given names.
func renameFields(fields []term, names []string) []term {
	fields = slices.Clone(fields)
	for index := range min(len(fields), len(names)) {
		fields[index].name = names[index]
	}
	return fields
}

// source is one item of a FROM clause.
type source struct {
	*relation
	alias string
	// joinColumns are the columns of USING or NATURAL, which an unqualified star omits.
	joinColumns map[string]bool
}

// scope holds the names that one statement or subquery defines.
type scope struct {
	parent       *scope
	sources      []source
	commonTables map[string]*relation
}

// findLocalColumn resolves a column reference among the sources of s. qualifier may be empty.
func (a *analyzer) findLocalColumn(s *scope, qualifier, name string) (term, bool) {
	a.addSteps(1 + len(s.sources))
	for _, candidate := range s.sources {
		if qualifier != "" && qualifier != candidate.alias {
			continue
		}
		if field, found := candidate.findField(name); found {
			return field, true
		}
	}
	return term{}, false
}

func (a *analyzer) resolveColumn(s *scope, qualifier, name string) term {
	for ; s != nil; s = s.parent {
		if field, found := a.findLocalColumn(s, qualifier, name); found {
			return field
		}
	}
	return term{name: name}
}

// expandStar appends the columns that "qualifier.*" or "*" stands for.
func (a *analyzer) expandStar(fields []term, s *scope, qualifier string) []term {
	const maxColumnCount = 32767 // The upper bound of SQLITE_MAX_COLUMN.
	for _, candidate := range s.sources {
		a.addSteps(1 + len(candidate.fields))
		a.checkLimit(len(fields), maxColumnCount, "result columns")
		if a.err != nil {
			break
		}
		for _, field := range candidate.fields {
			if qualifier == "" && !candidate.joinColumns[field.name] || qualifier != "" && qualifier == candidate.alias {
				fields = append(fields, field)
			}
		}
	}
	return fields
}

func (a *analyzer) resolveRelation(s *scope, database, name string) *relation {
	for ; s != nil && database == ""; s = s.parent {
		a.addSteps(1)
		if commonTable, found := s.commonTables[name]; found {
			return commonTable
		}
	}
	const maxRelationCount = 1024
	if _, found := a.relations[name]; !found {
		// The empty relation ends the recursion through a view that refers to itself.
		a.relations[name] = &relation{}
		if a.checkLimit(len(a.relations), maxRelationCount, "tables"); a.err == nil {
			a.relations[name] = newRelation(a.loadFields(name))
		}
	}
	return a.relations[name]
}

func (a *analyzer) loadFields(table string) []term {
	columns, err := a.schema.GetColumns(table)
	a.setError(err)
	fields := make([]term, len(columns))
	if slices.ContainsFunc(columns, func(column query.Column) bool { return column.DeclaredType == "" && column.Table == "" }) {
		if viewFields := a.parseView(table); len(viewFields) == len(fields) {
			fields = viewFields
		}
	}
	for index, column := range columns {
		fields[index].name = foldName(column.Name)
		if column.DeclaredType != "" {
			fields[index].oid = datatype.ParseDeclaredType(column.DeclaredType)
		}
	}
	return fields
}

// parseView infers the types of a view's columns from its definition.
func (a *analyzer) parseView(name string) []term {
	definitions, err := a.schema.QueryStrings("SELECT sql FROM sqlite_schema WHERE type = 'view' AND name = $1 COLLATE NOCASE", name)
	a.setError(err)
	if len(definitions) == 0 {
		return nil
	}
	p := newParser(a, definitions[0])
	for !p.isAtGroupEnd() && !p.acceptToken("AS") {
		p.takeToken()
	}
	return p.parseStatement(nil, nil)
}
