package engine

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/lower"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

var (
	aliasDefinition = regexp.MustCompile(`(` + catalog.StoragePrefix + `\d+) AS (t\d+)`)
	lockingClause   = regexp.MustCompile(` FOR [A-Z ]+ OF t\d+[ ,\w]*$`)
	generatedName   = regexp.MustCompile(`\b(` + catalog.StoragePrefix + `\d+|t\d+|c\d+|rowid)\b`)

	// ignoredExplainOptions add estimates and counters that SQLite does not have.
	ignoredExplainOptions = []string{"buffers", "costs", "generic_plan", "memory", "serialize", "settings", "summary", "timing", "verbose", "wal"}
)

// explanation is a compiled EXPLAIN.
type explanation struct {
	plan          *compiledPlan
	runsStatement bool
	// format is a key of explainFormats.
	format string
}

func (x *explanation) listColumns() []query.Column {
	dataType := types.Text
	if x.format == "json" {
		dataType = types.JSON
	}
	return []query.Column{describeColumn(ir.Column{Name: "QUERY PLAN", Typed: ir.NewTyped(dataType)})}
}

func (e *Executor) compileExplain(statement *ast.ExplainStmt) (compiled explanation, err error) {
	compiled.format = "text"
	for _, node := range statement.Options {
		option := node.GetDefElem()
		value := strings.ToLower(option.Arg.GetString_().GetSval())
		if number := option.Arg.GetInteger(); number != nil {
			value = strconv.Itoa(int(number.Ival))
		}
		switch isTrue := slices.Contains([]string{"", "true", "on", "1"}, value); {
		case option.Defname == "format":
			if compiled.format = value; explainFormats[value] == nil {
				return compiled, query.NewSQLError(sqlstate.InvalidParameterValue, `unrecognized value for EXPLAIN option "format": "%s"`, value)
			}
		case option.Defname != "analyze" && !slices.Contains(ignoredExplainOptions, option.Defname):
			return compiled, query.NewSQLError(sqlstate.SyntaxError, `unrecognized EXPLAIN option "%s"`, option.Defname)
		case option.Defname != "serialize" && !isTrue && !slices.Contains([]string{"false", "off", "0"}, value):
			return compiled, query.NewSQLError(sqlstate.SyntaxError, "%s requires a Boolean value", option.Defname)
		case option.Defname == "analyze":
			compiled.runsStatement = isTrue
		}
	}
	if !isPlanned(statement.Query) {
		return compiled, query.NewSQLError(sqlstate.FeatureNotSupported, "EXPLAIN supports only SELECT, INSERT, UPDATE, DELETE and MERGE")
	}
	compiled.plan, err = e.compileNode(statement.Query, e.statement.SQL, nil)
	return compiled, err
}

func (e *Executor) describeExplain(statement *ast.ExplainStmt) (*query.Description, error) {
	compiled, err := e.compileExplain(statement)
	if err != nil {
		return nil, err
	}
	return &query.Description{Columns: compiled.listColumns(), ReturnsRows: true, ParameterTypes: compiled.plan.listParameterTypes()}, nil
}

func (e *Executor) runExplain(statement *ast.ExplainStmt, results query.ResultWriter) error {
	compiled, err := e.compileExplain(statement)
	if err != nil {
		return err
	}
	root, steps := &planNode{Description: compiled.plan.Verb}, compiled.plan.Steps
	inputs := &lower.Inputs{Context: &e.environment.Context}
	if inputs.Parameters, err = compiled.plan.AppendParameters(nil, inputs.Context, e.statement.Parameters); err == nil { // GENERIC_PLAN has no values.
		if reportNode := e.explainReport(boundPlan{compiledPlan: compiled.plan}, inputs); reportNode != nil {
			root.Children, steps = []*planNode{reportNode}, nil
		} else {
			steps = e.SpecializePlan(boundPlan{compiledPlan: compiled.plan}, inputs).Steps
		}
	}
	for index := range steps {
		parent := root
		if len(steps) > 1 {
			parent = root.addChild(fmt.Sprint("PHASE ", index+1))
		}
		if err := e.addStepNodes(parent, &steps[index]); err != nil {
			return err
		}
	}
	if compiled.runsStatement { // The result has no time, because a transaction may repeat the statement and compare its rows.
		var counter rowCounter
		changedRowCount, err := e.runPlan(boundPlan{compiledPlan: compiled.plan}, &counter)
		if err != nil {
			return err
		}
		root.Description += fmt.Sprintf(" (actual rows=%d)", max(changedRowCount, int64(counter)))
	}
	lines, err := explainFormats[compiled.format](root)
	if err != nil {
		return err
	}
	err = results.BeginRows(compiled.listColumns())
	for index := 0; index < len(lines) && err == nil; index++ {
		err = results.WriteRow([]query.Value{query.NewText(lines[index])})
	}
	if err != nil {
		return DeliveryError{err}
	}
	return nil
}

func (e *Executor) addStepNodes(parent *planNode, step *lower.Step) error {
	if step.Action != nil {
		parent.addChild("RUN FUNCTION OR TRIGGERS")
		return nil
	}
	storageNames := map[string]string{}
	for _, match := range aliasDefinition.FindAllStringSubmatch(step.SQL, -1) {
		storageNames[match[2]] = match[1]
	}
	nodes := map[int64]*planNode{0: parent}
	return e.connection.ForEachRow("EXPLAIN QUERY PLAN "+lockingClause.ReplaceAllString(step.SQL, ""), nil, func(row []query.Value) error {
		nodes[row[0].Integer()] = nodes[row[1].Integer()].addChild(e.replaceGeneratedNames(string(row[3].Bytes()), storageNames))
		return nil
	})
}

// replaceGeneratedNames gives the tables, indexes and columns in line their names. storageNames is keyed by alias.
func (e *Executor) replaceGeneratedNames(line string, storageNames map[string]string) string {
	var table *catalog.Relation
	return generatedName.ReplaceAllStringFunc(line, func(name string) string {
		if relation := e.findStorage(cmp.Or(storageNames[name], name)); relation != nil {
			table = cmp.Or(table, relation)
			return types.QuoteIdentifier(relation.Name)
		}
		if table == nil {
			return name
		}
		number, _ := strconv.Atoi(strings.TrimPrefix(name, "c"))
		if name == "rowid" {
			number = table.RowidColumn
		}
		if number < 1 || number > len(table.Columns) {
			return name
		}
		return types.QuoteIdentifier(table.GetColumn(number).Name)
	})
}

// rowCounter is a query.ResultWriter that discards the rows.
type rowCounter int64

// BeginRows implements query.ResultWriter.
func (*rowCounter) BeginRows([]query.Column) error { return nil }

// WriteRow implements query.ResultWriter.
func (c *rowCounter) WriteRow([]query.Value) error {
	*c++
	return nil
}

// EndStatement implements query.ResultWriter.
func (*rowCounter) EndStatement(query.Outcome) error { return nil }
