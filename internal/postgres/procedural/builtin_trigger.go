package procedural

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/deparse"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// loadBuiltInTrigger returns a function in PL/pgSQL that does what catalog.TextSearchTriggerOID does for trigger.
func (r *Runner) loadBuiltInTrigger(trigger *catalog.Trigger, table *catalog.Relation) (*compiledRoutine, error) {
	scope := r.refreshCaches()
	if r.routines[trigger.OID] != nil {
		return r.routines[trigger.OID], nil
	}
	var fields []string
	for _, name := range slices.Delete(slices.Clone(trigger.Arguments), 1, 2) {
		column := table.FindColumn(name)
		if column == nil {
			return nil, query.NewSQLError(sqlstate.UndefinedColumn, `column "%s" does not exist`, name)
		}
		if dataType := scope.GetType(column.Type).GetBase(); fields == nil && dataType.Name != "tsvector" || fields != nil && dataType != types.Text && dataType != types.Varchar {
			return nil, query.NewSQLError(sqlstate.DatatypeMismatch, `column "%s" has the type %s, which tsvector_update_trigger does not accept`, name, dataType.SQLName)
		}
		fields = append(fields, "new."+types.QuoteIdentifier(name))
	}
	routine := &catalog.Routine{Language: catalog.LanguageProcedural, Result: types.Trigger.OID, Volatility: "v", Body: fmt.Sprintf(
		"BEGIN %s := pg_catalog.to_tsvector(%s, pg_catalog.concat_ws(' ', %s)); RETURN new; END", fields[0], deparse.QuoteLiteral(trigger.Arguments[1]), strings.Join(fields[1:], ", "))}
	parsed, err := parseProgram(routine)
	if err != nil {
		return nil, err
	}
	r.routines[trigger.OID] = compileRoutine(scope.Database, routine, parsed)
	return r.routines[trigger.OID], nil
}
