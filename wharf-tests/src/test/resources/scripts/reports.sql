-- case: rows in count and ORDER BY
CREATE TABLE c (id int PRIMARY KEY, name text, tags jsonb);
INSERT INTO c VALUES (1, 'a', '[1]'), (2, NULL, NULL), (3, 'a', '[3]');
CREATE TABLE o (customer int, v int);
INSERT INTO o VALUES (1, 5), (1, 5), (2, NULL), (NULL, NULL);
SELECT c.id, count(o.*), count(o), count(DISTINCT o) FROM c LEFT JOIN o ON customer = id GROUP BY 1 ORDER BY 1; -- rows: 1|2|2|1 2|1|1|1 3|0|0|0
SELECT count(o), count(DISTINCT o.*) FROM o; -- rows: 4|3
SELECT (SELECT count(o) FROM c WHERE id = 1) FROM o; -- rows: 4
SELECT -id AS id FROM c ORDER BY (name, id); -- rows: -1 -3 -2
SELECT id FROM c ORDER BY (name, (1, id)) DESC NULLS LAST; -- rows: 2 3 1
SELECT string_agg(id::text, '' ORDER BY (name, id) DESC) FROM c; -- rows: 231

-- case: GROUP BY a primary key
CREATE TABLE c (id int PRIMARY KEY, name text, notes json);
INSERT INTO c VALUES (1, 'a', '[1]'), (2, NULL, NULL), (3, 'a', '[3]');
CREATE TABLE o (customer int, v int);
INSERT INTO o VALUES (1, 5), (1, 6), (2, 7), (9, 8);
SELECT c.*, sum(v) FROM c LEFT JOIN o ON customer = id GROUP BY id ORDER BY name, id; -- rows: 1|a|[1]|11 3|a|[3]|NULL 2|NULL|NULL|7
SELECT upper(name), count(*), count(*) OVER (PARTITION BY name) FROM o LEFT JOIN c ON customer = id GROUP BY id HAVING name IS NULL OR length(name) = 1 ORDER BY id; -- rows: A|2|1 NULL|1|2 NULL|1|2
SELECT (SELECT name) FROM c GROUP BY id, ROLLUP (id) ORDER BY id LIMIT 1; -- rows: a
SELECT name FROM c GROUP BY ROLLUP (id); -- error: 42803
SELECT v FROM c JOIN o ON customer = id GROUP BY id; -- error: 42803
SELECT b.name FROM c a, c b GROUP BY a.id; -- error: 42803
CREATE TABLE u (id int UNIQUE, name text);
SELECT name FROM u GROUP BY id; -- error: 42803

-- case: arrays and JSON as window functions
CREATE TABLE t AS SELECT n, nullif(n, 3) AS v, n % 2 AS g FROM generate_series(1, 5) n;
SELECT array_agg(v) OVER (ORDER BY n) FROM t ORDER BY n; -- rows: {1} {1,2} {1,2,NULL} {1,2,NULL,4} {1,2,NULL,4,5}
SELECT array_agg(n) FILTER (WHERE n > 1) OVER (PARTITION BY g ORDER BY n DESC ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW) FROM t ORDER BY n; -- rows: {3} {4} {5} {2} {3}
SELECT (array_agg(n) OVER (ORDER BY n ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING))[1] FROM t ORDER BY n; -- rows: NULL 1 1 2 3
SELECT jsonb_agg(v) OVER w, jsonb_object_agg(n, g) OVER w FROM t WHERE g = 1 WINDOW w AS (ORDER BY n ROWS 1 PRECEDING) ORDER BY n; -- rows: [1]|{"1": 1} [1, null]|{"1": 1, "3": 1} [null, 5]|{"3": 1, "5": 1}
SELECT array_agg(sum(n)) OVER (ORDER BY g) FROM t GROUP BY g ORDER BY g; -- rows: {6} {6,9}
SELECT array_agg(n ORDER BY n) OVER () FROM t; -- error: 0A000

