package translate

import (
	"fmt"

	"quorate/internal/sql/function"
	"quorate/internal/sql/types"
)

// computeShift fails where 64 bits give another result than the width of left. A shift is the only
// operation on integers that wraps in PostgreSQL instead of failing.
func (t *translator) computeShift(operator string, left, right operand) operand {
	value, count := t.convertToInteger(left), callScalar("shift_count", types.Integer, t.convertToInteger(right))
	result := inheritWidth(formatInfix(types.Integer, value, operator, count), left)
	hasSmallCount := count.constant != nil && count.constant.Integer() < 32
	if !t.isPostgreSQL || result.Precision == 0 || left.Kind == types.Any || operator == ">>" && hasSmallCount {
		return result
	}
	bitCount := result.Precision
	if left.Kind == types.Integer {
		bitCount = left.Precision
	}
	limit := int64(1) << (bitCount - 1)
	wrapped := fmt.Sprintf("(((%s %s (%s & 31)) + %d) & %d) - %[4]d", value.enclose(), operator, count.enclose(), limit, 2*limit-1)
	// A value beyond the width does not exist in PostgreSQL, so its writer relies on 64 bits.
	differs := fmt.Sprintf("%s BETWEEN %d AND %d AND %s <> %s", value.enclose(), -limit, limit-1, result.enclose(), wrapped)
	return failWhen(differs, applyConversion(function.RefusedShift, types.Integer, result), result)
}
