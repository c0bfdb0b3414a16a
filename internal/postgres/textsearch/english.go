package textsearch

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// This file implements Martin Porter's English stemming algorithm of the Snowball project, in the revision of PostgreSQL 18.

func parsePairs(text string) map[string]string {
	pairs := map[string]string{}
	for pair := range strings.FieldsSeq(text) {
		key, value, _ := strings.Cut(pair, ":")
		pairs[key] = value
	}
	return pairs
}

var (
	englishStopWords = parsePairs(`i me my myself we our ours ourselves you your yours yourself yourselves he him his himself she her hers herself
		it its itself they them their theirs themselves what which who whom this that these those am is are was were be been being have has had having
		do does did doing a an the and but if or because as until while of at by for with about against between into through during before after above
		below to from up down in out on off over under again further then once here there when where why how all any both each few more most other some
		such no nor not only own same so than too very s t can will just don should now`)
	irregularStems = parsePairs(`skis:ski skies:sky dying:die lying:lie tying:tie idly:idl gently:gentl ugly:ugli early:earli only:onli singly:singl
		sky:sky news:news howe:howe atlas:atlas cosmos:cosmos bias:bias andes:andes`)
	finalSingulars   = parsePairs("inning outing canning herring earring proceed exceed succeed")
	regionPrefixes   = strings.Fields("gener commun arsen")
	pluralSuffixes   = parsePairs("sses:ss ied:i ies:i s: us:us ss:ss")
	verbSuffixes     = parsePairs("eed:ee eedly:ee ed: edly: ing: ingly:")
	compoundSuffixes = parsePairs(`tional:tion enci:ence anci:ance abli:able entli:ent izer:ize ization:ize ational:ate ation:ate ator:ate alism:al
		aliti:al alli:al fulness:ful ousli:ous ousness:ous iveness:ive iviti:ive biliti:ble bli:ble ogi:og fulli:ful lessli:less li:`)
	derivedSuffixes = parsePairs("tional:tion ational:ate alize:al icate:ic iciti:ic ical:ic ful: ness: ative:")
	plainSuffixes   = parsePairs("al ance ence er ic able ible ant ement ment ent ism ate iti ous ive ize ion")
)

// stemmer holds a word in which Y stands for a y that is a consonant.
type stemmer struct {
	word string
	// A region starts after the first consonant that follows a vowel, in the word and then in the first region.
	firstRegion, secondRegion int
}

const vowels = "aeiouy"

func isVowel(character byte) bool { return strings.IndexByte(vowels, character) >= 0 }

func endsWithAny(text, letters string) bool {
	return text != "" && strings.IndexByte(letters, text[len(text)-1]) >= 0
}

func trimLastCharacter(text string) string {
	_, size := utf8.DecodeLastRuneInString(text)
	return text[:len(text)-size]
}

func (s *stemmer) findRegion(start int) int {
	for index := start + 1; index < len(s.word); index++ {
		if isVowel(s.word[index-1]) && !isVowel(s.word[index]) {
			_, size := utf8.DecodeRuneInString(s.word[index:])
			return index + size
		}
	}
	return len(s.word)
}

func endsWithShortSyllable(text string) bool {
	before := trimLastCharacter(text)
	if endsWithAny(text, vowels) || !endsWithAny(before, vowels) {
		return false
	}
	return len(before) == 1 || !endsWithAny(text, "wxY") && !isVowel(before[len(before)-2])
}

// replaceSuffix replaces the longest of suffixes that the word has, if permits accepts that.
func (s *stemmer) replaceSuffix(suffixes map[string]string, permits func(stem, suffix string) bool) (replaced string) {
	const maxSuffixBytes = 7
	for start := max(len(s.word)-maxSuffixBytes, 0); start < len(s.word); start++ {
		if replacement, exists := suffixes[s.word[start:]]; exists {
			if permits(s.word[:start], s.word[start:]) {
				s.word, replaced = s.word[:start]+replacement, s.word[start:]
			}
			break
		}
	}
	return replaced
}

// stemEnglish takes a word in lower case without apostrophes.
func stemEnglish(word string) string {
	if stem := irregularStems[word]; stem != "" {
		return stem
	} else if utf8.RuneCountInString(word) < 3 {
		return word
	}
	letters := []byte(word)
	for index, letter := range letters {
		if letter == 'y' && (index == 0 || isVowel(letters[index-1])) {
			letters[index] = 'Y'
		}
	}
	s := stemmer{word: string(letters)}
	if index := slices.IndexFunc(regionPrefixes, func(prefix string) bool { return strings.HasPrefix(word, prefix) }); index >= 0 {
		s.firstRegion = len(regionPrefixes[index])
	} else {
		s.firstRegion = s.findRegion(0)
	}
	s.secondRegion = s.findRegion(s.firstRegion)
	suffix := s.replaceSuffix(pluralSuffixes, func(stem, suffix string) bool {
		return suffix != "s" || strings.ContainsAny(trimLastCharacter(stem), vowels)
	})
	if strings.HasPrefix(suffix, "ie") && utf8.RuneCountInString(s.word) <= 2 {
		s.word += "e"
	}
	if _, isFinal := finalSingulars[s.word]; !isFinal {
		s.removeInflection()
		s.removeDerivation()
	}
	return strings.ReplaceAll(s.word, "Y", "y")
}

func (s *stemmer) removeInflection() {
	suffix := s.replaceSuffix(verbSuffixes, func(stem, suffix string) bool {
		if strings.HasPrefix(suffix, "eed") {
			return len(stem) >= s.firstRegion
		}
		return strings.ContainsAny(stem, vowels)
	})
	switch ending := s.word[max(len(s.word)-2, 0):]; {
	case suffix == "" || strings.HasPrefix(suffix, "eed"):
	case ending == "at" || ending == "bl" || ending == "iz":
		s.word += "e"
	case len(ending) == 2 && ending[0] == ending[1] && endsWithAny(ending, "bdfgmnprt"):
		if len(s.word) != 3 || !endsWithAny(s.word[:1], "aeo") {
			s.word = trimLastCharacter(s.word)
		}
	case len(s.word) == s.firstRegion && endsWithShortSyllable(s.word):
		s.word += "e"
	}
	if stem := trimLastCharacter(s.word); endsWithAny(s.word, "yY") && !endsWithAny(stem, vowels) && trimLastCharacter(stem) != "" {
		s.word = stem + "i"
	}
}

func (s *stemmer) removeDerivation() {
	s.replaceSuffix(compoundSuffixes, func(stem, suffix string) bool {
		return len(stem) >= s.firstRegion && (suffix != "ogi" || endsWithAny(stem, "l")) && (suffix != "li" || endsWithAny(stem, "cdeghkmnrt"))
	})
	s.replaceSuffix(derivedSuffixes, func(stem, suffix string) bool {
		return len(stem) >= s.firstRegion && (suffix != "ative" || len(stem) >= s.secondRegion)
	})
	s.replaceSuffix(plainSuffixes, func(stem, suffix string) bool {
		return len(stem) >= s.secondRegion && (suffix != "ion" || endsWithAny(stem, "st"))
	})
	stem := trimLastCharacter(s.word)
	if endsWithAny(s.word, "e") && (len(stem) >= s.secondRegion || len(stem) >= s.firstRegion && !endsWithShortSyllable(stem)) ||
		strings.HasSuffix(s.word, "ll") && len(stem) >= s.secondRegion {
		s.word = stem
	}
}
