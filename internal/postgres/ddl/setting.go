package ddl

import (
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/settings"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// GetSettingValue returns the normalized value of SET ... TO or FROM CURRENT.
func GetSettingValue(current *query.Settings, statement *ast.VariableSetStmt) (_ string, err error) {
	defer recoverFailure(&err)
	name := strings.ToLower(statement.Name)
	if statement.Kind == ast.VariableSetKind_VAR_SET_CURRENT {
		value, _ := settings.GetValue(current, name)
		return settings.Normalize(name, value)
	}
	refuseIf(statement.Kind != ast.VariableSetKind_VAR_SET_VALUE, "this form of SET")
	elements := make([]string, len(statement.Args))
	for index, argument := range statement.Args {
		switch constant := argument.GetAConst(); {
		case constant == nil:
			refuse("this value of a setting")
		case constant.GetIval() != nil:
			elements[index] = strconv.Itoa(int(constant.GetIval().Ival))
		case name == settings.SearchPath:
			elements[index] = types.QuoteIdentifier(constant.GetSval().GetSval())
		default:
			elements[index] = constant.GetSval().GetSval() + constant.GetFval().GetFval()
		}
	}
	return settings.Normalize(name, strings.Join(elements, ", "))
}

// applySetting returns a copy of list, whose elements are name=value, after SET or RESET.
func applySetting(c *change, list []string, statement *ast.VariableSetStmt) []string {
	prefix := settings.GetDisplayName(strings.ToLower(statement.Name)) + "="
	index := slices.IndexFunc(list, func(element string) bool { return strings.HasPrefix(element, prefix) })
	switch list = slices.Clone(list); {
	case statement.Kind == ast.VariableSetKind_VAR_RESET_ALL:
		return nil
	case statement.Kind == ast.VariableSetKind_VAR_RESET || statement.Kind == ast.VariableSetKind_VAR_SET_DEFAULT:
		return append([]string(nil), slices.DeleteFunc(list, func(element string) bool { return strings.HasPrefix(element, prefix) })...)
	case index >= 0:
		list[index] = prefix + checkResult(GetSettingValue(c.Settings, statement))
		return list
	}
	return append(list, prefix+checkResult(GetSettingValue(c.Settings, statement)))
}

func applyRoutineSetting(c *change, routine *catalog.Routine, statement *ast.VariableSetStmt) {
	name := strings.ToLower(statement.Name)
	refuseIf(name == "lock_timeout" || name == settings.Role || name == settings.SessionAuthorization || strings.HasPrefix(name, "transaction") || strings.HasPrefix(name, "quorate."),
		"the setting "+name+" of a function")
	list := applySetting(c, routine.ListSettings(), statement)
	routine.SearchPath, routine.Settings = nil, nil
	for _, element := range list {
		if path, isPath := strings.CutPrefix(element, settings.SearchPath+"="); isPath {
			names, _ := types.SplitIdentifiers(path, ',')
			routine.SearchPath = append([]string{}, names...)
		} else {
			routine.Settings = append(routine.Settings, element)
		}
	}
}
