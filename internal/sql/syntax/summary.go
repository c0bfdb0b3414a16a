package syntax

import (
	"iter"
	"strconv"

	"quorate/internal/query"
)

// ManyPlaceholders is the number of distinct placeholder names from which SQLite compiles a statement slowly.
const ManyPlaceholders = 256

// Summary is what one pass over the tokens of a statement finds. Its strings alias the script.
type Summary struct {
	// Analysis lacks Control and RequotedSQL, which allocate.
	query.Analysis
	// Text is the statement as CutStatement returns it, and Offset its position in the script.
	Text   string
	Offset int
	// Keyword determines Verb. Object follows CREATE, ALTER or DROP, after a modifier such as UNIQUE.
	Keyword, Object Token
	Operands        query.Control
	// HasQuery marks SELECT or VALUES after the first token.
	HasQuery, HasReturning bool
	// LocksRows marks FOR UPDATE and FOR NO KEY UPDATE.
	LocksRows bool
	// RenamesTable marks RENAME TO.
	RenamesTable bool
	// IsPartialTrigger marks a CREATE TRIGGER that ends inside its body.
	IsPartialTrigger bool
	// CatalogSchema is pg_catalog or information_schema, if one of them qualifies a name.
	CatalogSchema string
	// HighestPlaceholder is the $N or ?N with the greatest N. UnnumberedPlaceholder is the first without a positive N.
	HighestPlaceholder, UnnumberedPlaceholder Token
}

var verbsByKeyword = [...]struct {
	keyword string
	verb    query.Verb
}{
	{"SELECT", query.VerbSelect}, {"INSERT", query.VerbInsert}, {"UPDATE", query.VerbUpdate}, {"DELETE", query.VerbDelete},
	{"VALUES", query.VerbSelect}, {"REPLACE", query.VerbInsert}, {"EXPLAIN", query.VerbExplain}, {"", query.VerbNone},
	{"CREATE", query.VerbCreate}, {"ALTER", query.VerbAlter}, {"DROP", query.VerbDrop},
	{"ANALYZE", query.VerbAnalyze}, {"REINDEX", query.VerbReindex}, {"VACUUM", query.VerbVacuum}, {"PRAGMA", query.VerbPragma},
	{"BEGIN", query.VerbBegin}, {"COMMIT", query.VerbCommit}, {"END", query.VerbCommit}, {"ROLLBACK", query.VerbRollback},
	{"SAVEPOINT", query.VerbSavepoint}, {"RELEASE", query.VerbRelease},
}

func findVerb(keyword Token) query.Verb {
	for index := range verbsByKeyword {
		if keyword.Is(verbsByKeyword[index].keyword) {
			return verbsByKeyword[index].verb
		}
	}
	return query.VerbOther
}

// Summarize describes the first statement of script. Its Text is "" if there is none.
func (d Dialect) Summarize(script string) Summary {
	scanner := d.NewScanner(script)
	return scanner.summarizeStatement()
}

// SummarizeAll describes each statement that Split would return.
func (d Dialect) SummarizeAll(script string) iter.Seq[Summary] {
	return summarizeAll(d.NewScanner(script))
}

func summarizeAll(initial Scanner) iter.Seq[Summary] {
	return func(yield func(Summary) bool) {
		for scanner := initial; scanner.offset < len(scanner.text); {
			if summary := scanner.summarizeStatement(); summary.Text == "" || !yield(summary) {
				return
			}
		}
	}
}

// summarizer is the state of the pass over one statement.
type summarizer struct {
	Summary
	// previous holds the tokens before the current one, the latest first.
	previous                               [2]Token
	depth, placeholderCount, highestNumber int
	hasNamedPlaceholder, isTrigger         bool
	typeNames                              typeNameCheck
}

func (s *Scanner) summarizeStatement() Summary {
	var z summarizer
	z.Text, _ = s.scanStatement(&z)
	z.IsKnown, z.Verb = true, findVerb(z.Keyword)
	z.MayWrite = z.Verb != query.VerbNone && z.Verb != query.VerbSelect && z.Verb != query.VerbExplain
	if z.Verb >= query.VerbVacuum {
		z.parseOperands()
	}
	z.InsertsRows = z.Verb == query.VerbInsert
	z.ChangesRows = z.InsertsRows || z.Verb == query.VerbUpdate || z.Verb == query.VerbDelete
	z.OpensTransaction = z.Verb == query.VerbBegin || z.Verb == query.VerbSavepoint
	z.EndsTransaction = z.Verb == query.VerbCommit || z.Verb == query.VerbRollback
	z.HasManyPlaceholders = z.hasNamedPlaceholder && z.placeholderCount >= ManyPlaceholders
	if z.ChangesSchema || z.Verb == query.VerbExplain { // These evaluate no calls.
		z.NeedsLastInsertID, z.NeedsChangeCount = false, false
	}
	return z.Summary
}

