-- case: the row of a function that returns scalars is that scalar
CREATE TABLE t (id int, tags text[]);
INSERT INTO t VALUES (1, '{a,b,NULL}'), (2, '{}');
SELECT count(u.*), count(DISTINCT u.*) FROM t LEFT JOIN unnest(tags) u ON true GROUP BY id ORDER BY id; -- rows: 2|2 0|0
SELECT count(g.*) FROM t LEFT JOIN generate_series(id, 1) g ON true GROUP BY id ORDER BY id; -- rows: 1 0
SELECT count(m.*) FROM t LEFT JOIN regexp_matches(id::text, '1') m ON true GROUP BY id ORDER BY id; -- rows: 1 0
SELECT count(u.*) FROM t LEFT JOIN unnest(tags) WITH ORDINALITY u ON true GROUP BY id ORDER BY id; -- rows: 3 0
SELECT count(*) OVER (), count(u.*) OVER () FROM unnest('{1,NULL}'::int[]) u LIMIT 1; -- rows: 2|1
SELECT to_jsonb(g.*), json_build_array(g.*) FROM generate_series(7, 7) g; -- rows: 7|[7]
SELECT json_agg(g.* ORDER BY g) FROM generate_series(1, 2) g; -- rows: [1, 2]

-- Wharf-only case: QUALIFY and its windows read the value that the query returns
CREATE TABLE t AS SELECT id FROM generate_series(1, 400) id;
SELECT count(*) FILTER (WHERE draw >= 0.5) FROM (SELECT random() AS draw, row_number() OVER (ORDER BY id) FROM t QUALIFY draw < 0.5) s; -- rows: 0
SELECT max(draw) < 0.5 FROM (SELECT random() AS draw FROM t QUALIFY row_number() OVER (ORDER BY draw) <= 40) s; -- rows: t
SELECT count(*) FILTER (WHERE pick > 200) FROM (SELECT (SELECT id FROM t i WHERE i.id <> t.id ORDER BY random() LIMIT 1) AS pick, rank() OVER () FROM t QUALIFY pick <= 200) s; -- rows: 0
SELECT count(*) FILTER (WHERE draw >= 0.5) FROM (SELECT random() + id * 0 AS draw, rank() OVER () FROM t GROUP BY 1 QUALIFY draw < 0.5 ORDER BY draw) s; -- rows: 0
SELECT count(*) FILTER (WHERE draw >= 0.5) FROM (SELECT DISTINCT random() * count(*) * rank() OVER () AS draw FROM t GROUP BY id QUALIFY draw < 0.5) s; -- rows: 0
SELECT count(*) FROM (SELECT DISTINCT random() + id AS draw FROM t QUALIFY rank() OVER (ORDER BY draw) <= 20 ORDER BY random() + id) s; -- rows: 20
SELECT count(*) FROM (SELECT DISTINCT ON (random()) random() AS draw FROM t QUALIFY rank() OVER (ORDER BY draw) <= 20 ORDER BY draw) s; -- rows: 20

-- case: a key that names one of two equal volatile outputs reads that one
SELECT max(b) < 0.5 FROM (SELECT random() AS a, random() AS b FROM generate_series(1, 400) ORDER BY b LIMIT 40) s; -- rows: t
SELECT count(*) FROM (SELECT DISTINCT ON (2) random() < 0.5, random() < 0.5 FROM generate_series(1, 400)) s; -- rows: 2
SELECT count(*) FROM (SELECT random() < 0.5, random() < 0.5 FROM generate_series(1, 400) GROUP BY 1, 2) s; -- rows: 4

-- case: a quoted function body reads its dates and times at each use
CREATE FUNCTION read_clock() RETURNS timestamptz LANGUAGE sql AS $$SELECT timestamptz 'now'$$;
CREATE FUNCTION get_noon() RETURNS timestamptz LANGUAGE sql AS $$SELECT timestamptz '2026-01-02 12:00'$$;
CREATE FUNCTION get_fixed_noon() RETURNS timestamptz RETURN timestamptz '2026-01-02 12:00';
CREATE FUNCTION is_today(day date) RETURNS boolean LANGUAGE sql AS $$SELECT day = 'today'$$;
CREATE VIEW clock AS SELECT read_clock() AS reading;
SELECT read_clock() = now(), reading = now() FROM clock; -- rows: t|t
SET TIME ZONE 'Pacific/Kiritimati';
SELECT extract(hour FROM get_noon()), extract(hour FROM get_fixed_noon()), is_today(current_date); -- rows: 12|2|t
SET TIME ZONE 'Pacific/Pago_Pago';
SELECT is_today(current_date); -- rows: t

