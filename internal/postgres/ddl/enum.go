package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func findLabel(enum *catalog.UserType, name string) int {
	return slices.IndexFunc(enum.Labels, func(label catalog.EnumLabel) bool { return label.Name == name })
}

func checkLabelLength(name string) {
	if len(name) > types.MaxNameBytes {
		checkError(query.NewSQLError(sqlstate.InvalidName, `invalid enum label "%s"`, name).WithDetail("Labels must be %d bytes or less.", types.MaxNameBytes))
	}
}

func resolveLabel(enum *catalog.UserType, name string) int {
	index := findLabel(enum, name)
	if index < 0 {
		fail(sqlstate.InvalidParameterValue, `"%s" is not an existing enum label`, name)
	}
	return index
}

func createEnum(c *change, statement *ast.CreateEnumStmt) string {
	name := newRangeVar(listStrings(statement.TypeName))
	schema := c.resolveCreationSchema(name)
	c.checkTypeName(schema, name.Relname)
	enum := &catalog.UserType{Header: catalog.Header{OID: c.Scope.AllocateOID(), Name: name.Relname, Schema: schema}, ArrayOID: c.Scope.AllocateOID()}
	for index, label := range listStrings(statement.Vals) {
		if checkLabelLength(label); findLabel(enum, label) >= 0 {
			fail(sqlstate.UniqueViolation, `enum label "%s" used more than once`, label)
		}
		enum.Labels = append(enum.Labels, catalog.EnumLabel{OID: c.Scope.AllocateOID(), Name: label, Position: float64(index + 1)})
	}
	c.putObject(enum)
	return "CREATE TYPE"
}

func alterEnum(c *change, statement *ast.AlterEnumStmt) string {
	enum := new(*c.findUserType(ast.ObjectType_OBJECT_TYPE, listStrings(statement.TypeName), false))
	if enum.Domain != nil {
		fail(sqlstate.WrongObjectType, "%s is not an enum", enum.Name)
	}
	enum.Labels = slices.Clone(enum.Labels)
	if statement.OldVal != "" {
		resolveLabel(enum, statement.OldVal)
	}
	switch checkLabelLength(statement.NewVal); {
	case findLabel(enum, statement.NewVal) >= 0:
		c.failOrSkip(statement.SkipIfNewValExists, sqlstate.DuplicateObject, `enum label "%s" already exists`, statement.NewVal)
	case statement.OldVal != "":
		refuseIf(slices.ContainsFunc(listUsers(c, enum), func(user catalog.Object) bool {
			table, _ := user.(*catalog.Relation)
			return table != nil && table.Partitioning != nil && getKeyColumn(table).Type == enum.OID
		}), "renaming a label of the type of a partition key")
		enum.Labels[resolveLabel(enum, statement.OldVal)].Name = statement.NewVal
		c.putObject(enum)
		reprintDefinitions(c, listUsers(c, enum))
	default:
		index := len(enum.Labels)
		if statement.NewValNeighbor != "" {
			if index = resolveLabel(enum, statement.NewValNeighbor); statement.NewValIsAfter {
				index++
			}
		}
		enum.Labels = slices.Insert(enum.Labels, index, catalog.EnumLabel{OID: c.Scope.AllocateOID(), Name: statement.NewVal, Position: choosePosition(enum.Labels, index)})
		c.putObject(enum)
	}
	return "ALTER TYPE"
}

// choosePosition returns the position of a label that is inserted at index.
func choosePosition(labels []catalog.EnumLabel, index int) float64 {
	switch {
	case len(labels) == 0:
		return 1
	case index == 0:
		return labels[0].Position - 1
	case index == len(labels):
		return labels[index-1].Position + 1
	}
	before, after := labels[index-1].Position, labels[index].Position
	middle := before + (after-before)/2
	refuseIf(middle == before || middle == after, "adding this many enum labels at one place")
	return middle
}
