package shell

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/clientsession"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// maxGroupedStatements is below the number of statements that one HTTP request may have.
const maxGroupedStatements = 200_000

// rebuildPatterns holds the keyword and object of each statement, for both ways to rebuild a table.
var rebuildPatterns = [][rebuildLength][2]string{
	{{"CREATE", "TABLE"}, {"INSERT", ""}, {"DROP", "TABLE"}, {"ALTER", "TABLE"}},
	{{"ALTER", "TABLE"}, {"CREATE", "TABLE"}, {"INSERT", ""}, {"DROP", "TABLE"}},
}

const rebuildLength = 4

// scopedPragma is a statement that changed a clientsession.Pragma from its default.
type scopedPragma struct {
	setting   clientsession.Pragma
	statement inputItem
}

// statementGroup holds the statements of a script, outside BEGIN ... COMMIT, that must not be half
// applied: those that run while foreign keys are off or deferred, and those of a table rebuild.
// Migration tools generate both without BEGIN.
type statementGroup struct {
	// pragmas are in effect at the present position of the script.
	pragmas []scopedPragma
	// prefix holds the pragmas that were in effect before statements[0].
	prefix     []inputItem
	statements []inputItem
	byteCount  int
	// isAtomic is false if statements is a table rebuild or a possible start of one.
	isAtomic bool
}

func (g *statementGroup) listPragmas() []inputItem {
	var statements []inputItem
	for _, pragma := range g.pragmas {
		statements = append(statements, pragma.statement)
	}
	return statements
}

// recordPragma reports whether statement sets a clientsession.Pragma.
func (g *statementGroup) recordPragma(statement inputItem) bool {
	summary := statement.summary
	value := summary.Operands.Value
	setting, found := clientsession.FindPragma(summary.Operands.Name)
	if !found || summary.Verb != query.VerbPragma || summary.Operands.IsMalformed || value == "" {
		return false
	}
	g.resetPragma(setting)
	if setting.IsChangedBy(value) {
		g.pragmas = append(g.pragmas, scopedPragma{setting, statement})
	}
	return true
}

func (g *statementGroup) resetPragma(setting clientsession.Pragma) {
	g.pragmas = slices.DeleteFunc(g.pragmas, func(pragma scopedPragma) bool { return pragma.setting == setting })
}

func (g *statementGroup) areForeignKeysSuspended() bool {
	return slices.ContainsFunc(g.pragmas, func(pragma scopedPragma) bool { return pragma.setting != clientsession.PragmaLegacyAlterTable })
}

func (g *statementGroup) addStatement(statement inputItem) {
	if len(g.statements) == 0 {
		g.prefix = g.listPragmas()
	}
	g.statements = append(g.statements, statement)
	g.byteCount += len(statement.text)
}

// startsRebuild reports whether statements match the start of one of rebuildPatterns.
func startsRebuild(statements []inputItem) bool {
	return slices.ContainsFunc(rebuildPatterns, func(pattern [rebuildLength][2]string) bool {
		return slices.EqualFunc(statements, pattern[:len(statements)], func(statement inputItem, keywords [2]string) bool {
			summary := statement.summary
			return summary.Keyword.Is(keywords[0]) && summary.Object.Is(keywords[1]) && (summary.Verb != query.VerbAlter || summary.RenamesTable)
		})
	})
}

// runOutsideTransaction sends statement, or holds it in s.group until its transaction is complete.
func (s *Shell) runOutsideTransaction(ctx context.Context, statement inputItem) error {
	group := &s.group
	if s.isInteractive || s.isPostgres() {
		return s.sendStatements(ctx, statement)
	}
	isPragma := group.recordPragma(statement)
	switch {
	case isPragma && group.isAtomic && group.areForeignKeysSuspended():
		group.addStatement(statement)
		return nil
	case isPragma:
		return s.flushGroup(ctx)
	case len(group.statements) == 0 && !statement.summary.MayWrite:
		return s.sendWithPragmas(ctx, group.listPragmas(), statement)
	case s.isBatched(statement.text): // It cannot be part of a transaction.
		if err := s.flushGroup(ctx); err != nil {
			return err
		}
		return s.sendWithPragmas(ctx, group.listPragmas(), statement)
	case group.areForeignKeysSuspended():
		return s.extendAtomicGroup(ctx, statement)
	default:
		return s.extendRebuild(ctx, statement)
	}
}