func (z *summarizer) consumeToken(token Token) {
	previous := &z.previous[0]
	switch {
	case previous.Kind == KindEnd:
		z.Offset, z.ChangesSchema = token.Offset, token.IsAny("CREATE", "ALTER", "DROP")
		if !token.Is("WITH") {
			z.Keyword = token
		}
	case z.Keyword.Kind == KindEnd && z.depth == 0 && previous.Text == ")" && !token.IsAny("AS", ",", "(", ")"):
		z.Keyword = token
	case z.ChangesSchema:
		z.consumeDefinitionToken(token)
	}
	if z.isTrigger && (token.Is("BEGIN") || token.Is("END") && previous.Text == ";") {
		z.IsPartialTrigger = token.Is("BEGIN")
	}
	switch token.Kind {
	case KindSymbol:
		z.consumeSymbol(token.Text[0])
	case KindParameter:
		z.consumePlaceholder(token)
	case KindWord:
		z.HasQuery = z.HasQuery || previous.Kind != KindEnd && (token.Is("SELECT") || token.Is("VALUES"))
		z.HasReturning = z.HasReturning || token.Is("RETURNING")
		z.LocksRows = z.LocksRows || previous.Is("FOR") && token.IsAny("UPDATE", "NO")
		z.checkCastType(token)
		z.consumeName(token)
	case KindQuotedIdentifier, KindString:
		if token.Kind == KindQuotedIdentifier || z.Keyword.Is("PRAGMA") {
			z.consumeName(removeQuotes(token))
		}
	}
	z.previous[1], z.previous[0] = *previous, token
}

// removeQuotes is Unquote for a comparison with a keyword. It does not allocate.
func removeQuotes(name Token) Token {
	if name.Kind == KindQuotedIdentifier || name.Kind == KindString {
		name.Text = name.Text[1 : len(name.Text)-1]
	}
	return name
}

func (z *summarizer) consumeDefinitionToken(token Token) {
	switch {
	case z.Object.Kind == KindEnd:
		if !token.IsAny("UNIQUE", "VIRTUAL", "TEMP", "TEMPORARY") {
			z.Object = token
			z.typeNames.declaresColumns = token.Is("TABLE") && z.previous[0].IsAny("CREATE", "ALTER")
		}
	case z.Object.Is("TABLE"):
		z.RenamesTable = z.RenamesTable || token.Is("TO") && z.previous[0].Is("RENAME")
		z.checkColumnType(token)
	}
}

func (z *summarizer) consumeSymbol(symbol byte) {
	switch previous := &z.previous[0]; symbol {
	case '(':
		z.depth++
		if previous.Is("CAST") {
			z.typeNames.castDepths = append(z.typeNames.castDepths, z.depth)
		} else if removeQuotes(*previous).Is("last_insert_rowid") && (!z.HasReturning || findVerb(z.Keyword) != query.VerbInsert) {
			z.NeedsLastInsertID = true
		}
	case ')':
		if z.isInCast() {
			z.typeNames.castDepths = z.typeNames.castDepths[:len(z.typeNames.castDepths)-1]
		}
		z.depth--
		z.NeedsChangeCount = z.NeedsChangeCount || previous.Text == "(" && removeQuotes(z.previous[1]).Is("changes")
	case '.':
		if previous.IsAny("pg_catalog", "information_schema") {
			z.CatalogSchema = previous.Text
		}
	}
}

func (z *summarizer) consumeName(name Token) {
	if name.Is("pragma_integrity_check") || name.Is("pragma_quick_check") || (name.Is("integrity_check") || name.Is("quick_check")) && z.Keyword.Is("PRAGMA") {
		z.ChecksIntegrity = true
	}
}

func (z *summarizer) consumePlaceholder(token Token) {
	text := token.Text
	z.placeholderCount++
	z.hasNamedPlaceholder = z.hasNamedPlaceholder || text != "?"
	number := 0
	if (text[0] == '$' || text[0] == '?') && isDigit(getByte(text, 1)) {
		number, _ = strconv.Atoi(text[1:]) // It saturates, and yields 0 for other text.
	}
	if number > z.highestNumber {
		z.highestNumber, z.HighestPlaceholder = number, token
	} else if number == 0 && z.UnnumberedPlaceholder.Kind == KindEnd {
		z.UnnumberedPlaceholder = token
	}
}
