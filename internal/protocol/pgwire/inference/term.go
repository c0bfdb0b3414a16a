package inference

import "quorate/internal/protocol/pgwire/datatype"

// variable is the type of a parameter, as a node of a union-find forest. Only a root's oid is valid.
type variable struct {
	oid    datatype.OID
	parent *variable
	timeUses
}

func (v *variable) findRoot() *variable {
	for ; v.parent != nil; v = v.parent {
		if v.parent.parent != nil {
			v.parent = v.parent.parent
		}
	}
	return v
}

// term is the type of an expression. The zero value has no known type.
type term struct {
	oid datatype.OID
	// variable replaces oid if the expression has the type of a parameter.
	variable *variable
	// elements is set for a row value.
	elements []term
	// name is the lower-case name of the expression as a result column, or "".
	name string
}

var (
	boolTerm      = term{oid: datatype.Bool}
	integerTerm   = term{oid: datatype.Int8}
	realTerm      = term{oid: datatype.Float8}
	numericTerm   = term{oid: datatype.Numeric}
	textTerm      = term{oid: datatype.Text}
	jsonValueTerm = term{oid: datatype.Unknown}
	blobTerm      = term{oid: datatype.Bytea}
)

// newRowTerm returns the term of a parenthesized list or of a subquery.
func newRowTerm(elements []term) term {
	if len(elements) == 1 {
		return elements[0]
	}
	return term{elements: elements}
}

func (t term) getType() datatype.OID {
	if t.variable != nil {
		return t.variable.findRoot().oid
	}
	return t.oid
}

// isUnresolved reports whether t is a parameter whose type is not determined yet.
func (t term) isUnresolved() bool { return t.variable != nil && t.getType() == datatype.Unspecified }

// unifyTerms gives an unresolved parameter on either side the type of the other side.
func unifyTerms(left, right term) {
	for index := range min(len(left.elements), len(right.elements)) {
		unifyScalars(left.elements[index], right.elements[index])
	}
	unifyScalars(left, right)
}

func unifyScalars(left, right term) {
	left.recordUse(right)
	right.recordUse(left)
	switch {
	case left.isUnresolved() && right.isUnresolved():
		if leftRoot, rightRoot := left.variable.findRoot(), right.variable.findRoot(); leftRoot != rightRoot {
			rightRoot.parent = leftRoot
		}
	case left.isUnresolved():
		left.variable.findRoot().oid = right.getType()
	case right.isUnresolved():
		right.variable.findRoot().oid = left.getType()
	}
}

// mergeTerms returns the type of an expression that yields either left or right.
func mergeTerms(left, right term) term {
	unifyScalars(left, right)
	merged := term{}
	switch leftType, rightType := left.getType(), right.getType(); {
	case leftType == datatype.Unspecified && !left.isUnresolved():
		merged = right
	case leftType == rightType, rightType == datatype.Unspecified, isSubtype(leftType, rightType):
		merged = left
	case isSubtype(rightType, leftType):
		merged = right
	case leftType.IsNumber() && rightType.IsNumber():
		merged = inferArithmetic(left, right)
	}
	merged.name = left.name
	return merged
}

// isSubtype reports whether a literal of type general is how SQL text spells a value of type
// specific, as in coalesce(is_paid, 0) and coalesce(paid_at, '1970-01-01'). A value from JSON can
// stand for any type.
func isSubtype(specific, general datatype.OID) bool {
	if general == datatype.Unknown {
		return true
	}
	switch specific {
	case datatype.Bool:
		return general == datatype.Int8
	case datatype.Timestamp:
		return general == datatype.Text || general == datatype.Timestamptz
	case datatype.Date, datatype.Timestamptz, datatype.JSON:
		return general == datatype.Text
	default:
		return false
	}
}

// mergeRows merges row into fields column by column. fields is nil before the first row.
func mergeRows(fields, row []term) []term {
	if fields == nil {
		return row
	}
	for index := range min(len(fields), len(row)) {
		fields[index] = mergeTerms(fields[index], row[index])
	}
	return fields
}

// convertToNumber returns the type that t has as an operand of arithmetic.
func convertToNumber(t term) term {
	switch t.getType() {
	case datatype.Int8, datatype.Bool:
		return integerTerm
	case datatype.Float8:
		return realTerm
	default:
		return numericTerm
	}
}

func inferArithmetic(left, right term) term {
	unifyScalars(left, convertToNumber(right))
	unifyScalars(right, convertToNumber(left))
	switch left, right = convertToNumber(left), convertToNumber(right); {
	case left.oid == datatype.Float8 || right.oid == datatype.Float8:
		return realTerm
	case left.oid == right.oid:
		return left
	default:
		return numericTerm
	}
}
