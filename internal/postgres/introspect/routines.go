package introspect

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/deparse"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const (
	routineClass catalog.OID = 1255
	triggerClass catalog.OID = 2620
)

var languageOIDs = map[string]catalog.OID{catalog.LanguageSQL: 14, catalog.LanguageProcedural: 13_999}

func init() {
	generators["pg_proc"] = generator{addRows: addRoutines, addBuiltIns: addFunctions, dependency: onCatalog}
	define("pg_language", onNothing, func(b *builder) {
		b.addRow("oid", languageOIDs[catalog.LanguageProcedural], "lanname", catalog.LanguageProcedural, "lanowner", catalog.OwnerOID, "lanispl", true, "lanpltrusted", true)
	})
	define("pg_aggregate", onCatalog, addAggregates)
	define("pg_trigger", onCatalog, addTriggers)
	define("triggers", onSearchPath, addStandardTriggers)
	define("routines", onCatalog, addStandardRoutines)
	implementSignature("pg_get_function_result", (*printer).formatResult)
	implementSignature("pg_get_function_arguments", func(p *printer, routine *catalog.Routine) string { return p.formatParameters(routine, true) })
	implementSignature("pg_get_function_identity_arguments", func(p *printer, routine *catalog.Routine) string { return p.formatParameters(routine, false) })
	implementSignature("pg_get_functiondef", (*printer).formatRoutine)
	implement("pg_function_is_visible", func(c *call) any {
		routine := c.scope.FindRoutineByOID(c.getOID(0))
		return routine == nil || isRoutineVisible(c.scope, routine)
	})
	implement("pg_get_triggerdef", func(c *call) any {
		if trigger, isTrigger := c.scope.FindObject(c.getOID(0)).(*catalog.Trigger); isTrigger {
			c.isPretty = c.getFlag(1)
			return c.formatTrigger(trigger)
		}
		return nil
	})
}

func implementSignature(name string, format func(*printer, *catalog.Routine) string) {
	implement(name, func(c *call) any {
		if routine := c.scope.FindRoutineByOID(c.getOID(0)); routine != nil {
			if routine.IsProcedure && name == "pg_get_function_result" {
				return nil
			}
			return query.NewText(format(&c.printer, routine))
		}
		if builtin.FindFunction(c.getOID(0)) != nil {
			c.err = query.NewSQLError(sqlstate.FeatureNotSupported, "printing the signature of a built-in function is not supported")
		}
		return nil
	})
}

func locateRoutinesByName(database *catalog.Database, value query.Value) (objects []catalog.Object) {
	for _, schema := range database.ListSchemas() {
		for _, routine := range (catalog.Scope{Database: database}).ResolveRoutines(schema.Name, string(value.Bytes())) {
			objects = append(objects, routine)
		}
	}
	return objects
}

func addRoutines(b *builder) {
	for _, routine := range listObjects[*catalog.Routine](b) {
		var inputTypes, allTypes []catalog.OID
		var modes, names, defaults []string
		for _, parameter := range routine.Parameters {
			if parameter.IsInput() {
				inputTypes = append(inputTypes, parameter.Type)
			}
			if parameter.Default != nil {
				defaults = append(defaults, parameter.Default.SQL)
			}
			allTypes, modes, names = append(allTypes, parameter.Type), append(modes, string(parameter.Mode)), append(names, parameter.Name)
		}
		b.addRow("oid", routine.OID, "proname", routine.Name, "pronamespace", routine.Schema, "proowner", routine.GetOwner(), "proacl", b.formatACL(routine, routine.ACL), "prolang", languageOIDs[routine.Language],
			"procost", 100.0, "prorows", selectValue(routine.ReturnsSet, 1000.0, 0), "prokind", selectValue(routine.IsProcedure, "p", "f"), "prosecdef", routine.IsSecurityDefiner,
			"proisstrict", routine.IsStrict, "proretset", routine.ReturnsSet, "provolatile", routine.Volatility, "proparallel", routine.Parallelism,
			"pronargs", len(inputTypes), "pronargdefaults", len(defaults), "prorettype", routine.Result, "proargtypes", inputTypes,
			"proargdefaults", strings.Join(defaults, expressionSeparator), "prosrc", routine.Body)
		if variadic := analyze.DescribeRoutine(b.scope.Database, routine).Variadic; variadic != nil || len(routine.ListOutputs()) > 0 {
			b.setColumns("provariadic", getTypeOID(variadic))
			b.setColumns("proallargtypes", allTypes, "proargmodes", modes)
		}
		if strings.Join(names, "") != "" {
			b.setColumns("proargnames", names)
		}
		if settings := routine.ListSettings(); settings != nil {
			b.setColumns("proconfig", settings)
		}
		if routine.Aggregate != nil {
			const internalLanguageOID catalog.OID = 12
			b.setColumns("prokind", "a", "prolang", internalLanguageOID, "prosrc", "aggregate_dummy", "procost", 1.0)
		}
	}
}

