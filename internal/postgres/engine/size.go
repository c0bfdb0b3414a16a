package engine

import (
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// This file has the functions that return the size of relations. Those of the catalog have none.

func implementSize(pattern string, listRelations func(e *Executor, arguments []query.Value) ([]*catalog.Relation, error)) {
	builtin.Implement(pattern, func(c *builtin.Call, arguments []query.Value) (query.Value, error) {
		e, isRunning := c.Session.(*Executor)
		if !isRunning {
			return query.Value{}, query.NewSQLError(sqlstate.FeatureNotSupported, "function %s needs a session of a PostgreSQL database", pattern)
		}
		relations, err := listRelations(e, arguments)
		if err != nil || relations == nil {
			return query.Value{}, err
		}
		var totalBytes int64
		for _, relation := range relations {
			if relation.Storage == 0 || relation.Sequence != nil {
				continue
			}
			row, err := e.QueryRow("SELECT rootpage FROM sqlite_schema WHERE name = ?1", query.NewText(catalog.GetStorageName(relation.Storage)))
			var sizeBytes int64
			if err == nil && row != nil {
				sizeBytes, err = c.MeasureTree(row[0].Integer())
			}
			if totalBytes += sizeBytes; err != nil {
				return query.Value{}, err
			}
		}
		return query.NewInteger(totalBytes), nil
	})
}

func init() {
	for pattern, parts := range map[string]struct{ hasTable, hasIndexes bool }{
		"pg_relation_size(regclass) pg_table_size": {true, false}, "pg_indexes_size": {false, true}, "pg_total_relation_size": {true, true},
	} {
		implementSize(pattern, func(e *Executor, arguments []query.Value) ([]*catalog.Relation, error) {
			relation, relations := e.names.scope.FindRelationByOID(catalog.OID(arguments[0].Integer())), []*catalog.Relation{}
			if relation == nil {
				return nil, nil
			}
			if parts.hasTable {
				relations = append(relations, relation)
			}
			if parts.hasIndexes {
				relations = append(relations, e.names.scope.ListIndexes(relation.OID)...)
			}
			return relations, nil
		})
	}
	implementSize("pg_database_size", func(e *Executor, arguments []query.Value) ([]*catalog.Relation, error) {
		for _, database := range e.catalog.ListDatabases() {
			if arguments[0].Kind() == query.KindInteger && int64(database.OID) == arguments[0].Integer() || database.Name == string(arguments[0].Bytes()) {
				return append([]*catalog.Relation{}, catalog.ListObjects[*catalog.Relation](database)...), nil
			}
		}
		if arguments[0].Kind() == query.KindInteger {
			return nil, query.NewSQLError(sqlstate.UndefinedObject, "database with OID %d does not exist", arguments[0].Integer())
		}
		return nil, query.NewSQLError(sqlstate.InvalidCatalogName, `database "%s" does not exist`, arguments[0].Bytes())
	})
}