-- case: the char(n) parameters and results of a function ignore trailing spaces
CREATE TABLE t (code char(4));
INSERT INTO t VALUES ('DE'), ('FR');
CREATE FUNCTION has_code(actual char(4), expected char(4)) RETURNS boolean RETURN actual = expected;
CREATE FUNCTION describe_code(code char(4)) RETURNS text RETURN concat(length(code), code, code LIKE 'DE', '.');
CREATE FUNCTION to_code(code text) RETURNS char RETURN code;
CREATE FUNCTION has_germany(codes bpchar[]) RETURNS boolean RETURN 'DE' = ANY (codes);
SELECT code || '.' FROM t WHERE has_code(code, 'DE  '); -- rows: DE.
SELECT describe_code(code) FROM t ORDER BY code; -- rows: 2DE  f. 2FR  f.
SELECT to_code('DE ') = 'DE', length(to_code('DE ')); -- rows: t|2
SELECT has_germany('{"DE "}'), has_germany('{FR}'), has_germany(array_agg(code)) FROM t; -- rows: t|f|t
PREPARE find_codes (bpchar[]) AS SELECT $1, 'DE' = ANY ($1), $1 = '{DE}';
EXECUTE find_codes ('{"DE "}'); -- rows: {"DE "}|t|t

-- case: DROP FUNCTION selects by the parameter types
CREATE SCHEMA other;
SET search_path = script, other;
CREATE FUNCTION get_zone(zip integer) RETURNS integer RETURN zip / 1000;
CREATE FUNCTION other.get_zone(zip varchar(5)) RETURNS integer RETURN 0;
DROP FUNCTION IF EXISTS get_zone(text);
DROP FUNCTION get_zone(bigint); -- error: 42883
DROP FUNCTION get_zone(integer[]); -- error: 42883
DROP FUNCTION get_zone(char(5)); -- error: 42883
DROP FUNCTION get_zone(character varying(9));
SELECT other.get_zone('24103'); -- error: 42883
SELECT get_zone(24103); -- rows: 24
DROP FUNCTION get_zone(IN code int4);
SELECT get_zone(24103); -- error: 42883

-- case: GROUP BY checks and matches an argument that a function ignores
CREATE TABLE t (a int, b int);
INSERT INTO t VALUES (1, 1), (1, 2);
CREATE FUNCTION take_first(x int, y int) RETURNS int RETURN x;
SELECT take_first(a, b) FROM t GROUP BY a; -- error: 42803
SELECT take_first(1, b), count(*) FROM t; -- error: 42803
SELECT take_first(a, b), count(*) FROM t GROUP BY take_first(a, b); -- rows: 1|2
SELECT take_first(a, max(b)) FROM t GROUP BY a; -- rows: 1
SELECT (SELECT sum(take_first(1, b))) FROM t; -- rows: 2
SELECT take_first(a, 1 / (a - 1)) FROM t; -- rows: 1 1

-- case: grouping sets match expressions as they are written
CREATE TABLE t AS SELECT 1 AS k, 'a' AS s;
CREATE FUNCTION add_one(x int) RETURNS int RETURN x + 1;
SELECT k = 1, CASE k WHEN 1 THEN 'open' ELSE 'other' END, CASE WHEN k = 1 THEN 'open' ELSE 'other' END, nullif(k, 1) FROM t GROUP BY GROUPING SETS ((k), (k = 1)) ORDER BY k; -- rows: NULL|open|other|NULL t|other|open|NULL
SELECT k IS NOT NULL, NOT k IS NULL, num_nulls(k) FROM t GROUP BY GROUPING SETS ((k), (k IS NULL)) ORDER BY k; -- rows: t|NULL|0 f|t|1
SELECT s NOT LIKE 'b', NOT s LIKE 'b' FROM t GROUP BY GROUPING SETS ((s), (s LIKE 'b')) ORDER BY s; -- rows: t|NULL NULL|t
SELECT k NOT IN (2, 3) FROM t GROUP BY GROUPING SETS ((k), (k IN (2, 3))) ORDER BY k; -- rows: t NULL
SELECT add_one(k), (k + 1) BETWEEN 1 AND 2, (SELECT k + 1), sum(k + 1) OVER (PARTITION BY k) FROM t GROUP BY GROUPING SETS ((k), (k + 1)) ORDER BY k; -- rows: NULL|NULL|2|NULL 2|t|NULL|2
CREATE FUNCTION get_label(x int) RETURNS text RETURN CASE x WHEN 1 THEN 'open' ELSE 'other' END;
SELECT get_label(k) FROM t GROUP BY GROUPING SETS ((k), (k = 1)) ORDER BY k; -- rows: open other
SELECT CASE k + 1 WHEN 2 THEN 'two' END FROM t GROUP BY GROUPING SETS ((k + 1), (k + 1 = 2)) ORDER BY 1; -- rows: two NULL

