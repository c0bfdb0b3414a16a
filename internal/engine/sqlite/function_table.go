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

var (
	functionNames     []string
	functionNamesOnce sync.Once
)

func (c *Conn) getFunctionTable() functionTable {
	functions := *c.module.X__indirect_function_table()
	functionNamesOnce.Do(func() {
		functionNames = make([]string, len(functions))
		for index, function := range functions {
			if function != nil {
				symbol := runtime.FuncForPC(reflect.ValueOf(function).Pointer()).Name()
				_, functionNames[index], _ = strings.Cut(strings.TrimSuffix(symbol, "-fm"), "._")
			}
		}
	})
	return functionTable{functions: functions, names: functionNames}
}

// wrapFunction replaces the named function. It panics if the table has none of that name and type.
func wrapFunction[Function any](table functionTable, name string, wrap func(Function) Function) {
	index := slices.Index(table.names, name)
	table.functions[index] = wrap(table.functions[index].(Function))
}
