package query

// LoadAction says what a statement does with a bulk load. The constants travel between nodes and cannot change.
type LoadAction uint8

// The actions. Package staged describes their order and their payloads.
const (
	// LoadNone marks an ordinary statement.
	LoadNone LoadAction = iota
	// LoadDescribe returns the plan of the load as one BLOB, and changes nothing.
	LoadDescribe
	// LoadInsert moves the staged rows to their table.
	LoadInsert
	// LoadExplain runs a statement whose rows are known to be invalid, and fails even if it would succeed.
	LoadExplain
	// The remaining actions are steps, which the leader runs without SQL. Each can be repeated.
	LoadBegin
	LoadAppend
	LoadRenew
	LoadFinish
	LoadDiscard
)

// Load makes a statement part of a bulk load. Only nodes set it, because a payload becomes the content of pages.
type Load struct {
	Action  LoadAction
	ID      uint64
	Payload []byte
}

// GetLoadStep returns nil unless r is a step of a load.
func (r *Request) GetLoadStep() *Load {
	if len(r.Statements) == 1 && r.Statements[0].Load.Action >= LoadBegin {
		return &r.Statements[0].Load
	}
	return nil
}
