-- The extension ltree, and columns of type xml.
CREATE EXTENSION ltree;
CREATE TABLE node (path ltree PRIMARY KEY, related ltree[]);
CREATE INDEX ON node USING gist (path);
INSERT INTO node VALUES (''), ('Top'), ('Top.a'), ('Top-b'), ('Top.a_b_c.x'), ('Top.a.b.c'), ('Top.ab'), ('top.A.b');
INSERT INTO node VALUES ('Top..a');
INSERT INTO node VALUES ('Top a');
UPDATE node SET related = ARRAY[path || 'next'::text, 'first'::text || path, path || path];
SELECT *, nlevel(path), ltree2text(path), to_jsonb(path), path <@ 'Top.a', path @> 'Top.a', index(path, 'b'), index(path, 'a.b', -3), lca(path, 'Top.a.b.d') FROM node ORDER BY path;
SELECT subpath('a.b.c.d', start), subpath('a.b.c.d', start, length), subltree('a.b.c.d', 1, length + 3) FROM unnest('{-4,-3,0,2}'::int[]) start, unnest('{-1,0,2}'::int[]) length;
SELECT subpath('a.b', 2);
SELECT pattern, ARRAY(SELECT path FROM node WHERE path ~ pattern ORDER BY path) FROM (SELECT string_to_table(
  '* *.a.* Top.*{1} *{0,}.b.*{,1} top@.a*.* Top.!a|ab.* *.c_a%.* Top.a|b{1,2}.c *{2,}.!c{,} To*@@.*{0}', ' ')::lquery) s (pattern);
SELECT 'a.{1}'::lquery;
SELECT '*{2,1}'::lquery;
SELECT typname, typcategory, typelem::regtype::text FROM pg_type WHERE typname IN ('ltree', '_ltree', 'lquery') ORDER BY 1;
CREATE TABLE message (id int, body xml);
INSERT INTO message VALUES (1, '<a x="1">b &amp; c<d/></a>'), (2, 'text <b/> <c><![CDATA[<]]></c>'), (3, ''), (4, E'<?xml version="1.0" encoding="UTF-8"?>\n<a/>'),
  (5, '<?xml version=''1.0'' standalone=''yes''?><a/>'), (6, E'\n<n:a xmlns:n="urn:n"/>');
INSERT INTO message VALUES (7, '<a><b></a>');
INSERT INTO message VALUES (7, '<a>');
INSERT INTO message VALUES (7, '&nbsp;'::text::xml);
SELECT id, body, body::text, body::varchar(3), to_jsonb(body) FROM message ORDER BY id;
-- refused
SELECT xpath('/a', body) FROM message;
