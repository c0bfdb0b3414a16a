package sqlstate

// The codes of schema changes, sequences and COPY in a PostgreSQL database.
const (
	SuccessfulCompletion       Code = "00000"
	SequenceLimitExceeded      Code = "2200H"
	BadCopyFileFormat          Code = "22P04"
	RestrictViolation          Code = "23001"
	DependentObjectsStillExist Code = "2BP01"
	InvalidSchemaName          Code = "3F000"
	InvalidName                Code = "42602"
	InvalidColumnDefinition    Code = "42611"
	DuplicateObject            Code = "42710"
	WrongObjectType            Code = "42809"
	InvalidForeignKey          Code = "42830"
	ReservedName               Code = "42939"
	DuplicateDatabase          Code = "42P04"
	DuplicateSchema            Code = "42P06"
	InvalidColumnReference     Code = "42P10"
	InvalidTableDefinition     Code = "42P16"
	InvalidObjectDefinition    Code = "42P17"
	TooManyColumns             Code = "54011"
	ObjectInUse                Code = "55006"
)
