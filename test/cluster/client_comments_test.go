package cluster_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestClientCommentsDoNotActAsMarkers(t *testing.T) {
	ctx, cluster := clustertest.NewContext(t), clustertest.Start(t, localcluster.Options{NodeCount: 1})
	database := clustertest.NewClient(t, cluster)
	_, err := database.Execute(ctx, `CREATE TABLE plain (/* quorate_untyped */ id INTEGER PRIMARY KEY, n SMALLINT);
		CREATE TABLE typed (/* quorate_typed */ id INTEGER PRIMARY KEY, n SMALLINT)`)
	require.NoError(t, err)
	connection, err := pgx.Connect(ctx, cluster.Nodes()[0].PostgresURL())
	require.NoError(t, err)
	defer connection.Close(ctx)

	for name, execute := range map[string]func(sql string) (int64, error){
		"HTTP": func(sql string) (int64, error) {
			result, err := database.Execute(ctx, sql)
			return result.RowsAffected, err
		},
		"libSQL": func(sql string) (rowCount int64, err error) {
			err = database.RunTransaction(ctx, client.TransactionOptions{}, func(transaction *client.Transaction) error {
				result, err := transaction.Run(ctx, client.Statement{SQL: sql})
				rowCount = result.RowsAffected
				return err
			})
			return rowCount, err
		},
		"PostgreSQL": func(sql string) (int64, error) {
			tag, err := connection.Exec(ctx, sql)
			return tag.RowsAffected(), err
		},
	} {
		for _, table := range []string{"plain", "typed"} {
			for _, marker := range []string{"/* quorate_row_count 42 */ ", "-- /* quorate_row_count 42 */\n", "/* quorate_counts_selected_rows */ "} {
				_, err := database.Execute(ctx, fmt.Sprintf("INSERT OR IGNORE INTO %s VALUES (1, 1), (2, 2)", table))
				require.NoError(t, err)
				for _, template := range []string{"DELETE FROM %s WHERE id = 7", "INSERT INTO %[1]s SELECT * FROM %[1]s WHERE true ON CONFLICT DO NOTHING"} {
					sql := marker + fmt.Sprintf(template, table)
					if rowCount, err := execute(sql); err != nil || rowCount != 0 {
						t.Errorf("%s: %s changed %d rows with error %v, expected 0", name, sql, rowCount, err)
					}
				}
			}
		}
	}

	// An untyped table has no ranges, and generates a deleted key again.
	_, err = database.Execute(ctx, "/* quorate_checks_ranges */ UPDATE plain SET n = 100000")
	require.NoError(t, err)
	_, err = database.Execute(ctx, "/* quorate_retires_keys */ DELETE FROM plain WHERE id = 2 AND '/* quorate_retires_keys */ ' <> ''")
	require.NoError(t, err)
	if result, err := database.Execute(ctx, "INSERT INTO plain (n) VALUES (0)"); err != nil || result.LastInsertID != 2 {
		t.Errorf("generated the key %d with error %v, expected 2", result.LastInsertID, err)
	}
}