-- case: percentiles of intervals
CREATE TABLE t AS SELECT v::interval AS v FROM unnest(ARRAY['1 hour', '1 day 2 hours', NULL, '36 hours', '1 month']) v;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY v), percentile_cont(0.25) WITHIN GROUP (ORDER BY v DESC), percentile_cont(1) WITHIN GROUP (ORDER BY v) FROM t; -- rows: 1 day 07:00:00|1 mon -22 days +15:00:00|1 mon
SELECT percentile_cont(ARRAY[0, 0.1]) WITHIN GROUP (ORDER BY v) FROM t WHERE v < '30 hours'; -- rows: {01:00:00,03:30:00}
SELECT percentile_cont(2) WITHIN GROUP (ORDER BY v) FROM t; -- error: 22003

-- case: to_number
SELECT to_number('1,234.5', '9,999.9'), to_number('-34,338,492.654,878', '99G999G999D999G999'), to_number('12.5', '99.99'), to_number('12.567', '99.99'); -- rows: 1234.5|-34338492.654878|12.5|12.56
SELECT to_number('<564.6>', '999D9PR'), to_number('0.01-', '9.99S'), to_number('5.01-', 'FM9.999999MI'), to_number('$1,234.56', 'L9,999.99'), to_number('EUR 12', '"EUR "99'); -- rows: -564.6|-0.01|-5.01|1234.56|12
SELECT to_number('34,50', '999,99'), to_number('123456', '999G999'), to_number(' 4 2', '99'), to_number('42', ''), to_number(NULL, '9'), to_number('1.5', '9.9') * 3; -- rows: 3450|123456|42|NULL|NULL|4.5
SELECT to_number('x', '9'); -- error: 22P02
SELECT to_number('1234', '99.9'); -- error: 22003

-- case: regular expressions that return rows and arrays
SELECT regexp_matches('a1 b2 c', '([a-z])(\d)?', 'g'); -- rows: {a,1} {b,2} {c,NULL}
SELECT m[1] FROM regexp_matches('A "b", C', '[a-z]|"', 'i') m; -- rows: A
SELECT count(*) FROM (VALUES ('x'), (NULL), ('a,a')) v(t), regexp_matches(t, 'a,?', 'g'); -- rows: 2
SELECT regexp_split_to_array(' a  b ', '\s+'), regexp_split_to_array('abc', ''), regexp_split_to_array('a bc', '\s*'), regexp_split_to_array('', ','); -- rows: {"",a,b,""}|{a,b,c}|{a,b,c}|{""}
SELECT * FROM regexp_split_to_table('a;b,,c', '[;,]') WITH ORDINALITY; -- rows: a|1 b|2 |3 c|4
SELECT string_to_table('a,b', ','); -- rows: a b
SELECT regexp_split_to_array('a', 'a', 'g'); -- error: 22023

-- case: small functions
SELECT num_nonnulls(1, NULL, 'a'), num_nulls(1, NULL, 'a'), isfinite(DATE '2026-01-01'), isfinite(INTERVAL '1 day'), isfinite(NULL::timestamptz); -- rows: 2|1|t|t|NULL
SELECT sind(30), sind(-90), sind(180), sind(210), cosd(60), cosd(90), cosd(-180), cosd(270), cosd(720), round(sind(1)::numeric, 12); -- rows: 0.5|-1|0|-0.5|0.5|0|-1|0|1|0.017452406437
SELECT sum(hashtext(repeat('aé', n) || 'xyz')), hashtext('') FROM generate_series(0, 30) n; -- rows: -5399199164|-1477818771
SELECT current_time::time = localtime; -- rows: t

