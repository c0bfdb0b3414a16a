package job

import (
	"fmt"
	"slices"
	"strings"

	"quorate/api"
	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
)

// expiredViewPrefix starts the name of a view of the database quorate whose rows the cluster deletes.
const expiredViewPrefix = "quorate_expired_"

// retentionPolicy is a declaration of a retention in one schema.
type retentionPolicy struct {
	// name identifies the declaration across schema changes.
	name            string
	database, table string
	// statement deletes the expired rows. It is nil if the declaration is invalid, and failure then says why.
	statement rowStatement
	failure   error
}

func (p *retentionPolicy) newStatus() api.Retention {
	return api.Retention{Database: p.database, Table: p.table}
}

func (p *retentionPolicy) prepare(connection *session.Session, source query.Statement) {
	if p.statement, p.failure = prepareRowStatement(connection, &query.Request{Statements: []query.Statement{source}}); p.failure != nil {
		p.statement = nil
	} else if _, isStable := p.statement.selectKeys(nil); !isStable {
		p.statement, p.failure = nil, query.NewError(query.ClassInvalid, "the condition of a retention may not be random")
	}
}

// listRetentionPolicies returns those of all databases.
func listRetentionPolicies(connection *session.Session) (policies []retentionPolicy, err error) {
	var definitions []string
	err = connection.ForEachRow("SELECT name, sql FROM sqlite_schema WHERE type = 'view' AND lower(name) GLOB '"+expiredViewPrefix+"*' ORDER BY name",
		func(row []query.Value) error {
			name := getText(row[0])
			policies, definitions = append(policies, retentionPolicy{name: name, database: query.DefaultDatabase, table: name}), append(definitions, getText(row[1]))
			return nil
		})
	if err != nil {
		return nil, err
	}
	for index, definition := range definitions {
		policy := &policies[index]
		var source query.Statement
		if source.SQL, policy.failure = convertExpiredView(definition); policy.failure == nil {
			policy.prepare(connection, source)
		}
		if policy.statement != nil {
			policy.table = policy.statement.getTarget().name
		}
	}
	expiries, err := connection.ListPostgresExpiries()
	for _, expiry := range expiries {
		policy := retentionPolicy{name: fmt.Sprintf("%q.%s", expiry.Database, expiry.Table), database: expiry.Database, table: expiry.Table}
		policy.prepare(connection, expiry.Statement)
		policies = append(policies, policy)
	}
	return policies, err
}

// convertExpiredView returns the DELETE of the rows that a view selects.
func convertExpiredView(definition string) (string, error) {
	hasCall := func(column syntax.ResultColumn) bool { // It could be an aggregate.
		return column.Expression != nil && strings.Contains(column.Expression.GetText(definition), "(")
	}
	tree, _ := syntax.SQLite.Parse(definition)
	if view, isView := tree.(*syntax.CreateView); isView {
		selection := view.Select
		core := selection.Cores[0]
		if len(selection.Cores) == 1 && len(selection.With.Tables) == 0 && selection.Limit == nil && len(core.From) == 1 && core.Where != nil &&
			core.GroupBy == nil && core.Having == nil && core.From[0].Name.IsName() && !core.From[0].IsCall &&
			!slices.ContainsFunc(core.Columns, hasCall) {
			source := core.From[0]
			sql := "DELETE FROM " + syntax.QuoteIdentifier(source.Name.Unquote())
			if source.Alias.Kind != syntax.KindEnd {
				sql += " AS " + syntax.QuoteIdentifier(source.Alias.Unquote())
			}
			return sql + " WHERE " + core.Where.GetText(definition), nil
		}
	}
	return "", query.NewError(query.ClassInvalid, "the view must have the form SELECT * FROM table WHERE condition")
}
