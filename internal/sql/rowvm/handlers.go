package rowvm

import (
	"slices"

	"quorate/internal/query"
)

// handlers has the supported opcodes. Each follows SQLite's description of its opcode (https://sqlite.org/opcode.html).
var handlers = map[string]handler{
	"Init": runGoto, "Goto": runGoto, "Halt": runHalt, "HaltIfNull": runHaltIfNull, "ResultRow": runResultRow, "Once": runOnce,
	"Gosub": runGosub, "Return": runReturn, "InitCoroutine": runInitCoroutine, "Yield": runYield, "EndCoroutine": runEndCoroutine,
	"AggStep": runAggStep, "AggStep1": runAggStep, "AggFinal": runAggFinal, "CollSeq": runNoOp,
	"FkCounter": runFkCounter, "FkIfZero": runFkIfZero, "FkCheck": runFkCheck,

	// A version needs no transaction and no lock. A Bloom filter only saves searches, so its Blob is NULL.
	"Transaction": runNoOp, "Noop": runNoOp, "Explain": runNoOp, "Close": runNoOp, "FinishSeek": runNoOp, "Filter": runNoOp, "FilterAdd": runNoOp,

	"Integer": runInteger, "Int64": runConstant, "Real": runConstant, "String8": runConstant, "String": runConstant, "Blob": runConstant,
	"Null": runNull, "BeginSubrtn": runNull, "SoftNull": runSoftNull, "Variable": runVariable,
	"Copy": runCopy, "Move": runMove, "SCopy": runShallowCopy, "IntCopy": runShallowCopy,
	"Function": runFunction, "PureFunc": runFunction, "Affinity": runAffinity, "Cast": runCast, "MakeRecord": runMakeRecord, "MustBeInt": runMustBeInt,
	"Add": newArithmetic(addIntegers), "Subtract": newArithmetic(subtractIntegers), "Multiply": newArithmetic(multiplyIntegers), "Concat": runConcat,
	"And": newConnective(false), "Or": newConnective(true), "Not": runNot, "IsTrue": runIsTrue, "ZeroOrNull": runZeroOrNull,
	"If": newTest(true), "IfNot": newTest(false), "IsNull": runIsNull, "NotNull": runNotNull,
	"Eq": newComparison(false, true, false), "Ne": newComparison(true, false, true),
	"Lt": newComparison(true, false, false), "Le": newComparison(true, true, false),
	"Gt": newComparison(false, false, true), "Ge": newComparison(false, true, true),
	"AddImm": runAddImm, "IfPos": runIfPos, "IfNotZero": runIfNotZero, "DecrJumpZero": runDecrJumpZero, "OffsetLimit": runOffsetLimit,

	"OpenRead": runOpen, "OpenWrite": runOpen, "ReopenIdx": runOpen, "OpenEphemeral": runOpenEphemeral,
	"Rewind": newRewind(forward), "Sort": newRewind(forward), "Last": newRewind(backward), "IfEmpty": newRewind(forward),
	"Next": newAdvance(forward), "Prev": newAdvance(backward),
	"SeekGE": newSeek(forward, false), "SeekGT": newSeek(forward, true), "SeekLE": newSeek(backward, false), "SeekLT": newSeek(backward, true),
	"IdxGE": newIndexTest(forward, false), "IdxGT": newIndexTest(forward, true), "IdxLE": newIndexTest(backward, false), "IdxLT": newIndexTest(backward, true),
	"SeekRowid": runSeekRowid, "NotExists": runSeekRowid, "Found": runFound, "NotFound": runNotFound, "NoConflict": runNoConflict,
	"DeferredSeek": runDeferredSeek, "Column": runColumn, "Rowid": runRowid, "IdxRowid": runRowid, "NullRow": runNullRow, "IfNullRow": runIfNullRow,
	"SorterOpen": runOpenEphemeral, "OpenPseudo": runOpenEphemeral, "SorterInsert": runSorterInsert, "SorterSort": newRewind(forward),
	"SorterNext": newAdvance(forward), "SorterData": runSorterData, "ResetSorter": runResetSorter, "Compare": runCompare, "Jump": runJump,
	"Sequence": runSequence, "RowSetAdd": runRowSetAdd, "RowSetRead": runRowSetRead,
	"NewRowid": runNewRowid, "Insert": runInsert, "Delete": runDelete, "IdxInsert": runIdxInsert, "IdxDelete": runIdxDelete,
}

func runNoOp(*execution, *instruction) error { return nil }

func runGoto(e *execution, i *instruction) error { return e.jumpIf(true, i) }

// runHalt leaves every violation to SQLite, also one that the transaction may resolve later.
func runHalt(e *execution, i *instruction) error {
	if err := refuseIf(i.p1 != 0 || i.p2 != 0 || e.violationCounts != [2]int32{}); err != nil {
		return err
	}
	if e.isHalted = true; !e.program.isReadOnly {
		counters := e.conn.Counters()
		counters.Changes, counters.TotalChanges, counters.HasChanges = e.changeCount, counters.TotalChanges+e.changeCount, true
		if e.lastRowid.Kind() == query.KindInteger {
			counters.LastInsertID, counters.HasLastInsertID = e.lastRowid.Integer(), true
		}
		e.conn.SetCounters(counters)
	}
	return nil
}

func runHaltIfNull(e *execution, i *instruction) error { return refuseIf(e.isNull(i.p3)) }

func runResultRow(e *execution, i *instruction) error {
	e.result = e.registers[i.p1:][:i.p2]
	return nil
}

func runOnce(e *execution, i *instruction) error {
	if slices.Contains(e.passedOnce, e.next) {
		return e.jumpIf(true, i)
	}
	e.passedOnce = append(e.passedOnce, e.next)
	return nil
}

// A register of a subroutine or a coroutine holds the index of the instruction before the one that continues.
func runGosub(e *execution, i *instruction) error {
	e.registers[i.p1] = query.NewInteger(int64(e.next - 1))
	return e.jumpIf(true, i)
}

func runReturn(e *execution, i *instruction) error {
	if address := e.registers[i.p1]; address.Kind() == query.KindInteger {
		e.next = int32(address.Integer()) + 1
	}
	return nil
}

func runInitCoroutine(e *execution, i *instruction) error {
	e.registers[i.p1] = query.NewInteger(int64(i.p3 - 1))
	return e.jumpIf(i.p2 != 0, i)
}

func runYield(e *execution, i *instruction) error {
	e.next, e.registers[i.p1] = int32(e.registers[i.p1].Integer())+1, query.NewInteger(int64(e.next-1))
	return nil
}

// runEndCoroutine makes the last Yield, and every later one, jump to its P2.
func runEndCoroutine(e *execution, i *instruction) error {
	caller := &e.program.instructions[e.registers[i.p1].Integer()]
	e.registers[i.p1] = query.NewInteger(int64(e.next - 2))
	return e.jumpIf(true, caller)
}

func runFkCounter(e *execution, i *instruction) error {
	e.violationCounts[min(i.p1, 1)] += i.p2
	return nil
}

func runFkIfZero(e *execution, i *instruction) error {
	return e.jumpIf(e.violationCounts[min(i.p1, 1)] == 0, i)
}

func runFkCheck(e *execution, _ *instruction) error { return refuseIf(e.violationCounts != [2]int32{}) }
