package engine

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/lower"
	"quorate/internal/postgres/privilege"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// maxExtractedLiteralCount leaves room for the client's parameters below SQLite's limit of 32,766.
const maxExtractedLiteralCount = 16000

// compiledPlan is a lower.Plan with what the engine derives from it. It is immutable.
type compiledPlan struct {
	*lower.Plan
	columns []query.Column
	// textTypes has the type of each result column that is delivered formatted, and nil for the others. It is nil without any.
	textTypes []*types.Type
	// pinnedTexts has the text of each of PinnedLiterals.
	pinnedTexts []string
	// checksForeignKeys says that the plan can violate a foreign key.
	checksForeignKeys bool
	// defersForeignKeys checks them only after the last step.
	defersForeignKeys bool
	// target is the table of a write without WITH, or nil.
	target *catalog.Relation
	// partition is the partition through which the write goes to target, or nil.
	partition *catalog.Relation
	// reportHistory is nil unless the report executor may run the plan. Unlike the rest, it changes.
	reportHistory *reportHistory
}

// boundPlan is a plan with the literals of one text.
type boundPlan struct {
	*compiledPlan
	literals []scan.Literal
}

func (p *compiledPlan) listParameterTypes() (oids []uint32) {
	for _, parameterType := range p.ParameterTypes {
		oids = append(oids, parameterType.OID)
	}
	return oids
}

func (p *compiledPlan) acceptsLiterals(literals []scan.Literal) bool {
	for position, index := range p.PinnedLiterals {
		if literals[index].Text != p.pinnedTexts[position] {
			return false
		}
	}
	return true
}

func (p *compiledPlan) appendPinnedLiterals(key []byte, literals []scan.Literal) []byte {
	for _, index := range p.PinnedLiterals {
		key = append(append(key, 0, 0), literals[index].Text...)
	}
	return key
}

// The first byte of a key in the plan cache.
const (
	keyExactText = iota
	keyWithoutLiterals
)

func (e *Executor) startKey(kind byte) []byte {
	key := append(append(e.keyBuffer[:0], kind), e.names.key...)
	declared := e.statement.ParameterTypes
	for len(declared) > 0 && declared[len(declared)-1] == 0 {
		declared = declared[:len(declared)-1]
	}
	key = binary.AppendUvarint(key, uint64(len(declared)))
	for _, oid := range declared {
		key = binary.LittleEndian.AppendUint32(key, oid)
	}
	return key
}

// prepareStatement returns the plan of a query or a write. For another statement it returns only the tree, which is nil
// for an empty text.
func (e *Executor) prepareStatement() (boundPlan, *ast.Node, error) {
	sql := e.statement.SQL
	if e.names.scope.Database == nil {
		node, err := scan.Parse(sql)
		return boundPlan{}, node, err
	}
	// An application that sends parameters repeats its texts, so they need not be scanned.
	if len(e.statement.Parameters) == 0 || len(sql) > maxCachedKeyBytes {
		return e.prepareShape()
	}
	e.keyBuffer = append(e.startKey(keyExactText), sql...)
	if found := plans.findPlan(e.keyBuffer, e.names.scope.Version); found != nil {
		return *found, nil, nil
	}
	plan, node, err := e.prepareShape()
	if plan.compiledPlan != nil {
		plan.literals = slices.Clone(plan.literals)
		for index := range plan.literals {
			plan.literals[index].Text = strings.Clone(plan.literals[index].Text)
		}
		plans.addPlan(append(e.startKey(keyExactText), sql...), e.names.scope.Version, plan)
	}
	return plan, node, err
}

