package vector

import (
	"math"
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// kernel computes a strict function for a batch. It returns nil if any row needs the function itself.
type kernel func(a *arena, arguments []*vector) *vector

// wordOperation fills results, and reports whether all fit. right is left for a function of one argument.
type wordOperation func(results, left, right []int64) (fits bool)

// findKernel returns nil for most functions. Those that have a kernel took most of the time of some report without it.
func findKernel(f *builtin.Function) kernel {
	switch {
	case f.Name == "float8" && slices.Equal(f.ArgumentTypes, []*types.Type{types.Numeric}):
		return newDecimalKernel(classValue, func(_ *arena, number, _ numeric.Number) (query.Value, error) {
			return query.NewReal(number.ConvertToFloat(64)), nil
		})
	case slices.Equal(f.ArgumentTypes, []*types.Type{types.Numeric, types.Numeric}) && isOperator(f, "/"):
		return newDecimalKernel(classDecimal, func(a *arena, dividend, divisor numeric.Number) (query.Value, error) {
			quotient, err := dividend.Divide(divisor)
			return a.encodeNumber(quotient), err
		})
	}
	operation := findWordOperation(f)
	if operation == nil {
		return nil
	}
	resultClass := classifyType(f.Result)
	return func(a *arena, arguments []*vector) *vector {
		left, right := arguments[0], arguments[len(arguments)-1]
		if left.values != nil || right.values != nil {
			return nil
		}
		result := a.newWords(len(left.words), resultClass)
		if !operation(result.words, left.words, right.words) {
			return nil
		}
		result.addNulls(a, left)
		result.addNulls(a, right)
		return result
	}
}

// newDecimalKernel spares a function of one or two decimals the encoding of its arguments.
func newDecimalKernel(resultClass class, compute func(a *arena, left, right numeric.Number) (query.Value, error)) kernel {
	return func(a *arena, arguments []*vector) *vector {
		left, right := arguments[0], arguments[len(arguments)-1]
		if left.values != nil || right.values != nil {
			return nil
		}
		result := a.newNulls(len(left.words), classValue)
		for row := range result.values {
			if left.isNull(row) || right.isNull(row) {
				continue
			}
			var err error
			if result.values[row], err = compute(a, numeric.Compact(left.words[row]).Expand(), numeric.Compact(right.words[row]).Expand()); err != nil {
				return nil
			}
		}
		return result.convertToWords(a, resultClass)
	}
}

func isOperator(f *builtin.Function, name string) bool {
	return len(f.ArgumentTypes) == 2 && slices.ContainsFunc(builtin.FindOperators(name), func(o *builtin.Operator) bool { return o.Function == f })
}

func isIntegerType(t *types.Type) bool { return t == types.Int2 || t == types.Int4 || t == types.Int8 }

func findWordOperation(f *builtin.Function) wordOperation {
	arguments := f.ArgumentTypes
	switch {
	case f.Extension != "" || len(arguments) == 0:
	case f.Name == "numeric" && len(arguments) == 1 && isIntegerType(arguments[0]):
		return convertIntegers
	case f.Name == "round" && slices.Equal(arguments, []*types.Type{types.Numeric, types.Int4}):
		return roundDecimals
	case slices.Equal(arguments, []*types.Type{types.Date, types.Date}) && isOperator(f, "-"):
		return subtractDates
	case slices.Equal(arguments, []*types.Type{types.Numeric, types.Numeric}):
		for name, operation := range map[string]wordOperation{"+": addDecimals, "-": subtractDecimals, "*": multiplyDecimals} {
			if isOperator(f, name) {
				return operation
			}
		}
	case isIntegerType(arguments[0]) && isIntegerType(arguments[len(arguments)-1]):
		for name, combine := range map[string]func(_, _ int64) (int64, bool){"+": numeric.AddChecked, "-": numeric.SubtractChecked, "*": numeric.MultiplyChecked} {
			if isOperator(f, name) {
				return func(results, left, right []int64) (fits bool) {
					return combineIntegers(results, left, right, combine, f.Result)
				}
			}
		}
	}
	return nil
}

func combineIntegers(results, left, right []int64, combine func(_, _ int64) (int64, bool), resultType *types.Type) bool {
	for row := range results {
		result, hasOverflowed := combine(left[row], right[row])
		if results[row] = result; hasOverflowed || !resultType.FitsInteger(result) {
			return false
		}
	}
	return true
}

func subtractDates(results, left, right []int64) bool {
	const limit = math.MaxInt32 / 2 // It excludes the infinities, and differences beyond 32 bits.
	for row := range results {
		if results[row] = left[row] - right[row]; max(left[row], right[row]) > limit || min(left[row], right[row]) < -limit {
			return false
		}
	}
	return true
}

func convertIntegers(results, integers, _ []int64) bool {
	for row := range results {
		result, fits := numeric.NewCompact(integers[row], 0)
		if results[row] = int64(result); !fits {
			return false
		}
	}
	return true
}

func roundDecimals(results, decimals, scales []int64) bool {
	for row := range results {
		result, fits := numeric.Compact(decimals[row]).Round(int(scales[row]))
		if results[row] = int64(result); !fits {
			return false
		}
	}
	return true
}

func addDecimals(results, left, right []int64) bool {
	for row := range results {
		result, fits := numeric.Compact(left[row]).Add(numeric.Compact(right[row]))
		if results[row] = int64(result); !fits {
			return false
		}
	}
	return true
}

func subtractDecimals(results, left, right []int64) bool {
	for row := range results {
		result, fits := numeric.Compact(left[row]).Subtract(numeric.Compact(right[row]))
		if results[row] = int64(result); !fits {
			return false
		}
	}
	return true
}

func multiplyDecimals(results, left, right []int64) bool {
	for row := range results {
		result, fits := numeric.Compact(left[row]).Multiply(numeric.Compact(right[row]))
		if results[row] = int64(result); !fits {
			return false
		}
	}
	return true
}