-- case: JSON records and paths
SELECT * FROM jsonb_to_recordset('[{"a": 1, "b": "x", "c": {"d": 1}}, {"a": "2", "c": null}]') AS x(a int, b text, c jsonb); -- rows: 1|x|{"d": 1} 2|NULL|NULL
SELECT id, p.price FROM (VALUES (1, '{"price": 1.50}'::json)) v(id, j), json_to_record(j) p (price numeric(5, 2)); -- rows: 1|1.50
SELECT * FROM jsonb_to_recordset('[1]') AS x(a int); -- error: 22023
SELECT * FROM jsonb_to_recordset('[]') AS x; -- error: 42601
CREATE TABLE t AS SELECT '{"a": {"b c": [10, {"d": "x"}], "n": null}}'::jsonb AS j;
SELECT jsonb_path_query_first(j, '$.a."b c"[1]'), jsonb_path_query_first(j, '$.x.y'), jsonb_path_query_first(j, 'lax $.a.n') FROM t; -- rows: {"d": "x"}|NULL|null
SELECT json_value(j, '$.a."b c"[1].d'), json_value(j, '$.a'), json_value(j, '$.a.n'), json_value(j, '$.a."b c"[0]' RETURNING int) + 1, json_value(j, '$.a."b c"[1].d' RETURNING int) FROM t; -- rows: x|NULL|NULL|11|NULL

-- Wharf-only case: JSON paths that need unwrapping or filters are refused
SELECT jsonb_path_query_first('[{"a": 1}]', '$.a'); -- error: 0A000
SELECT json_value('{"a": 1}', '$.a[0]'); -- error: 0A000
SELECT json_value('{"a": 1}', '$.*'); -- error: 0A000

-- case: view options, and LIKE
CREATE VIEW v WITH (security_barrier) AS SELECT 1 AS a;
SELECT * FROM v; -- rows: 1

-- Wharf-only case: LIKE INCLUDING ALL copies the partitioning
CREATE TABLE t (gone int, id int, day date) WITH (partitioning = 'month(day), bucket(id, 4)');
ALTER TABLE t DROP gone;
CREATE TABLE u (LIKE t INCLUDING ALL);
CREATE TABLE w (LIKE t INCLUDING ALL) WITH (partitioning = '');
SELECT reloptions FROM pg_class WHERE oid IN ('u'::regclass, 'w'::regclass) ORDER BY relname; -- rows: {"partitioning=month(day), bucket(id, 4)"} NULL

-- Wharf-only case: QUALIFY
CREATE TABLE t AS SELECT n, n % 2 AS g FROM generate_series(1, 6) n;
SELECT n FROM t QUALIFY row_number() OVER (PARTITION BY g ORDER BY n DESC) = 1 ORDER BY n; -- rows: 5 6
SELECT DISTINCT g, count(*) OVER (PARTITION BY g) AS size, rank() OVER w AS r FROM t WHERE n > 1 WINDOW w AS (ORDER BY g) QUALIFY r = 1 AND size > 1; -- rows: 0|3|1
SELECT g, sum(n) AS total FROM t GROUP BY g QUALIFY (rank() OVER (ORDER BY total DESC) = 1) LIMIT 5; -- rows: 0|12
SELECT -n AS n FROM t QUALIFY n = max(n) OVER w WINDOW w AS (); -- rows: -6
SELECT n, (SELECT b.n FROM t b WHERE b.n < a.n QUALIFY lead(b.n) OVER (ORDER BY b.n) IS NULL) FROM t a WHERE n < 3 ORDER BY 1; -- rows: 1|NULL 2|1
SELECT qualify.n FROM t qualify JOIN t b USING (n) WHERE n = 1; -- rows: 1
SELECT a FROM t qualify (a, b) WHERE a = 1; -- rows: 1
SELECT n FROM t QUALIFY n = 1; -- error: 42P20
SELECT rank() OVER (ORDER BY n) AS r FROM t QUALIFY rank() OVER (ORDER BY r) = 1; -- error: 42P20
SELECT g FROM t GROUP BY g QUALIFY rank() OVER () = n; -- error: 42803

