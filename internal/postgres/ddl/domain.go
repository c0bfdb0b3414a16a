package ddl

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// A domain uses no other object of its database, so neither a rename nor a drop can affect its definition.

func createDomain(c *change, statement *ast.CreateDomainStmt) string {
	name := newRangeVar(listStrings(statement.Domainname))
	schema := c.resolveCreationSchema(name)
	c.checkTypeName(schema, name.Relname)
	base := checkResult(analyze.ResolveType(c.getContext(), statement.TypeName))
	if cmp.Or(base.Type.Element, base.Type).Kind == types.KindPseudo {
		fail(sqlstate.DatatypeMismatch, `"%s" is not a valid base type for a domain`, base.Type)
	}
	refuseIf(!base.Type.IsSupported() || base.Type.NeedsCatalog(), "a domain over type "+base.Type.SQLName)
	refuseIf(resolveCollation(c, base.Type, statement.CollClause.GetCollname()) != 0, "COLLATE in a domain")
	domain := &catalog.UserType{
		Header: catalog.Header{OID: c.Scope.AllocateOID(), Name: name.Relname, Schema: schema}, ArrayOID: c.Scope.AllocateOID(),
		Domain: &catalog.Domain{Base: base.Type.OID, Modifier: base.Modifier},
	}
	c.putObject(domain)
	for _, node := range statement.Constraints {
		editDomain(c, domain.OID, func(domain *catalog.UserType) {
			if constraint := node.GetConstraint(); constraint.Contype == ast.ConstrType_CONSTR_DEFAULT {
				setDomainDefault(c, domain, constraint.RawExpr)
			} else if constraint.Contype != ast.ConstrType_CONSTR_NULL {
				addDomainConstraint(c, domain, constraint)
			}
		})
	}
	return "CREATE DOMAIN"
}

// editDomain replaces a domain by a copy that edit has changed.
func editDomain(c *change, oid catalog.OID, edit func(*catalog.UserType)) {
	domain := new(*c.Scope.FindTypeByOID(oid))
	domain.Domain = new(*domain.Domain)
	domain.Domain.Constraints = slices.Clone(domain.Domain.Constraints)
	edit(domain)
	c.putObject(domain)
}

// storeDomainExpression permits references only to the extension of the base type, on which the domain depends anyway.
func storeDomainExpression(c *change, base catalog.OID, expression ir.Expr) *catalog.Expression {
	stored := c.storeExpression(expression)
	extension := c.Scope.FindOwner(base)
	refuseIf(slices.ContainsFunc(stored.References, func(reference catalog.Reference) bool {
		return extension == nil || !slices.Contains(listObjectOIDs(extension), reference.OID)
	}), "a function, type or sequence of the database in the definition of a domain")
	return stored
}

// setDomainDefault takes nil for no default.
func setDomainDefault(c *change, domain *catalog.UserType, node *ast.Node) {
	if domain.Domain.Default = nil; node == nil {
		return
	}
	value := c.coerceToColumn(c.analyzeExpression(nil, node, clauseDefault), domain.NewValueTable().GetColumn(1))
	if constant, isConstant := value.(*ir.Const); !isConstant || !constant.IsNull() {
		domain.Domain.Default = storeDomainExpression(c, domain.Domain.Base, value)
	}
}

func findDomainConstraint(domain *catalog.UserType, name string) int {
	return slices.IndexFunc(domain.Domain.Constraints, func(constraint catalog.Constraint) bool { return constraint.Name == name })
}

func addDomainConstraint(c *change, domain *catalog.UserType, node *ast.Constraint) {
	constraint, label := catalog.Constraint{Name: node.Conname, Kind: catalog.ConstraintNotNull}, "not_null"
	switch {
	case node.Contype == ast.ConstrType_CONSTR_CHECK:
		check := c.coerceToBoolean(c.analyzeExpression(domain.NewValueTable(), node.RawExpr, clauseCheck), "CHECK")
		constraint.Kind, constraint.Check, constraint.IsNotValid, label = catalog.ConstraintCheck, storeDomainExpression(c, domain.Domain.Base, check), node.SkipValidation, "check"
	case node.Contype != ast.ConstrType_CONSTR_NOTNULL:
		fail(sqlstate.SyntaxError, "a domain can have only the constraints CHECK and NOT NULL")
	case domain.Domain.IsNotNull():
		return
	}
	if constraint.OID = c.Scope.AllocateOID(); constraint.Name == "" {
		constraint.Name = chooseName(domain.Name, nil, label, func(name string) bool { return findDomainConstraint(domain, name) >= 0 })
	} else if findDomainConstraint(domain, constraint.Name) >= 0 {
		fail(sqlstate.DuplicateObject, `constraint "%s" for domain "%s" already exists`, constraint.Name, domain.Name)
	}
	domain.Domain.Constraints = append(domain.Domain.Constraints, constraint)
	validateDomainConstraint(c, domain, &constraint)
}