func (s *Shell) extendAtomicGroup(ctx context.Context, statement inputItem) error {
	group := &s.group
	// The margin is for the request's encoding.
	isFull := len(group.statements) >= maxGroupedStatements || group.byteCount+len(statement.text) > s.maxRequestBytes/3*2
	if isFull && len(group.statements) > 0 {
		s.printMessage("Committing before line %d: the statements without foreign keys exceed one transaction.", statement.lineNumber)
		if err := s.flushGroup(ctx); err != nil {
			return err
		}
	}
	group.addStatement(statement)
	group.isAtomic = true
	return nil
}

// extendRebuild sends, each by itself, the statements that cannot be part of a table rebuild.
func (s *Shell) extendRebuild(ctx context.Context, statement inputItem) error {
	group := &s.group
	if len(group.statements) == rebuildLength {
		if statement.summary.RenamesTable && haveSameTable(statement, group.statements[1]) {
			group.addStatement(statement)
			return s.flushGroup(ctx)
		}
		if err := s.flushGroup(ctx); err != nil {
			return err
		}
	}
	group.addStatement(statement)
	for !startsRebuild(group.statements) {
		first := group.statements[0]
		group.statements = group.statements[1:]
		group.byteCount -= len(first.text)
		if err := s.sendWithPragmas(ctx, group.prefix, first); err != nil {
			return err
		}
	}
	if len(group.statements) < rebuildLength {
		return nil
	}
	if first := group.statements[0]; first.summary.RenamesTable && !haveSameTable(first, group.statements[1]) {
		return nil // The next statement may rename the created table.
	}
	return s.flushGroup(ctx)
}

// haveSameTable reports whether two CREATE TABLE or ALTER TABLE ... RENAME statements have the same subject.
func haveSameTable(first, second inputItem) bool {
	return strings.EqualFold(findTableName(first.text), findTableName(second.text))
}

func findTableName(statement string) string {
	tokens := syntax.Tokenize(statement)
	if index := slices.IndexFunc(tokens, func(token syntax.Token) bool { return token.IsAny("(", "AS", "RENAME") }); index > 0 {
		return tokens[index-1].Unquote()
	}
	return ""
}

func (s *Shell) sendWithPragmas(ctx context.Context, pragmas []inputItem, statement inputItem) error {
	_, isScoped := clientsession.FindPragma(statement.summary.Operands.Name)
	if !statement.summary.MayWrite && !isScoped {
		return s.sendStatements(ctx, statement)
	}
	return s.sendStatements(ctx, append(slices.Clone(pragmas), statement)...)
}

// flushGroup sends the statements that s.group holds.
func (s *Shell) flushGroup(ctx context.Context) error {
	group := s.group
	s.group = statementGroup{pragmas: group.pragmas}
	if group.isAtomic || len(group.statements) >= rebuildLength {
		return s.sendAtomicGroup(ctx, group.prefix, group.statements)
	}
	for _, statement := range group.statements {
		if err := s.sendWithPragmas(ctx, group.prefix, statement); err != nil {
			return err
		}
	}
	return nil
}

// trimScopedPragmas removes the scoped PRAGMAs that no other statement follows, which a node would refuse.
func trimScopedPragmas(statements []inputItem) []inputItem {
	for len(statements) > 0 && new(statementGroup).recordPragma(statements[len(statements)-1]) {
		statements = statements[:len(statements)-1]
	}
	return statements
}

func (s *Shell) sendAtomicGroup(ctx context.Context, pragmas, statements []inputItem) error {
	statements = trimScopedPragmas(statements)
	if err := s.sendStatements(ctx, slices.Concat(pragmas, statements)...); err != nil {
		return fmt.Errorf("%w (lines %d to %d were one transaction)", err, statements[0].lineNumber, statements[len(statements)-1].lineNumber)
	}
	return nil
}
