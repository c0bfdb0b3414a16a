// Package deparse prints analyzed expressions and queries as PostgreSQL's SQL, in the layout of pg_get_expr and
// pg_get_viewdef. The catalog stores that text, so its analysis must yield the same tree again.
//
// Objects are looked up by OID, and columns by number. Printing a tree under a later catalog therefore applies renames.
package deparse

import (
	"bytes"
	"slices"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Options are the inputs of the printer besides the tree.
type Options struct {
	// Scope determines the names, and which of them need a schema.
	Scope catalog.Scope
	// Input converts the text of deferred constants, and Output formats all constants.
	Input, Output *types.Context
	// IsPretty omits the parentheses that precedence makes unnecessary.
	IsPretty bool
	// IsStored omits the implicit cast of the array of ANY or ALL. Once explicit, it would move to the elements.
	IsStored bool
}

// Result is a printed tree.
type Result struct {
	SQL string
	// References lists the relations, columns and user types in SQL.
	References []catalog.Reference
}

// FormatExpression prints an expression over at most one table. It omits the implicit casts at the top.
func (o Options) FormatExpression(expression ir.Expr) (Result, error) {
	p := o.newPrinter()
	p.printExpression(expression, false)
	return p.finish()
}

// FormatQuery prints the query of a view with the given column names.
func (o Options) FormatQuery(q *ir.Query, columnNames []string) (Result, error) {
	p := o.newPrinter()
	p.printQuery(q, columnNames)
	return p.finish()
}

// The indentation of clauses, joins and list elements.
const clauseIndent, joinIndent, listIndent = 8, 4, 4

type printer struct {
	Options
	output     []byte
	indent     int
	references []catalog.Reference
	err        error

	sources   map[*ir.Source]*sourceNames
	usedNames []string
	// queryDepth counts the enclosing queries. Columns are qualified unless there is at most one, with one source.
	queryDepth       int
	qualifiesColumns bool
}

func (o Options) newPrinter() *printer {
	return &printer{Options: o, sources: map[*ir.Source]*sourceNames{}}
}

func (p *printer) finish() (Result, error) { return Result{string(p.output), p.references}, p.err }

func (p *printer) refuse(construct string) {
	p.err = query.NewSQLError(sqlstate.FeatureNotSupported, "%s is not supported in a stored definition", construct)
}

func (p *printer) write(texts ...string) {
	for _, text := range texts {
		p.output = append(p.output, text...)
	}
}

func (p *printer) writeIf(condition bool, text string) {
	if condition {
		p.write(text)
	}
}

func (p *printer) writeName(name string) { p.write(types.QuoteIdentifier(name)) }

func (p *printer) writeNames(names []string) {
	printList(p, names, ", ", p.writeName)
}

// startLine writes keyword on a new line, at offset from the current indentation.
func (p *printer) startLine(offset int, keyword string) {
	p.output = bytes.TrimRight(p.output, " ")
	p.write("\n", strings.Repeat(" ", max(p.indent+offset, 0)), keyword)
}

func printList[T any](p *printer, elements []T, separator string, printElement func(T)) {
	for index, element := range elements {
		p.writeIf(index > 0, separator)
		printElement(element)
	}
}

func (p *printer) addReference(oid catalog.OID, column int) {
	if reference := (catalog.Reference{OID: oid, Column: column}); catalog.IsDroppable(oid) && !slices.Contains(p.references, reference) {
		p.references = append(p.references, reference)
	}
}

func (p *printer) writeType(typed ir.Typed) {
	p.addReference(typed.Type.OID, 0)
	p.write(p.Scope.FormatType(typed.Type.OID, typed.Modifier))
}

// QuoteLiteral returns text as a string constant.
func QuoteLiteral(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

func (p *printer) formatConstant(constant *ir.Const) (text string, err error) {
	value := constant.Value
	if constant.IsDeferred {
		if value, err = constant.Type.ParseText(p.Input, []byte(constant.Text)); err != nil {
			return "", err
		}
	}
	if constant.Type == types.Regclass {
		if relation := p.Scope.FindRelationByOID(catalog.OID(value.Integer())); relation != nil {
			p.addReference(relation.OID, 0)
			return p.Scope.FormatRelation(relation), nil
		}
	}
	formatted, err := p.Scope.GetType(constant.Type.OID).AppendText(p.Output, nil, value)
	return string(formatted), err
}

// printConstant labels the constant with its type unless the parser would infer that.
func (p *printer) printConstant(constant *ir.Const, isLabeled bool) {
	text, err := "NULL", error(nil)
	if !constant.IsNull() {
		if text, err = p.formatConstant(constant); err != nil {
			p.err = err
			return
		}
	}
	switch valueType := constant.Type; {
	case constant.IsNull():
		p.write(text)
	case valueType == types.Bool:
		p.write(map[string]string{"t": "true", "f": "false"}[text])
		return
	case valueType == types.Int4 && text[0] != '-':
		p.write(text)
		return
	case valueType == types.Numeric && text[0] != '-' && strings.Contains(text, "."):
		p.write(text)
		isLabeled = isLabeled && constant.Modifier >= 0
	default:
		p.write(QuoteLiteral(text))
	}
	if isLabeled && constant.Type != types.Unknown {
		p.write("::")
		p.writeType(constant.Typed)
	}
}
