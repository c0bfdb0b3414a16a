package session

import "quorate/internal/query"

// traitsBeyondRows marks the statements that query.Statement.DeniesSchemaChange refuses.
const traitsBeyondRows = TraitChangesSchema | TraitChangesStatistics | traitDisablesForeignKeys | traitChangesHeader

const codeAuth = 23 // SQLITE_AUTH

// ErrSchemaChangeDenied is the refusal of a statement with query.Statement.DeniesSchemaChange.
var ErrSchemaChangeDenied = &query.Error{
	Class: query.ClassSQL, SQLiteCode: codeAuth,
	Message: "not authorized: the user may change rows, but not the schema, its statistics or its constraints",
}
