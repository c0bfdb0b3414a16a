package mutation

// Mutations of the safety rules of interactive transactions.
const (
	// SkipReadValidation makes the writer accept every query that has a recorded input.
	SkipReadValidation Mutation = "skip-read-validation"
)
