package builtin

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// This file has the extensions pg_trgm and fuzzystrmatch. Under the collation C, words consist of ASCII letters and digits.

type trigram = [3]byte

func compareTrigrams(left, right trigram) int { return bytes.Compare(left[:], right[:]) }

// listTrigrams returns the distinct trigrams of text in ascending order.
func listTrigrams(text []byte) (trigrams []trigram) {
	const deduplicationCount = 1 << 17 // It exceeds twice the number of possible trigrams.
	deduplicate := func() []trigram {
		slices.SortFunc(trigrams, compareTrigrams)
		return slices.Compact(trigrams)
	}
	blank := trigram{' ', ' ', ' '}
	window := blank
	for index := 0; index <= len(text); index++ {
		if index < len(text) && isAlphanumeric(text[index]) {
			window = trigram{window[1], window[2], toLower(text[index])}
			trigrams = append(trigrams, window)
		} else if window != blank {
			trigrams, window = append(trigrams, trigram{window[1], window[2], ' '}), blank
		}
		if len(trigrams) >= deduplicationCount {
			trigrams = deduplicate()
		}
	}
	return deduplicate()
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

// MeetsSimilarity implements the operator % of pg_trgm, whose threshold is a setting of the session.
func MeetsSimilarity(arguments []Value, threshold float64) Value {
	return types.NewBool(float64(computeSimilarity(arguments)) >= threshold)
}

func (t *table) addSimilarityFunctions() {
	t.addScalar("pg_trgm.similarity", func(_ *Call, a []Value) (Value, error) { return query.NewReal(float64(computeSimilarity(a))), nil })
	t.addScalar("pg_trgm.similarity_dist", func(_ *Call, a []Value) (Value, error) { return query.NewReal(float64(1 - computeSimilarity(a))), nil })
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
