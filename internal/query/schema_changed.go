package query

import "errors"

const codeSchema = 17 // SQLITE_SCHEMA

// ErrSchemaChanged is the failure of a request whose SchemaVersion is outdated.
var ErrSchemaChanged = &Error{
	Class: ClassConflict, SQLiteCode: codeSchema, Message: "the schema changed during the transaction: run it again",
}

// IsSchemaChanged reports whether err is ErrSchemaChanged, or a copy of it from another node.
func IsSchemaChanged(err error) bool {
	queryError, found := errors.AsType[*Error](err)
	return found && queryError.Class == ClassConflict && queryError.SQLiteCode == codeSchema
}