// validateDomainConstraint locks and scans the tables that have a column of domain.
func validateDomainConstraint(c *change, domain *catalog.UserType, constraint *catalog.Constraint) {
	for _, dependent := range c.Scope.ListDependents(domain.OID) {
		table, isRelation := dependent.(*catalog.Relation)
		if !isRelation || table.Kind != catalog.KindTable || table.Bound != nil {
			continue
		}
		for _, column := range table.ListColumns() {
			if column.Type != domain.OID {
				continue
			}
			if checkError(c.Storage.ExcludeWrites(table.GetSource())); constraint.IsNotValid {
				continue
			}
			condition, code, problem := "c1 IS NULL", sqlstate.NotNullViolation, "null values"
			if constraint.Check != nil {
				condition, code = formatDomainViolation(c.Scope.Database, c.Values, domain, constraint), sqlstate.CheckViolation
				problem = "values that violate the new constraint"
			}
			values := "SELECT " + catalog.GetColumnStorageName(column.Number) + " AS c1 FROM " + table.GetSource()
			if checkResult(c.Storage.QueryRow("SELECT 1 FROM ("+values+") WHERE "+condition+" LIMIT 1")) != nil {
				violation := query.NewSQLError(code, `column "%s" of table "%s" contains %s`, column.Name, table.Name, problem)
				violation.SchemaName, violation.TableName, violation.ColumnName = c.Scope.FindSchemaByOID(table.Schema).Name, table.Name, column.Name
				checkError(violation)
			}
		}
	}
}

func alterDomain(c *change, statement *ast.AlterDomainStmt) string {
	editDomain(c, c.findUserType(ast.ObjectType_OBJECT_DOMAIN, listStrings(statement.TypeName), false).OID, func(domain *catalog.UserType) {
		definition, index := domain.Domain, findDomainConstraint(domain, statement.Name)
		switch subtype := statement.Subtype; {
		case subtype == "T":
			setDomainDefault(c, domain, statement.Def)
		case subtype == "C":
			addDomainConstraint(c, domain, statement.Def.GetConstraint())
		case subtype == "O":
			addDomainConstraint(c, domain, &ast.Constraint{Contype: ast.ConstrType_CONSTR_NOTNULL})
		case subtype == "N":
			definition.Constraints = slices.DeleteFunc(definition.Constraints, func(constraint catalog.Constraint) bool { return constraint.Check == nil })
		case index < 0:
			c.failOrSkip(statement.MissingOk, sqlstate.UndefinedObject, `constraint "%s" of domain "%s" does not exist`, statement.Name, domain.Name)
		case subtype == "X":
			definition.Constraints = slices.Delete(definition.Constraints, index, index+1)
		default: // VALIDATE CONSTRAINT.
			definition.Constraints[index].IsNotValid = false
			validateDomainConstraint(c, domain, &definition.Constraints[index])
		}
	})
	return "ALTER DOMAIN"
}

// formatDomainViolation returns the condition under which the column c1 violates check.
func formatDomainViolation(database *catalog.Database, values *types.Context, domain *catalog.UserType, check *catalog.Constraint) string {
	return "(" + definitionWriter{database, values}.formatCheck(domain.NewValueTable(), check) + ") = 0"
}

// FormatDomainQuery returns a query for the name of the first check of domain that its parameter violates, or NULL.
// The result is empty for a domain without checks.
func FormatDomainQuery(database *catalog.Database, values *types.Context, domain *catalog.UserType) (sql string, err error) {
	defer recoverFailure(&err)
	byName := func(left, right catalog.Constraint) int { return cmp.Compare(left.Name, right.Name) }
	for _, constraint := range slices.SortedFunc(slices.Values(domain.Domain.Constraints), byName) {
		if constraint.Check != nil {
			sql += " WHEN " + formatDomainViolation(database, values, domain, &constraint) + " THEN " + formatLiteral(query.NewText(constraint.Name))
		}
	}
	if sql == "" {
		return "", nil
	}
	return "SELECT CASE" + sql + " END FROM (SELECT ?1" + formatCollation(database.GetType(domain.OID)) + " AS c1)", nil
}

// refuseDomainCast applies to the expressions that SQLite may evaluate outside of a statement.
func refuseDomainCast(expression ir.Expr) ir.Expr {
	refuseIf(ir.Contains(expression, ir.IsDomainCast), "a conversion to a domain in a check, an index or a generated column")
	return expression
}
