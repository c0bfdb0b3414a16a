package sqlite

import (
	"math"

	"quorate/internal/sql/portablemath"
)

var (
	unaryMathFunctions = map[string]func(float64) float64{
		"exp": portablemath.Exp, "sin": portablemath.Sin, "cos": portablemath.Cos, "tan": portablemath.Tan,
		"asin": portablemath.Asin, "acos": portablemath.Acos, "atan": portablemath.Atan,
		"sinh": portablemath.Sinh, "cosh": portablemath.Cosh, "tanh": portablemath.Tanh,
		"asinh": portablemath.Asinh, "acosh": portablemath.Acosh, "atanh": portablemath.Atanh,
	}
	binaryMathFunctions = map[string]func(_, _ float64) float64{"pow": portablemath.Pow, "atan2": portablemath.Atan2}
	// logarithms is indexed by the user data with which SQLite registers ln, log10 and log2.
	logarithms = [...]func(float64) float64{portablemath.Log, portablemath.Log10, portablemath.Log2}
)

// replaceMathFunctions detaches SQLite from package math, whose results depend on the CPU.
func (c *Conn) replaceMathFunctions(table functionTable) {
	for name, function := range unaryMathFunctions {
		replaceFunction(table, name, function)
	}
	for name, function := range binaryMathFunctions {
		replaceFunction(table, name, function)
	}
	replaceFunction(table, "logFunc", c.computeLogarithm)
	wrapFunction(table, "absFunc", c.wrapAbsoluteValue)
}

// wrapAbsoluteValue corrects original, SQLite's abs(), which keeps the sign of -0.
func (c *Conn) wrapAbsoluteValue(original func(_, _, _ int32)) func(_, _, _ int32) {
	return func(context, argumentCount, arguments int32) {
		if argument := c.getArgument(arguments, 0); c.module.Xsqlite3_value_type(argument) == typeReal {
			c.module.Xsqlite3_result_double(context, math.Abs(c.module.Xsqlite3_value_double(argument)))
		} else {
			original(context, argumentCount, arguments)
		}
	}
}

// computeLogarithm implements ln(X), log(X), log10(X), log2(X) and log(B, X). As in SQLite, the result
// is NULL unless the first argument is numeric, X exceeds 0 and B exceeds 1.
func (c *Conn) computeLogarithm(context, argumentCount, arguments int32) {
	first := c.getArgument(arguments, 0)
	if kind := c.module.Xsqlite3_value_numeric_type(first); kind != typeInteger && kind != typeReal {
		return
	}
	switch base, x := c.module.Xsqlite3_value_double(first), c.module.Xsqlite3_value_double(c.getArgument(arguments, argumentCount-1)); {
	case x <= 0:
	case argumentCount == 1:
		c.module.Xsqlite3_result_double(context, logarithms[c.module.Xsqlite3_user_data(context)](x))
	case base > 1:
		c.module.Xsqlite3_result_double(context, portablemath.LogBase(base, x))
	}
}

// replaceRankLogarithm corrects the weights that bm25() computes with a direct call of math.Log, when
// it stores them in a struct Fts5Bm25Data. TestRankUsesThePortableLogarithm checks the offset.
func (c *Conn) replaceRankLogarithm(table functionTable) {
	const weightsOffset = 16
	var rowCount float64
	wrapFunction(table, "fts5ApiRowCount", func(countRows func(_, _ int32) int32) func(_, _ int32) int32 {
		return func(context, result int32) int32 {
			code := countRows(context, result)
			rowCount = float64(c.memory.readInt64(result))
			return code
		}
	})
	wrapFunction(table, "fts5ApiSetAuxdata", func(storeData func(_, _, _ int32) int32) func(_, _, _ int32) int32 {
		return func(context, data, destructor int32) int32 {
			for phrase := range c.memory.readInt32(data) {
				address := c.memory.readInt32(data+weightsOffset) + 8*phrase
				weight := recomputeWeight(math.Float64frombits(uint64(c.memory.readInt64(address))), rowCount)
				c.memory.writeInt64(address, int64(math.Float64bits(weight)))
			}
			return storeData(context, data, destructor)
		}
	})
}

// recomputeWeight recovers the integer count of matching rows from an inverse document frequency, and
// computes that frequency again.
func recomputeWeight(weight, rowCount float64) float64 {
	const commonPhraseWeight = 1e-6 // FTS5 substitutes it for a logarithm that is not positive.
	if weight == commonPhraseWeight {
		return weight
	}
	matchCount := math.Floor((rowCount + 1) / (portablemath.Exp(weight) + 1))
	return portablemath.Log((rowCount - matchCount + 0.5) / (matchCount + 0.5))
}
