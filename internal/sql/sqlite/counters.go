package sqlite

import (
	"errors"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const lastInsertIDUserData, changesUserData = 3, 4

var (
	errUnknownLastInsertID = sqlstate.NewError(sqlstate.ObjectNotInPrerequisiteState,
		"last_insert_rowid() is not known, because no earlier INSERT of this request or transaction has stored a rowid").
		WithHint("Use INSERT ... RETURNING.")
	errUnknownChangeCount = sqlstate.NewError(sqlstate.ObjectNotInPrerequisiteState,
		"changes() is not known, because no INSERT, UPDATE or DELETE of this request or transaction has ended").
		WithHint("Use the row count in the result of the write.")
)

// Counters is the connection state behind last_insert_rowid(), changes() and total_changes(). The first two
// functions fail while their value is unknown, as it is in the zero value.
type Counters struct {
	LastInsertID, Changes, TotalChanges int64
	// HasLastInsertID and HasChanges distinguish the value 0 from an unknown one.
	HasLastInsertID, HasChanges bool
}

// Counters returns the current counters.
func (c *Conn) Counters() (counters Counters) {
	if c.IsBroken() {
		return counters
	}
	if rowid := c.module.Xsqlite3_last_insert_rowid(c.handle); rowid != query.UnknownCounter {
		counters.LastInsertID, counters.HasLastInsertID = rowid, true
	}
	if count := c.module.Xsqlite3_changes64(c.handle); count != query.UnknownCounter {
		counters.Changes, counters.HasChanges = count, true
	}
	counters.TotalChanges = c.module.Xsqlite3_total_changes64(c.handle)
	return counters
}

// SetCounters overwrites the counters. SQLite has no setter for two of them, so it writes the
// fields of struct sqlite3. TestSetCountersIsVisibleToSQL checks the offsets.
func (c *Conn) SetCounters(counters Counters) {
	const changesOffset, totalChangesOffset = 104, 112
	if c.IsBroken() {
		return
	}
	c.module.Xsqlite3_set_last_insert_rowid(c.handle, encodeCounter(counters.LastInsertID, counters.HasLastInsertID))
	c.memory.writeInt64(c.handle+changesOffset, encodeCounter(counters.Changes, counters.HasChanges))
	c.memory.writeInt64(c.handle+totalChangesOffset, counters.TotalChanges)
}

// encodeCounter keeps the unknown state in SQLite's own field, which it saves and restores around each trigger.
func encodeCounter(value int64, isKnown bool) int64 {
	if value == 0 && !isKnown {
		return query.UnknownCounter
	}
	return value
}

// replaceCounterFunctions makes SQLite call readCounter for last_insert_rowid() and changes().
func (c *Conn) replaceCounterFunctions() error {
	const flagInnocuous = 0x200000
	err := c.checkCode(max(
		c.module.Xsqlite3_create_function_go(c.handle, c.copyString("last_insert_rowid"), 0, flagInnocuous, lastInsertIDUserData),
		c.module.Xsqlite3_create_function_go(c.handle, c.copyString("changes"), 0, flagInnocuous, changesUserData)))
	if err != nil {
		return err
	}
	return c.markChangesConstant()
}

// markChangesConstant declares changes() constant during a statement, for which SQLite has no public flag. SQLite then
// tests a term such as changes() = 1 before it computes the key of a lookup, which may be an unknown last_insert_rowid().
func (c *Conn) markChangesConstant() error {
	const definitionOffset, flagsOffset, userDataOffset = 4, 4, 8 // sqlite3_context.pFunc; FuncDef.funcFlags and pUserData.
	const flagSlowChange = 0x2000                                 // Unlike SQLITE_DETERMINISTIC, it permits no use in an index.
	template, err := c.Prepare("SELECT changes()")
	if err != nil {
		return err
	}
	defer template.Close()
	program, end := c.getProgram(template.handle)
	if call := c.findInstruction(program, end, opcodeFunction); call != end && c.memory.bytes[call+p4TypeOffset] == operandContext {
		definition := c.memory.readInt32(c.memory.readInt32(call+p4Offset) + definitionOffset)
		if c.memory.readInt32(definition+userDataOffset) == changesUserData {
			c.memory.writeInt32(definition+flagsOffset, c.memory.readInt32(definition+flagsOffset)|flagSlowChange)
			return nil
		}
	}
	return errors.New("the definition of changes() does not have the expected layout")
}

func (c *Conn) readCounter(userData int32) (query.Value, error) {
	c.MarkHiddenInput()
	value, err := c.module.Xsqlite3_last_insert_rowid(c.handle), errUnknownLastInsertID
	if userData == changesUserData {
		value, err = c.module.Xsqlite3_changes64(c.handle), errUnknownChangeCount
	}
	if value == query.UnknownCounter {
		return query.Value{}, err
	}
	return query.NewInteger(value), nil
}
