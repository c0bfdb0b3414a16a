package session

import "fmt"

// Substitute can give a schema change its effect in another way than SQLite would. It is called after sql,
// one statement, has been compiled and permitted. SQLite runs the statement unless it returns true.
type Substitute func(connection *Session, sql string) (isDone bool, err error)

// executeOrSubstitute runs statement, whose text is sql.
func (r *scriptRun) executeOrSubstitute(statement *preparedStatement, sql string) error {
	s := r.session
	if s.Substitute == nil || statement.traits&TraitChangesSchema == 0 {
		return r.executeStatement(statement)
	}
	counters := s.Counters()
	isDone, err := s.Substitute(s, sql)
	if err != nil {
		return err
	}
	s.SetCounters(counters)
	if isDone {
		return nil
	}
	return r.executeStatement(statement)
}

// ExecuteWithoutRowCheck runs sql, an ADD COLUMN, without checking the constraints on the existing rows.
func (s *Session) ExecuteWithoutRowCheck(sql string) error {
	s.host.skipsRowCheck = true
	defer func() { s.host.skipsRowCheck = false }()
	return s.Execute(sql)
}

// EditSchema runs sql, which may write sqlite_schema, and then reloads the schema. After an error the
// session must be closed.
func (s *Session) EditSchema(sql string) error {
	cookie, err := s.QueryInteger("PRAGMA schema_version")
	if err != nil {
		return err
	}
	s.transaction.traits |= TraitWrites | TraitStateful | TraitChangesSchema
	return s.ExecuteTrusted(fmt.Sprintf("PRAGMA writable_schema=ON; %s; PRAGMA schema_version=%d; PRAGMA writable_schema=RESET", sql, cookie+1))
}
