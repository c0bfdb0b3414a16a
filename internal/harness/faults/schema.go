package faults

import (
	"fmt"
	"strconv"

	"quorate/client"
	"quorate/internal/harness/faults/history"
)

const (
	registerTable = "registers"
	listTable     = "lists"
)

// statementViolatingCheck always fails, and must roll back the statements before it.
var statementViolatingCheck = client.NewStatement("INSERT INTO counters (id, value) VALUES (-1, -1)")

// buildSchema includes 1 MiB of padding, so that a snapshot and a database file have many pages.
func buildSchema(clientCount int) []client.Statement {
	const series = "WITH RECURSIVE series(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM series WHERE id + 1 < $1) "
	return []client.Statement{
		client.NewStatement("CREATE TABLE registers (id INTEGER PRIMARY KEY, value TEXT NOT NULL)"),
		client.NewStatement("CREATE TABLE lists (id INTEGER PRIMARY KEY, value TEXT NOT NULL)"),
		client.NewStatement("CREATE TABLE accounts (id INTEGER PRIMARY KEY, value INTEGER NOT NULL)"),
		client.NewStatement("CREATE TABLE counters (id INTEGER PRIMARY KEY, value INTEGER NOT NULL CHECK (value >= 0), stamp TEXT)"),
		client.NewStatement("CREATE TABLE padding (id INTEGER PRIMARY KEY, value BLOB NOT NULL)"),
		client.NewStatement(series+"INSERT INTO accounts SELECT id, 0 FROM series", history.AccountCount),
		client.NewStatement(series+"INSERT INTO counters SELECT id, 0, NULL FROM series", clientCount),
		client.NewStatement(series+"INSERT INTO padding SELECT id, randomblob(1024) FROM series", 1024),
	}
}

func buildRead(table string, id int64) client.Statement {
	return client.NewStatement("SELECT value FROM "+table+" WHERE id = $1", id)
}

func buildWrite(table string, id int64, value string) client.Statement {
	return client.NewStatement("INSERT INTO "+table+
		" (id, value) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET value = excluded.value", id, value)
}

func buildAppend(table string, id int64, element string) client.Statement {
	return client.NewStatement("INSERT INTO "+table+" (id, value) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET value = "+table+".value || excluded.value", id, element+" ")
}

// buildReads uses one statement per row, so that the result also tests isolation between statements.
func buildReads(table string, firstID, count int64) (statements []client.Statement) {
	for offset := range count {
		statements = append(statements, buildRead(table, firstID+offset))
	}
	return statements
}

// buildTransfer also stores the time and a random value, on which the replicas must agree.
func buildTransfer(transfer history.Transfer) []client.Statement {
	const update = "UPDATE accounts SET value = value + $1 WHERE id = $2"
	return []client.Statement{
		client.NewStatement("UPDATE counters SET value = value + 1, stamp = random() || unixepoch('subsec') WHERE id = $1 RETURNING value", transfer.Client),
		client.NewStatement(update, -transfer.Amount, transfer.Source),
		client.NewStatement(update, transfer.Amount, transfer.Destination),
	}
}

func parseIntegers(values []string) (integers []int64, err error) {
	integers = make([]int64, len(values))
	for index, value := range values {
		if integers[index], err = strconv.ParseInt(value, 10, 64); err != nil {
			return nil, fmt.Errorf("%w: ledger values %q lack a row or are not integers", history.ErrViolation, values)
		}
	}
	return integers, nil
}
