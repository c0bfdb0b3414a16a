package analyze

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/jsonb"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// jsonTable turns a JSON_TABLE into a lateral subquery over the items of its path.
type jsonTable struct {
	scope     *scope
	variables ir.Expr
	onError   *ast.JsonBehavior
	names     []string
}

func analyzeJSONTable(s *scope, node *ast.JsonTable) *ir.Source {
	s.clause = clause{name: functionClauseName}
	t := &jsonTable{scope: s, variables: analyzeJSONVariables(s, node.Passing), onError: node.OnError}
	if ir.GetUsage(t.variables).IsVolatile {
		refuseFeature("a volatile function in PASSING of JSON_TABLE")
	}
	source := newQuerySource(t.buildQuery(analyzeJSONDocument(s, node.ContextItem), node.Pathspec, node.Columns))
	source.Name, source.IsLateral = "json_table", true
	return source
}

func (t *jsonTable) addName(name string) {
	if name != "" && slices.Contains(t.names, name) {
		fail(sqlstate.DuplicateAlias, "duplicate JSON_TABLE column or path name: %s", name)
	}
	t.names = append(t.names, name)
}

// buildQuery returns the columns of this level, followed by those of its nested paths.
func (t *jsonTable) buildQuery(document ir.Expr, path *ast.JsonTablePathSpec, columns []*ast.Node) *ir.Query {
	s := t.scope
	t.addName(path.Name)
	items := jsonQuery{document: document, path: analyzeJSONPath(s, path.String_), variables: t.variables, flags: builtin.JSONWrapsAlways, result: ir.NewTyped(types.JSONB), onError: t.onError}
	rows := &ir.Source{Functions: []ir.Expr{buildCall(s, "jsonb_array_elements", items.buildCall(s))}, HasOrdinality: true,
		Columns: []ir.Column{{Typed: items.result}, {Typed: ir.NewTyped(types.Int8)}}}
	q := &ir.Query{Select: &ir.Select{From: []ir.FromItem{rows}}}
	var nested []*ir.Query
	for _, node := range columns {
		if column := node.GetJsonTableColumn(); column.Coltype == ast.JsonTableColumnType_JTC_NESTED {
			nested = append(nested, t.buildQuery(rows.NewRef(0), column.Pathspec, column.Columns))
		} else {
			value := t.analyzeColumn(rows, column)
			q.Select.Targets, q.Columns = append(q.Select.Targets, value), append(q.Columns, ir.Column{Typed: value.GetType(), Name: column.Name})
		}
	}
	if nested != nil {
		source := newQuerySource(concatenateSiblings(nested))
		source.IsLateral, q.Select.From[0] = true, &ir.Join{Kind: ir.JoinLeft, Left: rows, Right: source}
		q.Select.Targets, q.Columns = append(q.Select.Targets, listRefs(source)...), append(q.Columns, source.Columns...)
	}
	return q
}

// concatenateSiblings returns the rows of each query, with nulls in the columns of the others.
func concatenateSiblings(siblings []*ir.Query) (union *ir.Query) {
	var columns []ir.Column
	for _, sibling := range siblings {
		columns = append(columns, sibling.Columns...)
	}
	offset := 0
	for _, sibling := range siblings {
		targets := make([]ir.Expr, len(columns))
		for index, column := range columns {
			targets[index] = newNull(column.Typed)
		}
		offset += copy(targets[offset:], sibling.Select.Targets)
		if sibling.Select.Targets, sibling.Columns = targets, columns; union == nil {
			union = sibling
		} else {
			union = &ir.Query{Columns: columns, SetOperation: &ir.SetOperation{Operator: ir.Union, IsAll: true, Left: union, Right: sibling}}
		}
	}
	return union
}

func (t *jsonTable) analyzeColumn(rows *ir.Source, node *ast.JsonTableColumn) ir.Expr {
	s := t.scope
	if t.addName(node.Name); node.Coltype == ast.JsonTableColumnType_JTC_FOR_ORDINALITY {
		return castExplicitly(s, rows.NewRef(1), ir.NewTyped(types.Int4))
	}
	result := resolveType(s, node.TypeName)
	q := jsonQuery{document: rows.NewRef(0), variables: t.variables, flags: getJSONQueryFlags(node.Wrapper, node.Quotes), result: result, onEmpty: node.OnEmpty, onError: node.OnError}
	if node.Pathspec != nil {
		q.path = analyzeJSONPath(s, node.Pathspec.String_)
	} else {
		q.path = castExplicitly(s, newUntypedLiteral("$."+string(jsonb.AppendQuoted(nil, []byte(node.Name)))), ir.NewTyped(types.JSONPath))
	}
	isStructured := result.Type == types.JSON || result.Type == types.JSONB || result.Type.Element != nil || overload.IsRecord(result.Type)
	switch {
	case node.Coltype == ast.JsonTableColumnType_JTC_EXISTS:
		if result.Type != types.Bool && result.Type != types.Int4 && result.Type != types.Text {
			refuseFeature("an EXISTS column of type %s", result.Type)
		}
		q.flags, q.result = builtin.JSONExists, ir.NewTyped(types.Bool)
	case !isStructured && !hasJSONFormat(node.Format) && node.Wrapper <= ast.JsonWrapper_JSW_UNSPEC && node.Quotes <= ast.JsonQuotes_JS_QUOTES_UNSPEC:
		q.flags = builtin.JSONScalar
	}
	return castExplicitly(s, q.buildCall(s), result)
}
