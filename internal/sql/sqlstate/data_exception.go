package sqlstate

// Further codes of class 22, which the functions of a PostgreSQL database raise.
const (
	DataException                 Code = "22000"
	NullValueNotAllowed           Code = "22004"
	InvalidTimeZoneDisplacement   Code = "22009"
	SubstringError                Code = "22011"
	InvalidPrecedingOrFollowing   Code = "22013"
	IntervalFieldOverflow         Code = "22015"
	InvalidRegularExpression      Code = "2201B"
	InvalidArgumentForLogarithm   Code = "2201E"
	InvalidArgumentForPower       Code = "2201F"
	InvalidArgumentForWidthBucket Code = "2201G"
	StringLengthMismatch          Code = "22026"
	ArraySubscriptError           Code = "2202E"
	UntranslatableCharacter       Code = "22P05"
)
