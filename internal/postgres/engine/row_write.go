package engine

import (
	"fmt"
	"slices"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/deparse"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/lower"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/settings"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// RowWrite describes an UPDATE or a DELETE that can run for a part of its rows at a time.
type RowWrite struct {
	// StorageName is the table's name in SQLite, Name that in PostgreSQL, and Qualifier that in the statement.
	StorageName, Name, Qualifier     string
	IsDeletion, HasVolatileCondition bool
	ParameterTypes                   []uint32
}

func newRowWriteError(format string, arguments ...any) error {
	return query.NewSQLError(sqlstate.FeatureNotSupported, "cannot run in batches: "+format, arguments...)
}

// DescribeRowWrite returns a *query.Error if statement is no RowWrite.
func (e *Executor) DescribeRowWrite(statement *query.Statement, inputs *Inputs) (*RowWrite, error) {
	defer e.endStatement()
	if err := e.startStatement(statement, inputs); err != nil {
		return nil, err
	}
	node, err := scan.Parse(statement.SQL)
	if err != nil {
		return nil, err
	}
	if node.GetUpdateStmt() == nil && node.GetDeleteStmt() == nil || e.names.scope.Database == nil {
		return nil, newRowWriteError("the statement must be UPDATE or DELETE")
	}
	context := e.getAnalysisContext()
	context.SQL, context.ParameterTypes = statement.SQL, statement.ParameterTypes
	analyzed, err := analyze.AnalyzeStatement(context, node)
	if err == nil {
		err = checkRowWrite(analyzed)
	}
	if err != nil {
		return nil, err
	}
	write := analyzed.Write
	described := &RowWrite{
		StorageName: write.Target.Relation.GetSource(), Name: write.Target.Relation.Name, Qualifier: write.Target.Name,
		IsDeletion: write.Verb == ir.Delete, HasVolatileCondition: ir.GetUsage(write.Where).IsVolatile,
	}
	for _, parameterType := range analyzed.ParameterTypes {
		described.ParameterTypes = append(described.ParameterTypes, parameterType.OID)
	}
	return described, nil
}

func checkRowWrite(statement *ir.Statement) error {
	write, writeCount := statement.Write, 0
	ir.Walker{EntersSubqueries: true, VisitWrite: func(*ir.Write) { writeCount++ }}.WalkWrite(write)
	table := write.Target.Relation
	switch {
	case write.Returning != nil || writeCount > 1:
		return newRowWriteError("the statement may have neither RETURNING nor a write in WITH")
	case len(write.Views) > 0 || !write.Target.IsTable() || table.Storage == 0 || statement.Database.IsTemporary(table):
		return newRowWriteError(`"%s" is not an ordinary table`, write.Target.Name)
	case slices.ContainsFunc(write.Assignments, func(assignment ir.Assignment) bool { return assignment.Index+1 == table.RowidColumn }):
		return newRowWriteError(`the statement changes column "%s", by which the rows are divided into batches`, table.GetColumn(table.RowidColumn).Name)
	}
	if source := lower.FindChangedSource(statement); source != nil {
		return newRowWriteError(`a subquery, join, view or function reads table "%s", which earlier batches change; store its result in another table first`, source.Name)
	}
	return nil
}

// Expiry is the statement that deletes the expired rows of a table with a catalog.Retention.
type Expiry struct {
	Database, Table string
	Statement       query.Statement
}

// ListExpiries returns those of all databases. Each runs as the owner of its table, in the time zone UTC.
func (e *Executor) ListExpiries() (expiries []Expiry, _ error) {
	loaded, err := loadCatalog(e.connection)
	if err != nil {
		return nil, err
	}
	for _, database := range loaded.ListDatabases() {
		for _, table := range catalog.ListObjects[*catalog.Relation](database) {
			retention := table.GetRetention()
			if retention.Column == "" {
				continue
			}
			name := types.QuoteIdentifier(database.FindSchemaByOID(table.Schema).Name) + "." + types.QuoteIdentifier(table.Name)
			sql := fmt.Sprintf("DELETE FROM ONLY %s WHERE %s < %s", name, types.QuoteIdentifier(retention.Column), formatCutoff(database, table, retention))
			values := map[string]string{}
			if owner := loaded.Roles.FindByOID(table.GetOwner()); owner != nil {
				values[settings.Role] = owner.Name
			}
			expiries = append(expiries, Expiry{Database: database.Name, Table: name, Statement: query.Statement{
				SQL: sql, Settings: query.NewSettings(database.Name, "", values), Analysis: scan.Classify(sql).Analysis,
			}})
		}
	}
	return expiries, nil
}

// formatCutoff returns a value that an index of the column can search.
func formatCutoff(database *catalog.Database, table *catalog.Relation, retention catalog.Retention) string {
	cutoff := "(pg_catalog.now() - " + deparse.QuoteLiteral(retention.Period) + "::pg_catalog.interval)"
	if retention.Unit != "" {
		return fmt.Sprintf("pg_catalog.floor(extract(epoch FROM %s) * %d)::bigint", cutoff, catalog.RetentionUnits[retention.Unit])
	}
	return cutoff + "::pg_catalog." + database.GetType(table.FindColumn(retention.Column).Type).GetBase().Name
}
