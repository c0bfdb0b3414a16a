package introspect

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// call is one call of a function of this package.
type call struct {
	printer
	session   Session
	arguments []query.Value
}

// implement takes a function that returns a value for convertValue.
func implement(patterns string, evaluate func(c *call) any) {
	builtin.Implement(patterns, func(source *builtin.Call, arguments []query.Value) (query.Value, error) {
		session, hasSession := source.Session.(Session)
		if !hasSession {
			return query.Value{}, query.NewSQLError(sqlstate.FeatureNotSupported, "function %s needs a session of a PostgreSQL database", patterns)
		}
		c := &call{printer: printer{scope: session.GetScope(), values: &source.Context}, session: session, arguments: arguments}
		result := evaluate(c)
		return convertValue(types.Bool, result), c.err
	})
}

func implementConstant(patterns string, result any) {
	implement(patterns, func(*call) any { return result })
}

func (c *call) getOID(index int) catalog.OID { return catalog.OID(c.arguments[index].Integer()) }
func (c *call) getText(index int) string     { return string(c.arguments[index].Bytes()) }

// getFlag returns false for an omitted argument.
func (c *call) getFlag(index int) bool {
	return index < len(c.arguments) && c.arguments[index].Integer() != 0
}

// findRelation takes an OID or a name as the argument at index. It returns nil for an unknown OID.
func (c *call) findRelation(index int) *catalog.Relation {
	oid := c.getOID(index)
	if c.arguments[index].Kind() == query.KindText {
		oid, c.err = Resolver{&c.scope}.ResolveObject(types.Regclass, c.getText(index))
	}
	return c.scope.FindRelationByOID(oid)
}

func init() {
	implement("format_type", formatType)
	implement("pg_get_expr", formatStoredExpression)
	implement("pg_get_indexdef", formatIndexDefinition)
	implement("pg_get_constraintdef", func(c *call) any {
		c.isPretty = c.getFlag(1)
		if constraint := c.scope.FindConstraintByOID(c.getOID(0)); constraint.Constraint != nil {
			return c.formatConstraint(constraint.Table, constraint.Constraint)
		}
		return c.formatDomainConstraint(c.getOID(0))
	})
	implement("pg_get_viewdef(oid) pg_get_viewdef(oid,bool) pg_get_viewdef(text) pg_get_viewdef(text,bool)", func(c *call) any {
		if view := c.findRelation(0); view != nil {
			c.isPretty = c.getFlag(1)
			return c.formatView(view)
		}
		return nil
	})
	implement("pg_get_ruledef", func(c *call) any {
		if view, _ := c.scope.FindOwner(c.getOID(0)).(*catalog.Relation); view != nil && view.GetDefiningQuery() != nil && getRuleOID(view) == c.getOID(0) {
			c.isPretty = c.getFlag(1)
			return "CREATE RULE \"_RETURN\" AS\n    ON SELECT TO " + c.scope.QualifyName(view.Schema, view.Name) + " DO INSTEAD " + c.formatView(view)
		}
		return nil
	})
	implement("pg_get_serial_sequence", findSerialSequence)
	implement("obj_description", findDescription)
	implement("col_description", func(c *call) any {
		if relation, number := c.findRelation(0), int(c.arguments[1].Integer()); relation != nil && number > 0 && number <= len(relation.Columns) {
			return relation.GetColumn(number).Comment
		}
		return nil
	})
	implement("shobj_description", func(c *call) any {
		for _, database := range c.session.GetCatalog().ListDatabases() {
			if database.OID == c.getOID(0) && c.getText(1) == "pg_database" {
				return database.Comment
			}
		}
		if role := c.session.GetCatalog().Roles.FindByOID(c.getOID(0)); role != nil && c.getText(1) == "pg_authid" {
			return role.Comment
		}
		return nil
	})
	implement("pg_index_column_has_property", findIndexProperty)
	implement("pg_sequence_last_value", func(c *call) (value any) {
		if sequence := c.findRelation(0); sequence != nil && sequence.Sequence != nil {
			value, c.err = readLastValue(c.session, sequence)
		}
		return value
	})
	implementNames()
	implementPrivileges()
	implementRowFunctions()
	// No object of these kinds exists.
	implementConstant(`pg_get_statisticsobjdef pg_get_statisticsobjdef_columns
		pg_get_statisticsobjdef_expressions pg_get_function_sqlbody pg_statistics_obj_is_visible`, nil)
	implementConstant("pg_is_in_recovery", false)
	implement("pg_my_temp_schema", func(c *call) any { return c.scope.TemporarySchema })
	implement("pg_is_other_temp_schema", func(c *call) any {
		schema := c.scope.FindSchemaByOID(c.getOID(0))
		return schema != nil && schema.SessionID != 0 && schema.OID != c.scope.TemporarySchema
	})
	implementConstant("pg_tablespace_location", query.NewText(""))
	implementConstant("pg_client_encoding getdatabaseencoding", "UTF8")
	implement("pg_encoding_to_char", func(c *call) any { return query.NewText(selectValue(c.getOID(0) == utf8Encoding, "UTF8", "")) })
	implement("pg_char_to_encoding", func(c *call) any {
		return selectValue(slices.Contains([]string{"utf8", "utf-8", "unicode"}, strings.ToLower(c.getText(0))), utf8Encoding, -1)
	})
	implement("pg_relation_is_publishable", func(c *call) any {
		if relation := c.findRelation(0); relation != nil {
			return relation.Kind == catalog.KindTable && !relation.IsSystem()
		}
		return nil
	})
}

