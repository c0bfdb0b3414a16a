package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/deparse"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const minValue, maxValue, nullValue = "MINVALUE", "MAXVALUE", "NULL"

func getKeyColumn(parent *catalog.Relation) *catalog.Column {
	return parent.GetColumn(parent.Partitioning.Columns[0])
}

// evaluateConstant also works while a job only records the statement.
func (c *change) evaluateConstant(expression ir.Expr) query.Value {
	return checkResult(c.Storage.QueryRow(constantQuery + lowerExpression(c.Scope.Database, expression)))[0]
}

// formatBoundValue returns the value of node as pg_get_expr prints it.
func formatBoundValue(c *change, column *catalog.Column, node *ast.Node, isRange bool) string {
	if fields := listStrings(node.GetColumnRef().GetFields()); isRange && len(fields) == 1 && (fields[0] == "minvalue" || fields[0] == "maxvalue") {
		return strings.ToUpper(fields[0])
	}
	value, dataType := c.evaluateConstant(c.coerceToColumn(c.analyzeExpression(nil, node, "partition bound"), column)), c.Scope.GetType(column.Type)
	if value.Kind() == query.KindNull {
		if isRange {
			fail(sqlstate.InvalidObjectDefinition, "cannot specify NULL in range bound")
		}
		return nullValue
	}
	switch text := string(checkResult(dataType.AppendText(&types.Context{Catalog: c.Values.Catalog}, nil, value))); {
	case dataType == types.Bool:
		return fmt.Sprint(value.Integer() != 0)
	case dataType == types.Int4 && value.Integer() >= 0, dataType == types.Numeric && strings.Contains(text, ".") && text[0] != '-':
		return text
	default:
		return deparse.QuoteLiteral(text)
	}
}

func defineBound(c *change, table, parent *catalog.Relation, specification *ast.PartitionBoundSpec) *catalog.PartitionBound {
	bound, column := &catalog.PartitionBound{}, getKeyColumn(parent)
	if (!specification.IsDefault || parent.Partitioning.Strategy == "h") && specification.Strategy != parent.Partitioning.Strategy {
		fail(sqlstate.InvalidTableDefinition, "invalid bound specification for a %s partition", strings.ToLower(parent.Partitioning.GetStrategyName()))
	}
	if specification.Strategy == "h" {
		if bound.Modulus, bound.Remainder = specification.Modulus, specification.Remainder; bound.Remainder < 0 || bound.Remainder >= bound.Modulus {
			fail(sqlstate.InvalidTableDefinition, "remainder for hash partition must be less than modulus")
		}
	}
	for _, node := range specification.Listdatums {
		if value := formatBoundValue(c, column, node, false); !slices.Contains(bound.Values, value) {
			bound.Values = append(bound.Values, value)
		}
	}
	if specification.Strategy == "r" {
		if len(specification.Lowerdatums) != 1 || len(specification.Upperdatums) != 1 {
			fail(sqlstate.InvalidTableDefinition, "FROM and TO must specify exactly one value per partitioning column")
		}
		bound.From = []string{formatBoundValue(c, column, specification.Lowerdatums[0], true)}
		bound.To = []string{formatBoundValue(c, column, specification.Upperdatums[0], true)}
		if !c.isLess(column, bound.From[0], bound.To[0]) {
			fail(sqlstate.InvalidObjectDefinition, `empty range bound specified for partition "%s"`, table.Name)
		}
	}
	for _, other := range c.Scope.ListChildren(parent.OID) {
		switch known := other.Bound; {
		case known.IsDefault() && bound.IsDefault():
			fail(sqlstate.InvalidObjectDefinition, `partition "%s" conflicts with existing default partition "%s"`, table.Name, other.Name)
		case bound.Modulus != 0 && max(known.Modulus, bound.Modulus)%min(known.Modulus, bound.Modulus) != 0:
			fail(sqlstate.InvalidObjectDefinition, "every hash partition modulus must be a factor of the next larger modulus")
		case bound.Modulus != 0 && (known.Remainder-bound.Remainder)%min(known.Modulus, bound.Modulus) == 0,
			known.From != nil && bound.From != nil && c.isLess(column, bound.From[0], known.To[0]) && c.isLess(column, known.From[0], bound.To[0]),
			known.Values != nil && bound.Values != nil && c.shareValue(column, known.Values, bound.Values):
			fail(sqlstate.InvalidObjectDefinition, `partition "%s" would overlap partition "%s"`, table.Name, other.Name)
		}
	}
	return bound
}

// testValues takes a format whose first verb is the type of column.
func (c *change) testValues(column *catalog.Column, format string, values ...any) bool {
	sql := fmt.Sprintf(format, append([]any{catalog.Scope{Database: c.Scope.Database}.FormatType(column.Type, column.Modifier)}, values...)...)
	return c.evaluateConstant(c.loadExpression(c.Scope.Database, nil, &catalog.Expression{SQL: sql})).Integer() != 0
}

func (c *change) isLess(column *catalog.Column, left, right string) bool {
	switch {
	case left == right || left == maxValue || right == minValue:
		return false
	case left == minValue || right == maxValue:
		return true
	}
	return c.testValues(column, "%[2]s::%[1]s < %[3]s", left, right)
}

