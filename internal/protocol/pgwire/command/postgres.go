package command

import (
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	"quorate/internal/postgres/copyformat"
	"quorate/internal/postgres/scan"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// FetchAll is the PostgresCommand.RowCount of FETCH ALL.
const FetchAll = math.MaxInt64

// PostgresCommand holds the parts of a Command that only a PostgreSQL database has.
type PostgresCommand struct {
	// Summary and the next three fields describe Command.SQL, which for KindPrepare and KindDeclare is the inner statement.
	scan.Summary
	// MayChangeSettings says that later statements must wait for the Effects of this one.
	MayChangeSettings bool
	// NeedsOwnTransaction marks CREATE DATABASE and DROP DATABASE.
	NeedsOwnTransaction bool
	// Validates marks VALIDATE CONSTRAINT, whose scan blocks no write in an interactive transaction.
	Validates bool
	// PositionOffset is the number of characters that precede Command.SQL in the client's text.
	PositionOffset int
	// Copy is set for COPY. COPY TO has KindSQL.
	Copy *copyformat.Options

	// Operands holds the type names of KindPrepare, or the arguments of KindExecute.
	Operands []string
	// IsHoldable and IsBinary are the options of KindDeclare.
	IsHoldable, IsBinary bool
	// KindFetch skips SkippedCount rows, from the start if IsAbsolute is set, and then returns up to RowCount.
	SkippedCount, RowCount int64
	IsAbsolute             bool
}

// ParsePostgres classifies one statement for a PostgreSQL database, as scan.CutStatement returns it.
func ParsePostgres(statement string) (Command, error) {
	p := newParser(statement, true)
	verb := p.takeToken()
	var command Command
	switch {
	case statement == "":
		return Command{Kind: KindEmpty}, nil
	case verb.Is("SELECT"):
		if command = p.parseCalls(); !p.isComplete() {
			return classifyPostgresSQL(statement)
		}
	case verb.Is("SET") && p.token.Is("CONSTRAINTS"), verb.Is("PREPARE") && p.token.Is("TRANSACTION"):
		return classifyPostgresSQL(statement)
	case verb.Is("PREPARE"):
		return p.parsePrepare(statement)
	case verb.Is("EXECUTE"):
		command = Command{Kind: KindExecute, Name: p.parseIdentifier(), Postgres: &PostgresCommand{Operands: p.parseOperands(statement)}}
	case verb.Is("LISTEN"):
		command = Command{Kind: KindListen, Tag: "LISTEN", Name: p.parseIdentifier()}
	case verb.Is("UNLISTEN"):
		if command = (Command{Kind: KindUnlisten, Tag: "UNLISTEN"}); !p.acceptToken("*") {
			command.Name = p.parseIdentifier()
		}
	case verb.Is("DECLARE"):
		return p.parseDeclare(statement)
	case verb.IsAny("FETCH", "MOVE"):
		command = p.parseFetch(strings.ToUpper(verb.Text))
	case verb.Is("CLOSE") && !p.token.Is("ALL"):
		command = Command{Kind: KindClose, Tag: "CLOSE CURSOR", Name: p.parseIdentifier()}
	default:
		if command = p.parseSessionCommand(verb); command.Kind == KindSQL {
			return classifyPostgresSQL(statement)
		}
	}
	if !p.isComplete() || !utf8.ValidString(statement) {
		return Command{}, explainRefusal(statement)
	}
	return command, nil
}

// explainRefusal returns the error of a session command that the parser has not accepted.
func explainRefusal(statement string) error {
	if _, err := scan.Parse(statement); err != nil {
		return err
	}
	scanner := scan.NewScanner(statement)
	return query.NewSQLError(sqlstate.FeatureNotSupported, "this form of %s is not supported", strings.ToUpper(scanner.Next().Text))
}

func classifyPostgresSQL(statement string) (Command, error) {
	details := &PostgresCommand{Summary: scan.Classify(statement)}
	changesSession := details.ChangesSchema && changesTemporaryRoutine(statement)
	if changesSession {
		details.ChangesSchema, details.MayWrite = false, false
	}
	command := Command{
		SQL: statement, Postgres: details, IsWrite: details.MayWrite, ChangesSchema: details.ChangesSchema, LocksRows: details.LocksRows,
		ReturnsRows: details.Verb == query.VerbSelect || details.Verb == query.VerbExplain,
	}
	scanner := scan.NewScanner(statement)
	verb, token := scanner.Next(), scanner.Next()
	if verb.IsWord("copy") {
		return classifyCopy(command)
	}
	if verb.IsWord("lock") { // Only ACCESS SHARE, which pg_dump takes, never waits for another transaction.
		command.IsWrite = !isAccessShareLock(statement)
	}
	details.NeedsOwnTransaction = (verb.IsWord("create") || verb.IsWord("drop")) && token.IsWord("database")
	details.MayChangeSettings = changesSession || verb.IsWord("do") || verb.IsWord("call")
	hasOwnParameters := false // A routine's body refers to the routine's parameters.
	for ; token.Kind != scan.End; token = scanner.Next() {
		switch {
		case token.Kind == scan.Parameter && !hasOwnParameters:
			number, err := parseParameterNumber(syntax.Token{Text: token.Text}, true)
			if err != nil {
				return Command{}, err
			}
			command.ParameterCount = max(command.ParameterCount, number)
		case token.Kind != scan.Word:
		case token.IsWord("returning"):
			command.ReturnsRows = true
		case token.IsWord("validate"):
			details.Validates = verb.IsWord("alter")
		case token.IsWord("set_config"):
			details.MayChangeSettings = true
		case token.IsWord("function"), token.IsWord("procedure"):
			hasOwnParameters = details.Verb == query.VerbCreate
		}
	}
	command.ReturnsRows = command.ReturnsRows || verb.IsWord("call")
	return command, nil
}

// changesTemporaryRoutine reports whether statement creates or drops a function in pg_temp, which only the session has.
func changesTemporaryRoutine(statement string) bool {
	p := newParser(statement, true)
	if !p.acceptSequence("CREATE", "FUNCTION") && !p.acceptSequence("CREATE", "OR", "REPLACE", "FUNCTION") && !p.acceptSequence("DROP", "FUNCTION") {
		return false
	}
	p.acceptSequence("IF", "EXISTS")
	return p.parseIdentifier() == "pg_temp" && p.token.Is(".")
}

// NewDiscardTemplate returns the statement that drops the temporary schema of a session.
func NewDiscardTemplate() *Template {
	summary := scan.Summary{Analysis: query.Analysis{IsKnown: true, Verb: query.VerbDrop, MayWrite: true, ChangesSchema: true}}
	return &Template{Command: Command{SQL: "DISCARD TEMP", IsWrite: true, ChangesSchema: true, Postgres: &PostgresCommand{Summary: summary}}}
}

func isAccessShareLock(statement string) bool {
	scanner := scan.NewScanner(statement)
	for token := scanner.Next(); token.Kind != scan.End; token = scanner.Next() {
		if token.IsWord("in") {
			return scanner.Next().IsWord("access") && scanner.Next().IsWord("share")
		}
	}
	return false
}

func classifyCopy(command Command) (Command, error) {
	node, err := scan.Parse(command.SQL)
	if err != nil {
		return Command{}, err
	}
	options, err := copyformat.ParseOptions(node.GetCopyStmt())
	if err != nil {
		return Command{}, err
	}
	if command.Postgres.Copy, command.ReturnsRows = options, false; options.IsFrom {
		command.Kind = KindCopyFrom
	}
	return command, nil
}

// parseOperands returns the elements of a list in parentheses, if one follows.
func (p *parser) parseOperands(statement string) (operands []string) {
	if !p.token.Is("(") {
		return nil
	}
	base := p.token.EndOffset()
	scanner, start, depth := scan.NewScanner(statement[base:]), base, 0
	for token := scanner.Next(); token.Kind != scan.End; token = scanner.Next() {
		switch isLast := depth == 0 && token.IsPunctuation(')'); {
		case isLast, depth == 0 && token.IsPunctuation(','):
			operands, start = append(operands, statement[start:base+token.Offset]), base+token.Offset+1
			if isLast {
				p.continueAt(statement, start)
				return operands
			}
		case token.IsPunctuation('('), token.IsPunctuation('['):
			depth++
		case token.IsPunctuation(')'), token.IsPunctuation(']'):
			depth--
		}
	}
	p.hasFailed = true
	return nil
}

// continueAt makes the token at offset of statement the next one.
func (p *parser) continueAt(statement string, offset int) {
	p.scanner, p.baseOffset = syntax.PostgreSQL.NewScanner(statement[offset:]), offset
	p.takeToken()
}

// parseInnerStatement classifies the rest of statement.
func (p *parser) parseInnerStatement(statement string, kind Kind, tag, name string) (Command, error) {
	offset := p.baseOffset + p.token.Offset
	if p.hasFailed || !p.token.IsAny("SELECT", "VALUES", "TABLE", "WITH", "INSERT", "UPDATE", "DELETE", "MERGE", "(") {
		return Command{}, explainRefusal(statement)
	}
	command, err := classifyPostgresSQL(statement[offset:])
	if err != nil {
		return Command{}, err
	}
	command.Kind, command.Tag, command.Name, command.ReturnsRows = kind, tag, name, false
	command.Postgres.PositionOffset = utf8.RuneCountInString(statement[:offset])
	return command, nil
}

func (p *parser) parsePrepare(statement string) (Command, error) {
	name, typeNames := p.parseIdentifier(), p.parseOperands(statement)
	p.requireCondition(p.acceptToken("AS"))
	command, err := p.parseInnerStatement(statement, KindPrepare, "PREPARE", name)
	if err == nil {
		command.Postgres.Operands, command.ParameterCount = typeNames, 0
	}
	return command, err
}

func (p *parser) parseDeclare(statement string) (Command, error) {
	name, isBinary := p.parseIdentifier(), false
	for p.token.IsAny("BINARY", "ASENSITIVE", "INSENSITIVE", "NO") {
		if option := p.takeToken(); option.Is("NO") {
			p.requireCondition(p.acceptToken("SCROLL"))
		} else {
			isBinary = isBinary || option.Is("BINARY")
		}
	}
	p.requireCondition(p.acceptToken("CURSOR"))
	isHoldable := !p.acceptSequence("WITHOUT", "HOLD") && p.acceptSequence("WITH", "HOLD")
	p.requireCondition(p.acceptToken("FOR"))
	command, err := p.parseInnerStatement(statement, KindDeclare, "DECLARE CURSOR", name)
	switch {
	case err != nil:
		return Command{}, err
	case command.Postgres.ChangesRows || command.ChangesSchema:
		return Command{}, query.NewSQLError(sqlstate.FeatureNotSupported, "DECLARE CURSOR must not contain data-modifying statements")
	case isHoldable && command.LocksRows:
		return Command{}, query.NewSQLError(sqlstate.FeatureNotSupported, "DECLARE CURSOR WITH HOLD ... FOR UPDATE is not supported")
	}
	command.Postgres.IsBinary, command.Postgres.IsHoldable = isBinary, isHoldable
	return command, nil
}

// parseFetch gives a backward movement a negative SkippedCount.
func (p *parser) parseFetch(tag string) Command {
	details := &PostgresCommand{RowCount: 1}
	switch direction := p.acceptKeyword("NEXT", "PRIOR", "FIRST", "LAST", "ABSOLUTE", "RELATIVE", "FORWARD", "BACKWARD"); direction {
	case "NEXT":
	case "FIRST":
		details.IsAbsolute = true
	case "PRIOR", "LAST":
		details.SkippedCount = -1
	case "ABSOLUTE", "RELATIVE":
		details.SkippedCount, details.IsAbsolute = p.parseRowCount()-1, direction == "ABSOLUTE"
	default:
		if details.RowCount = p.parseRowCount(); details.RowCount <= 0 || direction == "BACKWARD" {
			details.SkippedCount = -1
		}
	}
	p.acceptToken("FROM", "IN")
	return Command{Kind: KindFetch, Tag: tag, HasRowCount: true, Name: p.parseIdentifier(), Postgres: details}
}

// parseRowCount returns 1 if no count follows.
func (p *parser) parseRowCount() int64 {
	if p.acceptToken("ALL") {
		return FetchAll
	}
	sign := p.acceptKeyword("-", "+")
	if sign == "" && p.token.Kind != syntax.KindNumber {
		return 1
	}
	count, err := strconv.ParseInt(sign+p.takeToken().Text, 10, 32)
	p.requireCondition(err == nil)
	return count
}

// HasInnerQuery reports whether c is a session command whose parameters belong to the query in c.SQL.
func (c *Command) HasInnerQuery() bool { return c.Kind == KindDeclare }
