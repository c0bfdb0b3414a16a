package textsearch

import (
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// HeadlineOptions holds the options of ts_headline.
type HeadlineOptions struct {
	MinWords, MaxWords, ShortWord, MaxFragments int
	HighlightAll                                bool
	StartSel, StopSel, FragmentDelimiter        string
}

type headlineToken struct {
	text  string
	class tokenClass
	// As in PostgreSQL, a match is followed by a copy for each further operand that accepts it, and the copies count as words.
	isMatch, isCopy, isShown bool
}

type headline struct {
	HeadlineOptions
	tokens []headlineToken
	poll   func() error
}

// excerpt is a range of tokens, with the numbers of its words and matches.
type excerpt struct {
	cover
	wordCount, matchCount int
}

// WriteHeadline implements ts_headline. It passes the parts of the result to write.
func (a Analyzer) WriteHeadline(text string, q *Query, options HeadlineOptions, write func(parts ...string) error) error {
	h := headline{HeadlineOptions: options, poll: a.Poll}
	var operands []*Query
	q = q.removeWeights(&operands)
	matches, err := h.readTokens(a.Configuration, text, operands)
	if err != nil {
		return err
	}
	covers, err := a.findCovers(q, matches)
	switch {
	case err != nil:
	case h.MaxFragments != 0:
		err = h.showFragments(covers)
	case h.HighlightAll:
		h.showTokens(cover{0, len(h.tokens) - 1})
	default:
		err = h.showBestExcerpt(covers)
	}
	if err != nil {
		return err
	}
	return h.writeTokens(write)
}

func (h *headline) readTokens(configuration Configuration, text string, operands []*Query) (matches []matchedToken, err error) {
	t, position := tokenizer{text: text, poll: h.poll}, 0
	t.visit = func(text string, class tokenClass) {
		if len(h.tokens) > maxHeadlineItems {
			t.err = query.NewSQLError(sqlstate.ProgramLimitExceeded, "the text of a headline has more than %d tokens", maxHeadlineItems)
		}
		if len(text) > maxLexemeBytes || t.err != nil {
			return
		}
		token, first, lexeme := headlineToken{text: text, class: class}, len(h.tokens), ""
		if class&isIndexed != 0 {
			position, lexeme = position+1, configuration.normalizeToken(text, class)
		}
		for _, operand := range operands {
			if lexeme != "" && operand.acceptsLexeme(lexeme) {
				token.isMatch, token.isCopy = len(h.tokens) == first, len(h.tokens) > first
				h.tokens = append(h.tokens, token)
			}
		}
		if len(h.tokens) == first {
			h.tokens = append(h.tokens, token)
		} else {
			matches = append(matches, matchedToken{lexeme, min(position, maxPosition), first, len(h.tokens) - 1})
		}
		if t.stepCount += len(operands); t.stepCount >= stepsPerPoll {
			t.stepCount, t.err = 0, h.poll()
		}
	}
	err = t.run()
	return matches, err
}

// countToken adds sign, which is 1 or -1, to the counts that the token at index affects.
func (h *headline) countToken(e *excerpt, index, sign int) {
	if h.tokens[index].class&isUncounted == 0 {
		e.wordCount += sign
	}
	if h.tokens[index].isMatch {
		e.matchCount += sign
	}
}

func (h *headline) isGoodEndpoint(index int) bool {
	token := h.tokens[index]
	return token.isMatch || token.class&isBadEndpoint == 0 && len(token.text) > h.ShortWord
}

// takeWords returns the start of a range, with at most wordCount words.
func (h *headline) takeWords(whole cover, wordCount int) excerpt {
	e := excerpt{cover: cover{whole.start, whole.start - 1}}
	for e.end < whole.end && e.wordCount < wordCount {
		e.end++
		h.countToken(&e, e.end, 1)
	}
	return e
}

func (h *headline) showTokens(shown cover) {
	for index := shown.start; index <= shown.end; index++ {
		h.tokens[index].isShown = !h.tokens[index].isCopy
	}
}

func (h *headline) takeFirstWords() cover {
	return h.takeWords(cover{0, len(h.tokens) - 1}, h.MinWords).cover
}

// fitExcerpt shortens or extends a cover to between MinWords and MaxWords.
func (h *headline) fitExcerpt(whole cover) excerpt {
	e := h.takeWords(whole, h.MaxWords)
	if e.wordCount >= h.MaxWords {
		for index := min(e.end+1, whole.end); e.wordCount > h.MinWords && !h.isGoodEndpoint(index); index-- {
			h.countToken(&e, index, -1)
			e.end = index - 1
		}
		return e
	}
	isComplete := func(index int) bool {
		return e.wordCount >= h.MaxWords || e.wordCount >= h.MinWords && h.isGoodEndpoint(index)
	}
	for e.end < len(h.tokens)-1 && !isComplete(e.end) {
		e.end++
		h.countToken(&e, e.end, 1)
	}
	for isShort := e.wordCount < h.MinWords; isShort && e.start > 0; isShort = !isComplete(e.start) {
		e.start--
		h.countToken(&e, e.start, 1)
	}
	return e
}

func (h *headline) showBestExcerpt(covers []cover) error {
	best, bestRank := h.takeFirstWords(), []int{-1}
	for _, whole := range covers {
		e := h.fitExcerpt(whole)
		rank := []int{0, e.matchCount, 0}
		if e.end >= whole.end {
			rank[0] = 1
		}
		if h.isGoodEndpoint(e.end) {
			rank[2] = 1
		}
		if slices.Compare(rank, bestRank) > 0 {
			best, bestRank = e.cover, rank
		}
		if err := h.poll(); err != nil {
			return err
		}
	}
	h.showTokens(best)
	return nil
}

// takeFragment returns the first part of a cover that has at most MaxWords.
func (h *headline) takeFragment(whole cover) excerpt {
	for whole.start < whole.end && !h.tokens[whole.start].isMatch {
		whole.start++
	}
	e := h.takeWords(whole, h.MaxWords)
	if e.end+1 >= whole.end {
		e.end = whole.end
		return e
	}
	for e.end++; e.end > e.start && !h.tokens[e.end].isMatch; e.end-- {
		h.countToken(&e, e.end, -1)
	}
	return e
}

// extendFragment adds words on both sides, up to MaxWords or another fragment.
func (h *headline) extendFragment(e excerpt) cover {
	original, leftWordLimit := e.cover, e.wordCount+(h.MaxWords-e.wordCount)/2
	for e.start > 0 && e.wordCount < leftWordLimit && !h.tokens[e.start-1].isShown {
		e.start--
		h.countToken(&e, e.start, 1)
	}
	for ; e.start < original.start && !h.isGoodEndpoint(e.start); e.start++ {
		h.countToken(&e, e.start, -1)
	}
	for e.end < len(h.tokens)-1 && e.wordCount < h.MaxWords && !h.tokens[e.end+1].isShown {
		e.end++
		h.countToken(&e, e.end, 1)
	}
	for e.end > original.end && !h.isGoodEndpoint(e.end) {
		e.end--
	}
	return e.cover
}

func (h *headline) showFragments(covers []cover) error {
	var fragments []excerpt
	for _, whole := range covers {
		for ; whole.start <= whole.end; whole.start = fragments[len(fragments)-1].end + 1 {
			fragments = append(fragments, h.takeFragment(whole))
		}
		if len(fragments) > maxHeadlineItems {
			return query.NewSQLError(sqlstate.ProgramLimitExceeded, "a headline has more than %d candidate fragments", maxHeadlineItems)
		} else if err := h.poll(); err != nil {
			return err
		}
	}
	if len(fragments) == 0 || h.MaxFragments < 0 {
		h.showTokens(h.takeFirstWords())
	}
	slices.SortStableFunc(fragments, func(left, right excerpt) int {
		return slices.Compare([]int{right.matchCount, left.wordCount}, []int{left.matchCount, right.wordCount})
	})
	for count := 0; count < h.MaxFragments && len(fragments) > 0; count++ {
		shown := h.extendFragment(fragments[0])
		h.showTokens(shown)
		fragments = slices.DeleteFunc(fragments, func(other excerpt) bool { return other.start <= shown.end && other.end >= shown.start })
		if err := h.poll(); err != nil {
			return err
		}
	}
	return nil
}

func (h *headline) writeTokens(write func(parts ...string) error) error {
	hasFragment, delimiter := false, ""
	for _, token := range h.tokens {
		if !token.isShown {
			if hasFragment && !token.isCopy {
				delimiter = h.FragmentDelimiter
			}
			continue
		}
		prefix, text, suffix := "", token.text, ""
		switch {
		case token.class&isTag != 0 && !h.HighlightAll:
			text = " "
		case token.class&hasParts != 0:
			text = ""
		case token.isMatch:
			prefix, suffix = h.StartSel, h.StopSel
		}
		if err := write(delimiter, prefix, text, suffix); err != nil {
			return err
		}
		hasFragment, delimiter = true, ""
	}
	return nil
}
