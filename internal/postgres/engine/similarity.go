package engine

import (
	"cmp"
	"strconv"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// defaultThresholds holds the defaults of the settings pg_trgm.FUNCTION_threshold, which the operators of pg_trgm use.
var defaultThresholds = map[string]float32{"similarity": 0.3, "word_similarity": 0.6, "strict_word_similarity": 0.5}

func implementSimilarityOperator(pattern, functionName string, isCommuted bool) {
	builtin.Implement(pattern, func(c *builtin.Call, arguments []query.Value) (query.Value, error) {
		e, isRunning := c.Session.(*Executor)
		if !isRunning {
			return query.Value{}, query.NewSQLError(sqlstate.FeatureNotSupported, "function %s needs a session of a PostgreSQL database", pattern)
		}
		if isCommuted {
			arguments = []query.Value{arguments[1], arguments[0]}
		}
		threshold, thresholdError := e.getSimilarityThreshold(functionName)
		similarity, err := builtin.FindFunctions("pg_trgm." + functionName)[0].Evaluate(c, arguments)
		return types.NewBool(similarity.Real() >= threshold), cmp.Or(thresholdError, err)
	})
}

func init() {
	for name := range defaultThresholds {
		if implementSimilarityOperator("pg_trgm."+name+"_op", name, false); name != "similarity" {
			implementSimilarityOperator("pg_trgm."+name+"_commutator_op", name, true)
		}
	}
	implement("pg_trgm.show_limit", func(e *Executor, _ []query.Value) (query.Value, error) {
		threshold, err := e.getSimilarityThreshold("similarity")
		return query.NewReal(float64(float32(threshold))), err
	})
}

func (e *Executor) getSimilarityThreshold(functionName string) (float64, error) {
	name := "pg_trgm." + functionName + "_threshold"
	text, _ := e.callCurrentSetting([]query.Value{query.NewText(name), query.NewInteger(1)})
	if len(text.Bytes()) == 0 {
		return float64(defaultThresholds[functionName]), nil
	}
	threshold, err := strconv.ParseFloat(string(text.Bytes()), 64)
	if err != nil || threshold < 0 || threshold > 1 {
		return 0, query.NewSQLError(sqlstate.InvalidParameterValue, `invalid value for parameter "%s": "%s"`, name, text.Bytes())
	}
	return threshold, nil
}
