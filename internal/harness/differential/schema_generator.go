package differential

import (
	"math/rand/v2"
	"regexp"
)

// schemaGrammar expands <name>. It uses so few names that many statements are valid, without tracking the schema.
var schemaGrammar = map[string][]string{
	"table": splitList("t0; t0; t1; t2"), "column": splitList("c0; c1; c1; c2; c2; c3; c4"), "constraint": splitList("k0; k1; k2; t0_pkey; t1_c1_fkey; t0_c1_key"),
	"index": splitList("i0; i1; i2"), "view": splitList("v0; v1"), "cascade": {"", "", " CASCADE"},
	"type":  splitList("integer; integer; integer; bigint; smallint; numeric; numeric(4,1); text; varchar(2); character(2); double precision"),
	"value": splitList("'0'; '1'; '1'; '2'; '3'; '4'; '5'; '10'; '100'; NULL"),
	"action": {"", "", " ON DELETE CASCADE", " ON DELETE SET NULL", " ON UPDATE CASCADE", " ON DELETE CASCADE ON UPDATE CASCADE", " ON DELETE RESTRICT", " NOT VALID",
		" DEFERRABLE INITIALLY DEFERRED"},
	"option": {"", "", "", " NOT NULL", " UNIQUE", " DEFAULT <value>", " DEFAULT <value>", " NOT NULL DEFAULT '1'", " CHECK (<condition>)", " REFERENCES <table>",
		" GENERATED ALWAYS AS (length(c0::text)) STORED"},
	"condition": splitList("<column> <> <value>; <column> < '5'; <column> IS NOT NULL OR <column> = '1'; length(<column>::text) < 3"),
	"key":       splitList("<column>; <column>; <column>, <column>"),
	"rule": splitList(`UNIQUE (<key>); PRIMARY KEY (<key>); PRIMARY KEY (c0); CHECK (<condition>); FOREIGN KEY (<column>) REFERENCES <table><action>;
		FOREIGN KEY (c1) REFERENCES <table><action>; FOREIGN KEY (<column>) REFERENCES <table> (<column>)<action>`),
	"change": splitList(`ADD <column> <type><option>; ADD <column> <type><option>; DROP <column><cascade>; ALTER <column> TYPE <type>; ALTER <column> TYPE <type>;
		ALTER c1 TYPE integer USING c1::integer + 1; ALTER <column> TYPE numeric(4,1) USING length(<column>::text); ALTER <column> SET NOT NULL; ALTER <column> DROP NOT NULL;
		ALTER <column> SET DEFAULT <value>; ALTER <column> DROP DEFAULT; ADD <rule>; ADD <rule>; ADD CONSTRAINT <constraint> <rule>; DROP CONSTRAINT <constraint><cascade>;
		VALIDATE CONSTRAINT <constraint>; ALTER <column> DROP EXPRESSION; ADD CONSTRAINT <constraint> UNIQUE USING INDEX <index>`),
	"create": splitList(`CREATE TABLE <table> (c0 integer PRIMARY KEY, c1 <type><option>, c2 <type><option>); CREATE TABLE <table> (c0 <type>, c1 integer, c2 <type><option>, <rule>);
		CREATE TABLE <table> (LIKE <table> INCLUDING ALL)`),
	"write": splitList(`INSERT INTO <table> VALUES (<value>, <value>, <value>); INSERT INTO <table> VALUES (<value>, <value>); INSERT INTO <table> VALUES (<value>, <value>);
		INSERT INTO <table> (c0) VALUES (<value>) ON CONFLICT DO NOTHING; UPDATE <table> SET <column> = <value> WHERE c0 = <value>; UPDATE <table> SET <column> = DEFAULT WHERE c0 = <value>;
		DELETE FROM <table> WHERE <column> = <value>`),
	"statement": splitList(`<write>; <write>; <write>; <write>; <write>; <write>; <write>; <write>; <write>; <write>; <create>; ALTER TABLE <table> <change>; ALTER TABLE <table> <change>;
		ALTER TABLE <table> <change>; ALTER TABLE <table> <change>; ALTER TABLE <table> <change>; ALTER TABLE <table> <change>, <change>; ALTER TABLE <table> RENAME <column> TO <column>; <object>; <object>`),
	"object": splitList(`CREATE INDEX <index> ON <table> (<key>); CREATE UNIQUE INDEX <index> ON <table> (<key>); CREATE UNIQUE INDEX <index> ON <table> (<column>) WHERE <condition>;
		CREATE INDEX <index> ON <table> ((length(<column>::text)) DESC); DROP INDEX <index><cascade>; ALTER INDEX <index> RENAME TO <index>; DROP TABLE <table><cascade>;
		ALTER TABLE <table> RENAME TO <table>; TRUNCATE <table><cascade>; CREATE OR REPLACE VIEW <view> AS SELECT * FROM <table> WHERE <condition>;
		CREATE VIEW <view> AS SELECT <column> FROM <view>; DROP VIEW <view><cascade>; ALTER TABLE <table> RENAME CONSTRAINT <constraint> TO <constraint>`),
}

var placeholderPattern = regexp.MustCompile(`<[a-z]+>`)

func expandSchemaGrammar(random *rand.Rand, text string) string {
	return placeholderPattern.ReplaceAllStringFunc(text, func(placeholder string) string {
		return expandSchemaGrammar(random, choose(random, schemaGrammar[placeholder[1:len(placeholder)-1]]))
	})
}

// GenerateSchemaChanges returns count statements that define, change and fill a few tables. Two thirds of them are invalid.
func GenerateSchemaChanges(seed uint64, count int) (statements []string) {
	const initialCreateCount = 8
	random := rand.New(rand.NewPCG(seed, 1))
	for index := range count {
		statements = append(statements, expandSchemaGrammar(random, map[bool]string{true: "<create>", false: "<statement>"}[index < initialCreateCount]))
	}
	return statements
}

// SchemaQueries show the rows and definitions that the results of GenerateSchemaChanges can affect.
var SchemaQueries = []string{
	"TABLE t0", "TABLE t1", "TABLE t2", "TABLE v0", "TABLE v1",
	`SELECT relname, attname, attnum, format_type(atttypid, atttypmod), attnotnull, attgenerated, pg_get_expr(adbin, adrelid) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
		LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) WHERE relnamespace = 'public'::regnamespace AND relkind <> 'i' AND attnum > 0 AND NOT attisdropped`,
	"SELECT conrelid::regclass::text, conname, convalidated, pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'public'::regnamespace",
	"SELECT indexdef FROM pg_indexes WHERE schemaname = 'public'",
	"SELECT viewname, definition FROM pg_views WHERE schemaname = 'public'",
}
