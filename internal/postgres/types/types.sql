-- Lists the built-in types of PostgreSQL 18 for types.tsv.
COPY (
  SELECT t.oid, t.typname, format_type(t.oid, NULL), t.typlen, t.typtype, t.typcategory, t.typispreferred, t.typelem, t.typarray, t.typcollation
  FROM pg_type t LEFT JOIN pg_type e ON e.oid = t.typelem
  WHERE t.oid < 10000 AND t.typtype <> 'c' AND e.typtype IS DISTINCT FROM 'c'
  ORDER BY t.oid
) TO STDOUT;