// prepareShape shares a plan between the texts that differ only in literals.
func (e *Executor) prepareShape() (boundPlan, *ast.Node, error) {
	sql, version := e.statement.SQL, e.names.scope.Version
	key, literals, err := scan.ExtractLiterals(e.startKey(keyWithoutLiterals), e.literalBuffer[:0], sql)
	if err != nil {
		return boundPlan{}, nil, err
	}
	if len(sql) <= maxCachedKeyBytes {
		e.keyBuffer, e.literalBuffer = key, literals
	}
	found := plans.findPlan(key, version)
	if found != nil && !found.acceptsLiterals(literals) {
		key = found.appendPinnedLiterals(key, literals)
		found = plans.findPlan(key, version)
	}
	if found != nil && found.acceptsLiterals(literals) {
		return boundPlan{found.compiledPlan, literals}, nil, nil
	}
	sql = strings.Clone(sql) // The plan may retain parts of it and of its literals, and the statement aliases a request.
	node, err := scan.Parse(sql)
	if err != nil || !isPlanned(node) {
		return boundPlan{}, node, err
	}
	if len(literals) > maxExtractedLiteralCount {
		plan, err := e.compileNode(node, sql, nil)
		return boundPlan{plan, nil}, nil, err
	}
	_, literals, _ = scan.ExtractLiterals(nil, nil, sql)
	plan, err := e.compileNode(node, sql, literals)
	if err == nil {
		plans.addPlan(key, version, boundPlan{compiledPlan: plan})
	}
	return boundPlan{plan, literals}, nil, err
}

func isPlanned(node *ast.Node) bool {
	switch statement := node.GetNode().(type) {
	case *ast.Node_SelectStmt:
		first := statement.SelectStmt
		for first.Larg != nil {
			first = first.Larg
		}
		return first.IntoClause == nil
	case *ast.Node_InsertStmt, *ast.Node_UpdateStmt, *ast.Node_DeleteStmt, *ast.Node_MergeStmt, *ast.Node_CallStmt:
		return true
	}
	return false
}

func (e *Executor) getAnalysisContext() analyze.Context {
	return analyze.Context{Scope: e.names.scope, Types: &e.environment.Context}
}

func (e *Executor) compileNode(node *ast.Node, sql string, literals []scan.Literal) (*compiledPlan, error) {
	context := e.getAnalysisContext()
	context.SQL, context.ParameterTypes, context.Literals = sql, e.statement.ParameterTypes, literals
	analyzed, err := analyze.AnalyzeStatement(context, node)
	if err == nil {
		err = privilege.CheckFilling(context.Scope, analyzed, e.filledTable)
	}
	if err != nil {
		return nil, err
	}
	lowered, err := lower.LowerStatement(analyzed)
	if err != nil {
		return nil, err
	}
	plan := &compiledPlan{Plan: lowered, checksForeignKeys: canViolateForeignKey(analyzed)}
	plan.reportHistory = newReportHistory(analyzed)
	plan.defersForeignKeys = lowered.DefersForeignKeys && canDeferForeignKeys(analyzed)
	if write := analyzed.Write; write != nil && len(write.With) == 0 {
		if plan.target = write.Target.Relation; len(write.Views) > 0 && write.Views[len(write.Views)-1].Bound != nil {
			plan.partition = write.Views[len(write.Views)-1]
		}
	}
	for _, index := range lowered.PinnedLiterals {
		plan.pinnedTexts = append(plan.pinnedTexts, literals[index].Text)
	}
	plan.columns = make([]query.Column, len(lowered.Columns))
	for index, column := range lowered.Columns {
		if plan.columns[index] = describeColumn(column); column.Type.GetBase().NeedsCatalog() {
			if plan.textTypes == nil {
				plan.textTypes = make([]*types.Type, len(plan.columns))
			}
			// The type cstring says that the binary format differs from the text.
			if plan.textTypes[index], plan.columns[index].ValueTypeOID = column.Type, query.FormattedValueOID; column.Type.Kind == types.KindEnum {
				plan.columns[index].ValueTypeOID = types.Text.OID
			}
		}
	}
	return plan, nil
}

func describeColumn(column ir.Column) query.Column {
	if domain := column.Type; domain.Base != nil {
		column.Type, column.Modifier = domain.Base, domain.BaseModifier
	}
	return query.Column{
		Name: column.Name, DeclaredType: column.Type.FormatName(column.Modifier), TypeOID: column.Type.OID, TypeModifier: column.Modifier,
		TableOID: column.Table, AttributeNumber: int16(column.Number),
	}
}