func addAggregates(b *builder) {
	for _, routine := range listObjects[*catalog.Routine](b) {
		if aggregate := routine.Aggregate; aggregate != nil {
			b.addRow("aggfnoid", routine.OID, "aggkind", "n", "aggtransfn", aggregate.Transition, "aggfinalfn", aggregate.Final,
				"aggfinalmodify", "r", "aggmfinalmodify", "r", "aggtranstype", aggregate.StateType)
			if aggregate.InitialState != nil {
				b.setColumns("agginitval", query.NewText(*aggregate.InitialState))
			}
		}
	}
}

func joinFormatted(texts []string, format func(string) string) string {
	formatted := make([]string, len(texts))
	for index, text := range texts {
		formatted[index] = format(text)
	}
	return strings.Join(formatted, ", ")
}

func addTriggers(b *builder) {
	const rowBit, beforeBit = 1, 2
	for _, trigger := range listObjects[*catalog.Trigger](b) {
		var arguments []byte
		for _, argument := range trigger.Arguments {
			arguments = append(append(arguments, argument...), 0)
		}
		b.addRow("oid", trigger.OID, "tgrelid", trigger.Table, "tgname", trigger.Name, "tgfoid", trigger.Routine,
			"tgtype", int(trigger.Events)|selectValue(trigger.IsRowLevel, rowBit, 0)|selectValue(trigger.IsBefore, beforeBit, 0),
			"tgenabled", selectValue(trigger.IsDisabled, "D", "O"), "tgnargs", len(trigger.Arguments), "tgattr", trigger.Columns, "tgargs", query.NewBlob(arguments))
		if trigger.IsConstraint {
			b.setColumns("tgconstraint", trigger.OID, "tgdeferrable", trigger.IsDeferrable, "tginitdeferred", trigger.IsInitiallyDeferred)
		}
		b.setColumns("tgoldtable", trigger.FormerTable, "tgnewtable", trigger.CurrentTable)
		if trigger.Condition != nil {
			b.setColumns("tgqual", trigger.Condition.SQL)
		}
	}
}

func addRoutineDependencies(b *builder) {
	for _, routine := range listObjects[*catalog.Routine](b) {
		b.addReferences(address{routineClass, routine.OID, 0}, routine.ListReferences(), 0, "")
	}
	for _, trigger := range listObjects[*catalog.Trigger](b) {
		b.addReferences(address{triggerClass, trigger.OID, 0}, trigger.ListReferences(), trigger.Table, "a")
	}
}

func addStandardRoutines(b *builder) {
	for _, routine := range listObjects[*catalog.Routine](b) {
		schema, result := b.getSchemaName(routine), b.scope.GetType(routine.Result)
		dataType := selectValue(result.Element != nil, "ARRAY", selectValue(catalog.IsDroppable(result.OID), "USER-DEFINED", result.SQLName))
		b.addRow("specific_catalog", b.scope.Name, "specific_schema", schema, "specific_name", fmt.Sprintf("%s_%d", routine.Name, routine.OID),
			"routine_catalog", b.scope.Name, "routine_schema", schema, "routine_name", routine.Name, "routine_type", selectValue(routine.IsProcedure, "PROCEDURE", "FUNCTION"),
			"routine_body", selectValue(routine.Language == catalog.LanguageSQL, "SQL", "EXTERNAL"),
			"routine_definition", routine.Body, "external_language", strings.ToUpper(routine.Language), "is_deterministic", routine.Volatility == "i",
			"security_type", selectValue(routine.IsSecurityDefiner, "DEFINER", "INVOKER"))
		if !routine.IsProcedure {
			b.setColumns("data_type", dataType, "type_udt_name", result.Name, "is_null_call", routine.IsStrict)
		}
	}
}

var triggerEvents = []struct {
	event catalog.TriggerEvent
	name  string
}{{catalog.EventInsert, "INSERT"}, {catalog.EventDelete, "DELETE"}, {catalog.EventUpdate, "UPDATE"}, {catalog.EventTruncate, "TRUNCATE"}}

