-- Generates relations.tsv from PostgreSQL 18. A line with R describes a relation, and each following line with V is one of
-- its built-in rows. A column is name:type:is not null:modifier or 0.
-- The types of information_schema are replaced by their base types.
\pset format unaligned
\pset tuples_only on
\pset fieldsep '\t'
\pset null '\\N'
SELECT format($$SELECT 'R', %s, %s, %L, %L, %L$$, c.oid, (c.relnamespace <> 11)::int, c.relname, c.relkind, a.definitions),
       CASE WHEN f.condition IS NOT NULL THEN format($$SELECT 'V', %s FROM %I WHERE %s ORDER BY 2$$, a.names, c.relname, f.condition) END
FROM pg_class c
CROSS JOIN LATERAL (
    SELECT string_agg(format('%s:%s:%s:%s', attname, coalesce(nullif(typbasetype, 0), atttypid), attnotnull::int, greatest(typtypmod, 0)), ' ' ORDER BY attnum) AS definitions,
           string_agg(format('%I%s', attname, CASE WHEN atttypid = 'regproc'::regtype THEN '::oid' END), ', ' ORDER BY attnum) AS names
    FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = c.oid AND attnum > 0) a
LEFT JOIN (VALUES
    ('pg_type', 'oid < 10000 AND typrelid = 0 AND typelem NOT IN (SELECT reltype FROM pg_class WHERE reltype <> 0)'),
    ('pg_am', 'true'), ('pg_range', 'true'), ('pg_tablespace', 'true'), ('pg_collation', 'oid IN (100, 950, 951)'),
    ('pg_language', 'oid < 100'), ('pg_opclass', 'opcmethod IN (403, 405, 2742)'), ('pg_opfamily', 'opfmethod IN (403, 405, 2742)')
) f (name, condition) ON f.name = c.relname
WHERE c.relnamespace IN (11, 'information_schema'::regnamespace) AND c.relkind IN ('r', 'v') AND c.relname !~ '^(_pg_|sql_)'
ORDER BY c.oid
\gexec
