package job

import (
	"errors"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/session"
)

// maxListedKeyCount limits the keys in one statement.
const maxListedKeyCount = 2048

// rowStatement is an UPDATE or DELETE that can run for a part of the rows of its table, because its effect on a row does
// not depend on its changes to others.
type rowStatement interface {
	isDeletion() bool
	// restrictToKeys returns the statements for the rows of target with keys.
	restrictToKeys(target *table, keys [][]query.Value) []query.Statement
}

// prepareRowStatement returns a *query.Error if request is no rowStatement. The results are valid for the schema of connection.
func prepareRowStatement(connection *session.Session, request *query.Request) (rowStatement, *table, error) {
	statement, err := parseBatchedStatement(request)
	if err != nil {
		return nil, nil, err
	}
	name := statement.write.Table.Name.Unquote()
	target, err := describeTable(connection, name)
	if errors.Is(err, errUnsupported) {
		return nil, nil, newBatchingError("there is no ordinary table named %q", name)
	} else if err != nil {
		return nil, nil, err
	}
	// The bounds of a batch are stored keys, which the translation of a typed statement would convert or refuse.
	translated, err := connection.Translate(&request.Statements[0])
	if err != nil {
		return nil, nil, err
	}
	if statement, err = parseBatchedStatement(&query.Request{Statements: []query.Statement{translated}}); err != nil {
		return nil, nil, err
	}
	if err := statement.checkSources(connection); err != nil {
		return nil, nil, err
	}
	return statement, target, statement.checkAssignments(connection, target)
}

func (s *batchedStatement) isDeletion() bool { return len(s.assignments) == 0 }

func (s *batchedStatement) restrictToKeys(target *table, keys [][]query.Value) (statements []query.Statement) {
	if target.key.isRowid() {
		for chunk := range slices.Chunk(keys, maxListedKeyCount) {
			statements = append(statements, s.restrictToRowids(target.key[0].name, chunk))
		}
		return statements
	}
	for _, key := range keys {
		statements = append(statements, s.restrictToRange(keyRange{{target.key, "=", key}}))
	}
	return statements
}
