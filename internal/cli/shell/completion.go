package shell

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"quorate/internal/sql/syntax"
)

const (
	completionTimeout = 2 * time.Second
	namesQuery        = `SELECT name FROM sqlite_master WHERE name NOT GLOB 'sqlite_*' AND name NOT GLOB 'quorate_pg_*' UNION
		SELECT c.name FROM sqlite_master AS t, pragma_table_info(t.name) AS c WHERE t.type = 'table'`
)

var (
	lastWordPattern = regexp.MustCompile(`(^\.)?[\pL\pN_]*$`)
	commandNames    = regexp.MustCompile(`(?m)^\.\w+`).FindAllString(CommandHelp, -1)
	keywords        = strings.Fields(`ALTER ANALYZE AND BEGIN BETWEEN BLOB CASE CHECK COLUMN COMMIT CONFLICT CREATE
		DEFAULT DELETE DESC DISTINCT DROP ELSE EXISTS EXPLAIN FOREIGN FROM GROUP HAVING INDEX INSERT INTEGER INTO
		JOIN KEY LEFT LIKE LIMIT NOT NULL OFFSET ORDER OVER PARTITION PRAGMA PRIMARY REAL REFERENCES RETURNING
		ROLLBACK SELECT SET TABLE TEXT THEN TRIGGER UNION UNIQUE UPDATE VALUES VIEW WHEN WHERE WITH`)
)

// completeWord returns the completions of the word that ends at the cursor, and the text around it.
func (s *Shell) completeWord(line string, cursorRuneIndex int) (head string, completions []string, tail string) {
	head = string([]rune(line)[:cursorRuneIndex])
	prefix, tail := lastWordPattern.FindString(head), line[len(head):]
	if prefix == "" || endsInString(s.unfinishedText+head) {
		return head, []string{tabPlaceholder}, tail
	}
	hasPrefix := func(word string) bool { return strings.HasPrefix(strings.ToLower(word), strings.ToLower(prefix)) }
	for _, word := range slices.Concat(commandNames, keywords) {
		if hasPrefix(word) {
			completions = append(completions, word)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), completionTimeout)
	defer cancel()
	rows, _ := s.queryTexts(ctx, namesQuery) // Without an answer, only keywords and commands complete.
	for _, row := range rows {
		if name := row[0]; hasPrefix(name) {
			completions = append(completions, quoteUnlessWord(name))
		}
	}
	return strings.TrimSuffix(head, prefix), completions, tail
}

func endsInString(sql string) bool {
	tokens := syntax.Tokenize(sql)
	return len(tokens) > 0 && tokens[len(tokens)-1].Kind != syntax.KindString && strings.HasPrefix(tokens[len(tokens)-1].Text, "'")
}

func quoteUnlessWord(name string) string {
	scanner := syntax.NewScanner(name)
	if token := scanner.Next(); token.Kind == syntax.KindWord && token.Text == name && !token.IsAny(keywords...) {
		return name
	}
	return syntax.QuoteIdentifier(name)
}
