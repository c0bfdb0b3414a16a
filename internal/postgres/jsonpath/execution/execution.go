// Package execution evaluates a path of package jsonpath on a jsonb document.
package execution

import (
	"errors"
	"math"

	"quorate/internal/postgres/jsonb"
	"quorate/internal/postgres/jsonpath"
	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The SQLSTATEs of the SQL/JSON standard.
const (
	invalidDatetimeArgument query.Code = "22031"
	invalidSubscript        query.Code = "22033"
	nonNumericItem          query.Code = "22036"
	// SingletonRequired means that a sequence does not consist of one item of the required type.
	SingletonRequired query.Code = "22038"
	arrayNotFound     query.Code = "22039"
	memberNotFound    query.Code = "2203A"
	numberNotFound    query.Code = "2203B"
	objectNotFound    query.Code = "2203C"
)

// DataError is an error in the data. It makes a predicate unknown, and the argument "silent" suppresses it.
type DataError struct{ Cause error }

func (e DataError) Error() string { return e.Cause.Error() }

func newDataError(code query.Code, format string, arguments ...any) error {
	return DataError{query.NewSQLError(code, format, arguments...)}
}

// IsDataError reports whether err is a DataError.
func IsDataError(err error) bool {
	_, isDataError := errors.AsType[DataError](err)
	return isDataError
}

var errFound = errors.New("an item exists")

// Query holds the inputs of an evaluation.
type Query struct {
	Path     *jsonpath.Path
	Document jsonb.Document
	// Variables is an object, or nil.
	Variables jsonb.Document
	Context   *types.Context
	// UsesTimeZone permits conversions that depend on the time zone of Context.
	UsesTimeZone bool
	// IsSilent tells that the caller suppresses a DataError.
	IsSilent bool
	// CheckProgress receives the bytes of the items that the evaluation holds. Its error ends the evaluation.
	CheckProgress func(heldBytes int) error
}

// item is an element of a sequence.
type item struct {
	jsonb.Document
	// timeType is set if the item is the date or timestamp time. Document is then its text.
	timeType *types.Type
	time     int64
	// lacksID marks a result of keyvalue() whose member "id" would be an offset in PostgreSQL's own encoding.
	lacksID bool
}

// consumer receives the items of a sequence.
type consumer func(item) error

type evaluator struct {
	*Query
	current                   item
	arraySize, predicateDepth int
	// ignoresStructure is set in lax mode and after .**. isProbing means that only the existence of an item matters.
	ignoresStructure, isProbing bool
	stepCount, heldBytes        int
}

// Run passes each item of the result to yield.
func (q *Query) Run(yield func(jsonb.Document) error) error {
	e := evaluator{Query: q, ignoresStructure: !q.Path.IsStrict}
	return e.evaluate(q.Path.Root, item{}, func(result item) error {
		if result.lacksID {
			return newIDRefusal()
		}
		return yield(result.Document)
	})
}

// Exists reports whether the result has an item.
func (q *Query) Exists() (bool, error) {
	return (&evaluator{Query: q, ignoresStructure: !q.Path.IsStrict}).probe(q.Path.Root, item{})
}

// probe stops at the first item, except in strict mode, where a later error counts.
func (e *evaluator) probe(n *jsonpath.Node, target item) (exists bool, err error) {
	wasProbing := e.isProbing
	e.isProbing = !e.Path.IsStrict
	err = e.evaluate(n, target, func(item) error {
		if exists = true; e.Path.IsStrict {
			return nil
		}
		return errFound
	})
	if e.isProbing = wasProbing; errors.Is(err, errFound) {
		return true, nil
	}
	return exists, err
}

// collect returns the items of n. With unwraps, lax mode replaces an array by its elements. The caller resets heldBytes.
func (e *evaluator) collect(n *jsonpath.Node, target item, unwraps bool) (items []item, err error) {
	const itemBytes = 48
	add := func(next item) error {
		items, e.heldBytes = append(items, next), e.heldBytes+itemBytes
		return e.countStep()
	}
	wasProbing := e.isProbing
	e.isProbing = false
	err = e.evaluate(n, target, func(next item) error {
		if unwraps && !e.Path.IsStrict && next.Kind() == jsonb.KindArray {
			return forEachChild(next, add)
		}
		return add(next)
	})
	e.isProbing = wasProbing
	return items, err
}

func (e *evaluator) countStep() error {
	const stepsPerCheck = 1024
	if e.stepCount++; e.stepCount%stepsPerCheck == 0 {
		return e.CheckProgress(e.heldBytes)
	}
	return nil
}

func (e *evaluator) restoreHeldBytes(heldBytes int) { e.heldBytes = heldBytes }

// forEachChild visits the elements of an array, or the values of an object.
func forEachChild(container item, visit consumer) error {
	if container.lacksID {
		return newIDRefusal()
	}
	isKey := false
	for child := range container.IterateElements() {
		if isKey = !isKey && container.Kind() == jsonb.KindObject; isKey {
			continue
		}
		if err := visit(item{Document: child}); err != nil {
			return err
		}
	}
	return nil
}

// evaluate applies the chain that starts at n to target.
func (e *evaluator) evaluate(n *jsonpath.Node, target item, yield consumer) error {
	if n == nil {
		return yield(target)
	}
	unwraps := n.Kind == jsonpath.KindMember || n.Kind == jsonpath.KindAllMembers || n.Kind == jsonpath.KindFilter ||
		n.Kind == jsonpath.KindMethod && n.Name != "type" && n.Name != "size"
	if unwraps && !e.Path.IsStrict && target.Kind() == jsonb.KindArray {
		return forEachChild(target, func(element item) error { return e.applyNode(n, element, yield) })
	}
	return e.applyNode(n, target, yield)
}

func (e *evaluator) reportStructure(code query.Code, message string, arguments ...any) error {
	if e.ignoresStructure {
		return nil
	}
	return newDataError(code, message, arguments...)
}

func (e *evaluator) applyNode(n *jsonpath.Node, target item, yield consumer) error {
	if err := e.countStep(); err != nil {
		return err
	}
	proceed := func(result item) error { return e.evaluate(n.Next, result, yield) }
	switch n.Kind {
	case jsonpath.KindLiteral:
		return proceed(item{Document: n.Literal})
	case jsonpath.KindRoot:
		return proceed(item{Document: e.Document})
	case jsonpath.KindCurrent:
		return proceed(e.current)
	case jsonpath.KindLast:
		return proceed(newNumber(numeric.New(int64(e.arraySize-1), 0)))
	case jsonpath.KindVariable:
		if value := e.Variables.FindMember([]byte(n.Name)); value != nil {
			return proceed(item{Document: value})
		}
		return query.NewSQLError(sqlstate.UndefinedObject, `could not find jsonpath variable "%s"`, n.Name)
	case jsonpath.KindSign:
		return e.applySign(n, target, proceed)
	case jsonpath.KindArithmetic:
		return e.applyArithmetic(n, target, proceed)
	case jsonpath.KindMember:
		if target.lacksID && n.Name == "id" {
			return newIDRefusal()
		} else if member := target.FindMember([]byte(n.Name)); member != nil {
			return proceed(item{Document: member})
		} else if target.Kind() == jsonb.KindObject {
			return e.reportStructure(memberNotFound, `JSON object does not contain key "%s"`, n.Name)
		}
		return e.reportStructure(memberNotFound, "jsonpath member accessor can only be applied to an object")
	case jsonpath.KindAllMembers:
		if target.Kind() == jsonb.KindObject {
			return forEachChild(target, proceed)
		}
		return e.reportStructure(objectNotFound, "jsonpath wildcard member accessor can only be applied to an object")
	case jsonpath.KindAllElements:
		if target.Kind() == jsonb.KindArray {
			return forEachChild(target, proceed)
		} else if !e.Path.IsStrict {
			return proceed(target)
		}
		return e.reportStructure(arrayNotFound, "jsonpath wildcard array accessor can only be applied to an array")
	case jsonpath.KindSubscripts:
		return e.applySubscripts(n, target, proceed)
	case jsonpath.KindDescendants:
		ignoredStructure := e.ignoresStructure
		e.ignoresStructure = true
		err := e.visitDescendants(n.Levels, 0, target, proceed)
		e.ignoresStructure = ignoredStructure
		return err
	case jsonpath.KindFilter:
		outer := e.current
		e.current = target
		result, err := e.testPredicate(n.Operands[0], target)
		if e.current = outer; err != nil || result != isTrue {
			return err
		}
		return proceed(target)
	case jsonpath.KindMethod:
		return e.applyMethod(n, target, proceed)
	}
	result, err := e.testPredicate(n, target)
	if err != nil {
		return err
	}
	return proceed(item{Document: [...]jsonb.Document{isFalse: jsonb.False, isUnknown: jsonb.Null, isTrue: jsonb.True}[result]})
}

func (e *evaluator) visitDescendants(levels [2]uint32, level uint32, target item, proceed consumer) error {
	err := e.countStep()
	if err == nil && (level >= levels[0] || level > 0 && target.IsScalar() && levels == [2]uint32{jsonpath.LastLevel, jsonpath.LastLevel}) {
		err = proceed(target)
	}
	if level == 0 && !target.IsScalar() && (e.IsSilent || e.predicateDepth > 0) && IsDataError(err) { // PostgreSQL overwrites this one.
		err = nil
	}
	if err != nil || level >= levels[1] || target.IsScalar() {
		return err
	}
	return forEachChild(target, func(child item) error { return e.visitDescendants(levels, level+1, child, proceed) })
}

func (e *evaluator) applySubscripts(n *jsonpath.Node, target item, proceed consumer) error {
	isArray, size := target.Kind() == jsonb.KindArray, 1
	if isArray {
		size = target.CountChildren()
	} else if e.Path.IsStrict {
		return e.reportStructure(arrayNotFound, "jsonpath array accessor can only be applied to an array")
	}
	defer func(outerSize int) { e.arraySize = outerSize }(e.arraySize)
	e.arraySize = size
	for pairs := n.Operands; len(pairs) > 0; pairs = pairs[2:] {
		first, err := e.computeSubscript(pairs[0], target)
		last := first
		if err == nil && pairs[1] != nil {
			last, err = e.computeSubscript(pairs[1], target)
		}
		if err == nil && (first < 0 || first > last || last >= size) {
			err = e.reportStructure(invalidSubscript, "jsonpath array subscript is out of bounds")
		}
		for index := max(first, 0); err == nil && index <= min(last, size-1); index++ {
			if isArray {
				err = proceed(item{Document: target.FindElement(index)})
			} else {
				err = proceed(target)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *evaluator) computeSubscript(n *jsonpath.Node, target item) (int, error) {
	defer e.restoreHeldBytes(e.heldBytes)
	items, err := e.collect(n, target, false)
	if err != nil {
		return 0, err
	}
	if !isSingleNumber(items) {
		return 0, newDataError(invalidSubscript, "jsonpath array subscript is not a single numeric value")
	}
	index, fits := items[0].getNumber().Round(0, numeric.RoundTowardZero).ConvertToInt64()
	if !fits || index < math.MinInt32 || index > math.MaxInt32 {
		return 0, newDataError(invalidSubscript, "jsonpath array subscript is out of integer range")
	}
	return int(index), nil
}

func isSingleNumber(items []item) bool { return len(items) == 1 && items[0].Kind() == jsonb.KindNumber }

func (i item) getNumber() numeric.Number { return numeric.Decode(i.GetContent()) }

func newNumber(number numeric.Number) item { return item{Document: jsonpath.NewNumber(number)} }

func (e *evaluator) applySign(n *jsonpath.Node, target item, proceed consumer) error {
	defer e.restoreHeldBytes(e.heldBytes)
	operands, err := e.collect(n.Operands[0], target, true)
	for index := 0; err == nil && index < len(operands); index++ {
		switch operand := operands[index]; {
		case operand.Kind() == jsonb.KindNumber && n.Name == "-":
			err = proceed(newNumber(operand.getNumber().Negate()))
		case operand.Kind() == jsonb.KindNumber:
			err = proceed(operand)
		case !e.isProbing || n.Next != nil:
			err = newDataError(numberNotFound, "operand of unary jsonpath operator %s is not a numeric value", n.Name)
		}
	}
	return err
}

func (e *evaluator) applyArithmetic(n *jsonpath.Node, target item, proceed consumer) (err error) {
	defer e.restoreHeldBytes(e.heldBytes)
	var operands [2][]item
	for index := range operands {
		if operands[index], err = e.collect(n.Operands[index], target, true); err != nil {
			return err
		}
	}
	for index, side := range [...]string{"left", "right"} {
		if !isSingleNumber(operands[index]) {
			return newDataError(SingletonRequired, "%s operand of jsonpath operator %s is not a single numeric value", side, n.Name)
		}
	}
	result, right := operands[0][0].getNumber(), operands[1][0].getNumber()
	switch n.Name {
	case "+":
		result = result.Add(right)
	case "-":
		result = result.Subtract(right)
	case "*":
		result = result.Multiply(right)
	case "/":
		result, err = result.Divide(right)
	default:
		result, err = result.Modulo(right)
	}
	if err == nil {
		err = result.CheckRange()
	}
	if err != nil {
		return DataError{err}
	}
	return proceed(newNumber(result))
}
