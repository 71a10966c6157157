-- case: comments follow renaming, rollback and dropping
CREATE TABLE t (dropped int, a int);
CREATE VIEW v AS SELECT 1 AS b;
COMMENT ON TABLE t IS 'table';
COMMENT ON COLUMN script.t.a IS $x$it's$x$;
COMMENT ON VIEW v IS 'view';
COMMENT ON COLUMN v.b IS 'b';
COMMENT ON SCHEMA script IS 'schema';
COMMENT ON TABLE v IS 'x'; -- error: 42809
COMMENT ON COLUMN v.missing IS 'x'; -- error: 42703
ALTER TABLE t DROP dropped;
ALTER TABLE t RENAME a TO c;
CREATE OR REPLACE VIEW v AS SELECT 2 AS b;
ALTER VIEW v RENAME TO w;
BEGIN;
COMMENT ON TABLE t IS NULL;
SELECT obj_description('t'::regclass); -- rows: NULL
ROLLBACK;
SELECT obj_description(c.oid, 'pg_class'), col_description(c.oid, attnum), obj_description(relnamespace)
FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
WHERE relnamespace = 'script'::regnamespace ORDER BY relname; -- rows: table|it's|schema view|b|schema
DROP VIEW w;
CREATE VIEW w AS SELECT 1 AS b;
SELECT count(*) FROM pg_description WHERE objoid = 'w'::regclass; -- rows: 0

-- The next cases use the catalog as the named tools do, which have no package to test with.

-- case: Npgsql loads types, and Power BI lists tables and keys
CREATE TABLE t (id bigint PRIMARY KEY, price numeric(9, 2));
SELECT t.typname, t.typreceive, p.proname, e.typname
FROM pg_type t JOIN pg_proc p ON p.oid = t.typreceive
  LEFT JOIN pg_class c ON c.oid = t.typrelid LEFT JOIN pg_type e ON e.oid = t.typelem
  LEFT JOIN pg_range r ON r.rngtypid = t.oid
WHERE t.oid IN (20, 1007, 1700) ORDER BY t.oid; -- rows: int8|int8recv|int8recv|NULL _int4|array_recv|array_recv|int4 numeric|numeric_recv|numeric_recv|NULL
SELECT typname FROM pg_type WHERE typreceive::text ~ '^[0-9]'; -- rows:
SELECT character_set_name FROM information_schema.character_sets; -- rows: UTF8
SELECT table_name, table_type FROM information_schema.tables
WHERE table_schema IN ('script', 'system'); -- rows: t|BASE TABLE
SELECT constraint_name, constraint_type, column_name, ordinal_position
FROM information_schema.table_constraints
  JOIN information_schema.key_column_usage USING (constraint_schema, constraint_name, table_schema, table_name)
  LEFT JOIN information_schema.referential_constraints USING (constraint_schema, constraint_name)
WHERE table_schema = 'script' AND constraint_type <> 'CHECK'; -- rows: t_pkey|PRIMARY KEY|id|1

-- case: Metabase synchronizes tables and fields
CREATE TABLE t (id bigint PRIMARY KEY, note text);
COMMENT ON TABLE t IS 'parcels';
COMMENT ON COLUMN t.note IS 'free';
SELECT c.relname, description, n_live_tup,
  has_any_column_privilege(current_user, format('%I.%I', schemaname, c.relname), 'SELECT')
FROM pg_class c JOIN pg_stat_user_tables s ON s.relid = c.oid
  LEFT JOIN pg_description ON objoid = c.oid AND objsubid = 0 AND classoid = 'pg_class'::regclass
WHERE schemaname = 'script'; -- rows: t|parcels|0|t
SELECT column_name, udt_name, col_description(format('%I.%I', table_schema, table_name)::regclass::oid, ordinal_position)
FROM information_schema.columns WHERE table_schema = 'script' ORDER BY ordinal_position; -- rows: id|int8|NULL note|text|free

-- case: DBeaver opens a schema
CREATE TABLE t (id bigint PRIMARY KEY);
SELECT relname, pg_get_partkeydef(oid), pg_get_expr(relpartbound, oid), relhasindex
FROM pg_class WHERE relnamespace = 'script'::regnamespace AND relkind <> 'i'; -- rows: t|NULL|NULL|t
SELECT indkey, indisprimary, coalesce(pg_stat_get_numscans(indexrelid), 0), pg_relation_size(indexrelid) >= 0
FROM pg_index WHERE indrelid = 't'::regclass; -- rows: 1|t|0|t
SELECT description FROM pg_roles r LEFT JOIN pg_shdescription ON objoid = r.oid WHERE rolname = current_user; -- rows: NULL
