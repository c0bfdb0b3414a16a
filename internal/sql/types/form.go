package types

import "strings"

// FormIndexPrefix starts the name of a form index: a partial index on one column, with the condition
// from FormatOtherFormCondition. It is empty while the column holds only canonical values.
const FormIndexPrefix = "quorate_form_"

// canonicalConditions has @ for the column. Schemas contain these conditions, so they cannot change.
var canonicalConditions = map[Kind]string{
	Boolean:     "@ IN (0, 1)",
	Date:        "@ GLOB '[0-9]???-??-?[0-9]'",
	Time:        "@ GLOB '[0-2][0-9]:[0-5][0-9]:[0-5][0-9]*' AND @ NOT GLOB '24*' AND " + formatFractionCondition("8", "15", "9"),
	Timestamp:   timestampCondition,
	Timestamptz: timestampCondition,
	UUID:        "@ GLOB '????????-????-????-????-????????????' AND @ = lower(@) COLLATE BINARY",
}

var timestampCondition = "@ GLOB '[0-9]???-??-?[0-9] [0-2][0-9]:[0-5][0-9]:[0-5][0-9]*' AND @ NOT GLOB '?????????? 24*' AND " + formatFractionCondition("19", "26", "20")

func formatFractionCondition(minLength, maxLength, pointPosition string) string {
	return "(length(@) = " + minLength + " OR length(@) <= " + maxLength + " AND substr(@, -1) > '0' AND rtrim(substr(@, " +
		pointPosition + "), '0123456789') = '.')"
}

// HasOtherForms reports whether a column of kind k can hold a readable value that SQLite compares wrongly.
func (k Kind) HasOtherForms() bool { return canonicalConditions[k] != "" }

// FormatOtherFormCondition returns a condition that is true for every such value in columnSQL, and for
// no canonical value. It uses only SQLite's own functions, so any SQLite can maintain a form index.
func (k Kind) FormatOtherFormCondition(columnSQL string) string {
	return "NOT (" + strings.ReplaceAll(canonicalConditions[k], "@", columnSQL) + ")"
}
