package ddl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const emptinessQuery, constantQuery = "SELECT 'not empty' FROM ", "SELECT /* constant */ "

// AffectsCatalog reports whether sql, an argument of Storage.QueryRow, is a quick query on which the new catalog depends.
func AffectsCatalog(sql string) bool {
	return strings.HasPrefix(sql, emptinessQuery) || strings.HasPrefix(sql, constantQuery)
}

// truncateTables gives each table empty storage, so its cost does not depend on the number of rows.
func truncateTables(c *change, statement *ast.TruncateStmt) string {
	truncateRelations(c, listNamedTruncations(c, statement), statement)
	return "TRUNCATE TABLE"
}

// ListTriggeredTruncations returns the tables of statement that have triggers for it. It returns nil if statement will fail.
func ListTriggeredTruncations(context Context, statement *ast.TruncateStmt) []catalog.OID {
	defer recoverFailure(new(error))
	c := &change{Context: context}
	return slices.DeleteFunc(addCascadedTruncations(c, listNamedTruncations(c, statement), statement), func(oid catalog.OID) bool {
		return len(c.Scope.ListFiredTriggers(oid, catalog.EventTruncate, nil)) == 0
	})
}

func listNamedTruncations(c *change, statement *ast.TruncateStmt) (oids []catalog.OID) {
	for _, node := range statement.Relations {
		table := checkKind(c.lookUpRelation(node.GetRangeVar(), false), catalog.KindTable)
		if oids = append(oids, table.OID); node.GetRangeVar().Inh {
			for _, heir := range c.Scope.ListHeirs(table) {
				oids = append(oids, heir.OID)
			}
		} else if table.Partitioning != nil {
			fail(sqlstate.WrongObjectType, "cannot truncate only a partitioned table")
		}
	}
	return oids
}

func addCascadedTruncations(c *change, oids []catalog.OID, statement *ast.TruncateStmt) []catalog.OID {
	for index := 0; index < len(oids); index++ {
		c.requirePrivilege(c.getRelation(oids[index]), catalog.PrivilegeTruncate)
		for _, key := range c.Scope.ListReferencingKeys(oids[index]) {
			if slices.Contains(oids, key.Table.OID) || slices.Contains(oids, c.Scope.GetStorageTable(key.Table).OID) {
				continue
			}
			if statement.Behavior != ast.DropBehavior_DROP_CASCADE {
				checkError(query.NewSQLError(sqlstate.FeatureNotSupported, "cannot truncate a table referenced in a foreign key constraint").
					WithDetail(`Table "%s" references "%s".`, key.Table.Name, c.getRelation(oids[index]).Name).
					WithHint(`Truncate table "` + key.Table.Name + `" at the same time, or use TRUNCATE ... CASCADE.`))
			}
			c.addNotice(sqlstate.SuccessfulCompletion, `truncate cascades to table "%s"`, key.Table.Name)
			oids = append(oids, key.Table.OID)
		}
	}
	return oids
}

// truncateRelations uses only the options of statement.
func truncateRelations(c *change, oids []catalog.OID, statement *ast.TruncateStmt) {
	for _, oid := range addCascadedTruncations(c, oids, statement) {
		if c.getRelation(oid).Bound != nil {
			c.work.truncatedTables[oid], c.changedOIDs[oid], c.hasChanges = true, true, true
		} else if !c.work.truncatedTables[oid] && checkResult(c.Storage.QueryRow(emptinessQuery+c.getRelation(oid).GetSource()+" LIMIT 1")) != nil {
			rewriteTable(c, oid)
			c.work.truncatedTables[oid] = true
		}
		for _, dependent := range c.Scope.ListDependents(oid) {
			if sequence, isRelation := dependent.(*catalog.Relation); isRelation && sequence.Sequence != nil && statement.RestartSeqs {
				restartSequence(c, sequence, sequence.Sequence.Start)
			}
		}
	}
}

// MinAnalyzedRowCount is the least size that the statistics give a table. SQLite would join a smaller one by nested scans,
// and it can grow before it is analyzed again.
const MinAnalyzedRowCount = 1000