func addStandardTriggers(b *builder) {
	for _, trigger := range listObjects[*catalog.Trigger](b) {
		table := b.scope.FindRelationByOID(trigger.Table)
		for _, kind := range triggerEvents[:3] { // The standard has no TRUNCATE.
			peers := slices.DeleteFunc(b.scope.ListTriggers(table.OID), func(other *catalog.Trigger) bool {
				return other.Events&kind.event == 0 || other.IsBefore != trigger.IsBefore || other.IsRowLevel != trigger.IsRowLevel
			})
			if index := slices.Index(peers, trigger); index >= 0 {
				b.addRow("trigger_catalog", b.scope.Name, "trigger_schema", b.getSchemaName(table), "trigger_name", trigger.Name, "event_manipulation", kind.name,
					"event_object_catalog", b.scope.Name, "event_object_schema", b.getSchemaName(table), "event_object_table", table.Name, "action_order", index+1,
					"action_condition", b.formatTriggerCondition(trigger), "action_statement", b.formatTriggerAction(trigger),
					"action_orientation", selectValue(trigger.IsRowLevel, "ROW", "STATEMENT"), "action_timing", selectValue(trigger.IsBefore, "BEFORE", "AFTER"),
					"action_reference_old_table", trigger.FormerTable, "action_reference_new_table", trigger.CurrentTable)
			}
		}
	}
}

func (p *printer) formatParameter(parameter catalog.RoutineParameter) string {
	text := map[catalog.ParameterMode]string{catalog.ModeOut: "OUT ", catalog.ModeInOut: "INOUT ", catalog.ModeVariadic: "VARIADIC "}[parameter.Mode]
	if parameter.Name != "" {
		text += types.QuoteIdentifier(parameter.Name) + " "
	}
	return text + formatTypeWithoutModifier(p.scope, parameter.Type)
}

func (p *printer) formatParameters(routine *catalog.Routine, hasDefaults bool) string {
	var texts []string
	for _, parameter := range routine.Parameters {
		text := selectValue(routine.IsProcedure && parameter.Mode == catalog.ModeIn, "IN ", "") + p.formatParameter(parameter)
		if hasDefaults && parameter.Default != nil {
			text += " DEFAULT " + p.formatText(nil, parameter.Default)
		}
		if parameter.Mode != catalog.ModeTable {
			texts = append(texts, text)
		}
	}
	return strings.Join(texts, ", ")
}

func (p *printer) formatResult(routine *catalog.Routine) string {
	var columns []string
	for _, parameter := range routine.Parameters {
		if parameter.Mode == catalog.ModeTable {
			columns = append(columns, p.formatParameter(parameter))
		}
	}
	if columns != nil {
		return "TABLE(" + strings.Join(columns, ", ") + ")"
	}
	return selectValue(routine.ReturnsSet, "SETOF ", "") + formatTypeWithoutModifier(p.scope, routine.Result)
}

func (p *printer) formatRoutine(routine *catalog.Routine) string {
	kind := selectValue(routine.IsProcedure, "PROCEDURE", "FUNCTION")
	text := fmt.Sprintf("CREATE OR REPLACE %s %s(%s)\n%s LANGUAGE %s\n", kind, p.scope.QualifyName(routine.Schema, routine.Name),
		p.formatParameters(routine, true), selectValue(routine.IsProcedure, "", " RETURNS "+p.formatResult(routine)+"\n"), routine.Language)
	if options := map[string]string{"i": " IMMUTABLE", "s": " STABLE"}[routine.Volatility] +
		map[string]string{"s": " PARALLEL SAFE", "r": " PARALLEL RESTRICTED"}[routine.Parallelism] +
		selectValue(routine.IsStrict, " STRICT", "") + selectValue(routine.IsSecurityDefiner, " SECURITY DEFINER", ""); options != "" {
		text += options + "\n"
	}
	if routine.SearchPath != nil {
		text += " SET search_path TO " + joinFormatted(routine.SearchPath, deparse.QuoteLiteral) + "\n"
	}
	for _, setting := range routine.Settings {
		name, value, _ := strings.Cut(setting, "=")
		text += " SET " + types.QuoteIdentifier(name) + " TO " + deparse.QuoteLiteral(value) + "\n"
	}
	delimiter := "$" + strings.ToLower(kind)
	for strings.Contains(routine.Body, delimiter) {
		delimiter += "x"
	}
	return text + "AS " + delimiter + "$" + routine.Body + delimiter + "$\n"
}

// isRoutineVisible reports whether the search path finds routine for its name and arguments.
func isRoutineVisible(scope catalog.Scope, routine *catalog.Routine) bool {
	overloads := scope.ResolveRoutines("", routine.Name)
	index := slices.IndexFunc(overloads, func(other *catalog.Routine) bool {
		return formatInputTypes(scope, other) == formatInputTypes(scope, routine)
	})
	return index >= 0 && overloads[index] == routine
}

