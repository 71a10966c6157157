-- case: distinct rows, grouped sets and lists of percentiles
SELECT count(DISTINCT (n % 2, n % 3)) FROM generate_series(1, 12) AS g(n); -- rows: 6
SELECT count(DISTINCT (a, b)), count((a, b)) FROM (VALUES (NULL, NULL), (NULL, NULL), ('NULL', NULL), ('a,b', ''), ('a', 'b,')) v(a, b); -- rows: 4|5
SELECT count(DISTINCT (a, b, c)) FROM (VALUES (0::float8, INTERVAL '1 day', '1.0'::jsonb), ('-0', '24 hours', '1')) v(a, b, c); -- rows: 1
SELECT unnest(string_to_array('a,b', ',')), count(*) FROM generate_series(1, 2) GROUP BY 1 ORDER BY 1; -- rows: a|2 b|2
SELECT upper(unnest(tags)) AS tag, sum(n) FROM (VALUES (ARRAY['a', 'b'], 1), ('{A}', 2), ('{}', 4)) v(tags, n) GROUP BY tag ORDER BY tag; -- rows: A|3 B|1
SELECT percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY n), percentile_disc(ARRAY[NULL, 1.0]) WITHIN GROUP (ORDER BY n) FROM generate_series(1, 5) AS g(n); -- rows: {2,3}|{NULL,5}
SELECT percentile_cont(ARRAY[0.25, 0.5]) WITHIN GROUP (ORDER BY n) FROM generate_series(1, 0) AS g(n); -- rows: NULL
SELECT percentile_cont(ARRAY[NULL::float8]) WITHIN GROUP (ORDER BY n) FROM generate_series(1, 5) AS g(n); -- rows: {NULL}

-- case: OVERLAPS and the precision of the current time
SELECT (DATE '2026-01-01', DATE '2026-02-01') OVERLAPS (DATE '2026-01-15', DATE '2026-03-01'); -- rows: t
SELECT (DATE '2026-01-01', INTERVAL '1 day') OVERLAPS (DATE '2026-01-02', INTERVAL '1 day'); -- rows: f
SELECT current_timestamp(0) = now()::timestamptz(0), localtimestamp(2) = localtimestamp::timestamp(2); -- rows: t|t

-- case: regexp_match
SELECT regexp_match('a12', '([a-z])(x)?(\d+)'), regexp_match('ABC', 'b.', 'i'), regexp_match('a', 'b'), (regexp_match('é=ü', '(.)=(.)'))[2]; -- rows: {a,NULL,12}|{BC}|NULL|ü
SELECT regexp_match('a', 'a', 'g'); -- error: 22023

-- case: TABLESAMPLE
CREATE TABLE t AS SELECT n FROM generate_series(1, 100000) g(n);
SELECT count(*) BETWEEN 9000 AND 11000, avg(n) BETWEEN 47000 AND 53000 FROM t TABLESAMPLE BERNOULLI (10); -- rows: t|t
SELECT count(*) BETWEEN 9000 AND 11000, avg(s.n) BETWEEN 47000 AND 53000 FROM t s TABLESAMPLE BERNOULLI (10) REPEATABLE (1); -- rows: t|t
SELECT count(*) FROM t a TABLESAMPLE BERNOULLI (10) REPEATABLE (1) FULL JOIN t b TABLESAMPLE BERNOULLI (10) REPEATABLE (1) ON a.n = b.n WHERE a.n IS NULL OR b.n IS NULL; -- rows: 0
SELECT count(*) BETWEEN 700 AND 1300 FROM t a TABLESAMPLE BERNOULLI (10) REPEATABLE (1) JOIN t b TABLESAMPLE BERNOULLI (10) REPEATABLE (2) USING (n); -- rows: t
SELECT (SELECT count(*) FROM t TABLESAMPLE SYSTEM (0)), (SELECT count(*) FROM t TABLESAMPLE SYSTEM (100)); -- rows: 0|100000
SELECT * FROM t TABLESAMPLE SYSTEM (101); -- error: 2202H
SELECT * FROM t TABLESAMPLE other (1); -- error: 42704

-- Wharf-only case: TRY_CAST
SELECT try_cast(s AS int), try_cast(s AS date), try_cast(s AS numeric(3,1)) FROM (VALUES ('12'), ('x'), (NULL), ('2026-02-03'), ('2026-02-30'), ('99999999999')) v(s); -- rows: 12|NULL|12.0 NULL|NULL|NULL NULL|NULL|NULL NULL|2026-02-03|NULL NULL|NULL|NULL NULL|NULL|NULL
SELECT try_cast('x' AS int), try_cast('7' AS bigint), try_cast(NULL AS uuid), try_cast('{' AS jsonb), try_cast('{1,a}' AS int[]), try_cast(1 AS text); -- rows: NULL|7|NULL|NULL|NULL|1
SELECT count(try_cast(n AS smallint)) FROM generate_series(1, 40000) g(n); -- rows: 32767
SELECT try_cast(1 / n AS smallint) FROM generate_series(0, 1) g(n); -- error: 22012
SELECT try_cast(true AS date); -- error: 42846

