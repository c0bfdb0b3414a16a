package textsearch

import (
	"cmp"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Syntax is the language of the text of a query.
type Syntax uint8

// The languages of to_tsquery, plainto_tsquery, phraseto_tsquery and websearch_to_tsquery.
const (
	SyntaxOperators Syntax = iota
	SyntaxWords
	SyntaxPhrase
	SyntaxWeb
)

const operatorCharacters = "!&|()<"

// queryParser builds a tree in which a stop word is an operand without a lexeme. After an error, it reads nothing more.
type queryParser struct {
	// analyzer is nil if the operands are lexemes already.
	analyzer    *Analyzer
	input, rest string
	nodeCount   int
	err         error
}

// ParseQuery converts the text format.
func ParseQuery(text string) (*Query, error) { return parseQuery(nil, text, SyntaxOperators) }

// BuildQuery converts the words of text to lexemes.
func (a Analyzer) BuildQuery(text string, syntax Syntax) (*Query, error) {
	return parseQuery(&a, text, syntax)
}

func parseQuery(analyzer *Analyzer, text string, syntax Syntax) (q *Query, _ error) {
	p := queryParser{analyzer: analyzer, input: text, rest: strings.TrimLeft(text, spaces)}
	switch {
	case p.rest == "":
		return nil, nil
	case syntax == SyntaxOperators:
		if q = p.parseOperation(0); p.rest != "" {
			p.fail(newSyntaxError("tsquery", text))
		}
	case syntax == SyntaxWeb:
		q = p.parseWebSearch()
	default:
		q = p.convertWords(text, Query{}, map[Syntax]Operator{SyntaxWords: And, SyntaxPhrase: Phrase}[syntax])
	}
	if p.err != nil {
		return nil, p.err
	}
	q, _, _ = p.removeStopWords(q)
	return q, p.err
}

func (p *queryParser) fail(err error) {
	if err != nil {
		p.err, p.rest = cmp.Or(p.err, err), ""
	}
}

func (p *queryParser) countNode() bool {
	if p.nodeCount++; p.nodeCount > maxNodeCount {
		p.fail(newSizeError())
	}
	return p.err == nil
}

func (p *queryParser) accept(prefix string) (isAccepted bool) {
	p.rest, isAccepted = strings.CutPrefix(strings.TrimLeft(p.rest, spaces), prefix)
	return isAccepted && p.countNode()
}

// convertWords joins the lexemes of text, each with the modifiers of model.
func (p *queryParser) convertWords(text string, model Query, operator Operator) (q *Query) {
	if p.analyzer == nil {
		if model.Lexeme = text; len(text) > maxLexemeBytes {
			p.fail(query.NewSQLError(sqlstate.ProgramLimitExceeded, `word is too long in tsquery: "%.1000s"`, p.input))
		}
		return &model
	}
	lastPosition := 0
	_, err := p.analyzer.visitLexemes(text, 0, func(lexeme string, position int) {
		if operand := model; position == maxPosition {
			p.fail(newSizeError())
		} else if operand.Lexeme = lexeme; p.countNode() {
			q, lastPosition = Combine(operator, q, &operand, position-lastPosition), position
		}
	})
	p.fail(err)
	return cmp.Or(q, &Query{})
}

var distancePattern = regexp.MustCompile(`^<(-|\d+)>`)

func (p *queryParser) parseOperation(minPriority int) *Query {
	left := p.parseOperand()
	for {
		p.rest = strings.TrimLeft(p.rest, spaces)
		operator, text, distance := map[byte]Operator{'&': And, '|': Or}[getByte(p.rest, 0)], p.rest[:min(len(p.rest), 1)], 1
		if groups := distancePattern.FindStringSubmatch(p.rest); groups != nil && len(groups[0]) < len(p.rest) {
			if operator, text = Phrase, groups[0]; groups[1] != "-" {
				distance, _ = strconv.Atoi(groups[1])
			}
		}
		if distance > MaxDistance {
			p.fail(NewDistanceError())
		}
		if operator == Operand || priorities[operator] < minPriority || !p.accept(text) {
			return left
		}
		left = Combine(operator, left, p.parseOperation(priorities[operator]+1), distance)
	}
}

// NewDistanceError returns the error of a distance outside 0 to MaxDistance.
func NewDistanceError() error {
	return query.NewSQLError(sqlstate.InvalidParameterValue, "distance in phrase operator must be an integer value between zero and %d inclusive", MaxDistance)
}

func (p *queryParser) parseOperand() *Query {
	var text string
	switch {
	case p.accept("!"):
		return &Query{Operator: Not, Right: p.parseOperand()}
	case p.accept("("):
		q := p.parseOperation(0)
		if !p.accept(")") {
			p.fail(newSyntaxError("tsquery", p.input))
		}
		return q
	case p.rest != "" && !strings.ContainsAny(p.rest[:1], operatorCharacters+":"):
		text, p.rest = cutLexeme(p.rest, operatorCharacters+":")
	}
	if text == "" {
		p.fail(newSyntaxError("tsquery", p.input))
	}
	var model Query
	if strings.HasPrefix(p.rest, ":") {
		for p.rest = p.rest[1:]; p.rest != "" && (p.rest[0] == '*' || ParseWeight(p.rest[0]) >= 0); p.rest = p.rest[1:] {
			if p.rest[0] == '*' {
				model.IsPrefix = true
			} else {
				model.Weights |= 1 << ParseWeight(p.rest[0])
			}
		}
	}
	return p.convertWords(text, model, Phrase)
}

// parseWebSearch ignores the characters of operators, and never fails for its syntax.
func (p *queryParser) parseWebSearch() (q *Query) {
	var conjunction *Query
	for {
		conjunction = Combine(And, conjunction, p.parseWebOperand(), 0)
		if p.rest = strings.TrimLeft(p.rest, spaces+operatorCharacters); p.rest == "" {
			return Combine(Or, q, conjunction, 0)
		}
		if next := getByte(p.rest, 2); next != 0 && strings.EqualFold(p.rest[:2], "or") && next != '-' && next != '_' && !isASCIILetter(next) && !isDigit(next) {
			if _, size := utf8.DecodeRuneInString(p.rest[2:]); strings.TrimLeft(p.rest[2+size:], spaces) != "" {
				q, conjunction, p.rest = Combine(Or, q, conjunction, 0), nil, p.rest[2:]
			}
		}
	}
}

func (p *queryParser) parseWebOperand() *Query {
	var text string
	switch p.rest = strings.TrimLeft(p.rest, spaces+operatorCharacters); {
	case !p.countNode() || p.rest == "":
	case p.accept("-"):
		return &Query{Operator: Not, Right: p.parseWebOperand()}
	case p.accept(`"`):
		text, p.rest, _ = strings.Cut(p.rest, `"`)
	case p.rest != "":
		end := strings.IndexAny(p.rest[1:], spaces+operatorCharacters+`":`) + 1
		if end == 0 {
			end = len(p.rest)
		}
		text, p.rest = p.rest[:end], p.rest[end:]
	}
	return p.convertWords(text, Query{}, Phrase)
}

// removeStopWords also returns the distances that the removed words add for a phrase to the left and to the right.
func (p *queryParser) removeStopWords(q *Query) (_ *Query, leftGap, rightGap int) {
	switch q.Operator {
	case Operand:
		return map[bool]*Query{true: q}[q.Lexeme != ""], 0, 0
	case Not:
		if q.Right, leftGap, rightGap = p.removeStopWords(q.Right); q.Right == nil {
			q = nil
		}
		return q, leftGap, rightGap
	}
	left, leftOuterGap, leftInnerGap := p.removeStopWords(q.Left)
	right, rightInnerGap, rightOuterGap := p.removeStopWords(q.Right)
	distance := leftInnerGap + q.Distance + rightInnerGap
	switch isPhrase := q.Operator == Phrase; {
	case left == nil && right == nil && isPhrase:
		return nil, distance, distance
	case left == nil && right == nil:
		return nil, max(leftInnerGap, rightInnerGap), max(leftInnerGap, rightInnerGap)
	case left == nil && isPhrase:
		return right, distance, rightOuterGap
	case left == nil:
		return right, rightInnerGap, rightOuterGap
	case right == nil && isPhrase:
		return left, leftOuterGap, distance
	case right == nil:
		return left, leftOuterGap, leftInnerGap
	case isPhrase:
		if distance > MaxDistance {
			p.fail(query.NewSQLError(sqlstate.FeatureNotSupported, "a distance above %d is not supported", MaxDistance))
		}
		return Combine(Phrase, left, right, distance), leftOuterGap, rightOuterGap
	}
	return Combine(q.Operator, left, right, 0), 0, 0
}
