package sqlite

import "strings"

// Observer follows the work of a Conn.
type Observer interface {
	// ObserveSteps reports instructions of SQLite's virtual machine.
	ObserveSteps(count int64)
	ObserveAllocation(sizeBytes int64)
	// ObserveCall receives the C name of a built-in SQL function and the sizes of its first two
	// arguments. The function fails without running if the result is false.
	ObserveCall(name string, firstBytes, secondBytes int64) bool
}

func (c *Conn) installObserver(table functionTable, observer Observer) {
	wrapFunction(table, "sqlite3MemMalloc", func(allocate func(int32) int32) func(int32) int32 {
		return func(size int32) int32 {
			observer.ObserveAllocation(int64(size))
			return allocate(size)
		}
	})
	wrapFunction(table, "sqlite3MemRealloc", func(reallocate func(_, _ int32) int32) func(_, _ int32) int32 {
		return func(address, size int32) int32 {
			observer.ObserveAllocation(int64(size))
			return reallocate(address, size)
		}
	})
	for index, name := range table.names {
		function, hasSignature := table.functions[index].(func(_, _, _ int32))
		if !hasSignature || !strings.HasSuffix(strings.ToLower(name), "func") {
			continue
		}
		table.functions[index] = func(context, argumentCount, arguments int32) {
			if observer.ObserveCall(name, c.measureArgument(arguments, 0, argumentCount), c.measureArgument(arguments, 1, argumentCount)) {
				function(context, argumentCount, arguments)
			} else {
				c.module.Xsqlite3_result_error_code(context, codeInterrupt)
			}
		}
	}
}

// measureArgument returns 0 for a number, NULL or an absent argument.
func (c *Conn) measureArgument(arguments, index, argumentCount int32) int64 {
	if index >= argumentCount {
		return 0
	}
	value := c.getArgument(arguments, index)
	if kind := c.module.Xsqlite3_value_type(value); kind != typeText && kind != typeBlob {
		return 0
	}
	return int64(c.module.Xsqlite3_value_bytes(value))
}