-- Wharf-only case: TRY_CAST to a plain numeric does not turn a valid number into NULL
SELECT sum(try_cast(s AS numeric)) FROM (VALUES ('1.5'), ('x'), ('2')) v(s); -- rows: 3.5
SELECT sum(try_cast(s AS numeric)) FROM (VALUES ('1.5'), ('0.30000000000000004')) v(s); -- error: 22003
SELECT try_cast(x AS numeric) FROM (VALUES (1.5::float8), (1e-20)) v(x); -- error: 22003
SELECT try_cast(s AS numeric(4,2)) FROM (VALUES ('1e30'), ('0.30000000000000004')) v(s); -- rows: NULL 0.30

-- Wharf-only case: TRY_CAST of a valid literal equals its CAST
SELECT try_cast('0.30000000000000004' AS numeric), try_cast('x' AS numeric), try_cast('x' AS timestamptz); -- rows: 0.30000000000000004|NULL|NULL

-- Wharf-only case: a view keeps the time zone of a literal in TRY_CAST
SET timezone = 'Asia/Tokyo';
CREATE VIEW converted AS SELECT try_cast('2026-01-01' AS timestamptz) AS instant;
SET timezone = 'UTC';
SELECT instant = TIMESTAMPTZ '2025-12-31 15:00Z' FROM converted; -- rows: t
DROP VIEW converted;
RESET timezone;

-- Wharf-only case: count_if, min_by, max_by and approx_percentile
CREATE TABLE t (n int, k int, g int, s text) WITH (partitioning = 'g');
INSERT INTO t SELECT n, n * 7919 % 100003, n % 4, CASE WHEN n % 5 > 0 THEN 'v' || n END FROM generate_series(1, 100000) x(n);
SELECT count_if(s > 'v'), count_if(n > 10) FILTER (WHERE g = 0), count_if(NULL) FROM t; -- rows: 80000|24998|0
SELECT max_by(s, n), min_by(s, n), max_by(n, s), min_by(n, NULL::int), max_by(ARRAY[n], n) FILTER (WHERE g = 1) FROM t; -- rows: NULL|v1|99999|NULL|{99997}
SELECT count(*), count_if(a IS DISTINCT FROM b OR c <> d) FROM (SELECT max_by(s, k) a, (array_agg(s ORDER BY k DESC))[1] b, min_by(n, k) c, (array_agg(n ORDER BY k))[1] d FROM t GROUP BY n % 1001) q; -- rows: 1001|0
SELECT count(*) FROM (SELECT n % 1001, max_by(s, n) FROM t GROUP BY 1 EXCEPT SELECT n % 1001, s FROM t WHERE n > 100000 - 1001) q; -- rows: 0
SELECT max_by(n::float8 / 8, n::numeric(30, 2)), min_by((-n)::numeric(30, 2), n::float8), length(max_by(left(n::text, 0), n)), min_by(n, nullif(n, 1)), min_by(n, CASE WHEN n = 7 THEN '' ELSE 'a' END) FROM t; -- rows: 12500|-1.00|0|2|7
SELECT max_by(s, n % 3) OVER w, count_if(n > 1) OVER w, approx_percentile(n, 1) OVER w FROM t WHERE n < 5 WINDOW w AS (ORDER BY n ROWS 1 PRECEDING) ORDER BY n; -- rows: v1|0|1 v2|1|2 v2|2|3 v4|2|4
SELECT approx_percentile(n, 0.5), approx_percentile(n, ARRAY[0, 1]), approx_percentile(n, 0.5) FILTER (WHERE n < 0) FROM t WHERE n < 10; -- rows: 5|{1,9}|NULL
SELECT abs(approx_percentile(k, 0.5) - 50000) < 1000, abs(approx_percentile(n, 0.99) - 99000) < 200 FROM t GROUP BY n % 3; -- rows: t|t t|t t|t
SELECT max_by(n, k) = (SELECT n FROM t ORDER BY k DESC LIMIT 1) FROM t; -- rows: t
DELETE FROM t WHERE k > 99990;
SELECT max_by(n, k) = (SELECT n FROM t ORDER BY k DESC LIMIT 1) FROM t; -- rows: t
SELECT approx_percentile(n, 2) FROM t; -- error: 22003
SELECT approx_percentile('NaN'::float8, 0.5); -- error: 22023

-- Wharf-only case: the translations in docs/guides/migration.md
CREATE TABLE v AS SELECT 1 AS x, '20260102' AS s, TIMESTAMP '2026-01-02' AS t, TIMESTAMP '2026-01-03' AS u, ARRAY[1] AS a, '{"a":{"b":2}}' AS j;
SELECT approx_count_distinct(x), any_value(x), string_agg(s, ',' ORDER BY x) FROM v;
SELECT CASE WHEN x > 0 THEN 1 ELSE 2 END, 1 / nullif(x, 0), CAST(x AS double precision), t + x * interval '1 day', trunc(extract(epoch FROM u - t)), to_char(t, 'YYYY-MM'), to_timestamp(s, 'YYYYMMDD')::timestamp, extract(isodow FROM t), to_timestamp(x), extract(epoch FROM t), (regexp_match(s, '(.)6'))[1], regexp_replace(s, '0', '-', 'g'), string_to_array(s, ','), array_to_string(a, ','), x = ANY (a), a[1], j::jsonb #>> '{a,b}' FROM v;
