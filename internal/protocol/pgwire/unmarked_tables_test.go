package pgwire

import "testing"

func TestTableWithoutMarkerRefusesEachChangeOfAValue(t *testing.T) {
	runWithEachProtocol(t, func(f protocolFixture) {
		f.executeUntranslated(`CREATE TABLE t (net NUMERIC(12,2) DEFAULT 0.125, at DATETIME, b BOOLEAN DEFAULT 0, code VARCHAR(5), note TEXT);
			INSERT INTO t VALUES (50, NULL, 1, '42.0', 1e21);
			CREATE TRIGGER existing AFTER DELETE ON t BEGIN SELECT old.net / 3; END`)
		for sql, arguments := range map[string][]any{
			"SELECT net * 19 / 100 FROM t":              nil,
			"SELECT net / 0 FROM t":                     nil,
			"SELECT at + 1 FROM t":                      nil,
			"SELECT 1 FROM t WHERE b = 'true'":          nil,
			"SELECT 1 FROM t WHERE b = ?":               {"true"},
			"SELECT 1 FROM t WHERE note = ?":            {1e21},
			"UPDATE t SET b = ?":                        {"true"},
			"UPDATE t SET note = ?":                     {1e21},
			"UPDATE t SET code = net":                   nil,
			"UPDATE t SET code = code || 'long'":        nil,
			"UPDATE t SET at = ?":                       {1772355600000},
			"INSERT INTO t (code) VALUES ('a')":         nil,
			"ALTER TABLE t ADD COLUMN c AS (net / 100)": nil,
			"CREATE TRIGGER r AFTER INSERT ON t BEGIN UPDATE t SET net = net / 100; END": nil,
		} {
			f.expectResult(`error: ALTER TABLE "t" ADD CONSTRAINT quorate_untyped CHECK (1)`, sql, arguments...)
		}
		f.execute("CREATE TRIGGER IF NOT EXISTS existing AFTER DELETE ON t BEGIN SELECT old.net / 3; END")
		f.execute("CREATE TRIGGER touch AFTER INSERT ON t BEGIN UPDATE t SET at = CURRENT_TIMESTAMP, b = 1 WHERE code = new.code; END")
		f.execute("CREATE INDEX by_code ON t (lower(code))")
		f.execute("ALTER TABLE t ADD COLUMN fee NUMERIC(4,2) DEFAULT 0.5 CHECK (fee >= 0)")
		f.execute("INSERT INTO t (net, code) VALUES (?, ?)", 1.0, 2.5)
		f.expectResult("[[19,0.5]]", "SELECT length(CAST(at AS BLOB)), fee FROM t WHERE code = ? AND b = ? AND b = '1'", 2.5, "1")
	})
}

func TestUntypedTableKeepsSQLiteResultsNextToTypedTable(t *testing.T) {
	runWithEachProtocol(t, func(f protocolFixture) {
		executeSQL(f, f.postgres, "CREATE TABLE parcels (code TEXT); INSERT INTO parcels VALUES ('TMP-1')")
		f.execute("CREATE TABLE samples (weight REAL, name TEXT)")
		f.execute("INSERT INTO samples VALUES (2.75, 'TMP-é'), (NULL, NULL)")
		f.execute("CREATE VIEW computed AS SELECT CAST(weight * 1.0 AS INTEGER), upper(name), 1 / 0, 1.50 || '' FROM samples WHERE weight")
		f.execute("CREATE VIEW nested AS WITH nested AS (SELECT * FROM computed) SELECT * FROM nested")
		for sql, expected := range map[string]string{
			"SELECT computed.* FROM computed, parcels":                                                    `[[2,"TMP-é",null,"1.5"]]`,
			"SELECT nested.* FROM nested, parcels":                                                        `[[2,"TMP-é",null,"1.5"]]`,
			"SELECT CAST(weight * 1.0 AS INTEGER) FROM samples, parcels ORDER BY 1":                       "[[null],[2]]",
			"SELECT trim(name) LIKE 'tmp-%', code LIKE 'tmp-%' FROM samples, parcels ORDER BY weight + 1": "[[null,0],[1,0]]",
			"SELECT rank() OVER (ORDER BY name) FROM (SELECT * FROM samples), parcels ORDER BY name DESC": "[[2],[1]]",
			"SELECT code FROM samples LEFT JOIN parcels ON weight ORDER BY code":                          `[["TMP-1"],[null]]`,
		} {
			f.expectResult(expected, sql)
		}
	})
}

func TestAddedCheckIsNoEvidenceOfTyping(t *testing.T) {
	runWithEachProtocol(t, func(f protocolFixture) {
		f.execute("CREATE TABLE t (n INTEGER)")
		f.execute("ALTER TABLE t ADD CHECK (n > 1)")
		executeSQL(f, f.postgres, "ALTER TABLE t ADD CHECK (n < 9)")
		f.expectResult("[[null]]", "INSERT INTO t VALUES (2) RETURNING n / 0")
	})
}
