package hrana

func (e *exchange) runBatch(steps []step) {
	for index := 0; index < len(steps); index++ {
		if c := steps[index].condition; c != nil && !c.evaluate(steps, e.stream.isAutocommit()) {
			e.output.skipStep(&steps[index])
		} else if group := e.findTransactionGroup(steps[index:]); group != nil {
			e.runTransactionGroup(group)
			index += len(group) - 1
		} else {
			e.runStep(steps[index : index+1])
		}
	}
}

// findTransactionGroup returns the prefix of steps that is a whole transaction in the form that the
// clients' batch methods send, or nil: BEGIN, then statements and COMMIT that each run if the previous
// step succeeded, then ROLLBACK unless COMMIT succeeded.
func (e *exchange) findTransactionGroup(steps []step) []step {
	const minGroupLength = 4
	if len(steps) < minGroupLength || !e.stream.isAutocommit() || e.classifyStep(&steps[0]).kind != kindBegin {
		return nil
	}
	allowsSavepoints := e.canWrite() && !e.classifyStep(&steps[0]).isReadOnly
	for index := 1; index+1 < len(steps) && steps[index].followsPreviousStep(); index++ {
		kind := e.classifyStep(&steps[index]).kind
		if kind == kindRead || kind == kindWrite && e.canWrite() || kind == kindPragma || kind.usesSavepoint() && allowsSavepoints {
			continue
		}
		rollback := &steps[index+1]
		if kind == kindCommit && index > 1 && rollback.condition.getNegated().isSuccessOf(steps[index].index) &&
			e.classifyStep(rollback).kind == kindRollback {
			return steps[:index+2]
		}
		break
	}
	return nil
}

// runTransactionGroup runs the statements of group as one atomic request. Unlike an interactive
// transaction, that cannot conflict, and it survives a change of leader.
func (e *exchange) runTransactionGroup(group []step) {
	begin, body, commit, rollback := &group[0], group[1:len(group)-2], &group[len(group)-2], &group[len(group)-1]
	e.writeEmptyResult(begin, nil)
	isWrite := false
	for index := range body {
		parsed := e.classifyStep(&body[index])
		e.hasReleaseSpecificHash = e.hasReleaseSpecificHash || parsed.kind == kindPragma || parsed.kind.usesSavepoint()
		kind := e.rewritePragma(&body[index], parsed, true)
		isWrite = isWrite || kind == kindWrite || kind.usesSavepoint()
	}
	e.runAutocommit(body, isWrite && !e.classifyStep(begin).isReadOnly)
	if body[len(body)-1].hasSucceeded {
		e.writeEmptyResult(commit, nil)
		e.output.skipStep(rollback)
	} else {
		e.output.skipStep(commit)
		e.writeEmptyResult(rollback, nil)
	}
}
