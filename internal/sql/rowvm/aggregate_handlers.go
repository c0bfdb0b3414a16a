package rowvm

import (
	"cmp"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
)

// The register of an aggregate is NULL before its first row. It then holds the result so far, or for
// sqlite.FunctionAggregate an index in execution.aggregations.

func runAggStep(e *execution, i *instruction) error {
	state, arguments := &e.registers[i.p3], e.registers[i.p2:][:i.p5]
	switch {
	case i.function == sqlite.FunctionAggregate:
		if state.Kind() == query.KindNull {
			*state, e.aggregations = query.NewInteger(int64(len(e.aggregations))), append(e.aggregations, e.conn.NewAggregation())
		}
		e.arguments = append(e.arguments[:0], arguments...)
		return e.aggregations[state.Integer()].AddRow(e.arguments)
	case len(arguments) > 0 && arguments[0].Kind() == query.KindNull:
	case i.function == sqlite.FunctionCount:
		e.addToRegister(i.p3, 1)
	case i.function == sqlite.FunctionSum:
		sum, isExact := addIntegers(state.Integer(), arguments[0].Integer())
		*state = query.NewInteger(sum)
		return refuseIf(!isExact || arguments[0].Kind() != query.KindInteger)
	default: // The previous instruction names the collation.
		order := sqlite.CompareValues(arguments[0], *state, e.program.instructions[e.next-2].collation)
		if state.Kind() == query.KindNull || order != 0 && order < 0 == (i.function == sqlite.FunctionMin) {
			e.setRegister(i.p3, arguments[0])
		}
	}
	return nil
}

func runAggFinal(e *execution, i *instruction) error {
	switch state := e.registers[i.p1]; i.function {
	case sqlite.FunctionCount:
		e.addToRegister(i.p1, 0)
	case sqlite.FunctionAggregate:
		var aggregation sqlite.Aggregation
		if state.Kind() == query.KindNull {
			aggregation = e.conn.NewAggregation()
		} else {
			aggregation, e.aggregations[state.Integer()] = e.aggregations[state.Integer()], sqlite.Aggregation{}
		}
		defer aggregation.Release()
		for last := len(e.aggregations) - 1; last >= 0 && e.aggregations[last] == (sqlite.Aggregation{}); last-- {
			e.aggregations = e.aggregations[:last]
		}
		result, err := aggregation.GetResult()
		if err != nil || len(result.Bytes()) > maxValueBytes {
			return cmp.Or(err, error(sqlite.ErrRefused))
		}
		e.setRegister(i.p1, result)
	}
	return nil
}
