-- Lists the functions (F), operators (O) and casts (C) of PostgreSQL 18 for signatures.tsv. Functions that SQL cannot call are left out.
COPY (
  SELECT 'F', oid, proname, prokind, provolatile, proisstrict, proretset, prorettype, proargtypes, provariadic,
    coalesce((SELECT string_agg(name, ' ' ORDER BY index) FROM unnest(proargnames, proargmodes) WITH ORDINALITY a (name, mode, index)
      WHERE coalesce(mode, 'i') IN ('i', 'v', 'b')), ''),
    coalesce((SELECT string_agg(name || ':' || type, ' ' ORDER BY index) FROM unnest(proargnames, proargmodes, proallargtypes) WITH ORDINALITY a (name, mode, type, index)
      WHERE mode IN ('o', 't', 'b')), ''),
    coalesce(pg_get_expr(proargdefaults, 0), ''),
    coalesce((SELECT aggkind::text FROM pg_aggregate WHERE aggfnoid = p.oid), '')
  FROM pg_proc p
  WHERE pronamespace = 'pg_catalog'::regnamespace AND NOT 'internal'::regtype = ANY (proargtypes::oid[] || prorettype)
    AND NOT EXISTS (SELECT FROM pg_type WHERE oid = prorettype AND typtype = 'c')
  ORDER BY oid
) TO STDOUT;
COPY (SELECT 'O', oid, oprname, oprleft, oprright, oprresult, oprcode::oid, oprcom, oprnegate FROM pg_operator WHERE oid < 16384 ORDER BY oid) TO STDOUT;
COPY (SELECT 'C', oid, castsource, casttarget, castfunc, castcontext, castmethod FROM pg_cast WHERE oid < 16384 ORDER BY oid) TO STDOUT;
