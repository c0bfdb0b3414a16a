package scan

// CutStatement returns the first statement of script, from its first token to its last, and the text after its
// semicolon. It skips empty statements, so statement is "" only if script has none. offset is that of statement.
func CutStatement(script string) (statement, rest string, offset int) {
	scanner := NewScanner(script)
	token := scanner.Next()
	for token.IsPunctuation(';') {
		token = scanner.Next()
	}
	offset, end, isCreate := token.Offset, token.Offset, token.IsWord("create")
	// The semicolons of a rule's actions are in parentheses, and those of a function's body after BEGIN ATOMIC.
	parenthesisDepth, blockDepth := 0, 0
	for previous := (Token{}); token.Kind != End; previous, token = token, scanner.Next() {
		switch {
		case token.IsPunctuation(';') && parenthesisDepth <= 0 && blockDepth == 0:
			return script[offset:end], script[token.Offset+1:], offset
		case !isCreate:
		case token.IsPunctuation('('):
			parenthesisDepth++
		case token.IsPunctuation(')'):
			parenthesisDepth--
		case parenthesisDepth == 0 && token.IsWord("atomic") && previous.IsWord("begin"), blockDepth > 0 && token.IsWord("case"):
			blockDepth++
		case blockDepth > 0 && token.IsWord("end"):
			blockDepth--
		}
		end = token.Offset + len(token.Text)
	}
	return script[offset:end], "", offset
}
