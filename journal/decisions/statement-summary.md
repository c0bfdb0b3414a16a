# One pass over each statement

Status: current

## Problem

The [carried analysis](session-counters.md#the-analysis) ended the scans at every execution, but 38 files outside `sql/syntax` still ran the scanner, against 39 in 0.3.0. Five of them told `ROLLBACK` from `ROLLBACK TO`, each with its own code. The session scanned every statement that it compiled for casts, and a long one twice more for placeholders.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Parse every statement and carry the tree | Allocates for each literal, and refuses statements beyond the parser's limits that SQLite runs |
| Put everything in `query.Analysis` | Offsets and tokens alias the request, so the cache could not share them, and every `Statement` would grow |
| **A `syntax.Summary` of each statement, from the pass that finds its end** | `query.Analysis` merges the summaries of a text, and is what is cached and carried. Code that walks a script reads the summaries. Stored definitions go through the parser |

The cache now takes texts of up to 16 KiB instead of 1 KiB, in a sixteenth of its slots. A lookup takes 16 ns, and the analysis of an ORM's query with six quoted names 3.0 µs.

## What still scans

Files outside tests that call `NewScanner` or `Tokenize` went from 52 to 23. Eleven are in `sql/syntax`: the scanner, the splitter, the summary, the parser, and the rewrites of quotes and literals. Twelve are outside:

| Files | Reason |
|---|---|
| `pgwire/plan/shape.go` | Builds the cache key of a simple query with literals. It is the only one that runs for a cached statement |
| `pgwire/command/parser.go` | `SET`, `SHOW` and PostgreSQL's transaction modes are another grammar |
| `typed/statement.go` | Renumbers placeholders before a translation |
| `translate/memory.go` | Reserves the memory of the tree before it is parsed |
| `translate/scope.go`, `schema_change.go`, `form_index.go` | Examine generated SQL, which has no tree |
| `translate/table_typing.go` | A marker is a comment, which the parser drops |
| `translate/common_table.go` | Bounds the uses of a name before they are lowered. A walk of the tree could replace it |
| `upgrade/certainty.go` | The rules of 0.2.0 must not follow today's analysis |
| `shell/completion.go`, `interactive.go` | Edit a line, which need not be a statement |

A statement of a script is summarized again when the session compiles it, and so is a translation.

## Wrong guess

"Every index has a definition." The tokenizer accepted the empty text of a constraint's index, and the parser does not, so `REINDEX` failed as a job. The generated workloads found it.
