package writer

// Answer gives a command that runs in steps the idempotency of Writer.Execute.
type Answer struct{ write write }

// NewAnswer hashes command, so it is called outside a step.
func NewAnswer(command *Command) *Answer {
	answer := &Answer{write{command: *command, isStep: true}}
	answer.write.computeHashes()
	return answer
}

// Find returns true or an error if the command must not run, because its idempotency key has been used or
// it is for another schema. records is then the result of its first run.
func (a *Answer) Find(head *Head) (records []byte, isAnswered bool, err error) {
	if isAnswered, err = head.executor.findAnswer(&a.write); err != nil {
		return nil, false, storeError{err}
	}
	return a.write.result.Records, isAnswered, a.write.err
}

// Store uses up the idempotency key, and returns what Writer.Execute would for outcome. It must follow a
// Find without a result in the same step.
func (a *Answer) Store(head *Head, outcome Outcome) (records []byte, err error) {
	e := head.executor
	e.recorder.Buffer = append(e.recorder.Buffer[:0], outcome.Records...)
	e.setResult(&a.write, outcome.Failure)
	if err := e.storeKey(&a.write); err != nil {
		return nil, storeError{err}
	}
	return a.write.result.Records, a.write.err
}

// NewResult follows the commit of the step of report, in which answer has returned records.
func (e *Epoch) NewResult(answer *Answer, report StepReport, records []byte) Result {
	return e.writer.resolveIndex(Result{Index: report.Index, Records: records, firstChangesetNumber: answer.write.result.firstChangesetNumber})
}
