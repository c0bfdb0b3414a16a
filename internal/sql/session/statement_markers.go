package session

import "quorate/internal/sql/syntax"

// getMarkers returns the comments before the first statement of sql, in which package translate instructs the session.
func getMarkers(sql string) string { return sql[:max(0, syntax.FindStatementStart(sql))] }

// removeMarkers returns a client's own sql without those comments, so that none of them acts.
func removeMarkers(sql string) string { return sql[len(getMarkers(sql)):] }
