-- Lists the characters that the extension unaccent of PostgreSQL 18 replaces, for unaccent.tsv.
BEGIN;
CREATE EXTENSION unaccent;
COPY (SELECT chr(n), unaccent(chr(n)) FROM generate_series(128, 1114111) n WHERE CASE WHEN n NOT BETWEEN 55296 AND 57343 THEN unaccent(chr(n)) <> chr(n) END) TO STDOUT;
ROLLBACK;
