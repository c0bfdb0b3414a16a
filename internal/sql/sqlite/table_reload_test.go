package sqlite

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestReloadTablesParsesOnlyTheNamedTables(t *testing.T) {
	conn, _ := openTestConn(t)
	require.NoError(t, conn.Execute(`CREATE TABLE "it's" (a); CREATE UNIQUE INDEX unique_a ON "it's" (a); CREATE TABLE other (a);
		INSERT INTO "it's" VALUES (1); BEGIN`))
	cookie, _ := conn.GetLoadedCookie()
	conn.Configure(SettingDefensive, false)
	require.NoError(t, conn.Execute(`PRAGMA writable_schema=ON; UPDATE sqlite_schema SET sql = replace(sql, '(a)', '(a, b DEFAULT 7)') WHERE type = 'table';
		PRAGMA schema_version=100; PRAGMA writable_schema=OFF`))
	require.NoError(t, conn.ReloadTables([]string{"it's"}, 100))
	value, err := conn.QueryInteger(`SELECT b FROM "it's" INDEXED BY unique_a WHERE a = 1`)
	require.NoError(t, err)
	if value != 7 {
		t.Errorf("the added column is %d, expected its default 7", value)
	}
	if conn.Execute("SELECT b FROM other") == nil {
		t.Error("the whole schema was reloaded")
	}
	if conn.Execute(`INSERT INTO "it's" VALUES (1, 2)`) == nil {
		t.Error("the unique index accepted a duplicate")
	}
	require.NoError(t, conn.Execute("ROLLBACK"))
	if conn.Execute(`SELECT b FROM "it's"`) == nil {
		t.Error("the column outlived ROLLBACK")
	}
	if restoredCookie, _ := conn.GetLoadedCookie(); restoredCookie != cookie {
		t.Errorf("the cookie is %d after ROLLBACK, expected %d", restoredCookie, cookie)
	}
}
