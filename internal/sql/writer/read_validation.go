package writer

import (
	"quorate/internal/platform/mutation"
	"quorate/internal/sql/readset"
)

// readValidation is the ReplayFilter of the executor. It skips each query of a transaction whose input is unchanged.
type readValidation struct {
	executor  *executor
	command   *Command
	validator readset.Validator
}

// startReadValidation returns nil if every statement of command must be repeated.
func (e *executor) startReadValidation(command *Command) ReplayFilter {
	// A step may have changed pages in ways that the index learns of only afterwards.
	if e.running.write.isStep || command.Base.SchemaVersion != e.state.SchemaVersion() {
		return nil
	}
	v := &e.validation
	v.executor, v.command = e, command
	v.validator.Changes, v.validator.Base, v.validator.Target = e.database.PageChanges, command.Base, v
	return v
}

// SkipsStatement implements ReplayFilter.
func (v *readValidation) SkipsStatement(index int) bool {
	input := &v.command.Observations[index].Input
	isUnchanged := v.validator.IsUnchanged(input) || mutation.IsEnabled(mutation.SkipReadValidation) && input.IsKnown()
	if isUnchanged {
		v.executor.Statistics.SkippedQueryCount.Add(1)
	}
	return isUnchanged
}

// RecordRepetition implements ReplayFilter.
func (v *readValidation) RecordRepetition(int) { v.executor.Statistics.RepeatedStatementCount.Add(1) }

// HasUnrecordedChange implements readset.Target. The open transaction holds the changes of the group so far.
func (v *readValidation) HasUnrecordedChange(number uint32) bool {
	return v.executor.session.GetDirtyPage(number) != nil
}

// ReadPage implements readset.Target.
func (v *readValidation) ReadPage(number uint32, destination []byte) error {
	if dirty := v.executor.session.GetDirtyPage(number); dirty != nil && number != 0 {
		copy(destination, dirty)
		return nil
	}
	return v.executor.live.ReadPage(number, destination)
}
