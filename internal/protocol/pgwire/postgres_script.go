package pgwire

import (
	"strings"
	"unicode/utf8"

	"quorate/internal/postgres/scan"
	"quorate/internal/protocol/pgwire/command"
)

// executePostgresScript runs the statements of a simple query.
func (c *connection) executePostgresScript(script string) error {
	if err := checkPostgresScript(script); err != nil {
		return err
	}
	text, rest, offset := scan.CutStatement(script)
	for characterCount, hasNext := 0, true; hasNext; hasNext = text != "" {
		// The template may alias the message. That is safe because the queue is empty before the next read.
		template, err := c.server.templates.GetSimpleTemplate(text)
		prepared := &statement{Template: template, scriptOffset: characterCount + utf8.RuneCountInString(script[:offset])}
		if err != nil {
			return addPositionOffset(err, prepared.scriptOffset)
		}
		if rest != "" {
			characterCount += utf8.RuneCountInString(script[:len(script)-len(rest)])
		}
		if template.Kind == command.KindCopyFrom { // It reads further messages.
			rest = strings.Clone(rest)
			if prepared.Template, err = command.NewPostgresTemplate(strings.Clone(text), nil); err != nil {
				return err
			}
		}
		if err := c.executeSimpleStatement(binding{statement: prepared}); err != nil {
			return err
		}
		script = rest
		text, rest, offset = scan.CutStatement(script)
	}
	return nil
}

// checkPostgresScript returns the first syntax error in a script that ends a transaction before its last statement,
// because a later error could not undo that. Other errors arise when their statement runs.
func checkPostgresScript(script string) error {
	if strings.IndexByte(strings.TrimRight(script, "; \n"), ';') < 0 {
		return nil
	}
	hasEnded := false
	for text, rest, _ := scan.CutStatement(script); text != ""; text, rest, _ = scan.CutStatement(rest) {
		if hasEnded {
			return parseStatements(script)
		}
		scanner := scan.NewScanner(text)
		verb := scanner.Next()
		hasEnded = verb.IsWord("commit") || verb.IsWord("end") || verb.IsWord("rollback") || verb.IsWord("abort")
	}
	return nil
}

func parseStatements(script string) error {
	for remaining := script; ; {
		text, rest, offset := scan.CutStatement(remaining)
		if text == "" {
			return nil
		}
		if _, err := scan.Parse(text); err != nil {
			return addPositionOffset(err, utf8.RuneCountInString(script[:len(script)-len(remaining)+offset]))
		}
		remaining = rest
	}
}
