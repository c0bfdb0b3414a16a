package lower

import (
	"slices"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
)

// What a routine does is estimated from the words of its body, since PL/pgSQL compiles a statement only when it runs.

// findWord reports whether matches accepts a word of routine, or of a routine or view that it names, however indirectly.
// previous is the word before, apart from a schema and ONLY.
func findWord(database *catalog.Database, routine *catalog.Routine, matches func(previous, word string) bool) bool {
	isVisited, schemas := map[string]bool{}, database.ListSchemas()
	for texts := []string{routine.Body}; len(texts) > 0; texts = texts[1:] {
		var words [3]string
		scanner := scan.NewScanner(texts[0])
		for token := scanner.Next(); token.Kind != scan.End; token = scanner.Next() {
			if token.IsPunctuation('.') {
				words = [3]string{"", words[0], words[1]}
			}
			if token.Kind != scan.Word && token.Kind != scan.QuotedName || token.IsWord("only") {
				continue
			}
			names, _ := types.SplitIdentifiers(token.Text, '.')
			name := strings.Join(names, ".")
			if words = [3]string{words[1], words[2], name}; words[0] == "delete" && words[1] == "from" {
				words[1] = "delete"
			}
			if matches(words[1], name) {
				return true
			}
			for index := 0; index < len(schemas) && !isVisited[name]; index++ {
				if view := database.FindRelation(schemas[index].OID, name); view != nil && view.Query != nil && !view.IsSystem() {
					texts = append(texts, view.Query.SQL)
				}
				for _, callee := range (catalog.Scope{Database: database}).ResolveRoutines(schemas[index].Name, name) {
					texts = append(texts, callee.Body)
				}
			}
			isVisited[name] = true
		}
	}
	return false
}

func mayUseTable(database *catalog.Database, routine *catalog.Routine, table *catalog.Relation) bool {
	return findWord(database, routine, func(_, word string) bool { return word == table.Name || word == "execute" })
}

// namesWrittenTable ignores what triggers and EXECUTE write.
func namesWrittenTable(database *catalog.Database, routine *catalog.Routine, table *catalog.Relation) bool {
	return findWord(database, routine, func(previous, word string) bool { return word == table.Name && precedesWrittenTable(previous) })
}

func precedesWrittenTable(word string) bool {
	return word == "into" || word == "update" || word == "delete" || word == "truncate"
}

// mayReadWrites reports whether reader names a table that writer names as written.
func mayReadWrites(database *catalog.Database, reader, writer *catalog.Routine) bool {
	return findWord(database, writer, func(previous, name string) bool {
		return precedesWrittenTable(previous) && slices.ContainsFunc(database.ListSchemas(), func(schema *catalog.Schema) bool {
			table := database.FindRelation(schema.OID, name)
			return table != nil && mayUseTable(database, reader, table)
		})
	})
}

var writingWords = []string{"insert", "update", "delete", "merge", "truncate", "execute", "create", "alter", "drop", "refresh", "lock", "share"}

// isWritingCall reports whether expression calls a function that may change or lock something, which SQLite cannot run.
func isWritingCall(p *planner, expression ir.Expr) bool {
	call, isCall := expression.(*ir.Call)
	return isCall && isRoutineCall(call) && call.Function.Volatility == builtin.Volatile && call.Body == nil && !ir.IsSetFunction(call) &&
		findWord(p.statement.Database, p.statement.Database.FindRoutineByOID(call.Function.OID), func(_, word string) bool { return slices.Contains(writingWords, word) })
}

func hasWritingCall(p *planner, expressions []ir.Expr) bool {
	return slices.ContainsFunc(expressions, func(expression ir.Expr) bool {
		return ir.Contains(expression, func(operand ir.Expr) bool { return isWritingCall(p, operand) })
	})
}
