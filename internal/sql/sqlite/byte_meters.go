package sqlite

import (
	"bytes"
	"slices"
	"strings"
)

// sqlFunction is a scalar function or one step of an aggregate. arguments addresses its values.
type sqlFunction = func(context, argumentCount, arguments int32)

// installByteMeters charges for allocations, collations and function arguments, because one
// instruction can process a value of any size.
func (c *Conn) installByteMeters(table functionTable) {
	c.meterAllocations(table)
	c.meterCollations(table)
	c.meterRegularExpressions(table)
	c.exemptIteratedDocuments(table)
	c.rowSetDestructor = int32(slices.Index(table.names, "sqlite3RowSetDelete"))
	for index, name := range table.names {
		if function, hasSignature := table.functions[index].(sqlFunction); hasSignature {
			if estimateWork := selectEstimator(name); estimateWork != nil {
				table.functions[index] = c.meterFunction(function, estimateWork)
			}
		}
	}
}

func (c *Conn) meterAllocations(table functionTable) {
	wrapFunction(table, "sqlite3MemMalloc", func(allocate func(int32) int32) func(int32) int32 {
		return func(size int32) int32 {
			if !c.chargeAllocation(size) {
				return 0
			}
			return allocate(size)
		}
	})
	wrapFunction(table, "sqlite3MemRealloc", func(reallocate func(_, _ int32) int32) func(_, _ int32) int32 {
		return func(address, size int32) int32 {
			if !c.chargeAllocation(max(size-int32(c.module.Xsqlite3_msize(address)), 0)) {
				return 0
			}
			return reallocate(address, size)
		}
	})
}

// chargeAllocation reports whether the allocation may proceed. SQLite notices an interruption only at
// the end of a loop, so beyond the work limit a failed allocation must end a long list of expressions.
func (c *Conn) chargeAllocation(size int32) bool {
	c.chargeWork(int64(size / allocatedBytesPerWork))
	return size < memoryPageBytes || c.meter.interruption == nil || c.meter.work <= c.getWorkLimit()
}

func (c *Conn) meterCollations(table functionTable) {
	type collation = func(userData, leftLength, left, rightLength, right int32) int32
	for name, bytesPerWork := range map[string]int32{
		"sqlite3BinaryCompare": comparedBytesPerWork, "nocaseCollatingFunc": argumentBytesPerWork,
		"rtrimCollFunc": argumentBytesPerWork, "uintCollFunc": argumentBytesPerWork, "time_collation": comparedBytesPerWork,
	} {
		scansLongerText := name == "rtrimCollFunc" || name == "uintCollFunc"
		wrapFunction(table, name, func(compare collation) collation {
			return func(userData, leftLength, left, rightLength, right int32) int32 {
				length := min(leftLength, rightLength)
				if scansLongerText {
					length = max(leftLength, rightLength)
				}
				if length >= bytesPerWork {
					c.chargeWork(int64(length / bytesPerWork))
				}
				return compare(userData, leftLength, left, rightLength, right)
			}
		})
	}
}

// meterRegularExpressions charges for each character that REGEXP has matched, which takes time
// quadratic in the number of active states. It reads that number from the stack frame of the matcher,
// which alternates between two sets. TestWorkIncludesBytesProcessed checks the offsets.
func (c *Conn) meterRegularExpressions(table functionTable) {
	const inputOffset, firstSetOffset, setBytes, endOfInput = 4, 232, 8, 0
	var frame, characterCount int32
	chargeLastCharacter := func() {
		if characterCount > 0 {
			stateCount := int64(c.memory.readInt32(frame + firstSetOffset - (characterCount-1)%2*setBytes))
			c.chargeWork(stateCount * stateCount / statePairsPerWork)
		}
	}
	wrapFunction(table, "re_sql_func", func(match sqlFunction) sqlFunction {
		return func(context, argumentCount, arguments int32) {
			characterCount = 0
			match(context, argumentCount, arguments)
			chargeLastCharacter()
		}
	})
	for _, name := range []string{"re_next_char", "re_next_char_nocase"} {
		wrapFunction(table, name, func(readCharacter func(int32) int32) func(int32) int32 {
			return func(input int32) int32 {
				// The compiler of patterns calls this function too, with an input on the heap.
				if frame = *c.module.X__stack_pointer(); input == frame+inputOffset {
					if chargeLastCharacter(); c.meter.interruption != nil {
						return endOfInput
					}
					characterCount++
				}
				return readCharacter(input)
			}
		})
	}
}