-- Wharf-only case: IGNORE NULLS
CREATE TABLE t AS SELECT n, n / 6 AS g, CASE WHEN n IN (2, 4, 5, 7) THEN n END AS v FROM generate_series(1, 8) n;
SELECT last_value(v) IGNORE NULLS OVER w, lag(v IGNORE NULLS) OVER w, lead(v, 2, 0) IGNORE NULLS OVER w, lag(v) RESPECT NULLS OVER w FROM t WINDOW w AS (PARTITION BY g ORDER BY n) ORDER BY n; -- rows: NULL|NULL|4|NULL 2|NULL|5|NULL 2|2|5|2 4|2|0|NULL 5|4|0|4 NULL|NULL|0|NULL 7|NULL|0|NULL 7|7|0|7
SELECT first_value(v) IGNORE NULLS OVER w, nth_value(v, 2) IGNORE NULLS OVER w FROM t WINDOW w AS (ORDER BY n ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW) ORDER BY n LIMIT 5; -- rows: 2|NULL 4|NULL 2|4 5|NULL 4|7
SELECT count(*) FILTER (WHERE filled IS DISTINCT FROM nullif(n / 9000 * 9000, 0) OR following IS DISTINCT FROM nullif(n / 9000 * 9000 + 9000, 405000))
FROM (SELECT n, last_value(v) IGNORE NULLS OVER w AS filled, lead(v) IGNORE NULLS OVER w AS following
  FROM (SELECT n, CASE WHEN n % 9000 = 0 THEN n END AS v FROM generate_series(1, 400000) n) s WINDOW w AS (ORDER BY n)) s; -- rows: 0
SELECT sum(v) IGNORE NULLS OVER () FROM t; -- error: 42809

-- case: SQL functions
CREATE FUNCTION net(gross numeric, rate numeric(3, 1)) RETURNS numeric LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN round(gross / (1 + rate), 2);
CREATE FUNCTION label(text) RETURNS text STRICT LANGUAGE sql AS $$ SELECT concat('<', $1, '>') $$;
CREATE FUNCTION label(a text, b double precision) RETURNS text RETURN label(label.a) || b;
CREATE FUNCTION is_same(x float8) RETURNS boolean RETURN x = x;
SELECT net(119, 0.19), script.net(1.005, 0), label('a'), label(NULL), label('a', 1); -- rows: 100.00|1.01|<a>|NULL|<a>1
SELECT bool_and(is_same(random())) FROM generate_series(1, 100); -- rows: t
CREATE TABLE t AS SELECT n, n::text AS a FROM generate_series(1, 4) n;
SELECT label(a), net(sum(n), 1) FROM t WHERE net(n, 0) > 3 GROUP BY label(a); -- rows: <4>|2.00
CREATE VIEW v AS SELECT label(max(a)) FROM t;
CREATE OR REPLACE FUNCTION label(text) RETURNS text RETURN '[' || $1 || ']';
SET search_path = public;
SELECT label FROM script.v; -- rows: [4]
SELECT label('a'); -- error: 42883
SET search_path = script;
SELECT label(1); -- error: 42883
CREATE FUNCTION label(text) RETURNS text RETURN 'x'; -- error: 42723
CREATE OR REPLACE FUNCTION label(text) RETURNS int RETURN 1; -- error: 42P13
CREATE FUNCTION bad(a int) RETURNS int RETURN b; -- error: 42703
CREATE FUNCTION bad(a int) RETURNS int RETURN $2; -- error: 42P02
DROP FUNCTION label; -- error: 42725
BEGIN;
DROP FUNCTION net(numeric, numeric);
ROLLBACK;
DROP FUNCTION net;
DROP FUNCTION IF EXISTS net;
SELECT net(1, 1); -- error: 42883
SELECT count(*) FROM information_schema.tables WHERE table_schema = 'script'; -- rows: 2