func (c *change) shareValue(column *catalog.Column, left, right []string) bool {
	return slices.ContainsFunc(left, func(value string) bool {
		return slices.Contains(right, value) || c.Scope.GetType(column.Type).Collation != types.CollationBinary &&
			c.testValues(column, "%[2]s::%[1]s IN (%[3]s)", value, strings.Join(right, ", "))
	})
}

// formatBounds returns the condition that the key of a row is within any of bounds, none of which is DEFAULT. It can be
// NULL instead of false. Adjacent ranges are merged, so its cost seldom depends on the number of partitions.
func formatBounds(parent *catalog.Relation, bounds []*catalog.PartitionBound) string {
	name := types.QuoteIdentifier(getKeyColumn(parent).Name)
	if parent.Partitioning.Strategy == "h" && bounds != nil {
		return formatHashBounds(name, bounds)
	}
	var terms, values []string
	ends, isEnd := map[string]string{}, map[string]bool{}
	for _, bound := range bounds {
		if values = append(values, bound.Values...); bound.From != nil {
			ends[bound.From[0]], isEnd[bound.To[0]] = bound.To[0], true
		}
	}
	if index := slices.Index(values, nullValue); index >= 0 {
		terms, values = []string{name + " IS NULL"}, slices.Delete(values, index, index+1)
	}
	if len(values) > 0 {
		terms = append(terms, name+" IN ("+strings.Join(values, ", ")+")")
	}
	for _, bound := range bounds {
		if bound.From == nil || isEnd[bound.From[0]] {
			continue
		}
		term, end := name+" IS NOT NULL", bound.To[0]
		for ends[end] != "" {
			end = ends[end]
		}
		if bound.From[0] != minValue {
			term += " AND " + name + " >= " + bound.From[0]
		}
		if end != maxValue {
			term += " AND " + name + " < " + end
		}
		terms = append(terms, term)
	}
	if terms == nil {
		return "false"
	}
	return "(" + strings.Join(terms, " OR ") + ")"
}

func formatHashBounds(name string, bounds []*catalog.PartitionBound) string {
	var terms []string
	modulus, remainderCount := slices.MaxFunc(bounds, func(left, right *catalog.PartitionBound) int { return int(left.Modulus - right.Modulus) }).Modulus, int32(0)
	for _, bound := range bounds {
		terms = append(terms, fmt.Sprintf("pg_catalog.satisfies_hash_partition(%d, %d, %d, %s)", builtin.AnyHashTableOID, bound.Modulus, bound.Remainder, name))
		remainderCount += modulus / bound.Modulus
	}
	if remainderCount == modulus && len(bounds) > 1 {
		return "true"
	}
	return "(" + strings.Join(terms, " OR ") + ")"
}

// formatAllBounds is formatBounds for all partitions but the default one.
func formatAllBounds(database *catalog.Database, parent *catalog.Relation) (condition string, hasDefault bool) {
	var bounds []*catalog.PartitionBound
	for _, partition := range database.ListChildren(parent.OID) {
		if partition.Bound.IsDefault() {
			hasDefault = true
		} else {
			bounds = append(bounds, partition.Bound)
		}
	}
	return formatBounds(parent, bounds), hasDefault
}

// FormatPartitionCondition returns, in PostgreSQL's SQL, the condition that is true for the rows of partition.
func FormatPartitionCondition(database *catalog.Database, partition *catalog.Relation) string {
	parent := database.GetStorageTable(partition)
	if partition.Bound.IsDefault() {
		others, _ := formatAllBounds(database, parent)
		return others + " IS NOT TRUE"
	}
	return formatBounds(parent, []*catalog.PartitionBound{partition.Bound})
}

// lowerCondition takes a condition in PostgreSQL's SQL over the columns of table. The result is never NULL.
func (w definitionWriter) lowerCondition(table *catalog.Relation, sql string) string {
	return "(" + lowerExpression(w.database, w.loadExpression(table, &catalog.Expression{SQL: "(" + sql + ") IS TRUE"}, ir.NewTyped(types.Bool))) + ")"
}

// formatMembership returns SQLite's condition for the rows of partition in the table of its parent.
func (w definitionWriter) formatMembership(partition *catalog.Relation) string {
	return w.lowerCondition(w.database.GetStorageTable(partition), FormatPartitionCondition(w.database, partition))
}

// listPartitionChecks returns the constraints that the partitions add to SQLite's definition of parent.
func (w definitionWriter) listPartitionChecks(parent *catalog.Relation) (elements []string) {
	if condition, hasDefault := formatAllBounds(w.database, parent); !hasDefault {
		elements = append(elements, fmt.Sprintf(`CONSTRAINT "%d" CHECK (%s)`, parent.OID, w.lowerCondition(parent, condition)))
	}
	for _, partition := range w.database.ListChildren(parent.OID) {
		for _, own := range partition.Constraints {
			if own.Check != nil && !own.IsInherited {
				elements = append(elements, fmt.Sprintf(`CONSTRAINT "%d" CHECK (iif(%s, %s, 1))`, own.OID, w.formatMembership(partition), w.formatStoredCheck(parent, &own)))
			}
		}
	}
	return elements
}