// workEstimator returns the work of one call of a sqlFunction.
type workEstimator func(c *Conn, argumentCount, arguments int32) int64

// selectEstimator returns nil unless name is a SQL function whose time depends on its arguments.
func selectEstimator(name string) workEstimator {
	switch name {
	case "typeofFunc", "bytelengthFunc", "countStep", "countInverse":
		return nil
	case "lengthFunc", "substrFunc":
		return (*Conn).estimateCharacterWork
	case "instrFunc", "replaceFunc", "likeFunc", "trimFunc", "unhexFunc", "re_sql_func":
		return (*Conn).estimateSearchWork
	case "jsonPatchFunc":
		return (*Conn).estimatePatchWork
	}
	for _, suffix := range [...]string{"Func", "func", "Step", "Inverse"} {
		if strings.HasSuffix(name, suffix) {
			return (*Conn).estimateLinearWork
		}
	}
	return nil
}

// meterFunction charges for a function before it runs, because a function cannot be interrupted.
func (c *Conn) meterFunction(function sqlFunction, estimateWork workEstimator) sqlFunction {
	return func(context, argumentCount, arguments int32) {
		if c.chargeWork(estimateWork(c, argumentCount, arguments)); c.meter.interruption == nil {
			function(context, argumentCount, arguments)
		} else {
			c.module.Xsqlite3_result_error_code(context, codeInterrupt)
		}
	}
}

// measureArgument returns a size of 0 for a number or NULL.
func (c *Conn) measureArgument(arguments, index int32) (size int64, isText bool) {
	value := c.getArgument(arguments, index)
	if kind := c.module.Xsqlite3_value_type(value); kind == typeText || kind == typeBlob {
		return int64(c.module.Xsqlite3_value_bytes(value)), kind == typeText
	}
	return 0, false
}

func (c *Conn) getArgument(arguments, index int32) int32 {
	return c.memory.readInt32(arguments + 4*index)
}

func (c *Conn) estimateLinearWork(argumentCount, arguments int32) int64 {
	var totalSize int64
	for index := range argumentCount {
		size, _ := c.measureArgument(arguments, index)
		totalSize += size
	}
	return totalSize / argumentBytesPerWork
}

// estimateCharacterWork is for a function that scans a text but indexes a blob.
func (c *Conn) estimateCharacterWork(argumentCount, arguments int32) int64 {
	if _, isText := c.measureArgument(arguments, 0); !isText {
		return c.estimateLinearWork(argumentCount-1, arguments+4)
	}
	return c.estimateLinearWork(argumentCount, arguments)
}

func (c *Conn) estimateSearchWork(argumentCount, arguments int32) int64 {
	work := c.estimateLinearWork(argumentCount, arguments)
	if argumentCount < 2 {
		return work
	}
	firstSize, _ := c.measureArgument(arguments, 0)
	secondSize, _ := c.measureArgument(arguments, 1)
	return work + firstSize*secondSize/searchBytePairsPerWork
}

// estimatePatchWork is for json_patch, which searches the growing target for each member of the patch.
func (c *Conn) estimatePatchWork(argumentCount, arguments int32) int64 {
	targetCount, patchCount := c.estimateMemberCount(arguments, 0), c.estimateMemberCount(arguments, 1)
	return c.estimateLinearWork(argumentCount, arguments) + (targetCount+patchCount/2)*patchCount/memberPairsPerWork
}

func (c *Conn) estimateMemberCount(arguments, index int32) int64 {
	const binaryMemberBytes = 16
	size, isText := c.measureArgument(arguments, index)
	if !isText {
		return size / binaryMemberBytes
	}
	text := c.memory.slice(c.module.Xsqlite3_value_blob(c.getArgument(arguments, index)), int32(size))
	return int64(bytes.Count(text, []byte{':'}))
}
