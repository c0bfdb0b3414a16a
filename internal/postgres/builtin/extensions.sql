-- Lists the functions, operators and casts of extensions for extensions.tsv, in the format of signatures.tsv. A name has the prefix
-- "EXTENSION.". The objects get fixed OIDs, which schemas store, so an extension can only be appended. Those of the types are in package types.
BEGIN;
CREATE TEMPORARY TABLE extensions AS SELECT * FROM unnest('{citext,hstore,pg_trgm,fuzzystrmatch,btree_gin,btree_gist,unaccent,ltree}'::text[]) WITH ORDINALITY e (name, position);
SELECT format('CREATE EXTENSION %I', name) FROM extensions ORDER BY position \gexec
CREATE TEMPORARY TABLE fixed_types AS
  SELECT oid, oid AS fixed FROM pg_type WHERE oid < 10000
  UNION ALL VALUES (0, 0), ('citext'::regtype::oid, 15010), ('citext[]'::regtype, 15011), ('hstore'::regtype, 15012), ('hstore[]'::regtype, 15013),
    ('ltree'::regtype, 15014), ('ltree[]'::regtype, 15015), ('lquery'::regtype, 15016), ('lquery[]'::regtype, 15017);
CREATE FUNCTION pg_temp.fix_type(oid) RETURNS oid LANGUAGE sql RETURN (SELECT fixed FROM fixed_types WHERE oid = $1);
CREATE TEMPORARY TABLE members AS
  SELECT objid AS oid, name || '.' AS prefix, 15099 + row_number() OVER (ORDER BY position, objid) AS fixed
  FROM extensions JOIN pg_extension e ON extname = name JOIN pg_depend ON refobjid = e.oid AND deptype = 'e' LEFT JOIN pg_proc p ON p.oid = objid
  WHERE classid IN ('pg_operator'::regclass, 'pg_cast'::regclass)
    OR p.oid IS NOT NULL AND (SELECT bool_and(pg_temp.fix_type(t) IS NOT NULL AND t NOT IN (2275, 2281)) FROM unnest(proargtypes::oid[] || prorettype) t);
COPY (
  SELECT 'F', fixed, prefix || proname, prokind, provolatile, proisstrict, proretset, pg_temp.fix_type(prorettype),
    array_to_string(ARRAY(SELECT pg_temp.fix_type(t) FROM unnest(proargtypes) t), ' '), pg_temp.fix_type(provariadic),
    coalesce((SELECT string_agg(name, ' ' ORDER BY index) FROM unnest(proargnames, proargmodes) WITH ORDINALITY a (name, mode, index)
      WHERE coalesce(mode, 'i') IN ('i', 'v', 'b')), ''),
    coalesce((SELECT string_agg(name || ':' || type, ' ' ORDER BY index) FROM unnest(proargnames, proargmodes, proallargtypes) WITH ORDINALITY a (name, mode, type, index)
      WHERE mode IN ('o', 't', 'b')), ''),
    '', CASE prokind WHEN 'a' THEN 'n' ELSE '' END
  FROM pg_proc JOIN members USING (oid) ORDER BY fixed
) TO STDOUT;
COPY (
  SELECT 'O', m.fixed, m.prefix || oprname, pg_temp.fix_type(oprleft), pg_temp.fix_type(oprright), pg_temp.fix_type(oprresult), f.fixed,
    coalesce((SELECT fixed FROM members WHERE oid = oprcom), 0), coalesce((SELECT fixed FROM members WHERE oid = oprnegate), 0)
  FROM pg_operator JOIN members m USING (oid) JOIN members f ON f.oid = oprcode ORDER BY m.fixed
) TO STDOUT;
COPY (
  SELECT 'C', m.fixed, pg_temp.fix_type(castsource), pg_temp.fix_type(casttarget), coalesce(f.fixed, castfunc::int8), castcontext, castmethod
  FROM pg_cast JOIN members m USING (oid) LEFT JOIN members f ON f.oid = castfunc ORDER BY m.fixed
) TO STDOUT;
ROLLBACK;
