// Package regex runs PostgreSQL's regular expressions on Go's engine, whose time is linear in the text, or on a
// backtracking one if they have lookaround or back references. Where either could choose another match than
// PostgreSQL, it fails with SQLSTATE 0A000.
package regex

import (
	"hash/maphash"
	"regexp"
	"regexp/syntax"
	"slices"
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

	// compiled is nil if the expression needs backtracking.
	compiled   *regexp.Regexp
	groupCount int
	// getSearchers returns one searcher, and a second with reversed alternatives if their order can affect the groups.
	// Go prefers earlier alternatives and PostgreSQL longer ones, so only a result on which both agree is certain.
	getSearchers func() []searcher
	// extentError refuses any use but a test for a match, if the engines could choose different matches.
	extentError error
	// groupError refuses the use of groups, if the engines could divide the same match differently.
	groupError error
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
	e := &Expression{pattern: strings.Clone(pattern), options: options, groupCount: t.groupCount}
	if !t.needsBacktracking {
		e.compiled = compiled
	}
	e.getSearchers = sync.OnceValue(func() (searchers []searcher) {
		for _, isReversed := range []bool{false, true} {
			if isReversed && (!t.hasAlternation || t.groupCount == 0 && prefersLongest) {
				break
			}
			tree, _ := syntax.Parse(source, syntax.Perl)
			if isReversed {
				reverseAlternatives(tree)
			}
			if t.needsBacktracking {
				searchers = append(searchers, newBacktracker(tree, prefersLongest, t.IgnoresCase))
			} else if linear := newLinearSearcher(tree.String(), prefersLongest); linear != nil {
				searchers = append(searchers, linear)
			} else {
				return nil
			}
		}
		return searchers
	})
	if !prefersLongest && t.hasGreedyPart && !t.isAnchoredAtEnd {
		e.extentError = newRefusal("a greedy part after a non-greedy quantifier")
	} else if t.hasReluctantPart && t.hasRepeatedGroup {
		e.extentError = newRefusal("a quantified group together with a non-greedy quantifier")
	}
	if t.groupCount > 0 && (t.hasRepeatedGroup || t.hasReluctantPart || t.hasAlternation) {
		if tree, _ := syntax.Parse(source, syntax.Perl); hasUncertainGroup(tree) {
			e.groupError = newRefusal("the use of groups that the text could fill in several ways")
		}
		if tree, _ := syntax.Parse(source, syntax.Perl); t.hasReference && t.hasAlternation && containsNode(tree, isEmptyGroup) {
			return nil, newRefusal("a back reference together with an empty group and alternatives")
		}
		if t.hasReference && e.groupError != nil {
			return nil, e.groupError
		}
	}
	if len(pattern) <= maxCachedPatternBytes {
		slot.Store(e)
	}
	return e, nil
}

// Match reports whether text contains a match.
func (e *Expression) Match(text []byte) (bool, error) {
	if e.compiled != nil {
		return e.compiled.Match(text), nil
	}
	search := Search{text: text, remainingSteps: maxStepCount + stepsPerTextByte*len(text), needsOnlyExistence: true}
	match := e.getSearchers()[0].find(&search)
	return match != nil, search.Err
}

// CountGroups returns the number of capturing parentheses.
func (e *Expression) CountGroups() int { return e.groupCount }

// Search finds the matches in a text from left to right.
type Search struct {
	expression *Expression
	text       []byte
	offset     int
	// These apply to backtracking.
	remainingSteps     int
	needsOnlyExistence bool
	// Err is set if the search has failed.
	Err error
}

// NewSearch starts at a byte offset of text. The caller may read the groups of a match only if it sets usesGroups.
func (e *Expression) NewSearch(text []byte, offset int, usesGroups bool) (*Search, error) {
	if usesGroups && e.groupError != nil {
		return nil, e.groupError
	}
	if e.extentError == nil && e.getSearchers() == nil {
		return nil, newRefusal("this size or nesting of repetitions")
	}
	return &Search{expression: e, text: text, offset: offset, remainingSteps: maxStepCount + stepsPerTextByte*len(text)}, e.extentError
}

// FindNext returns the byte offsets of the next match and of its groups, as regexp.FindSubmatchIndex does. It returns nil
// at the end or after an error. Unlike in package regexp, an empty match can follow another match directly.
func (s *Search) FindNext() (match []int) {
	if s.offset > len(s.text) {
		return nil
	}
	searchers := s.expression.getSearchers()
	if match = searchers[0].find(s); len(searchers) > 1 && !slices.Equal(match, searchers[1].find(s)) {
		match, s.Err = nil, newRefusal("a match whose groups depend on the order of alternatives")
	}
	if match == nil {
		s.offset = len(s.text) + 1
	} else if s.offset = match[1]; match[0] == match[1] {
		_, size := utf8.DecodeRune(s.text[s.offset:])
		s.offset += max(size, 1)
	}
	return match
}

// searcher finds the first match from the offset of a search on.
type searcher interface{ find(*Search) []int }

// linearSearcher has an expression, and the same after one arbitrary character. The latter searches from an offset, and
// yet lets anchors see the previous character.
type linearSearcher struct{ plain, shifted *regexp.Regexp }

// newLinearSearcher returns nil if source is too large.
func newLinearSearcher(source string, prefersLongest bool) *linearSearcher {
	plain, plainError := regexp.Compile(source)
	shifted, shiftedError := regexp.Compile("(?s:.)(?:" + source + ")")
	if plainError != nil || shiftedError != nil {
		return nil
	}
	if prefersLongest {
		plain.Longest()
		shifted.Longest()
	}
	return &linearSearcher{plain, shifted}
}

func (s *linearSearcher) find(search *Search) []int {
	text, offset := search.text, search.offset
	if offset == 0 {
		return s.plain.FindSubmatchIndex(text)
	}
	_, previousSize := utf8.DecodeLastRune(text[:offset])
	match := s.shifted.FindSubmatchIndex(text[offset-previousSize:])
	for index := range match {
		if match[index] >= 0 {
			match[index] += offset - previousSize
		}
	}
	if match != nil {
		_, skippedSize := utf8.DecodeRune(text[match[0]:])
		match[0] += skippedSize
	}
	return match
}

func newRefusal(feature string) error {
	return query.NewSQLError(sqlstate.FeatureNotSupported, "%s is not supported in a regular expression", feature)
}

func newSyntaxError(cause string) error {
	return query.NewSQLError(sqlstate.InvalidRegularExpression, "invalid regular expression: %s", cause)
}
