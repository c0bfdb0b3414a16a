// Package regex runs PostgreSQL's regular expressions on Go's engine, whose time is linear in the text. It refuses
// what that engine cannot do, such as back references and lookahead, with SQLSTATE 0A000.
package regex

import (
	"hash/maphash"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Options are the flags of a regular expression.
type Options struct {
	IgnoresCase bool
	// IsGlobal is the flag g, which only the caller interprets.
	IsGlobal bool
	// excludesNewline keeps "." and negated brackets from matching a newline. anchorsAtLines makes "^" and "$" match at one.
	excludesNewline, anchorsAtLines bool
	isExpanded, isLiteral           bool
}

// ParseOptions converts the flags of a function such as regexp_replace.
func ParseOptions(flags string) (o Options, _ error) {
	unknown, err := o.addFlags(flags)
	if unknown != "" {
		return o, query.NewSQLError(sqlstate.InvalidParameterValue, `invalid regular expression option: "%s"`, unknown)
	}
	return o, err
}

func (o *Options) addFlags(flags string) (unknown string, _ error) {
	for _, flag := range flags {
		switch flag {
		case 'g':
			o.IsGlobal = true
		case 'i', 'c':
			o.IgnoresCase = flag == 'i'
		case 'm', 'n', 'p', 'w', 's':
			o.excludesNewline, o.anchorsAtLines = flag != 's' && flag != 'w', flag != 's' && flag != 'p'
		case 'x', 't':
			o.isExpanded = flag == 'x'
		case 'q':
			o.isLiteral = true
		case 'b', 'e':
			return "", newRefusal("the flag " + string(flag))
		default:
			return string(flag), nil
		}
	}
	return "", nil
}

// Expression is a compiled regular expression. It is safe for concurrent use.
type Expression struct {
	pattern string
	options Options

	compiled *regexp.Regexp
	// getShifted returns the expression that first skips one character. It searches from an offset, and yet lets anchors
	// see the previous character.
	getShifted func() *regexp.Regexp
	// extentError refuses any use but a test for a match, if the engines could choose different matches.
	extentError error
}

const maxCachedPatternBytes = 4 << 10

// cache is direct-mapped.
var (
	cache     [256]atomic.Pointer[Expression]
	cacheSeed = maphash.MakeSeed()
)

// Compile does not retain pattern.
func Compile(pattern string, options Options) (*Expression, error) {
	options.IsGlobal = false
	slot := &cache[maphash.String(cacheSeed, pattern)%uint64(len(cache))]
	if cached := slot.Load(); cached != nil && cached.options == options && cached.pattern == pattern {
		return cached, nil
	}
	t := translator{Options: options, rest: pattern}
	if err := t.translate(); err != nil {
		return nil, err
	}
	source := t.output.String()
	compiled, err := regexp.Compile(source)
	if err != nil {
		return nil, newRefusal("this size or nesting of repetitions")
	}
	// PostgreSQL takes the longest match, unless the first quantifier is not greedy. Then it takes the shortest.
	prefersLongest := !t.startsReluctant || t.hasTopAlternation
	e := &Expression{pattern: strings.Clone(pattern), options: options, compiled: compiled}
	e.getShifted = sync.OnceValue(func() *regexp.Regexp {
		shifted, _ := regexp.Compile("(?s:.)(?:" + source + ")")
		if prefersLongest && shifted != nil {
			shifted.Longest()
		}
		return shifted
	})
	if prefersLongest {
		compiled.Longest()
	} else if t.hasGreedyPart && !t.isAnchoredAtEnd {
		e.extentError = newRefusal("a greedy part after a non-greedy quantifier")
	}
	if len(pattern) <= maxCachedPatternBytes {
		slot.Store(e)
	}
	return e, nil
}

// Match reports whether text contains a match.
func (e *Expression) Match(text []byte) bool { return e.compiled.Match(text) }

// CountGroups returns the number of capturing parentheses.
func (e *Expression) CountGroups() int { return e.compiled.NumSubexp() }

// Search finds the matches in a text from left to right.
type Search struct {
	expression *Expression
	text       []byte
	offset     int
}

// NewSearch starts at a byte offset of text.
func (e *Expression) NewSearch(text []byte, offset int) (*Search, error) {
	if e.extentError == nil && e.getShifted() == nil {
		return nil, newRefusal("this size or nesting of repetitions")
	}
	return &Search{expression: e, text: text, offset: offset}, e.extentError
}

// FindNext returns the byte offsets of the next match and of its groups, as regexp.FindSubmatchIndex does, or nil.
// Unlike in package regexp, an empty match can follow another match directly.
func (s *Search) FindNext() (match []int) {
	switch {
	case s.offset > len(s.text):
	case s.offset == 0:
		match = s.expression.compiled.FindSubmatchIndex(s.text)
	default:
		_, previousSize := utf8.DecodeLastRune(s.text[:s.offset])
		base := s.offset - previousSize
		match = s.expression.getShifted().FindSubmatchIndex(s.text[base:])
		for index := range match {
			if match[index] >= 0 {
				match[index] += base
			}
		}
		if match != nil {
			_, skippedSize := utf8.DecodeRune(s.text[match[0]:])
			match[0] += skippedSize
		}
	}
	if match == nil {
		s.offset = len(s.text) + 1
	} else if s.offset = match[1]; match[0] == match[1] {
		_, size := utf8.DecodeRune(s.text[s.offset:])
		s.offset += max(size, 1)
	}
	return match
}

func newRefusal(feature string) error {
	return query.NewSQLError(sqlstate.FeatureNotSupported, "%s is not supported in a regular expression", feature)
}

func newSyntaxError(cause string) error {
	return query.NewSQLError(sqlstate.InvalidRegularExpression, "invalid regular expression: %s", cause)
}
