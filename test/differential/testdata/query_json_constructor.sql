SELECT JSON_OBJECT(), JSON_ARRAY(), JSON_OBJECT(RETURNING jsonb), JSON_ARRAY(RETURNING jsonb);
SELECT JSON_OBJECT('b': 1, 'a' VALUE NULL, 3: 'x', 'c': ARRAY[1, 2]), JSON_OBJECT('b': 1, 'a': '[1]'::jsonb);
SELECT JSON_OBJECT((('name')::text) VALUE g, 'inner' VALUE JSON_OBJECT('a': g) RETURNING jsonb) FROM generate_series(1, 2) g;
SELECT JSON_ARRAY(1, 'a', NULL, true NULL ON NULL), JSON_ARRAY(1, NULL NULL ON NULL RETURNING jsonb);
SELECT JSON_OBJECT(NULL::text: 1);
SELECT JSON_OBJECT(ARRAY[1]: 1);
SELECT JSON_ARRAY(1, NULL);

CREATE TABLE texts (id integer, body text CHECK (id > 3 OR body IS JSON OBJECT WITH UNIQUE KEYS));
INSERT INTO texts VALUES (1, '{"a": {"b": 1, "c": 2}}'), (4, '[{"a": 1, "\u0061": 2}]'), (5, ' 1'), (6, '{'), (7, NULL), (8, '');
INSERT INTO texts VALUES (2, '{"a": 1, "a": 2}');
SELECT pg_get_constraintdef(oid), pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conname = 'texts_check';
SELECT id, body IS JSON, body IS NOT JSON ARRAY, body IS JSON SCALAR, body IS JSON WITH UNIQUE KEYS, to_jsonb(body) IS JSON OBJECT FROM texts;
SELECT 1 IS JSON;
SELECT JSON_ARRAY(id, body, NULL), JSON_OBJECT('a': body, 'b': '[1]' FORMAT JSON ABSENT ON NULL RETURNING jsonb), JSON_ARRAY(NULL RETURNING text), JSON_SCALAR(id), JSON('[1]') FROM texts;
SELECT JSON_OBJECT('a': 1, 'a': NULL ABSENT ON NULL WITH UNIQUE KEYS);
SELECT JSON_ARRAYAGG(body ORDER BY id DESC), JSON_ARRAYAGG(body ORDER BY id NULL ON NULL RETURNING jsonb) FILTER (WHERE id > 5) FROM texts;
SELECT JSON_OBJECTAGG(id: body RETURNING jsonb), JSON_OBJECTAGG(id: body ABSENT ON NULL) FROM texts;

CREATE TABLE documents (id integer, body jsonb);
INSERT INTO documents VALUES (0, NULL), (1, '{"a": "12"}'), (2, '{"a": 1.50}'), (3, '{"a": true}'), (4, '{"a": null}'), (5, '{"a": [1, 2]}'), (6, '{"a": {"b": "x"}}'), (7, '{}'), (8, '"a"'), (10, '{"a": ["long text"]}');
SELECT id, JSON_VALUE(body, '$.a'), JSON_VALUE(body, '$.a[*]' RETURNING varchar(4)), JSON_VALUE(body, '$.a' RETURNING int DEFAULT -1 ON EMPTY DEFAULT -2 ON ERROR), JSON_VALUE(body, 'strict $.a' RETURNING jsonb), JSON_VALUE(body, '$.a' RETURNING numeric(3,1)) FROM documents;
SELECT id, JSON_QUERY(body, '$.a'), JSON_QUERY(body, '$.a[*]' WITH WRAPPER), JSON_QUERY(body, '$.a[*]' WITH CONDITIONAL WRAPPER EMPTY OBJECT ON EMPTY), JSON_QUERY(body, '$.a[*]' OMIT QUOTES EMPTY ON ERROR) FROM documents;
SELECT id, JSON_QUERY(body, '$.a' RETURNING text), JSON_QUERY(body, '$.a' RETURNING text OMIT QUOTES), JSON_QUERY(body, '$.a' RETURNING int[]), JSON_QUERY(body, '$.a' RETURNING json), JSON_QUERY(body, '$.a' RETURNING int) FROM documents;
SELECT id, JSON_EXISTS(body, 'strict $.a'), JSON_EXISTS(body, 'strict $.a' UNKNOWN ON ERROR), JSON_EXISTS(body, '$.a ? (@ > $low)' PASSING id - 3 AS low) FROM documents;
SELECT JSON_VALUE(body, '$.a' ERROR ON EMPTY) FROM documents WHERE id = 7;
SELECT JSON_VALUE(body, '$.a' ERROR ON ERROR) FROM documents WHERE id = 5;
SELECT JSON_VALUE(body, '$.a' RETURNING int ERROR ON ERROR) FROM documents WHERE id = 2;
SELECT JSON_QUERY(body, '$.a[*]' ERROR ON ERROR) FROM documents WHERE id = 5;
SELECT JSON_EXISTS(body, 'strict $.z' ERROR ON ERROR) FROM documents WHERE id = 5;
SELECT JSON_EXISTS('1', '$missing');
SELECT JSON_VALUE('1', '$' EMPTY ARRAY ON ERROR);
SELECT JSON_VALUE('{', '$');
-- parameters: {"d": "2024-02-29"} | $.d
SELECT JSON_VALUE($1::jsonb, $2 RETURNING date);
SELECT id, t.* FROM documents, JSON_TABLE(body, 'strict $.a' COLUMNS (n FOR ORDINALITY, b text, whole jsonb PATH '$', number int PATH '$' DEFAULT 0 ON ERROR, has_b boolean EXISTS PATH '$.b', quoted text FORMAT JSON PATH '$')) t;
SELECT * FROM JSON_TABLE('[{"k": 1, "x": [1, 2], "y": [{"z": [7, 8]}, {}]}, {"k": 2}]', '$[*]' PASSING 1 AS low COLUMNS (
  NESTED '$.x[*] ? (@ > $low)' COLUMNS (x int PATH '$'), k int, NESTED PATH '$.y[*]' AS ys COLUMNS (n FOR ORDINALITY, NESTED '$.z[*]' COLUMNS (z text PATH '$'))));
SELECT id, t.a FROM documents LEFT JOIN JSON_TABLE(body, '$.a[*]' COLUMNS (a numeric PATH '$')) t ON a > 1;
SELECT * FROM JSON_TABLE('1', 'strict $.a' COLUMNS (a int) ERROR ON ERROR);
SELECT * FROM JSON_TABLE('{"a": "x"}', '$' COLUMNS (a int) ERROR ON ERROR);
SELECT * FROM JSON_TABLE('1', '$' COLUMNS (a int, a text));
SELECT JSON_QUERY('{}', '$' RETURNING integer[]), JSON_QUERY('"{1}"', '$' RETURNING integer[]), JSON_QUERY('"{1}"', '$' RETURNING integer[] OMIT QUOTES);
SELECT * FROM jsonb_to_record('{"numbers": {}}') AS r (numbers integer[]);
