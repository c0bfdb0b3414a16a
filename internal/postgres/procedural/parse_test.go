package procedural

import (
	"testing"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// FuzzParse checks that any body is accepted or fails with a SQLSTATE.
func FuzzParse(f *testing.F) {
	for _, body := range []string{
		"<<a>> DECLARE x CONSTANT int NOT NULL := 1; y ALIAS FOR $1; r t%ROWTYPE; BEGIN x[1][2] := 3; r.f = 1; RETURN NEXT x; END a",
		"DECLARE c NO SCROLL CURSOR (k int) FOR SELECT k; d refcursor; BEGIN OPEN c(1); FETCH NEXT FROM c INTO a, b; CLOSE c; FOR r IN c(2) LOOP END LOOP; END",
		"BEGIN FOR i IN REVERSE 9..1 BY 2 LOOP EXIT WHEN i = 3; END LOOP; FOREACH x IN ARRAY a LOOP CONTINUE; END LOOP; WHILE true LOOP NULL; END LOOP; END",
		"#variable_conflict use_column BEGIN IF a THEN PERFORM 1; ELSIF b THEN ASSERT c, 'x'; ELSE CASE a WHEN 1, 2 THEN RETURN; END CASE; END IF; END",
		"BEGIN SELECT 1 INTO STRICT x; EXECUTE 'a' INTO x USING 1; EXCEPTION WHEN SQLSTATE '22012' OR others THEN GET STACKED DIAGNOSTICS x = message_text; " +
			"RAISE NOTICE '% %%', x USING hint = 'h'; END;",
	} {
		f.Add(body)
	}
	f.Fuzz(func(t *testing.T, body string) {
		for _, language := range []string{catalog.LanguageProcedural, catalog.LanguageSQL} {
			if err := CheckBody(&catalog.Routine{Language: language, Body: body, Result: types.Int4.OID}); err != nil && query.GetClass(err) != query.ClassSQL {
				t.Fatalf("%q in %s: error %v has no SQLSTATE", body, language, err)
			}
		}
	})
}
