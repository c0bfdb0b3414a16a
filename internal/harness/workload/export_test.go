package workload

// IssueOperation issues an operation on a chosen key.
func (l *Ledger) IssueOperation(kind Kind, key int64) Operation {
	return l.issueOperation(0, kind, key)
}