// FormatRowCountUpdate returns the statement that applies MinAnalyzedRowCount after ANALYZE of the named SQLite table.
func FormatRowCountUpdate(table string) string {
	return fmt.Sprintf("UPDATE sqlite_stat1 SET stat = %[1]d || substr(stat, instr(stat || ' ', ' ')) WHERE tbl = '%[2]s' AND CAST(stat AS INTEGER) < %[1]d",
		MinAnalyzedRowCount, table)
}

// analyzeTables implements ANALYZE and VACUUM. Deleted rows leave nothing for VACUUM to do.
func analyzeTables(c *change, statement *ast.VacuumStmt) string {
	analyzes := !statement.IsVacuumcmd
	for _, node := range statement.Options {
		option := node.GetDefElem()
		analyzes = analyzes || option.Defname == "analyze" && !slices.Contains([]string{"false", "off", "0"}, getOptionText(option))
	}
	var tables []*catalog.Relation
	for _, node := range statement.Rels {
		name := node.GetVacuumRelation()
		if relation := c.Scope.ResolveRelation(name.Relation.Schemaname, name.Relation.Relname); relation == nil || !relation.IsSystem() {
			tables = append(tables, c.lookUpRelation(name.Relation, false))
			for _, column := range listStrings(name.VaCols) {
				resolveColumn(relation, column)
			}
		}
	}
	if len(statement.Rels) == 0 {
		tables = catalog.ListObjects[*catalog.Relation](c.Scope.Database)
	}
	for _, table := range tables {
		if analyzes && table.Kind == catalog.KindTable && table.Storage != 0 && c.Scope.Actor.HasPrivilege(table, catalog.PrivilegeMaintain) {
			checkError(c.Storage.ExecuteDefinition("ANALYZE " + table.GetSource()))
			checkResult(c.Storage.QueryRow(FormatRowCountUpdate(table.GetSource())))
		}
	}
	return map[bool]string{false: "ANALYZE", true: "VACUUM"}[statement.IsVacuumcmd]
}

// clusterTable only records the index, because the primary key or the order of insertion orders a table.
func clusterTable(c *change, statement *ast.ClusterStmt) string {
	if statement.Relation == nil {
		return "CLUSTER"
	}
	switch table := c.findRelation(statement.Relation, false); {
	case statement.Indexname == "" && c.Scope.FindRelationByOID(table.ClusterIndex) == nil:
		fail(sqlstate.UndefinedObject, `there is no previously clustered index for table "%s"`, table.Name)
	case statement.Indexname == "":
	case table.Partitioning != nil:
		resolveClusterIndex(c, table, statement.Indexname)
	default:
		setClusterIndex(c, table, resolveClusterIndex(c, table, statement.Indexname))
	}
	return "CLUSTER"
}

func resolveClusterIndex(c *change, table *catalog.Relation, name string) catalog.OID {
	for _, index := range c.Scope.ListIndexes(table.OID) {
		if index.Name == name {
			refuseIf(index.Index.Predicate != nil, "clustering on a partial index")
			return index.OID
		}
	}
	fail(sqlstate.UndefinedObject, `index "%s" for table "%s" does not exist`, name, table.Name)
	return 0
}

func setClusterIndex(c *change, table *catalog.Relation, index catalog.OID) {
	refuseIf(table.Partitioning != nil, "marking an index of a partitioned table as clustered")
	if table.ClusterIndex != index {
		c.editRelation(table.OID, func(table *catalog.Relation) { table.ClusterIndex = index })
	}
}

// skipExtendedStatistics returns the tag of a statement for an object of CREATE STATISTICS, or "". These concern only
// PostgreSQL's planner, and are not recorded.
func skipExtendedStatistics(c *change, node *ast.Node) string {
	const objectType = ast.ObjectType_OBJECT_STATISTIC_EXT
	switch {
	case node.GetCreateStatsStmt() != nil:
		for _, table := range node.GetCreateStatsStmt().Relations {
			refuseIf(table.GetRangeVar() == nil, "statistics on a join")
			c.findRelation(table.GetRangeVar(), false)
		}
		c.addNotice("01000", "extended statistics are neither recorded nor used").Severity = "WARNING"
		return "CREATE STATISTICS"
	case node.GetDropStmt().GetRemoveType() == objectType:
		return "DROP STATISTICS"
	case node.GetAlterStatsStmt() != nil || node.GetAlterOwnerStmt().GetObjectType() == objectType:
		return "ALTER STATISTICS"
	}
	return ""
}
