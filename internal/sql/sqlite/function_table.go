package sqlite

import (
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync"
)

// functionTable holds the targets of the C function pointers of one instance. Replacing an entry
// intercepts every call that SQLite makes through such a pointer.
type functionTable struct {
	functions []any
	names     []string // The C name of each function.
}

// namesByTableLength caches the names. Every instance loads the same extensions in the same order.
var namesByTableLength sync.Map

func (c *Conn) getFunctionTable() functionTable {
	functions := *c.module.X__indirect_function_table()
	names, found := namesByTableLength.Load(len(functions))
	if !found {
		names, _ = namesByTableLength.LoadOrStore(len(functions), findFunctionNames(functions))
	}
	return functionTable{functions: functions, names: names.([]string)}
}

func findFunctionNames(functions []any) []string {
	names := make([]string, len(functions))
	for index, function := range functions {
		if function != nil {
			symbol := runtime.FuncForPC(reflect.ValueOf(function).Pointer()).Name()
			_, names[index], _ = strings.Cut(strings.TrimSuffix(symbol, "-fm"), "._")
		}
	}
	return names
}

// findFunction returns the named function. It panics if the table has none of that name and type.
func findFunction[Function any](table functionTable, name string) Function {
	return table.functions[slices.Index(table.names, name)].(Function)
}

// wrapFunction replaces the result of findFunction.
func wrapFunction[Function any](table functionTable, name string, wrap func(Function) Function) {
	table.functions[slices.Index(table.names, name)] = wrap(findFunction[Function](table, name))
}

func replaceFunction[Function any](table functionTable, name string, replacement Function) {
	wrapFunction(table, name, func(Function) Function { return replacement })
}