func formatInputTypes(scope catalog.Scope, routine *catalog.Routine) string {
	var names []string
	for _, input := range routine.ListInputs() {
		names = append(names, formatTypeWithoutModifier(scope, input.Type))
	}
	return "(" + strings.Join(names, ",") + ")"
}

// formatRoutineReference returns the text of a regproc or a regprocedure.
func formatRoutineReference(scope catalog.Scope, routine *catalog.Routine, hasArguments bool) string {
	name := scope.QualifyName(routine.Schema, routine.Name)
	if isRoutineVisible(scope, routine) && (hasArguments || len(scope.ResolveRoutines("", routine.Name))+len(builtin.FindFunctions(routine.Name)) == 1) {
		name = types.QuoteIdentifier(routine.Name)
	}
	return name + selectValue(hasArguments, formatInputTypes(scope, routine), "")
}

// listNamedFunctions returns the built-in and the user's functions that a name, possibly qualified, denotes.
func listNamedFunctions(scope catalog.Scope, qualifiedName string) (functions []*builtin.Function) {
	parts, _ := types.SplitIdentifiers(qualifiedName, '.')
	parts = append([]string{"", ""}, parts...)[len(parts):]
	if parts[0] == "" || parts[0] == "pg_catalog" {
		functions = slices.Clip(builtin.FindFunctions(parts[1]))
	}
	for _, routine := range scope.ResolveRoutines(parts[0], parts[1]) {
		functions = append(functions, analyze.DescribeRoutine(scope.Database, routine))
	}
	return functions
}

func (p *printer) formatTriggerCondition(trigger *catalog.Trigger) string {
	if trigger.Condition == nil {
		return ""
	}
	node, err := analyze.ParseExpression(trigger.Condition.SQL)
	if p.err = cmp.Or(p.err, err); err != nil {
		return ""
	}
	context := analyze.Context{Scope: p.scope.GetExpressionScope(trigger.Condition), Types: p.values}
	condition, err := analyze.AnalyzeTriggerCondition(context, p.scope.FindRelationByOID(trigger.Table), trigger, node)
	var printed deparse.Result
	if err == nil {
		printed, err = p.getOptions().FormatTriggerCondition(condition)
	}
	p.err = cmp.Or(p.err, err)
	return printed.SQL
}

func (p *printer) formatTriggerAction(trigger *catalog.Trigger) string {
	name := "tsvector_update_trigger("
	if routine := p.scope.FindRoutineByOID(trigger.Routine); routine != nil {
		name = strings.TrimSuffix(formatRoutineReference(p.scope, routine, true), ")")
	}
	return "EXECUTE FUNCTION " + name + joinFormatted(trigger.Arguments, deparse.QuoteLiteral) + ")"
}

func (p *printer) formatTrigger(trigger *catalog.Trigger) string {
	table := p.scope.FindRelationByOID(trigger.Table)
	var events []string
	for _, kind := range triggerEvents {
		if trigger.Events&kind.event != 0 {
			events = append(events, kind.name)
		}
		if kind.event == catalog.EventUpdate && trigger.Columns != nil {
			names := formatColumnNames(table, trigger.Columns)
			events[len(events)-1] += " OF " + names[1:len(names)-1]
		}
	}
	text := selectValue(trigger.IsConstraint, "CREATE CONSTRAINT TRIGGER ", "CREATE TRIGGER ") + types.QuoteIdentifier(trigger.Name) + selectValue(trigger.IsBefore, " BEFORE ", " AFTER ") + strings.Join(events, " OR ")
	text += " ON " + selectValue(p.isPretty, p.scope.FormatRelation(table), p.scope.QualifyName(table.Schema, table.Name)) +
		selectValue(trigger.IsConstraint, formatDeferrability(trigger), "") +
		selectValue(trigger.FormerTable+trigger.CurrentTable != "", " REFERENCING", "") +
		selectValue(trigger.FormerTable != "", " OLD TABLE AS "+types.QuoteIdentifier(trigger.FormerTable), "") +
		selectValue(trigger.CurrentTable != "", " NEW TABLE AS "+types.QuoteIdentifier(trigger.CurrentTable), "") + " FOR EACH " + selectValue(trigger.IsRowLevel, "ROW ", "STATEMENT ")
	if trigger.Condition != nil {
		text += "WHEN (" + p.formatTriggerCondition(trigger) + ") "
	}
	return text + p.formatTriggerAction(trigger)
}

func formatDeferrability(trigger *catalog.Trigger) string {
	return selectValue(trigger.IsDeferrable, "", " NOT") + " DEFERRABLE INITIALLY " + selectValue(trigger.IsInitiallyDeferred, "DEFERRED", "IMMEDIATE")
}