-- Wharf-only case: a function reads no table, and only its owner changes it
CREATE TABLE t AS SELECT 1 AS n;
CREATE FUNCTION f(a int) RETURNS int RETURN (SELECT n FROM t); -- error: 0A000
CREATE FUNCTION f(a int) RETURNS int RETURN sum(a); -- error: 42803
CREATE FUNCTION f(a int) RETURNS int LANGUAGE plpgsql AS 'BEGIN END'; -- error: 0A000
CREATE FUNCTION f(a int) RETURNS int RETURN a;
CREATE FUNCTION pg_temp.f(a int) RETURNS int RETURN a; -- error: 0A000
CREATE POLICY p ON t USING (f(n) = 1); -- error: 0A000
CREATE MATERIALIZED VIEW m AS SELECT f(n) AS k, count(*) FROM t GROUP BY 1;
SELECT * FROM m; -- rows: 1|1
CREATE OR REPLACE FUNCTION f(a int) RETURNS int RETURN a + 1;
SELECT * FROM m; -- rows: 2|1
SELECT name, owner FROM system.functions WHERE schema_name = 'script'; -- rows: f|wharf
CREATE ROLE function_user;
SET ROLE function_user;
SELECT script.f(1); -- error: 42501
RESET ROLE;
GRANT ALL ON SCHEMA script TO function_user;
SET ROLE function_user;
SELECT f(1); -- rows: 2
CREATE OR REPLACE FUNCTION f(a int) RETURNS int RETURN 0; -- error: 42501
DROP FUNCTION f; -- error: 42501
CREATE FUNCTION g() RETURNS int RETURN 1;
RESET ROLE;
DROP OWNED BY function_user;
DROP ROLE function_user;
CREATE OR REPLACE FUNCTION f(a int) RETURNS int RETURN f(a);
SELECT f(1); -- error: 54001

-- case: data-modifying WITH
CREATE TABLE t (id int PRIMARY KEY, v text);
CREATE TABLE archive (id int PRIMARY KEY, v text);
INSERT INTO t SELECT n, 'v' || n FROM generate_series(1, 20000) n;
WITH moved AS (DELETE FROM t WHERE id > 3 RETURNING *) INSERT INTO archive SELECT * FROM moved;
SELECT count(*), sum(id), max(v) FROM archive; -- rows: 19997|200009994|v9999
WITH s(id) AS (VALUES (3), (4)), u(key) AS (UPDATE t SET v = 'u' FROM s WHERE t.id = s.id RETURNING t.id)
INSERT INTO t SELECT id, 'i' FROM s WHERE id NOT IN (SELECT key FROM u) RETURNING id; -- rows: 4
WITH a AS (DELETE FROM archive), b AS (INSERT INTO t VALUES (5, 'b') RETURNING v, id), c AS (SELECT id FROM b)
SELECT b.v, c.id, (SELECT count(*) FROM b) FROM b, c; -- rows: b|5|1
WITH d AS (DELETE FROM t WHERE false RETURNING id) SELECT count(*) FROM d; -- rows: 0
WITH d AS (DELETE FROM t RETURNING id) SELECT 1 / (id - 5) FROM d; -- error: 22012
WITH d AS (DELETE FROM t RETURNING id) INSERT INTO archive SELECT 1 FROM d; -- error: 23505
WITH d AS (DELETE FROM t) SELECT * FROM d; -- error: 0A000
WITH d AS (DELETE FROM t), d AS (SELECT 1) SELECT 1; -- error: 42712
CREATE VIEW w AS WITH d AS (DELETE FROM t RETURNING id) SELECT * FROM d; -- error: 0A000
PREPARE move AS WITH d AS (DELETE FROM t WHERE id = $2 RETURNING id) INSERT INTO archive SELECT id, $1 FROM d;
EXECUTE move('p', 1);
DEALLOCATE move;
BEGIN READ ONLY;
WITH d AS (DELETE FROM t RETURNING id) SELECT * FROM d; -- error: 25006
ROLLBACK;
SELECT * FROM t UNION ALL SELECT * FROM archive ORDER BY 1; -- rows: 1|p 2|v2 3|u 4|i 5|b

-- Wharf-only case: a part of a data-modifying WITH cannot depend on the order of the parts
CREATE TABLE t AS SELECT 1 AS n;
CREATE TABLE u (n float8);
CREATE VIEW v AS SELECT n FROM t;
WITH d AS (DELETE FROM t) SELECT (SELECT count(*) FROM v); -- error: 0A000
WITH d AS (DELETE FROM t) UPDATE t SET n = 2; -- error: 0A000
WITH r AS (SELECT random()), i AS (INSERT INTO u TABLE r) TABLE r; -- error: 0A000
EXPLAIN ANALYZE WITH d AS (DELETE FROM t) SELECT 1; -- error: 0A000
SELECT n FROM t; -- rows: 1
