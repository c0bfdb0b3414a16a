package textsearch

import (
	"cmp"
	"encoding/binary"
	"strconv"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Operator is the kind of a Query. The constants are those of the binary format.
type Operator byte

// The operators.
const (
	Operand Operator = iota
	Not
	And
	Or
	Phrase
)

var priorities = [...]int{Operand: 5, Not: 4, Phrase: 3, And: 2, Or: 1}

// MaxDistance is the greatest distance of a Phrase.
const MaxDistance = 1 << 14

// maxNodeCount bounds a query, and so the depth of every recursion over it.
const maxNodeCount = 50_000

// Query is a decoded tsquery. The empty one is nil.
type Query struct {
	Operator Operator
	// Not has only Right.
	Left, Right *Query
	Distance    int

	Lexeme string
	// Weights has a bit for each weight that the operand accepts, or none for all.
	Weights  byte
	IsPrefix bool
}

// Combine returns the other query if one is empty.
func Combine(operator Operator, left, right *Query, distance int) *Query {
	if left == nil || right == nil {
		return cmp.Or(left, right)
	}
	return &Query{Operator: operator, Left: left, Right: right, Distance: distance}
}

// CountNodes implements numnode.
func (q *Query) CountNodes() int {
	if q == nil {
		return 0
	}
	return 1 + q.Left.CountNodes() + q.Right.CountNodes()
}

func newSizeError() error {
	return query.NewSQLError(sqlstate.ProgramLimitExceeded, "the tsquery exceeds the limit of %d nodes", maxNodeCount)
}

// Encode returns the stored form, which is PostgreSQL's binary format.
func (q *Query) Encode() ([]byte, error) {
	count := q.CountNodes()
	if count > maxNodeCount {
		return nil, newSizeError()
	}
	return q.appendNodes(binary.BigEndian.AppendUint32(nil, uint32(count))), nil
}

const operandTag, operatorTag = 1, 2

func (q *Query) appendNodes(output []byte) []byte {
	switch {
	case q == nil:
		return output
	case q.Operator == Operand:
		output = append(output, operandTag, q.Weights, map[bool]byte{true: 1}[q.IsPrefix])
		return append(append(output, q.Lexeme...), 0)
	case q.Operator == Phrase:
		output = binary.BigEndian.AppendUint16(append(output, operatorTag, byte(Phrase)), uint16(q.Distance))
	default:
		output = append(output, operatorTag, byte(q.Operator))
	}
	return q.Left.appendNodes(q.Right.appendNodes(output))
}

// DecodeQuery is the inverse of Encode. It checks its input.
func DecodeQuery(encoded []byte) (q *Query, _ error) {
	if len(encoded) < 4 || binary.BigEndian.Uint32(encoded) > maxNodeCount {
		return nil, newBinaryError("tsquery")
	}
	remainingCount, rest, isValid := int(binary.BigEndian.Uint32(encoded)), encoded[4:], true
	var readNode func() *Query
	readNode = func() *Query {
		n := &Query{}
		remainingCount--
		switch isValid = isValid && remainingCount >= 0 && len(rest) >= 4; {
		case isValid && rest[0] == operandTag:
			n.Weights, n.IsPrefix = rest[1], rest[2] != 0
			n.Lexeme, rest = cutBinaryLexeme(rest[3:])
			isValid = n.Lexeme != "" && len(n.Lexeme) <= maxLexemeBytes && n.Weights < 1<<len(WeightLetters)
		case isValid && rest[0] == operatorTag && rest[1] >= byte(Not) && rest[1] <= byte(Phrase):
			if n.Operator, rest = Operator(rest[1]), rest[2:]; n.Operator == Phrase {
				n.Distance, rest = int(binary.BigEndian.Uint16(rest)), rest[2:]
			}
			if n.Right = readNode(); n.Operator != Not {
				n.Left = readNode()
			}
			isValid = isValid && n.Distance <= MaxDistance
		default:
			isValid = false
		}
		return n
	}
	if remainingCount > 0 {
		q = readNode()
	}
	if !isValid || remainingCount != 0 || len(rest) > 0 {
		return nil, newBinaryError("tsquery")
	}
	return q, nil
}

// AppendText appends the text format.
func (q *Query) AppendText(output []byte) []byte {
	appendOperand := func(operand *Query, isRight bool) {
		if priorities[operand.Operator] < priorities[q.Operator] || isRight && q.Operator == Phrase && operand.Operator == Phrase {
			output = append(operand.AppendText(append(output, "( "...)), " )"...)
		} else {
			output = operand.AppendText(output)
		}
	}
	switch {
	case q == nil:
	case q.Operator == Operand:
		if output = appendLexeme(output, q.Lexeme); q.IsPrefix {
			output = append(output, ":*"...)
		} else if q.Weights != 0 {
			output = append(output, ':')
		}
		for weight := len(WeightLetters) - 1; weight >= 0; weight-- {
			if q.Weights>>weight&1 != 0 {
				output = append(output, WeightLetters[weight])
			}
		}
	case q.Operator == Not:
		output = append(output, '!')
		appendOperand(q.Right, true)
	default:
		if appendOperand(q.Left, false); q.Operator == Phrase && q.Distance != 1 {
			output = append(output, " <"+strconv.Itoa(q.Distance)+"> "...)
		} else {
			output = append(output, [...]string{And: " & ", Or: " | ", Phrase: " <-> "}[q.Operator]...)
		}
		appendOperand(q.Right, true)
	}
	return output
}