-- case: json_value returns the value or NULL, and never a changed value
CREATE TABLE t AS SELECT '{"zip": "24103-7", "city": "Kiel", "code": "7", "padded": "ab   ", "count": 7, "none": null, "list": []}'::jsonb AS j;
SELECT json_value(j, '$.zip' RETURNING varchar(5)), json_value(j, '$.zip' RETURNING char(5)), json_value(j, '$.zip' RETURNING varchar(7)), json_value(j, '$.padded' RETURNING varchar(2)) FROM t; -- rows: NULL|NULL|24103-7|ab
SELECT json_value(j, '$.city' RETURNING jsonb), json_value(j, '$.code' RETURNING json), json_value(j, '$.count' RETURNING jsonb) FROM t; -- rows: "Kiel"|"7"|7
SELECT json_value(j, '$.none' RETURNING jsonb), json_value(j, '$.list' RETURNING jsonb), json_value(j, '$.missing' RETURNING jsonb) FROM t; -- rows: NULL|NULL|NULL

-- case: a plain numeric has no precision or scale in the catalog
CREATE TABLE t (plain numeric, declared numeric(12, 2));
SELECT numeric_precision, numeric_scale FROM information_schema.columns WHERE table_schema = 'script' ORDER BY ordinal_position; -- rows: NULL|NULL 12|2

-- case: the database has a tablespace
SELECT spcname FROM pg_database d JOIN pg_tablespace t ON dattablespace = t.oid WHERE datname = current_database(); -- rows: pg_default

-- Wharf-only case: the name of a function may start with the database
CREATE FUNCTION double_value(x int) RETURNS int RETURN x * 2;
CREATE VIEW v AS SELECT "wharf"."script"."double_value"(2);
SELECT double_value, wharf.pg_catalog.count(*) OVER (), u FROM v, wharf.pg_catalog.unnest(ARRAY[5]) u; -- rows: 4|1|5
SELECT elsewhere.script.double_value(2); -- error: 0A000
SELECT * FROM elsewhere.pg_catalog.unnest(ARRAY[5]); -- error: 0A000

-- case: a view or a function may read a setting that its creator lacks
CREATE VIEW v AS SELECT current_setting('binding.tenant') AS tenant;
CREATE FUNCTION get_tenant() RETURNS text RETURN current_setting('binding.tenant');
TABLE v; -- error: 42704
SELECT get_tenant(); -- error: 42704
SET binding.tenant = 'north';
SELECT tenant, get_tenant() FROM v; -- rows: north|north

-- case: an entry of WITH that changes rows may have its own WITH
CREATE TABLE t (id int);
WITH added AS (WITH source AS (SELECT 1 AS id) INSERT INTO t SELECT id FROM source RETURNING id), source AS (WITH two AS (SELECT 2) TABLE two) SELECT * FROM added, source; -- rows: 1|2
WITH one AS (SELECT 1 AS id), removed AS (WITH keys AS (TABLE one) DELETE FROM t WHERE id IN (TABLE keys) RETURNING id) TABLE removed; -- rows: 1
WITH a AS (WITH b AS (INSERT INTO t VALUES (1) RETURNING id) TABLE b) TABLE a; -- error: 0A000
SELECT count(*) FROM t; -- rows: 0

-- case: relations that a subquery equates with one outer value are joined with each other
CREATE TABLE hubs AS VALUES (1), (2), (3), (NULL);
CREATE TABLE scans (id int, hub_id int);
INSERT INTO scans VALUES (1, 1), (4, 1), (5, 2), (7, NULL);
SELECT last_id - first_id, n FROM hubs LEFT JOIN LATERAL (SELECT (SELECT min(id) FROM scans WHERE hub_id = column1) AS first_id, (SELECT max(id) FROM scans WHERE hub_id = column1) AS last_id, (SELECT count(*) FROM scans WHERE hub_id = column1) AS n) s ON true ORDER BY column1; -- rows: 3|2 0|1 NULL|0 NULL|0
SELECT (SELECT count(*) FROM scans a, scans b WHERE a.hub_id = column1 AND b.hub_id IS NOT DISTINCT FROM column1), (SELECT count(*) FROM scans a, scans b WHERE a.hub_id IS NOT DISTINCT FROM column1 AND b.hub_id IS NOT DISTINCT FROM column1) FROM hubs ORDER BY column1; -- rows: 4|4 1|1 0|0 0|1
