package sqlite

import "quorate/internal/query"

const (
	// LockFunctionName is the SQL function that calls the argument of SetLockTest.
	LockFunctionName     = "quorate_is_locked"
	lockFunctionUserData = 5
)

// The bits of sqlite3.flags.
const flagsOffset, flagForeignKeys, flagTriggers, flagDefersForeignKeys = 32, 0x4000, 0x40000, 0x80000

// RunWithoutActions calls run with triggers and foreign keys off. Unlike Configure it keeps the prepared statements,
// so run may use only those that were compiled in such a call, or that change nothing.
func (c *Conn) RunWithoutActions(run func() error) error {
	return c.runWithFlags(flagForeignKeys|flagTriggers, 0, run)
}

// RunCountingViolations is RunWithoutActions, but the foreign keys stay on and are all deferred. Its statements differ
// from those of RunWithoutActions.
func (c *Conn) RunCountingViolations(run func() error) error {
	return c.runWithFlags(flagTriggers|flagDefersForeignKeys, flagDefersForeignKeys, run)
}

func (c *Conn) runWithFlags(mask, flags int32, run func() error) error {
	if c.IsBroken() {
		return c.failure
	}
	setFlags := func(flags int32) {
		c.memory.writeInt32(c.handle+flagsOffset, c.memory.readInt32(c.handle+flagsOffset)&^mask|flags)
	}
	previous := c.memory.readInt32(c.handle+flagsOffset) & mask
	setFlags(flags)
	defer func() {
		if !c.IsBroken() {
			setFlags(previous)
		}
	}()
	return c.RunUnobserved(run) // Such statements find rows that are already known.
}

// HasGeneratedRowid reports whether the row is inserted with the last result of Config.ChooseRowid.
func (r *RowChange) HasGeneratedRowid() bool {
	observers := &r.conn.observers
	return r.Operation == ActionInsert && r.NewRowid != 0 && r.NewRowid == observers.generatedRowid && r.Table == string(observers.generatedTable)
}

// ForgetGeneratedRowid precedes a statement, which may insert the rowid that an earlier one has generated.
func (c *Conn) ForgetGeneratedRowid() { c.observers.generatedRowid = 0 }

// SetLockTest defines the result of LockFunctionName, which is false while isLocked is nil.
func (c *Conn) SetLockTest(isLocked func(arguments []query.Value) bool) { c.isLocked = isLocked }

func (c *Conn) registerLockFunction() error {
	const flagDirectOnly, anyArgumentCount = 0x80000, -1
	return c.checkCode(c.module.Xsqlite3_create_function_go(c.handle, c.copyString(LockFunctionName), anyArgumentCount, flagDirectOnly, lockFunctionUserData))
}

func (c *Conn) testLock(context, argumentCount, addresses int32) {
	isLocked := false
	if c.isLocked != nil {
		arguments := c.functions.arguments[:0]
		for index := range argumentCount {
			arguments = append(arguments, c.readValue(c.getArgument(addresses, index)))
		}
		c.revocation.suspend() // A trap inside isLocked would leave its mutex locked.
		c.functions.arguments, isLocked = arguments, c.isLocked(arguments)
		c.revocation.resume()
	}
	c.module.Xsqlite3_result_int64(context, int64(toInt32(isLocked)))
}