func formatType(c *call) any {
	switch oid := c.getOID(0); {
	case c.arguments[0].Kind() == query.KindNull:
		return nil
	case oid == 0:
		return "-"
	case c.scope.GetType(oid) == nil:
		return "???"
	case c.arguments[1].Kind() == query.KindNull:
		return formatTypeWithoutModifier(c.scope, oid)
	default:
		return c.scope.FormatType(oid, int32(c.arguments[1].Integer()))
	}
}

func formatStoredExpression(c *call) any {
	table := c.findRelation(1)
	if c.isPretty = c.getFlag(2); table == nil && c.getOID(1) != 0 {
		return nil
	}
	if table != nil && table.Bound != nil && c.getText(0) == table.Bound.String() {
		return c.getText(0)
	}
	texts := strings.Split(c.getText(0), expressionSeparator)
	for index, sql := range texts {
		texts[index] = c.formatText(table, &catalog.Expression{SQL: sql})
	}
	return strings.Join(texts, ", ")
}

func formatIndexDefinition(c *call) any {
	index, position := c.findRelation(0), 0
	if index == nil || index.Index == nil {
		return nil
	}
	if c.isPretty = c.getFlag(2); len(c.arguments) > 1 {
		position = int(c.arguments[1].Integer())
	}
	switch keys, included := index.Index.Keys, index.Index.IncludedColumns; {
	case position == 0:
		return c.formatIndex(index)
	case position < 0 || position > len(keys)+len(included):
		return query.NewText("")
	case position <= len(keys):
		return c.formatKey(index.Index, &keys[position-1])
	default:
		return types.QuoteIdentifier(c.scope.FindRelationByOID(index.Index.Table).GetColumn(included[position-1-len(keys)]).Name)
	}
}

func findIndexProperty(c *call) any {
	index, position := c.findRelation(0), int(c.arguments[1].Integer())
	if index == nil || index.Index == nil || position < 1 || position > len(index.Index.Keys) {
		return nil
	}
	key, isOrdered := index.Index.Keys[position-1], index.Index.Method == "btree"
	hasProperty, isKnown := map[string]bool{
		"asc": !key.IsDescending, "desc": key.IsDescending, "nulls_first": key.HasNullsFirst, "nulls_last": !key.HasNullsFirst,
		"orderable": true, "distance_orderable": false, "returnable": true, "search_array": true, "search_nulls": true,
	}[strings.ToLower(c.getText(2))]
	return selectValue[any](isKnown, hasProperty && isOrdered, nil)
}

func findSerialSequence(c *call) any {
	table := c.findRelation(0)
	if table == nil {
		return nil
	}
	column := table.FindColumn(c.getText(1))
	if column == nil {
		c.err = query.NewSQLError(sqlstate.UndefinedColumn, `column "%s" of relation "%s" does not exist`, c.getText(1), table.Name)
		return nil
	}
	for _, dependent := range c.scope.ListDependents(table.OID) {
		if sequence, isRelation := dependent.(*catalog.Relation); isRelation && sequence.Sequence != nil && sequence.Sequence.Owner.Column == column.Number {
			return c.scope.QualifyName(sequence.Schema, sequence.Name)
		}
	}
	return nil
}

func findDescription(c *call) any {
	hasClass := func(class catalog.OID) bool { return len(c.arguments) == 1 || c.getText(1) == systemTables[class].Name }
	if composite, _ := c.scope.FindOwner(c.getOID(0)).(*catalog.Relation); composite != nil && composite.Kind == catalog.KindComposite {
		return selectValue[any](composite.RowType == c.getOID(0) && hasClass(typeClass), composite.Comment, nil)
	}
	if object := c.scope.FindObject(c.getOID(0)); object != nil && hasClass(getClass(object)) {
		return object.GetHeader().Comment
	}
	if constraint := c.scope.FindConstraintByOID(c.getOID(0)); constraint.Constraint != nil && hasClass(constraintClass) {
		return constraint.Comment
	}
	return nil
}

