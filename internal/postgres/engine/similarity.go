package engine

import (
	"strconv"

	"quorate/internal/postgres/builtin"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func init() {
	implement("pg_trgm.similarity_op", func(e *Executor, arguments []query.Value) (query.Value, error) {
		threshold, err := e.getSimilarityThreshold()
		return builtin.MeetsSimilarity(arguments, threshold), err
	})
	implement("pg_trgm.show_limit", func(e *Executor, _ []query.Value) (query.Value, error) {
		threshold, err := e.getSimilarityThreshold()
		return query.NewReal(float64(float32(threshold))), err
	})
}

func (e *Executor) getSimilarityThreshold() (float64, error) {
	const name, defaultThreshold = "pg_trgm.similarity_threshold", float64(float32(0.3))
	text, _ := e.callCurrentSetting([]query.Value{query.NewText(name), query.NewInteger(1)})
	if len(text.Bytes()) == 0 {
		return defaultThreshold, nil
	}
	threshold, err := strconv.ParseFloat(string(text.Bytes()), 64)
	if err != nil || threshold < 0 || threshold > 1 {
		return 0, query.NewSQLError(sqlstate.InvalidParameterValue, `invalid value for parameter "%s": "%s"`, name, text.Bytes())
	}
	return threshold, nil
}
