package introspect

import (
	"slices"
	"strings"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Session is builtin.Environment.Session during a statement.
type Session interface {
	ReplicationSource
	GetScope() catalog.Scope
	GetCatalog() *catalog.Catalog
	GetSettings() *query.Settings
	GetProcessID() int64
	// GetUnfinishedTable returns the table whose CREATE TABLE AS runs the query, or 0.
	GetUnfinishedTable() catalog.OID
	AddWarning(message string)
	// QueryRow returns the first row of a query in SQLite's dialect, or nil.
	QueryRow(sql string, parameters ...query.Value) ([]query.Value, error)
}

// Resolver implements types.Catalog for the current value of Scope.
type Resolver struct{ Scope *catalog.Scope }

// FindType implements types.Catalog.
func (r Resolver) FindType(oid types.OID) *types.Type { return r.Scope.GetType(oid) }

// resolveTypeName takes a name with an optional modifier, as in a cast.
func resolveTypeName(scope catalog.Scope, name string) (ir.Typed, error) {
	node, err := analyze.ParseExpression("NULL::" + name)
	cast := node.GetTypeCast()
	if err != nil || !cast.GetArg().GetAConst().GetIsnull() {
		return ir.Typed{}, query.NewSQLError(sqlstate.SyntaxError, `invalid type name "%s"`, name)
	}
	return analyze.ResolveType(analyze.Context{Scope: scope, Types: &types.Context{}}, cast.TypeName)
}

// ResolveObject implements types.Catalog.
func (r Resolver) ResolveObject(referenceType *types.Type, name string) (types.OID, error) {
	switch referenceType {
	case types.Regclass:
		relation, err := analyze.ResolveRelationName(*r.Scope, name)
		if err != nil {
			return 0, err
		}
		return relation.OID, nil
	case types.Regtype:
		typed, err := resolveTypeName(*r.Scope, name)
		if err != nil {
			return 0, err
		}
		return typed.Type.OID, nil
	case types.Regprocedure:
		return r.resolveSignature(name)
	case types.Regproc:
		return r.resolveSimpleName(referenceType, name)
	}
	parts, isValid := types.SplitIdentifiers(name, '.')
	if len(parts) == 2 && parts[0] == "pg_catalog" {
		parts = parts[1:]
	}
	if !isValid || len(parts) == 0 {
		return 0, query.NewSQLError(sqlstate.InvalidName, "invalid name syntax")
	}
	return r.resolveSimpleName(referenceType, strings.Join(parts, "."))
}

func (r Resolver) resolveSimpleName(referenceType *types.Type, name string) (types.OID, error) {
	switch referenceType {
	case types.Regnamespace:
		if schema := r.Scope.FindSchema(name); schema != nil {
			return schema.OID, nil
		}
		return 0, query.NewSQLError(sqlstate.InvalidSchemaName, `schema "%s" does not exist`, name)
	case types.Regrole:
		if oid, exists := findRoleOID(*r.Scope, name); exists {
			return oid, nil
		}
		return 0, query.NewSQLError(sqlstate.UndefinedObject, `role "%s" does not exist`, name)
	case types.Regcollation:
		for oid, known := range r.Scope.ListCollations() {
			if known == name {
				return oid, nil
			}
		}
		return 0, query.NewSQLError(sqlstate.UndefinedObject, `collation "%s" for encoding "UTF8" does not exist`, name)
	case types.Regproc:
		switch functions := listNamedFunctions(*r.Scope, name); len(functions) {
		case 0:
			return 0, query.NewSQLError(sqlstate.UndefinedFunction, `function "%s" does not exist`, name)
		case 1:
			return functions[0].OID, nil
		}
		return 0, query.NewSQLError("42725", `more than one function named "%s"`, name)
	}
	return 0, query.NewSQLError(sqlstate.FeatureNotSupported, "input of type %s is not supported", referenceType)
}

func (r Resolver) resolveSignature(signature string) (types.OID, error) {
	name, list, _ := strings.Cut(strings.TrimSuffix(strings.TrimSpace(signature), ")"), "(")
	var argumentTypes []*types.Type
	for typeName := range strings.FieldsFuncSeq(list, func(character rune) bool { return character == ',' }) {
		typed, err := resolveTypeName(*r.Scope, typeName)
		if err != nil {
			return 0, err
		}
		argumentTypes = append(argumentTypes, typed.Type)
	}
	for _, function := range listNamedFunctions(*r.Scope, name) {
		if slices.Equal(function.ArgumentTypes, argumentTypes) {
			return function.OID, nil
		}
	}
	return 0, query.NewSQLError(sqlstate.UndefinedFunction, `function "%s" does not exist`, signature)
}

// FormatObject implements types.Catalog.
func (r Resolver) FormatObject(referenceType *types.Type, oid types.OID) string {
	scope := *r.Scope
	switch function := builtin.FindFunction(oid); {
	case referenceType == types.Regclass && scope.FindRelationByOID(oid) != nil:
		return scope.FormatRelation(scope.FindRelationByOID(oid))
	case referenceType == types.Regtype && scope.GetType(oid) != nil:
		return formatTypeWithoutModifier(scope, oid)
	case referenceType == types.Regnamespace && scope.FindSchemaByOID(oid) != nil:
		return types.QuoteIdentifier(scope.FindSchemaByOID(oid).Name)
	case referenceType == types.Regrole:
		return selectValue(getRoleName(scope, oid) != "", types.QuoteIdentifier(getRoleName(scope, oid)), "")
	case referenceType == types.Regcollation && r.Scope.ListCollations()[oid] != "":
		return types.QuoteIdentifier(r.Scope.ListCollations()[oid])
	case (referenceType == types.Regproc || referenceType == types.Regprocedure) && scope.FindRoutineByOID(oid) != nil:
		return formatRoutineReference(scope, scope.FindRoutineByOID(oid), referenceType == types.Regprocedure)
	case referenceType == types.Regproc && function != nil && len(builtin.FindFunctions(function.Name)) > 1:
		return "pg_catalog." + types.QuoteIdentifier(function.Name)
	case referenceType == types.Regproc && function != nil:
		return types.QuoteIdentifier(function.Name)
	case referenceType == types.Regprocedure && function != nil:
		return strings.ReplaceAll(function.String(), ", ", ",")
	}
	return ""
}

// formatTypeWithoutModifier differs from a modifier of -1, which must not be read back as a length of 1.
func formatTypeWithoutModifier(scope catalog.Scope, oid types.OID) string {
	if builtIn := types.FindByOID(oid); builtIn != nil && builtIn.Extension == "" {
		return builtIn.SQLName
	}
	return scope.FormatType(oid, types.NoModifier)
}
