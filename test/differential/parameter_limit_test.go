package differential

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"

	"quorate/internal/harness/differential"
	"quorate/internal/harness/require"
)

func TestListsTakeAsManyParametersAsTheProtocol(t *testing.T) {
	connection := differential.NewPair(t, startServer(t), differential.Extended).Quorate
	placeholders, values := make([]string, math.MaxUint16), make([][]byte, math.MaxUint16)
	for index := range values {
		placeholders[index], values[index] = "$"+strconv.Itoa(index+1), []byte(strconv.Itoa(index))
	}
	require.NoError(t, connection.Exec(t.Context(), "CREATE TABLE numbers (id integer PRIMARY KEY)").Close())
	for _, sql := range []string{
		fmt.Sprintf("INSERT INTO numbers VALUES (%s)", strings.Join(placeholders, "), (")),
		fmt.Sprintf("DELETE FROM numbers WHERE id IN (%s)", strings.Join(placeholders, ", ")),
	} {
		description, err := connection.Prepare(t.Context(), "", sql, nil)
		require.NoError(t, err)
		result := connection.ExecPrepared(t.Context(), "", values, nil, nil).Read()
		if require.NoError(t, result.Err); len(description.ParamOIDs) != len(values) || result.CommandTag.RowsAffected() != int64(len(values)) {
			t.Errorf("%.30s: %d parameters and the tag %q, expected %d parameters and rows", sql, len(description.ParamOIDs), result.CommandTag, len(values))
		}
	}
}