// readSequence returns the columns last_value and is_called.
func readSequence(session Session, sequence *catalog.Relation) ([]query.Value, error) {
	if !session.GetScope().Actor.HasPrivilege(sequence, catalog.PrivilegeSelect|catalog.PrivilegeUsage) {
		return make([]query.Value, 2), nil
	}
	row, err := session.QueryRow("SELECT c1, c3 FROM " + sequence.GetSource())
	if row == nil {
		row = make([]query.Value, 2)
	}
	return row, err
}

// readLastValue returns NULL before the first value.
func readLastValue(session Session, sequence *catalog.Relation) (query.Value, error) {
	row, err := readSequence(session, sequence)
	return selectValue(row[1].Integer() != 0, row[0], query.Value{}), err
}

func implementNames() {
	implement("current_schema", func(c *call) any {
		if len(c.scope.SearchPath) == 0 {
			return nil
		}
		return c.scope.FindSchemaByOID(c.scope.SearchPath[0]).Name
	})
	implement("current_schemas", func(c *call) any {
		var names []query.Value
		for _, oid := range selectValue(c.getFlag(0), c.scope.ListSearchedSchemas(), c.scope.SearchPath) {
			names = append(names, query.NewText(c.scope.FindSchemaByOID(oid).Name))
		}
		return types.NewArray(types.Name, names)
	})
	implement("pg_table_is_visible", func(c *call) any {
		if relation := c.findRelation(0); relation != nil {
			return c.scope.IsRelationVisible(relation)
		}
		return nil
	})
	implement("pg_type_is_visible", func(c *call) any {
		if dataType := c.scope.GetType(c.getOID(0)); dataType != nil {
			return c.scope.IsTypeVisible(dataType)
		}
		return nil
	})
	implementConstant("pg_operator_is_visible pg_opclass_is_visible pg_opfamily_is_visible pg_collation_is_visible", true)
	implement("pg_get_userbyid", func(c *call) any {
		name := getRoleName(c.scope, c.getOID(0))
		return selectValue(name != "", name, fmt.Sprintf("unknown (OID=%d)", c.getOID(0)))
	})
	for _, referenceType := range []*types.Type{types.Regclass, types.Regtype, types.Regnamespace, types.Regproc, types.Regprocedure, types.Regrole, types.Regcollation} {
		implement("to_"+referenceType.Name, func(c *call) any {
			oid, err := Resolver{&c.scope}.ResolveObject(referenceType, c.getText(0))
			if failure, isFailure := errors.AsType[*query.Error](err); isFailure && (failure.Code == sqlstate.SyntaxError || failure.Code == sqlstate.FeatureNotSupported) {
				c.err = err
			}
			return selectValue[any](err == nil, oid, nil)
		})
	}
}

func implementRowFunctions() {
	builtin.ImplementRows("pg_available_extensions", func(*builtin.Call, []query.Value) (builtin.RowSource, error) {
		var rows [][]query.Value
		for _, available := range availableExtensions {
			rows = append(rows, []query.Value{query.NewText(available.Name), query.NewText(available.Version), query.NewText(available.Comment)})
		}
		return iterateRows(rows), nil
	})
	builtin.ImplementRows("pg_options_to_table", func(_ *builtin.Call, arguments []query.Value) (builtin.RowSource, error) {
		var rows [][]query.Value
		options := types.DecodeArray(arguments[0])
		for _, option := range options.IterateElements() {
			name, value, hasValue := strings.Cut(string(option.Bytes()), "=")
			rows = append(rows, []query.Value{query.NewText(name), selectValue(hasValue, query.NewText(value), query.Value{})})
		}
		return iterateRows(rows), nil
	})
	builtin.ImplementRows("pg_get_keywords", func(*builtin.Call, []query.Value) (builtin.RowSource, error) {
		categories := map[byte]string{'U': "unreserved", 'C': "unreserved (cannot be function or type name)", 'T': "reserved (can be function or type name)", 'R': "reserved"}
		var rows [][]query.Value
		for _, keyword := range types.ListKeywords() {
			rows = append(rows, []query.Value{query.NewText(keyword.Word), types.NewChar(keyword.Category), types.NewBool(keyword.IsBareLabel),
				query.NewText(categories[keyword.Category]), query.NewText(selectValue(keyword.IsBareLabel, "can be bare label", "requires AS"))})
		}
		return iterateRows(rows), nil
	})
	implement("pg_get_sequence_data", func(c *call) any {
		row := make([]query.Value, 2)
		if sequence := c.findRelation(0); sequence != nil && sequence.Sequence != nil {
			row, c.err = readSequence(c.session, sequence)
		}
		return query.NewTextBytes(types.AppendRecordField(types.AppendRecordField(nil, types.Int8, []byte("last_value"), row[0]), types.Bool, []byte("is_called"), row[1]))
	})
}
