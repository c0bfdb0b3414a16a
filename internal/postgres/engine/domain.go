package engine

import (
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ddl"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func init() {
	builtin.CheckDomain.Scalar = func(c *builtin.Call, arguments []query.Value) (query.Value, error) {
		e, isRunning := c.Session.(*Executor)
		if !isRunning {
			return query.Value{}, query.NewSQLError(sqlstate.FeatureNotSupported, "the constraints of a domain cannot run outside of a statement")
		}
		copied, _ := types.CutRow(nil, types.AppendRow(nil, arguments)) // A nested query may overwrite arguments.
		return copied[0], e.checkDomain(catalog.OID(copied[1].Integer()), copied[0])
	}
}

// convertDomainParameters applies the modifier and the constraints of each domain in parameterTypes to its element of values.
func (e *Executor) convertDomainParameters(parameterTypes []*types.Type, values []query.Value) (err error) {
	for index, domain := range parameterTypes {
		if domain.Base == nil {
			continue
		}
		if values[index].Kind() != query.KindNull {
			values[index], err = domain.Base.ApplyModifier(values[index], domain.BaseModifier, false)
		}
		if err == nil {
			err = e.checkDomain(domain.OID, values[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkDomain fails if value violates a constraint of the domain with the given OID.
func (e *Executor) checkDomain(oid catalog.OID, value query.Value) (err error) {
	scope := e.names.scope
	domain := scope.FindTypeByOID(oid)
	newViolation := func(code sqlstate.Code, format string, arguments ...any) *query.Error {
		violation := query.NewSQLError(code, format, append([]any{scope.FormatType(oid, catalog.NoModifier)}, arguments...)...)
		violation.SchemaName, violation.DataTypeName = scope.FindSchemaByOID(domain.Schema).Name, domain.Name
		return violation
	}
	if value.Kind() == query.KindNull && domain.Domain.IsNotNull() {
		return newViolation(sqlstate.NotNullViolation, "domain %s does not allow null values")
	}
	sql, isCached := e.domainQueries[domain]
	if !isCached {
		if sql, err = ddl.FormatDomainQuery(scope.Database, &e.environment.Context, domain); err != nil {
			return err
		}
		e.domainQueries[domain] = sql
	}
	if sql == "" {
		return nil
	}
	return e.connection.ForEachRow(sql, []query.Value{value}, func(row []query.Value) error {
		if row[0].Kind() == query.KindNull {
			return nil
		}
		name := string(row[0].Bytes())
		violation := newViolation(sqlstate.CheckViolation, `value for domain %s violates check constraint "%s"`, name)
		violation.ConstraintName = name
		return violation
	})
}
