package builtin

import (
	"bytes"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// This file has the extensions pg_trgm and fuzzystrmatch. Under the collation C, words consist of ASCII letters and digits.

type trigram = [3]byte

func compareTrigrams(left, right trigram) int { return bytes.Compare(left[:], right[:]) }

// iterateTrigrams yields the trigrams of each word of text, padded with two spaces before it and one after it.
func iterateTrigrams(text []byte) iter.Seq[trigram] {
	return func(yield func(trigram) bool) {
		blank, hasMore := trigram{' ', ' ', ' '}, true
		for index, window := 0, blank; index <= len(text) && hasMore; index++ {
			if index < len(text) && isAlphanumeric(text[index]) {
				window = trigram{window[1], window[2], toLower(text[index])}
				hasMore = yield(window)
			} else if window != blank {
				hasMore, window = yield(trigram{window[1], window[2], ' '}), blank
			}
		}
	}
}

// listTrigrams returns the distinct trigrams of text in ascending order.
func listTrigrams(text []byte) (trigrams []trigram) {
	const deduplicationCount = 1 << 17 // It exceeds twice the number of possible trigrams.
	deduplicate := func() []trigram {
		slices.SortFunc(trigrams, compareTrigrams)
		return slices.Compact(trigrams)
	}
	for next := range iterateTrigrams(text) {
		if trigrams = append(trigrams, next); len(trigrams) >= deduplicationCount {
			trigrams = deduplicate()
		}
	}
	return deduplicate()
}

// computeWordSimilarity returns the greatest similarity of pattern to a run of the trigrams of text. A strict run consists of
// whole words. As in PostgreSQL, the search is greedy: the start of the run only moves forward.
func computeWordSimilarity(c *Call, pattern, text Value, isStrict bool) (best float32, _ error) {
	sought, sequence := listTrigrams(pattern.Bytes()), slices.Collect(iterateTrigrams(text.Bytes()))
	countSought := func(candidate trigram) int {
		_, found := slices.BinarySearchFunc(sought, candidate, compareTrigrams)
		return int(types.NewBool(found).Integer())
	}
	start, lastIndexes := -1, map[trigram]int{}
	for end, current := range sequence {
		if start < 0 && (isStrict || countSought(current) > 0) {
			start = end
		}
		if lastIndexes[current] = end; isStrict && current[2] != ' ' || !isStrict && countSought(current) == 0 {
			continue
		}
		if err := c.poll(); err != nil {
			return 0, err
		}
		var greatest float32
		commonCount, distinctCount := 0, 0
		for index, previousStart := end, start; index >= previousStart; index-- {
			if lastIndexes[sequence[index]] == index {
				commonCount, distinctCount = commonCount+countSought(sequence[index]), distinctCount+1
			}
			if similarity := float32(commonCount) / float32(len(sought)+distinctCount-commonCount); similarity >= greatest && (!isStrict || sequence[index][1] == ' ') {
				greatest, start = similarity, index
			}
		}
		best = max(best, greatest)
	}
	return best, nil
}

func computeSimilarity(a []Value) float32 {
	left, right, commonCount := listTrigrams(a[0].Bytes()), listTrigrams(a[1].Bytes()), 0
	for _, candidate := range left {
		if _, found := slices.BinarySearchFunc(right, candidate, compareTrigrams); found {
			commonCount++
		}
	}
	return float32(commonCount) / float32(max(len(left)+len(right)-commonCount, 1))
}

func (t *table) addSimilarityFunctions() {
	t.addScalar("pg_trgm.similarity", func(_ *Call, a []Value) (Value, error) { return query.NewReal(float64(computeSimilarity(a))), nil })
	t.addScalar("pg_trgm.similarity_dist", func(_ *Call, a []Value) (Value, error) { return query.NewReal(float64(1 - computeSimilarity(a))), nil })
	for _, prefix := range []string{"pg_trgm.word_similarity", "pg_trgm.strict_word_similarity"} {
		for suffix, patternIndex := range map[string]int{"": 0, "_dist_op": 0, "_dist_commutator_op": 1} {
			t.addScalar(prefix+suffix, func(c *Call, a []Value) (Value, error) {
				similarity, err := computeWordSimilarity(c, a[patternIndex], a[1-patternIndex], strings.Contains(prefix, "strict"))
				if suffix != "" {
					similarity = 1 - similarity
				}
				return query.NewReal(float64(similarity)), err
			})
		}
	}
	t.addScalar("unaccent.unaccent", removeAccents)
	t.addScalar("pg_trgm.show_trgm", func(_ *Call, a []Value) (Value, error) {
		var texts []Value
		for _, characters := range listTrigrams(a[0].Bytes()) {
			texts = append(texts, query.NewText(string(characters[:])))
		}
		return types.NewArray(types.Text, texts), nil
	})
	t.addScalar("fuzzystrmatch.levenshtein", computeLevenshteinDistance)
	t.addScalar("fuzzystrmatch.soundex fuzzystrmatch.text_soundex", func(_ *Call, a []Value) (Value, error) {
		return query.NewTextBytes(computeSoundex(a[0].Bytes())), nil
	})
	t.addScalar("fuzzystrmatch.difference", func(_ *Call, a []Value) (Value, error) {
		left, right, equalCount := fmt.Sprintf("%-4s", computeSoundex(a[0].Bytes())), fmt.Sprintf("%-4s", computeSoundex(a[1].Bytes())), 0
		for index := range len(left) {
			if left[index] == right[index] {
				equalCount++
			}
		}
		return newCount(equalCount)
	})
}

func computeLevenshteinDistance(_ *Call, a []Value) (Value, error) {
	const maxLength, maxCost = 255, math.MaxInt32 / (2*255 + 2)
	unitCost := query.NewInteger(1)
	insertionCost, deletionCost, substitutionCost := getOptional(a, 2, unitCost).Integer(), getOptional(a, 3, unitCost).Integer(), getOptional(a, 4, unitCost).Integer()
	sourceLength, targetLength := int64(countCharacters(a[0])), int64(countCharacters(a[1]))
	switch {
	case min(insertionCost, deletionCost, substitutionCost) < -maxCost || max(insertionCost, deletionCost, substitutionCost) > maxCost:
		return Value{}, newRefusal("a cost above %d is not supported", maxCost)
	case sourceLength == 0 || targetLength == 0:
		return newInteger(types.Int4, targetLength*insertionCost+sourceLength*deletionCost, false)
	case max(sourceLength, targetLength) > maxLength:
		return Value{}, query.NewSQLError(sqlstate.InvalidParameterValue, "levenshtein argument exceeds maximum length of %d characters", maxLength)
	}
	source, distances := []rune(aliasText(a[0])), make([]int64, sourceLength+1)
	for index := range distances {
		distances[index] = int64(index) * deletionCost
	}
	for _, character := range aliasText(a[1]) {
		diagonal := distances[0]
		distances[0] += insertionCost
		for index, other := range source {
			if other != character {
				diagonal += substitutionCost
			}
			distances[index+1], diagonal = min(diagonal, distances[index]+deletionCost, distances[index+1]+insertionCost), distances[index+1]
		}
	}
	return query.NewInteger(distances[sourceLength]), nil
}

func computeSoundex(text []byte) (code []byte) {
	const codeLength, digitsByLetter = 4, "01230120022455012623010202"
	var previousDigit byte
	for _, character := range text {
		digit := character
		if isLetter(character) {
			if digit = digitsByLetter[toLower(character)-'a']; code == nil {
				code = append(code, toUpper(character))
			} else if digit != '0' && digit != previousDigit && len(code) < codeLength {
				code = append(code, digit)
			}
		}
		previousDigit = digit
	}
	if code == nil {
		return nil
	}
	return append(code, "000"...)[:codeLength]
}
