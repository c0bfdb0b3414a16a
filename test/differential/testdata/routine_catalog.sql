CREATE SCHEMA billing;
CREATE TYPE phase AS ENUM ('new', 'paid');
CREATE FUNCTION billing.is_open(state phase, grace integer DEFAULT 3) RETURNS boolean LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE AS $$ SELECT state = 'new' AND grace > 0 $$;
CREATE FUNCTION next_code() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'code'; END $$;
CREATE TABLE invoices (id integer PRIMARY KEY, state phase CHECK (billing.is_open(state) IS NOT NULL), code text DEFAULT next_code(), version integer);
CREATE FUNCTION list_invoices(integer, OUT id integer, INOUT "Code" text) RETURNS SETOF record LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public, billing AS 'SELECT id, code FROM invoices';
CREATE FUNCTION list_ids() RETURNS TABLE (id integer) LANGUAGE sql AS 'SELECT id FROM public.invoices';
CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.version := coalesce(OLD.version, 0) + 1; RETURN NEW; END $$;
CREATE TRIGGER "Bump" BEFORE INSERT OR UPDATE OF state, code ON invoices FOR EACH ROW WHEN (NEW.id > 0) EXECUTE FUNCTION bump('it''s', 2);
CREATE TRIGGER finish AFTER DELETE ON invoices EXECUTE FUNCTION bump();
ALTER TABLE invoices DISABLE TRIGGER finish;
COMMENT ON FUNCTION bump() IS 'counts versions';
COMMENT ON TRIGGER finish ON invoices IS 'does nothing';
SELECT proname, lanname, prokind, provolatile, proisstrict, proretset, pronargs, pronargdefaults, prorettype::regtype, proargmodes::text, proargnames, proconfig, prosrc,
  p.oid::regproc, p.oid::regprocedure, pg_function_is_visible(p.oid), obj_description(p.oid, 'pg_proc'), pg_get_function_arguments(p.oid),
  pg_get_function_identity_arguments(p.oid), pg_get_function_result(p.oid), pg_get_functiondef(p.oid)
  FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE pronamespace IN ('public'::regnamespace, 'billing'::regnamespace) ORDER BY 1;
SELECT count(*) FROM pg_proc WHERE proname = 'bump' OR oid = 'billing.is_open(phase, int)'::regprocedure OR oid = 'next_code'::regproc OR proname = 'now';
SELECT tgname, tgfoid::regproc, tgtype, tgenabled, tgnargs, tgattr::text, tgargs, obj_description(oid, 'pg_trigger'), pg_get_triggerdef(oid), pg_get_triggerdef(oid, true)
  FROM pg_trigger WHERE tgrelid = 'invoices'::regclass ORDER BY 1;
SELECT trigger_name, event_manipulation, event_object_table, action_order, action_condition, action_statement, action_orientation, action_timing FROM information_schema.triggers ORDER BY 1, 2;
SELECT routine_name, routine_type, data_type, routine_body, external_language FROM information_schema.routines WHERE routine_schema = 'public' ORDER BY 1;
SELECT relhastriggers FROM pg_class WHERE oid = 'invoices'::regclass;
COPY invoices (id, state) FROM STDIN;
0	new
1	paid
\.
COPY invoices (id, state) FROM STDIN;
2	new
1	paid
\.
SELECT * FROM invoices ORDER BY id;
