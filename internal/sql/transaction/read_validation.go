package transaction

import (
	"errors"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/readset"
	"quorate/internal/sql/session"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

var errPrivatePage = errors.New("the page has an uncommitted change")

// recordInputLocked follows a run of the logged statement at index. Only a query that leaves no state gets an input.
func (t *Transaction) recordInputLocked(index int) {
	connection, observed := t.connection, &t.log.Observations[index]
	observed.Input = readset.Input{}
	if t.options.ReadOnly || observed.HasFailed || connection.Session.StatementTraits() != 0 || connection.Session.TransactionTraits()&session.TraitStateful != 0 {
		return
	}
	if analysis := syntax.GetAnalysis(&t.log.Request.Statements[index]); analysis.Verb != query.VerbSelect || analysis.HasManyStatements {
		return
	}
	input := readset.NewInput(connection.Session.GetReads(), connection.IsPrivatePage, &t.inputArena)
	if input.IsExpensive() {
		if !t.manager.database.SessionMemory.TryAcquire(input.EstimateBytes()) {
			return
		}
		t.inputBytes += input.EstimateBytes()
	}
	observed.Input = input
}

// forgetInputsLocked makes the next replay and the commit repeat every query.
func (t *Transaction) forgetInputsLocked() {
	for index := range t.log.Observations {
		t.log.Observations[index].Input = readset.Input{}
	}
}

// privateReplay is the writer.ReplayFilter for a replay on the connection of a transaction. It makes the version
// of that connection the base of all inputs.
type privateReplay struct {
	transaction *Transaction
	// validator is unused if takesLocks is set, because only a repeated query locks its rows.
	validator  readset.Validator
	takesLocks bool
}

// SkipsStatement implements writer.ReplayFilter.
func (r *privateReplay) SkipsStatement(index int) bool {
	t := r.transaction
	if t.deferredQueries[index] || !r.takesLocks && r.validator.Advance(&t.log.Observations[index].Input) {
		return true
	}
	t.connection.Session.StartTracking()
	return false
}

// RecordRepetition implements writer.ReplayFilter.
func (r *privateReplay) RecordRepetition(index int) {
	r.transaction.connection.Session.StopTracking()
	r.transaction.recordInputLocked(index)
}

// HasUnrecordedChange implements readset.Target.
func (r *privateReplay) HasUnrecordedChange(number uint32) bool {
	return r.transaction.connection.IsPrivatePage(number)
}

// ReadPage implements readset.Target. It refuses a private page, which cannot become part of an input.
func (r *privateReplay) ReadPage(number uint32, destination []byte) error {
	if number != 0 && r.HasUnrecordedChange(number) {
		return errPrivatePage
	}
	return r.transaction.connection.LivePages().ReadPage(number, destination)
}

// publishedTarget is a version as a readset.Target.
type publishedTarget struct{ *database.LivePages }

func (publishedTarget) HasUnrecordedChange(uint32) bool { return false }

// inputBase is the pinned version to which the inputs of a transaction refer.
type inputBase struct {
	version       *pagestore.Version
	pages         database.LivePages
	schemaVersion uint64
}

func (b *inputBase) release() {
	if b.version != nil {
		b.version.Release()
		b.version = nil
	}
}

// setBaseLocked adds a pin to the version of pages.
func (t *Transaction) setBaseLocked(pages *database.LivePages, schemaVersion uint64) {
	pages.Version().Retain()
	t.base.release()
	t.readCommitted.copySequence, t.readCommitted.appliedCost = 0, 0
	t.base = inputBase{version: pages.Version(), pages: *pages, schemaVersion: schemaVersion}
	t.log.Base = readset.Base{Sequence: t.base.version.Sequence(), SchemaVersion: schemaVersion, Pages: &t.base.pages}
}

func (t *Transaction) hasExpensiveInputLocked() bool {
	return slices.ContainsFunc(t.log.Observations, func(observed writer.Observation) bool { return observed.Input.IsExpensive() })
}

// advanceInputsLocked makes the latest version the base, and reports whether the input of an expensive query has changed.
func (t *Transaction) advanceInputsLocked() (needsRepetition bool, _ error) {
	source := t.manager.database
	version, err := source.AcquireLatest()
	if err != nil {
		return false, err
	}
	defer version.Release()
	pages, state, err := source.OpenLivePages(version)
	if err != nil {
		return false, err
	}
	if state.SchemaVersion() != t.base.schemaVersion {
		t.forgetInputsLocked()
		needsRepetition = true
	}
	validator := readset.Validator{Changes: source.PageChanges, Base: t.log.Base, Target: publishedTarget{pages}}
	for index := range t.log.Observations {
		input := &t.log.Observations[index].Input
		wasExpensive := input.IsExpensive()
		needsRepetition = !validator.Advance(input) && wasExpensive || needsRepetition
	}
	t.setBaseLocked(pages, state.SchemaVersion())
	return needsRepetition, nil
}

// validateBesideWriterLocked precedes the commit. It checks the expensive queries against the latest version, and
// repeats them once if that fails, so that the writer has to examine only the changes since.
func (t *Transaction) validateBesideWriterLocked() error {
	if !t.hasExpensiveInputLocked() {
		return nil
	}
	needsRepetition, err := t.advanceInputsLocked()
	if err != nil || !needsRepetition || t.isStateful { // A schema change can take any time.
		return err
	}
	if err := t.attachLatestLocked(nil); err != nil {
		return err
	}
	_, err = t.advanceInputsLocked()
	return err
}
