package rowvm

import (
	"math"
	"math/bits"

	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/sqlite"
)

// The affinities of SQLite. Those after affinityText are numeric.
const affinityText, affinityInteger = 'B', 'D'

func (e *execution) isNull(index int32) bool { return e.registers[index].Kind() == query.KindNull }

func isNumber(value query.Value) bool {
	return value.Kind() == query.KindInteger || value.Kind() == query.KindReal
}

func newBoolean(value bool) query.Value {
	if value {
		return query.NewInteger(1)
	}
	return query.NewInteger(0)
}

func runInteger(e *execution, i *instruction) error {
	e.registers[i.p2] = query.NewInteger(int64(i.p1))
	return nil
}

func runConstant(e *execution, i *instruction) error {
	e.registers[i.p2] = i.value
	return nil
}

func runNull(e *execution, i *instruction) error {
	clear(e.registers[i.p2 : max(i.p2, i.p3)+1])
	return nil
}

func runSoftNull(e *execution, i *instruction) error {
	e.registers[i.p1] = query.Value{}
	return nil
}

func runVariable(e *execution, i *instruction) error {
	if e.registers[i.p2] = (query.Value{}); int(i.p1) <= len(e.parameters) {
		e.registers[i.p2] = e.parameters[i.p1-1]
	}
	return nil
}

func runCopy(e *execution, i *instruction) error {
	for offset := range i.p3 + 1 {
		e.setRegister(i.p2+offset, e.registers[i.p1+offset])
	}
	return nil
}

func runMove(e *execution, i *instruction) error {
	for offset := range i.p3 {
		e.setRegister(i.p2+offset, e.registers[i.p1+offset])
		e.registers[i.p1+offset] = query.Value{}
	}
	return nil
}

func runShallowCopy(e *execution, i *instruction) error {
	e.registers[i.p2] = e.registers[i.p1]
	return nil
}

func runFunction(e *execution, i *instruction) error {
	e.arguments = append(e.arguments[:0], e.registers[i.p2:][:i.count]...)
	result, buffer, err := e.conn.CallFunction(i.function, e.arguments, e.buffers[i.p3][:0])
	e.registers[i.p3] = result
	if e.keepBuffer(&e.buffers[i.p3], buffer); err != nil {
		return err
	}
	return refuseIf(len(result.Bytes()) > maxValueBytes)
}

// checkAffinities refuses values that SQLite could convert. The compiler of PostgreSQL's dialect produces none.
func checkAffinities(values []query.Value, affinities []byte) error {
	for index, affinity := range affinities {
		switch kind := values[index].Kind(); {
		case kind == query.KindNull || kind == query.KindBlob || affinity < affinityText:
		case affinity == affinityText && kind == query.KindText:
		case affinity == affinityText || affinity > affinityInteger || kind != query.KindInteger:
			return sqlite.ErrRefused
		}
	}
	return nil
}

func runAffinity(e *execution, i *instruction) error {
	return checkAffinities(e.registers[i.p1:], i.value.Bytes())
}

// runCast refuses a value that does not have the type already.
func runCast(e *execution, i *instruction) error {
	kind := e.registers[i.p1].Kind()
	return refuseIf(kind != query.KindNull && (i.p2 != affinityInteger || kind != query.KindInteger) && (i.p2 != affinityText || kind != query.KindText))
}

func runMakeRecord(e *execution, i *instruction) error {
	values := e.registers[i.p1:][:i.p2]
	record := btree.AppendRecord(e.buffers[i.p3][:0], values)
	e.keepBuffer(&e.buffers[i.p3], record)
	e.registers[i.p3] = query.NewBlob(record)
	return checkAffinities(values, i.value.Bytes())
}

func runMustBeInt(e *execution, i *instruction) error {
	if e.isNull(i.p1) && i.p2 != 0 {
		return e.jumpIf(true, i)
	}
	return refuseIf(e.registers[i.p1].Kind() != query.KindInteger)
}

func addIntegers(left, right int64) (_ int64, isExact bool) {
	sum := left + right
	return sum, sum > left == (right > 0)
}

func subtractIntegers(left, right int64) (_ int64, isExact bool) {
	difference := left - right
	return difference, difference < left == (right > 0)
}

func multiplyIntegers(left, right int64) (_ int64, isExact bool) {
	high, low := bits.Mul64(uint64(max(left, -left)), uint64(max(right, -right)))
	return left * right, high == 0 && low <= math.MaxInt64
}

func newArithmetic(compute func(left, right int64) (int64, bool)) handler {
	return func(e *execution, i *instruction) error {
		left, right := e.registers[i.p2], e.registers[i.p1]
		if e.registers[i.p3] = (query.Value{}); left.Kind() == query.KindNull || right.Kind() == query.KindNull {
			return nil
		}
		result, isExact := compute(left.Integer(), right.Integer())
		e.registers[i.p3] = query.NewInteger(result)
		return refuseIf(!isExact || left.Kind() != query.KindInteger || right.Kind() != query.KindInteger)
	}
}

