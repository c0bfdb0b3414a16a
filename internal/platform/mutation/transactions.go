package mutation

// Mutations of the safety rules of interactive transactions.
const (
	// SkipReadValidation makes the writer accept every query that has a recorded input.
	SkipReadValidation Mutation = "skip-read-validation"
	// SkipRowLocks lets a write at read committed answer without its locks.
	SkipRowLocks Mutation = "skip-row-locks"
	// SkipStatementValidation lets a statement at read committed answer from an outdated version.
	SkipStatementValidation Mutation = "skip-statement-validation"
)
