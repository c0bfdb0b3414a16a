// Package catalog translates the pg_catalog queries behind psql's \d, \dt, \dv, \di and \d NAME to
// queries of SQLite's schema. It recognizes each by its first result columns, which psql reads by
// index or, for foreign keys, by name. The OID of a relation is its rowid in sqlite_schema.
package catalog

import (
	"regexp"
	"strings"

	"quorate/internal/sql/syntax"
)

const (
	relationKind = `CASE type WHEN 'table' THEN 'r' WHEN 'view' THEN 'v' WHEN 'index' THEN 'i' END`
	nameFilter   = `name NOT GLOB 'sqlite_*' AND name NOT GLOB 'quorate_pg_*' AND lower(name) GLOB lower({pattern}) ORDER BY name`
	emptyResult  = `SELECT NULL WHERE 0`
	foreignKeys  = `(
		SELECT s.rowid AS source_oid, s.name AS ontable, k."table" AS target, s.name || '_fkey' || k.id AS conname,
			'FOREIGN KEY (' || group_concat(k."from", ', ' ORDER BY k.seq) || ') REFERENCES ' || k."table" ||
			coalesce('(' || group_concat(k."to", ', ' ORDER BY k.seq) || ')', '') AS condef
		FROM sqlite_schema AS s, pragma_foreign_key_list(s.name) AS k WHERE s.type = 'table' GROUP BY s.name, k.id)`
)

var translations = []struct{ prefix, sql string }{
	{"SELECT n.nspname as \"Schema\",\n  c.relname as \"Name\",", `
		SELECT 'public' AS "Schema", name AS "Name", type AS "Type", 'quorate' AS "Owner"
		FROM sqlite_schema WHERE instr({kinds}, ` + relationKind + `) AND ` + nameFilter},
	{"SELECT c.oid,\n  n.nspname,\n  c.relname\n", `
		SELECT rowid, 'public', name FROM sqlite_schema WHERE type IN ('table', 'view') AND ` + nameFilter},
	{"SELECT c.relchecks, c.relkind, c.relhasindex,", `
		SELECT 0, ` + relationKind + `, 't', 'f', 'f', 'f', 'f', 'f', 'f', '', 0, '', 'p', 'd', NULL
		FROM sqlite_schema WHERE rowid = {oid}`},
	{"SELECT a.attname,\n  pg_catalog.format_type(", `
		SELECT c.name, lower(c.type), c.dflt_value, iif(c."notnull", 't', 'f'), NULL, '', '', 'p', '', NULL, NULL
		FROM sqlite_schema AS s, pragma_table_xinfo(s.name) AS c WHERE s.rowid = {oid} ORDER BY c.cid`},
	{"SELECT c2.relname, i.indisprimary, i.indisunique,", `
		SELECT index_name, is_primary, is_unique, 'f', 't', 'btree (' || column_names || ')', NULL, NULL, 'f', 'f', 'f', 0, 'f'
		FROM (
			SELECT s.name || '_pkey' AS index_name, 't' AS is_primary, 't' AS is_unique,
				group_concat(c.name, ', ' ORDER BY c.pk) AS column_names
			FROM sqlite_schema AS s, pragma_table_info(s.name) AS c WHERE s.rowid = {oid} AND c.pk GROUP BY s.name
			UNION ALL
			SELECT i.name, 'f', iif(i."unique", 't', 'f'), group_concat(coalesce(c.name, '<expression>'), ', ' ORDER BY c.seqno)
			FROM sqlite_schema AS s, pragma_index_list(s.name) AS i, pragma_index_info(i.name) AS c
			WHERE s.rowid = {oid} AND i.origin <> 'pk' GROUP BY i.name
		) ORDER BY is_primary DESC, index_name`},
	{"SELECT true as sametable, conname,", `
		SELECT 't' AS sametable, conname, condef, ontable FROM ` + foreignKeys + ` WHERE source_oid = {oid}`},
	{"SELECT conname, conrelid::pg_catalog.regclass AS ontable,", `
		SELECT conname, ontable, condef FROM ` + foreignKeys + `
		WHERE target = (SELECT name FROM sqlite_schema WHERE rowid = {oid}) COLLATE NOCASE`},
	{"SELECT pg_catalog.pg_get_viewdef(", `SELECT sql FROM sqlite_schema WHERE rowid = {oid}`},
	// The column list already shows the NOT NULL constraints.
	{"SELECT c.conname, a.attname, c.connoinherit,", emptyResult},
	// SQLite has no policies, statistics objects, publications or inheritance.
	{"SELECT pol.polname,", emptyResult},
	{"SELECT oid, stxrelid::pg_catalog.regclass,", emptyResult},
	{"SELECT pubname\n", emptyResult},
	{"SELECT c.oid::pg_catalog.regclass", emptyResult},
}

var (
	oidExpression     = regexp.MustCompile(`'(\d+)'`)
	kindsExpression   = regexp.MustCompile(`c\.relkind IN \(([^)]*)\)`)
	patternExpression = regexp.MustCompile(`c\.relname OPERATOR\(pg_catalog\.~\) E?'\^\(((?:[^']|'')*)\)\$'`)
	// patternReplacer turns the regular expression that psql made from a name pattern into a GLOB.
	patternReplacer = strings.NewReplacer(`\\.`, ".", `\\*`, "[*]", `\\?`, "[?]", `\\[`, "[[]", `\\`, "", ".*", "*", ".", "?", "''", "'")
)

// TranslateQuery returns the SQLite equivalent of one of psql's queries, and any other sql as is.
func TranslateQuery(sql string) string {
	for _, translation := range translations {
		if strings.HasPrefix(sql, translation.prefix) && strings.Contains(sql, "pg_catalog.") {
			return strings.NewReplacer(
				"{oid}", findArgument(oidExpression, sql, "NULL"),
				"{kinds}", syntax.QuoteString(findArgument(kindsExpression, sql, "")),
				"{pattern}", syntax.QuoteString(patternReplacer.Replace(findArgument(patternExpression, sql, ".*"))),
			).Replace(translation.sql)
		}
	}
	return sql
}

func findArgument(expression *regexp.Regexp, sql, defaultValue string) string {
	if match := expression.FindStringSubmatch(sql); match != nil {
		return match[1]
	}
	return defaultValue
}
