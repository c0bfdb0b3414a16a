// Package jsonpath parses and prints the SQL/JSON path language of PostgreSQL. Package execution evaluates it.
package jsonpath

import (
	"math"
	"strconv"

	"quorate/internal/postgres/jsonb"
	"quorate/internal/postgres/regex"
)

// Path is a parsed path. It is immutable.
type Path struct {
	Root     *Node
	IsStrict bool
}

// Kind is the kind of a Node.
type Kind uint8

// The kinds of nodes, with the fields that each uses.
const (
	KindLiteral    Kind = iota // Literal
	KindVariable               // Name
	KindRoot                   // $
	KindCurrent                // @
	KindLast                   // last
	KindSign                   // Name, one operand
	KindArithmetic             // Name, two operands

	KindMember      // Name
	KindAllMembers  // .*
	KindSubscripts  // Pairs of operands, of which the second is nil without "to"
	KindAllElements // [*]
	KindDescendants // Levels
	KindFilter      // One operand
	KindMethod      // Name, and literals as operands

	KindComparison // Name, two operands
	KindStartsWith // Name, two operands
	KindLogical    // Name, two operands
	KindLikeRegex  // Name, Flags, Expression, one operand
	KindNot        // One operand
	KindIsUnknown  // One operand
	KindExists     // One operand
)

// LastLevel is the level "last" of KindDescendants.
const LastLevel = math.MaxUint32

// Node is a value, a predicate, or an accessor that applies to each item of the preceding node.
type Node struct {
	Kind     Kind
	Name     string
	Literal  jsonb.Document
	Operands []*Node
	// Levels holds the first and the last level.
	Levels     [2]uint32
	Flags      string
	Expression *regex.Expression
	// Next is the following accessor, or nil.
	Next *Node
}

// IsPredicate reports whether n yields a truth value, and has no accessor.
func (n *Node) IsPredicate() bool { return n.Kind >= KindComparison && n.Next == nil }

const (
	comparisonPriority = 2
	signPriority       = 5
)

var prioritiesByOperator = map[string]int{
	"||": 0, "&&": 1, "+": 3, "-": 3, "*": 4, "/": 4, "%": 4,
	"==": comparisonPriority, "!=": comparisonPriority, "<": comparisonPriority, "<=": comparisonPriority, ">": comparisonPriority, ">=": comparisonPriority,
}

func (n *Node) getPriority() int {
	switch n.Kind {
	case KindArithmetic, KindComparison, KindLogical:
		return prioritiesByOperator[n.Name]
	case KindStartsWith:
		return comparisonPriority
	case KindSign:
		return signPriority
	}
	return signPriority + 1
}

// AppendText appends PostgreSQL's text format.
func (p *Path) AppendText(output []byte) []byte {
	if p.IsStrict {
		output = append(output, "strict "...)
	}
	w := printer{output}
	w.printChain(p.Root, true)
	return w.output
}

type printer struct{ output []byte }

func (p *printer) write(text string) { p.output = append(p.output, text...) }

func (p *printer) writeQuoted(prefix, text string) {
	p.output = jsonb.AppendQuoted(append(p.output, prefix...), []byte(text))
}

// printChain puts an operator in parentheses if needsParentheses is set.
func (p *printer) printChain(n *Node, needsParentheses bool) {
	isOperator := n.getPriority() <= signPriority || n.Kind == KindLikeRegex
	if needsParentheses = needsParentheses && isOperator || n.Literal.Kind() == jsonb.KindNumber && n.Next != nil; needsParentheses {
		p.write("(")
	}
	if p.printNode(n); needsParentheses {
		p.write(")")
	}
	for n = n.Next; n != nil; n = n.Next {
		p.printNode(n)
	}
}

func (p *printer) printNode(n *Node) {
	printOperand := func(index int) { p.printChain(n.Operands[index], n.Operands[index].getPriority() <= n.getPriority()) }
	printList := func(prefix, suffix string, getSeparator func(index int) string) {
		p.write(prefix)
		for index, operand := range n.Operands {
			if operand != nil && index > 0 {
				p.write(getSeparator(index))
			}
			if operand != nil {
				p.printChain(operand, false)
			}
		}
		p.write(suffix)
	}
	switch n.Kind {
	case KindLiteral:
		p.output = n.Literal.AppendText(p.output)
	case KindVariable:
		p.writeQuoted("$", n.Name)
	case KindMember:
		p.writeQuoted(".", n.Name)
	case KindRoot, KindCurrent, KindLast, KindAllMembers, KindAllElements:
		p.write([...]string{KindRoot: "$", KindCurrent: "@", KindLast: "last", KindAllMembers: ".*", KindAllElements: "[*]"}[n.Kind])
	case KindSign:
		p.write(n.Name)
		printOperand(0)
	case KindArithmetic, KindComparison, KindStartsWith, KindLogical:
		printOperand(0)
		p.write(" " + n.Name + " ")
		printOperand(1)
	case KindLikeRegex:
		printOperand(0)
		if p.writeQuoted(" like_regex ", n.Name); n.Flags != "" {
			p.writeQuoted(" flag ", n.Flags)
		}
	case KindSubscripts:
		printList("[", "]", func(index int) string { return [...]string{",", " to "}[index%2] })
	case KindMethod:
		printList("."+n.Name+"(", ")", func(int) string { return "," })
	case KindFilter, KindNot, KindExists:
		printList([...]string{KindFilter: "?(", KindNot: "!(", KindExists: "exists ("}[n.Kind], ")", nil)
	case KindIsUnknown:
		printList("(", ") is unknown", nil)
	case KindDescendants:
		p.write(".**" + formatLevels(n.Levels))
	}
}

func formatLevels(levels [2]uint32) string {
	formatLevel := func(level uint32) string {
		if level == LastLevel {
			return "last"
		}
		return strconv.FormatUint(uint64(level), 10)
	}
	switch {
	case levels == [2]uint32{0, LastLevel}:
		return ""
	case levels[0] == levels[1]:
		return "{" + formatLevel(levels[0]) + "}"
	}
	return "{" + formatLevel(levels[0]) + " to " + formatLevel(levels[1]) + "}"
}
