-- case: a custom setting is defined by its first value
SHOW app.tenant; -- error: 42704
SELECT current_setting('app.tenant', true); -- rows: NULL
SET App.Tenant = 'a';
CREATE VIEW v AS SELECT current_setting('app.tenant') AS tenant;
BEGIN;
SELECT set_config('app.tenant', 'b', true); -- rows: b
SET LOCAL app.other = 1;
TABLE v; -- rows: b
COMMIT;
SELECT tenant, current_setting('app.other') = '' FROM v; -- rows: a|t
RESET ALL;
SELECT current_setting('app.tenant') = ''; -- rows: t

-- Wharf-only case: a misspelled setting of Wharf is not a custom setting
SET wharf.idempotency_keys = 'a'; -- error: 42704

-- case: a temporary view reads temporary relations, and shadows a table
CREATE TABLE v AS SELECT 0 AS id;
CREATE TEMP TABLE t AS SELECT 1 AS id;
CREATE TEMP VIEW v AS TABLE t;
CREATE OR REPLACE TEMPORARY VIEW v AS SELECT id + 1 AS id FROM t;
CREATE VIEW pg_temp.w AS TABLE v;
TABLE w; -- rows: 2
CREATE TEMP VIEW script.x AS SELECT 1; -- error: 42P16
SET SESSION AUTHORIZATION DEFAULT;
DISCARD SEQUENCES;
DISCARD TEMP;
TABLE v; -- rows: 0

-- case: a temporary view has the privileges of its reader
CREATE TABLE secret AS SELECT 1 AS id;
CREATE ROLE temporary_reader;
GRANT USAGE ON SCHEMA script TO temporary_reader;
GRANT SELECT ON secret TO temporary_reader;
SET ROLE temporary_reader;
CREATE TEMP VIEW v AS TABLE secret;
CREATE OR REPLACE TEMP VIEW v AS TABLE secret;
TABLE v; -- rows: 1
COMMENT ON TABLE secret IS 'x'; -- error: 42501
COMMENT ON SCHEMA script IS 'x'; -- error: 42501
CREATE INDEX ON secret (id); -- error: 42501
RESET ROLE;
CREATE INDEX ON secret (id);
REVOKE SELECT ON secret FROM temporary_reader;
SET ROLE temporary_reader;
TABLE v; -- error: 42501
DROP INDEX secret_id_idx; -- error: 42501
DROP VIEW v;
