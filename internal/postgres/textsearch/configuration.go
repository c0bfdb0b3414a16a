package textsearch

import (
	"iter"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// Configuration is a value of type regconfig. The OIDs are stored.
type Configuration uint32

// The configurations.
const (
	Simple  Configuration = 3748
	English Configuration = 13283
)

var configurationNames = map[Configuration]string{Simple: "simple", English: "english"}

// String returns "" for an unknown OID.
func (c Configuration) String() string {
	return configurationNames[c]
}

// FindConfiguration takes a name in lower case.
func FindConfiguration(name string) (Configuration, error) {
	for _, c := range [...]Configuration{Simple, English} {
		if strings.TrimPrefix(name, "pg_catalog.") == c.String() {
			return c, nil
		}
	}
	return 0, query.NewSQLError(sqlstate.FeatureNotSupported, `text search configuration "%.100s" is not supported`, name).WithHint(`Use "simple" or "english".`)
}

// Analyzer converts texts to lexemes.
type Analyzer struct {
	Configuration
	// Poll returns an error if the work must end.
	Poll func() error
}

// normalizeToken returns the lexeme of an indexed token, or "" for a stop word.
func (c Configuration) normalizeToken(token string, class tokenClass) string {
	const maxStemmedBytes = 1000
	lexeme := strings.Map(func(character rune) rune {
		if character >= 'A' && character <= 'Z' {
			return character + 'a' - 'A'
		}
		return character
	}, token)
	if class&isStemmed == 0 || c != English || len(lexeme) > maxStemmedBytes {
		return lexeme
	} else if _, isStopWord := englishStopWords[lexeme]; isStopWord {
		return ""
	}
	return stemEnglish(lexeme)
}

// visitLexemes passes each lexeme of text with its position, counted after positionCount, and returns the new count.
// A stop word only takes a position.
func (a Analyzer) visitLexemes(text string, positionCount int, visit func(lexeme string, position int)) (int, error) {
	t := tokenizer{text: text, poll: a.Poll, visit: func(token string, class tokenClass) {
		if class&isIndexed == 0 || len(token) > maxLexemeBytes {
			return
		}
		positionCount++
		if lexeme := a.normalizeToken(token, class); lexeme != "" {
			visit(lexeme, min(positionCount, maxPosition))
		}
	}}
	err := t.run()
	return positionCount, err
}

// BuildVector implements to_tsvector. It leaves a position free after each text that has added a lexeme.
func (a Analyzer) BuildVector(texts iter.Seq[string]) (vector Vector, err error) {
	indexes, byteCount, positionCount, hasLexeme := map[string]int{}, 0, 0, false
	addLexeme := func(lexeme string, position int) {
		hasLexeme = true
		index, exists := indexes[lexeme]
		if !exists {
			if byteCount > maxVectorBytes { // Encode refuses it.
				return
			}
			index, byteCount = len(vector), byteCount+len(lexeme)
			indexes[lexeme], vector = index, append(vector, Entry{Lexeme: lexeme})
		}
		if entry := &vector[index]; len(entry.Positions) < maxPositionCount-1 {
			entry.Positions = append(entry.Positions, NewPosition(position, 0))
		}
	}
	for text := range texts {
		if hasLexeme = false; err == nil {
			positionCount, err = a.visitLexemes(text, positionCount, addLexeme)
		}
		if hasLexeme {
			positionCount++
		}
	}
	return vector.Normalize(), err
}
