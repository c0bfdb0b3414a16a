package database

import (
	"context"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/storage/pagestore"
)

// listContentQueriesSQL yields one query for each table that stores rows, shadow tables included.
const listContentQueriesSQL = `SELECT format('SELECT %s* FROM "%w" NOT INDEXED', iif(wr, '', '_rowid_, '), name)
	FROM pragma_table_list WHERE schema = 'main' AND type IN ('table', 'shadow') ORDER BY name`

// ComputeDigest hashes the logical content of version: the schema, every row, the records and the
// directory of the idempotency records. The caller keeps its pin of version.
func (d *Database) ComputeDigest(ctx context.Context, version *pagestore.Version) (string, error) {
	checkCanceled := func() *query.Error { return d.CheckCanceled(ctx) }
	connection := d.NewConnection(session.ModeRead, checkCanceled, checkCanceled)
	defer connection.Close()
	version.Retain()
	defer connection.Detach()
	if err := connection.Attach(version); err != nil {
		return "", err
	}
	records, err := connection.State.ReadRecords(version)
	keyDirectory := make([]byte, pagestore.PageSize)
	if err := errors.Join(err, version.ReadPage(IdempotencySpace, 0, keyDirectory)); err != nil {
		return "", err
	}
	hasher := xxh3.New()
	_, _ = hasher.Write(records.AppendTo(keyDirectory)) // A hasher never fails.
	if err := hashDatabase(connection.Session, hasher); err != nil {
		return "", err
	}
	return fmt.Sprintf("%x", hasher.Sum128().Bytes()), nil
}

func hashDatabase(connection *session.Session, hasher *xxh3.Hasher) error {
	queries := []string{"PRAGMA user_version", "PRAGMA application_id"}
	err := connection.ForEachRow(listContentQueriesSQL, func(row []query.Value) error {
		queries = append(queries, string(row[0].Bytes()))
		return nil
	})
	var encoded []byte
	for ; len(queries) > 0 && err == nil; queries = queries[1:] {
		_, _ = hasher.WriteString(queries[0])
		err = connection.ForEachRow(queries[0], func(row []query.Value) error {
			encoded = query.AppendRow(encoded[:0], row)
			_, err := hasher.Write(encoded)
			return err
		})
	}
	return err
}
