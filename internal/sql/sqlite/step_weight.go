package sqlite

import "bytes"

// An operator compares, copies or parses a value of any size in one step, through calls that cannot
// be intercepted. Every step therefore costs more while the statement holds a large value.
const (
	minWeightedBytes = 4096
	// heldBytesPerWork applies to any value, numericBytesPerWork to the prefix that may parse as a number.
	heldBytesPerWork    = 64 << 10
	numericBytesPerWork = 2 << 10
	numericCharacters   = "0123456789+-.eE \t\n\v\f\r"
	// elementsPerWork applies to the registers and instructions that a sample examines.
	elementsPerWork = 16
)

// The layout of SQLite's structs Vdbe, Op and Mem. The tests in step_weight_test.go check it.
const (
	registerCountOffset, registersOffset                  = 20, 88
	registerBytes, dataOffset, lengthOffset, flagsOffset  = 40, 8, 12, 16
	destructorOffset                                      = 36
	flagsTextOrBlob, flagDestructor, flagEphemeral        = 0x0012, 0x1000, 0x4000
	programOffset, instructionCountOffset                 = 104, 108
	instructionBytes, firstOperandOffset, opcodeFilterAdd = 20, 4, 184
	// stepFrameBytes is the stack that sqlite3_step and sqlite3VdbeExec use.
	stepFrameBytes = 192 + 528
)

// weighValue returns the extra work of each step while a statement holds value, and charges for its own scan.
func (c *Conn) weighValue(value []byte) int64 {
	if len(value) < minWeightedBytes || int64(len(value)) <= c.meter.exemptBytes {
		return 0
	}
	numericLength := len(value) - len(bytes.TrimLeft(value, numericCharacters))
	c.chargeWork(int64(numericLength / allocatedBytesPerWork))
	return int64(len(value)/heldBytesPerWork + numericLength/numericBytesPerWork)
}

// exemptIteratedDocuments lets json_each and json_tree take many steps over one large document,
// which may have been extracted from a somewhat larger one.
func (c *Conn) exemptIteratedDocuments(table functionTable) {
	type filter = func(cursor, planNumber, planText, argumentCount, arguments int32) int32
	wrapFunction(table, "jsonEachFilter", func(startScan filter) filter {
		return func(cursor, planNumber, planText, argumentCount, arguments int32) int32 {
			if argumentCount > 0 {
				size, _ := c.measureArgument(arguments, 0)
				c.meter.exemptBytes = max(c.meter.exemptBytes, 2*size)
			}
			return startScan(cursor, planNumber, planText, argumentCount, arguments)
		}
	})
}

// locateRegisters returns the addresses of the first register and of the end of the last.
func (s *Statement) locateRegisters() (start, end int32) {
	start = s.conn.memory.readInt32(s.handle + registersOffset)
	return start, start + registerBytes*s.conn.memory.readInt32(s.handle+registerCountOffset)
}

// estimateHeldValueWork returns the extra work of the steps since the last progress call. It ignores
// the calls of nested statements and of the compiler, whose number depends on the caches.
func (c *Conn) estimateHeldValueWork() int64 {
	if c.running == nil || *c.module.X__stack_pointer() != c.runningFrame {
		return 0
	}
	var weight int64
	if c.running.largestParameterBytes > c.meter.exemptBytes {
		weight = c.running.parameterWeight
	}
	start, end := c.running.locateRegisters()
	samplingWork := int64((end - start) / registerBytes / elementsPerWork)
	for register := start; register < end; register += registerBytes {
		valueWeight := c.weighValue(c.readRegister(register))
		if valueWeight > weight && !c.running.isBloomFilter((register-start)/registerBytes) {
			weight = valueWeight
		}
	}
	return weight*stepsPerProgressCall + samplingWork
}

// readRegister returns the text or blob in a register, or nil. It skips the two kinds whose bytes can
// differ between replicas: an ephemeral value may point to freed memory, and a row set has no length.
func (c *Conn) readRegister(register int32) []byte {
	flags := c.memory.readInt32(register + flagsOffset)
	isRowSet := flags&flagDestructor != 0 && c.memory.readInt32(register+destructorOffset) == c.rowSetDestructor
	if flags&flagsTextOrBlob == 0 || flags&flagEphemeral != 0 || isRowSet {
		return nil
	}
	return c.memory.slice(c.memory.readInt32(register+dataOffset), c.memory.readInt32(register+lengthOffset))
}

// isBloomFilter reports whether a register holds the filter of a join, of which a step reads one bit.
func (s *Statement) isBloomFilter(registerNumber int32) bool {
	memory := &s.conn.memory
	program, instructionCount := memory.readInt32(s.handle+programOffset), memory.readInt32(s.handle+instructionCountOffset)
	s.conn.chargeWork(int64(instructionCount / elementsPerWork))
	for index := range instructionCount {
		instruction := program + index*instructionBytes
		if memory.bytes[instruction] == opcodeFilterAdd && memory.readInt32(instruction+firstOperandOffset) == registerNumber {
			return true
		}
	}
	return false
}

// resetSampling makes the progress calls of the next execution see what those of a new statement
// would. SQLite keeps the step count, which sets their phase, and the registers that own no memory.
func (s *Statement) resetSampling() {
	const statusStepCount, shouldReset = 4, 1
	s.conn.module.Xsqlite3_stmt_status(s.handle, statusStepCount, shouldReset)
	s.parameterWeight, s.largestParameterBytes = 0, 0
	for register, end := s.locateRegisters(); register < end; register += registerBytes {
		clear(s.conn.memory.slice(register+flagsOffset, 2))
	}
}
