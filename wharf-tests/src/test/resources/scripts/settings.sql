-- case: search_path is a list of identifiers
CREATE SCHEMA other;
CREATE SCHEMA "Other";
CREATE SCHEMA "a, ""b""";
SELECT set_config('search_path', ' OTHER ,script', false);
SELECT current_schemas(false); -- rows: {other,script}
SELECT set_config('search_path', '"Other", Script', false);
SELECT current_schemas(false); -- rows: {Other,script}
SET search_path = 'Other', "$user", Script;
SHOW search_path; -- rows: "Other", "$user", script
SELECT current_schema; -- rows: Other
SET search_path = "a, ""b""";
SELECT current_schema; -- rows: a, "b"
SET search_path = '';
SELECT current_schema; -- rows: NULL
SELECT set_config('search_path', '', false);
SELECT set_config('search_path', 'other script', false); -- error: 22023
SELECT set_config('search_path', 'other,', false); -- error: 22023
SELECT set_config('search_path', '"other', false); -- error: 22023
DROP SCHEMA "Other", "a, ""b""";

-- case: a number as the time zone is hours east of UTC
SET TIME ZONE '+02';
SELECT timestamptz '2026-01-01 12:00' AT TIME ZONE 'UTC'; -- rows: 2026-01-01 10:00:00
SET TIME ZONE '-08';
SELECT timestamptz '2026-01-01 12:00' AT TIME ZONE 'UTC'; -- rows: 2026-01-01 20:00:00
SET TIME ZONE 5.5;
SELECT timestamptz '2026-01-01 12:00' AT TIME ZONE 'UTC'; -- rows: 2026-01-01 06:30:00
SET TIME ZONE 16;
SELECT timestamptz '2026-01-01 12:00' AT TIME ZONE 'UTC'; -- rows: 2025-12-31 20:00:00
SET TIME ZONE '+02:00';
SELECT timestamptz '2026-01-01 12:00' AT TIME ZONE 'UTC'; -- rows: 2026-01-01 14:00:00

-- case: current_setting takes any expression
SET app.tenant = 'acme';
PREPARE read_setting (text, boolean) AS SELECT current_setting($1, $2);
EXECUTE read_setting ('App.Tenant', false); -- rows: acme
EXECUTE read_setting ('app.missing', true); -- rows: NULL
EXECUTE read_setting ('app.missing', false); -- error: 42704
EXECUTE read_setting (NULL, false); -- rows: NULL
EXECUTE read_setting ('app.tenant', NULL); -- rows: NULL
CREATE TABLE t (id, name) AS VALUES (1, 'APP.tenant'), (2, 'timezone'), (3, NULL), (4, 'app.missing');
SELECT current_setting(name, id = 4) FROM t ORDER BY id; -- rows: acme UTC NULL NULL
SELECT current_setting(name) FROM t; -- error: 42704

-- case: a numeric time zone reads back as the same offset
SET TIME ZONE -8;
SELECT current_setting('TimeZone'), timestamptz '2024-01-01 00:00+00' AT TIME ZONE current_setting('TimeZone'); -- rows: <-08>+08|2023-12-31 16:00:00
SET TIME ZONE 5.5;
SELECT set_config('TimeZone', current_setting('TimeZone'), false); -- rows: <+05:30>-05:30
SELECT timestamptz '2024-01-01 00:00+00'::text; -- rows: 2024-01-01 05:30:00+05:30

-- case: an abbreviation is no session time zone
SET TIME ZONE 'IST'; -- error: 22023
SET TIME ZONE 'PST'; -- error: 22023
SET TIME ZONE 'EST';
SELECT timestamptz '2026-07-01 12:00 PST'::text; -- rows: 2026-07-01 15:00:00-05

-- Wharf-only case: pg_setting of earlier releases still reads a setting
SELECT pg_setting('timezone'); -- rows: UTC

-- case: the temporary schema is current if no other schema of the search path precedes it
SET search_path = absent, pg_temp, script, script;
SELECT left(current_schema(), 8), cardinality(current_schemas(false)), (current_schemas(true))[1], cardinality(current_schemas(true)); -- rows: pg_temp_|2|pg_catalog|3
CREATE TABLE in_session (id int);
SELECT relpersistence, relnamespace = pg_my_temp_schema() FROM pg_class WHERE relname = 'in_session'; -- rows: t|t
SET search_path = script, pg_temp;
SELECT current_schema(), cardinality(current_schemas(false)); -- rows: script|2
