// Package command classifies one statement of a PostgreSQL client. Transaction control, SET, SHOW, a few
// server functions and, in a PostgreSQL database, the commands for prepared statements and cursors are session
// commands, which the adapter runs. All else goes to the database.
package command

import (
	"cmp"
	"math"
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// maxParameterCount is SQLite's limit, which SQLite takes quadratic time to report.
const maxParameterCount = 32766

// Kind identifies what runs a command.
type Kind uint8

// The command kinds.
const (
	// KindSQL is a statement for the database.
	KindSQL Kind = iota
	KindEmpty
	KindBegin
	KindCommit
	KindRollback
	KindSavepoint
	KindRelease
	KindRollbackTo
	// KindSet includes RESET and SET TRANSACTION.
	KindSet
	// KindCall is SHOW, or a SELECT of server functions only.
	KindCall
	KindShowAll
	KindDeallocate
	KindDiscardAll
	KindDiscardSequences
	KindDiscardTemporary
	// KindClose closes one cursor or all.
	KindClose
	// KindIgnored is a command that has nothing to act on, such as UNLISTEN.
	KindIgnored
	// KindTriggerPart is the text between two semicolons of a CREATE TRIGGER. Parse never returns it.
	KindTriggerPart

	// Only a PostgreSQL database has the remaining kinds.
	KindPrepare
	KindExecute
	KindDeclare
	// KindFetch includes MOVE.
	KindFetch
	KindCopyFrom
	KindListen
	KindUnlisten
)

// Command is one classified statement.
type Command struct {
	Kind Kind
	// SQL is the text for the database: for KindSQL, KindTriggerPart, KindCopyFrom and the savepoint commands.
	SQL string
	// Tag is the CommandComplete tag. A row count follows it if HasRowCount is set. A PostgreSQL database
	// reports the tag of SQL.
	Tag         string
	HasRowCount bool
	// ParameterCount is the highest placeholder number.
	ParameterCount int

	// IsWrite, ChangesSchema, ReturnsRows, LocksRows and IsPartialTrigger describe a command of KindSQL.
	IsWrite       bool
	ChangesSchema bool
	ReturnsRows   bool
	LocksRows     bool
	// IsPartialTrigger marks a CREATE TRIGGER that ends inside its body.
	IsPartialTrigger bool

	// Postgres is set if the command is in the dialect of a PostgreSQL database and has SQL or a cursor.
	Postgres *PostgresCommand

	// Name is the savepoint, prepared statement, cursor or channel. It is empty for ALL.
	Name string
	// Changes holds the effects of KindSet, or the modes of KindBegin.
	Changes []query.SettingChange
	// Chains marks COMMIT AND CHAIN and ROLLBACK AND CHAIN.
	Chains bool
	// Calls has one element for each result column of KindCall.
	Calls []Call
}

// Parse classifies one statement for query.DefaultDatabase, as syntax.CutStatement returns it.
func Parse(statement string) (Command, error) {
	p := newParser(statement, false)
	if p.token.Kind == syntax.KindEnd {
		return Command{Kind: KindEmpty}, nil
	}
	verb := p.takeToken()
	switch {
	case verb.Is("SELECT"):
		if command := p.parseCalls(); p.isComplete() {
			return command, nil
		}
		return classifySQL(statement)
	case verb.IsAny("CREATE", "DROP") && p.token.Is("DATABASE"):
		return classifyPostgresSQL(statement)
	case verb.IsAny("COPY", "LISTEN", "NOTIFY", "DECLARE", "FETCH", "MOVE", "PREPARE", "EXECUTE", "LOCK", "DO", "CALL"):
		return Command{}, sqlstate.NewError(sqlstate.FeatureNotSupported, "%s is not supported: the SQL dialect is SQLite's",
			strings.ToUpper(verb.Text))
	}
	command := p.parseSessionCommand(verb)
	if command.Kind == KindSQL {
		return classifySQL(statement)
	}
	if !p.isComplete() {
		return Command{}, sqlstate.NewError(sqlstate.SyntaxError, "syntax error or unsupported option in %s at or near %.64q",
			strings.ToUpper(verb.Text), p.token.Text)
	}
	return command, nil
}

func classifySQL(statement string) (Command, error) {
	summary := syntax.PostgreSQL.Summarize(statement)
	if summary.CatalogSchema != "" {
		return Command{}, sqlstate.NewError(sqlstate.FeatureNotSupported, "%s is not supported: the catalog is SQLite's", summary.CatalogSchema).
			WithHint("Use SELECT * FROM sqlite_schema and SELECT * FROM pragma_table_info('name').")
	}
	command := Command{
		SQL: statement, IsWrite: summary.MayWrite, ChangesSchema: summary.ChangesSchema, LocksRows: summary.LocksRows,
		ReturnsRows: !summary.MayWrite || summary.HasReturning || summary.Verb == query.VerbPragma, IsPartialTrigger: summary.IsPartialTrigger,
	}
	command.Tag, command.HasRowCount = formatTag(&summary)
	var err error
	if placeholder := cmp.Or(summary.UnnumberedPlaceholder, summary.HighestPlaceholder); placeholder.Kind != syntax.KindEnd {
		command.ParameterCount, err = parseParameterNumber(placeholder, false)
	}
	return command, err
}

// IsUpdateOrDelete reports whether the setting quorate.batched applies to c.
func (c *Command) IsUpdateOrDelete() bool {
	if c.Postgres != nil {
		return c.Postgres.Verb == query.VerbUpdate || c.Postgres.Verb == query.VerbDelete
	}
	return c.Tag == "UPDATE" || c.Tag == "DELETE"
}

func formatTag(summary *syntax.Summary) (tag string, hasRowCount bool) {
	switch {
	case !summary.MayWrite && summary.Verb != query.VerbExplain, summary.Verb == query.VerbCreate && summary.Object.Is("TABLE") && summary.HasQuery:
		return "SELECT", true
	case summary.InsertsRows:
		return "INSERT 0", true
	case summary.ChangesSchema:
		return strings.ToUpper(summary.Keyword.Text + " " + summary.Object.Text), false
	default:
		return strings.ToUpper(summary.Keyword.Text), summary.ChangesRows
	}
}

func parseParameterNumber(token syntax.Token, isPostgres bool) (int, error) {
	number, err := strconv.Atoi(token.Text[1:])
	if err != nil || token.Text[0] != '$' && token.Text[0] != '?' {
		return 0, sqlstate.NewError(sqlstate.SyntaxError, "syntax error at or near %.64q", token.Text).
			WithHint("Write parameters as $1, $2.")
	}
	if number < 1 || number > math.MaxUint16 {
		return 0, sqlstate.NewError(sqlstate.UndefinedParameter, "parameter number %d is outside the range 1 to %d", number, math.MaxUint16)
	}
	if number > maxParameterCount && !isPostgres { // The compiler binds a whole list as one value.
		return 0, sqlstate.NewError(sqlstate.ProgramLimitExceeded, "parameter $%d exceeds the limit of %d parameters per statement", number, maxParameterCount).
			WithHint("Split the statement, or pass a JSON array: id IN (SELECT value FROM json_each($1)).")
	}
	return number, nil
}