func runConcat(e *execution, i *instruction) error {
	left, right := e.registers[i.p2], e.registers[i.p1]
	if e.registers[i.p3] = (query.Value{}); left.Kind() == query.KindNull || right.Kind() == query.KindNull {
		return nil
	}
	if left.Kind() != query.KindText || right.Kind() != query.KindText || len(left.Bytes())+len(right.Bytes()) > maxValueBytes {
		return sqlite.ErrRefused
	}
	e.setRegister(i.p3, query.NewText(string(left.Bytes())+string(right.Bytes())))
	return nil
}

// readBoolean returns the truth value of a register, or nullValue for NULL.
func (e *execution) readBoolean(index int32, nullValue bool) (bool, error) {
	value := e.registers[index]
	if value.Kind() == query.KindNull {
		return nullValue, nil
	}
	return value.Integer() != 0, refuseIf(value.Kind() != query.KindInteger)
}

// newConnective takes the value of an operand that decides the result even if the other is NULL.
func newConnective(dominant bool) handler {
	return func(e *execution, i *instruction) error {
		left, leftError := e.readBoolean(i.p1, !dominant)
		right, rightError := e.readBoolean(i.p2, !dominant)
		switch {
		case left == dominant || right == dominant:
			e.registers[i.p3] = newBoolean(dominant)
		case e.isNull(i.p1) || e.isNull(i.p2):
			e.registers[i.p3] = query.Value{}
		default:
			e.registers[i.p3] = newBoolean(!dominant)
		}
		return refuseIf(leftError != nil || rightError != nil)
	}
}

func runNot(e *execution, i *instruction) error {
	value, err := e.readBoolean(i.p1, false)
	if e.isNull(i.p1) {
		e.registers[i.p2] = query.Value{}
	} else {
		e.registers[i.p2] = newBoolean(!value)
	}
	return err
}

func runIsTrue(e *execution, i *instruction) error {
	value, err := e.readBoolean(i.p1, i.p3 != 0)
	e.registers[i.p2] = newBoolean(value != (i.count != 0))
	return err
}

func runZeroOrNull(e *execution, i *instruction) error {
	if e.isNull(i.p1) || e.isNull(i.p3) {
		e.registers[i.p2] = query.Value{}
	} else {
		e.registers[i.p2] = query.NewInteger(0)
	}
	return nil
}

// newTest takes the truth value at which the instruction jumps. P3 says whether it jumps at NULL.
func newTest(expected bool) handler {
	return func(e *execution, i *instruction) error {
		value, err := e.readBoolean(i.p1, expected == (i.p3 != 0))
		if err != nil {
			return err
		}
		return e.jumpIf(value == expected, i)
	}
}

func runIsNull(e *execution, i *instruction) error  { return e.jumpIf(e.isNull(i.p1), i) }
func runNotNull(e *execution, i *instruction) error { return e.jumpIf(!e.isNull(i.p1), i) }

// newComparison takes whether the instruction jumps if register P3 is less than, equal to or greater than register P1.
func newComparison(jumpsIfLess, jumpsIfEqual, jumpsIfGreater bool) handler {
	const affinityMask, flagJumpsIfNull, flagNullIsEqual = 0x47, 0x10, 0x80
	return func(e *execution, i *instruction) error {
		left, right := e.registers[i.p3], e.registers[i.p1]
		hasText := left.Kind() == query.KindText || right.Kind() == query.KindText
		switch affinity := i.p5 & affinityMask; {
		case left.Kind() == query.KindNull || right.Kind() == query.KindNull:
			if i.p5&flagNullIsEqual == 0 {
				return e.jumpIf(i.p5&flagJumpsIfNull != 0, i)
			}
		case hasText && (affinity > affinityText || affinity == affinityText && (isNumber(left) || isNumber(right))):
			return sqlite.ErrRefused
		}
		order := sqlite.CompareValues(left, right, i.collation)
		return e.jumpIf(order < 0 && jumpsIfLess || order == 0 && jumpsIfEqual || order > 0 && jumpsIfGreater, i)
	}
}

// The remaining instructions count rows for LIMIT and OFFSET, in registers that hold integers.

func (e *execution) addToRegister(index int32, addend int64) {
	e.registers[index] = query.NewInteger(e.registers[index].Integer() + addend)
}

func runAddImm(e *execution, i *instruction) error {
	err := refuseIf(e.registers[i.p1].Kind() != query.KindInteger)
	e.addToRegister(i.p1, int64(i.p2))
	return err
}

func runIfPos(e *execution, i *instruction) error {
	isPositive := e.registers[i.p1].Integer() > 0
	if isPositive {
		e.addToRegister(i.p1, -int64(i.p3))
	}
	return e.jumpIf(isPositive, i)
}

func runIfNotZero(e *execution, i *instruction) error {
	count := e.registers[i.p1].Integer()
	if count > 0 {
		e.addToRegister(i.p1, -1)
	}
	return e.jumpIf(count != 0, i)
}

func runDecrJumpZero(e *execution, i *instruction) error {
	if e.registers[i.p1].Integer() > math.MinInt64 {
		e.addToRegister(i.p1, -1)
	}
	return e.jumpIf(e.registers[i.p1].Integer() == 0, i)
}

func runOffsetLimit(e *execution, i *instruction) error {
	limit := e.registers[i.p1].Integer()
	sum, isExact := addIntegers(limit, max(e.registers[i.p3].Integer(), 0))
	if limit <= 0 || !isExact {
		sum = -1
	}
	e.registers[i.p2] = query.NewInteger(sum)
	return nil
}
