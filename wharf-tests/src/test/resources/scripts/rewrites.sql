-- case: array elements survive quoting
SELECT string_to_array('a,,"b",c\d,nUll, e,{f},', ','); -- rows: {a,"","\"b\"","c\\d","nUll"," e","{f}",""}
SELECT string_to_array('äb', NULL), string_to_array('ab', ''), string_to_array('', ','), string_to_array('aaa', 'aa'); -- rows: {ä,b}|{ab}|{}|{"",a}
CREATE TABLE t AS SELECT ' { a b , "c\"\\" ,NULL,"NULL", ""} '::text AS v;
SELECT v::text[], array_to_string(v::text[], '/'), 'NULL' = ANY (v::text[]), 'x' = ANY (v::text[]) FROM t; -- rows: {"a b","c\"\\",NULL,"NULL",""}|a b/c"\/NULL/|t|NULL
SELECT '{a,}'::text[]; -- error: 22P02
SELECT '{,a}'::text[]; -- error: 22P02
SELECT '{"a\}'::text[]; -- error: 22P02
SELECT '{"a"b}'::text[]; -- error: 22P02
SELECT '{a}b}'::text[]; -- error: 22P02

-- case: unnest of repeated, distinct and long arrays
CREATE TABLE t AS SELECT n, (ARRAY['a,b', NULL, '', 'c,"d",a'])[n % 4 + 1] AS tags FROM generate_series(1, 20000) g(n);
SELECT tag, count(*) FROM t, unnest(string_to_array(tags, ',')) tag WHERE tag <> 'b' GROUP BY 1 ORDER BY 2, length(tag); -- rows: c|5000 "d"|5000 a|10000
SELECT sum(e::int), count(*), count(f) FROM (SELECT unnest(string_to_array(n || ' 1', ' ')) e, unnest(string_to_array(tags, ',')) f FROM t) x; -- rows: 200030000|45000|25000
SELECT count((string_to_array(tags, ','))[n % 5 - 1]) FROM t; -- rows: 5000
SELECT sum(e) FROM (SELECT unnest(array_agg(n ORDER BY n)) e FROM t) x; -- rows: 200010000
SELECT sum(latest) FROM (SELECT (array_agg(n ORDER BY tags IS NULL, n DESC))[1] latest FROM t GROUP BY n % 1000) x; -- rows: 19500500

-- case: a join on OR emits each pair once
CREATE TABLE l AS SELECT n, nullif(n % 10, 0) AS a, nullif(n % 4, 0)::bigint AS b FROM generate_series(1, 20) g(n);
CREATE TABLE r AS SELECT n AS m, nullif(n, 3) AS x, n % 2 AS y FROM generate_series(1, 8) g(n);
SELECT count(*) FROM l JOIN r ON a = x OR b = x; -- rows: 22
SELECT count(*) FROM l JOIN r ON x IN (a, b); -- rows: 22
SELECT count(*) FROM l JOIN r ON a = x OR b = y; -- rows: 31
SELECT count(*) FROM l JOIN r ON (a = x AND n > 10) OR b = x; -- rows: 17
SELECT count(*), count(m) FROM l LEFT JOIN r ON a = x OR a = y; -- rows: 26|20
SELECT count(*), count(m) FROM l LEFT JOIN r ON a = x OR b = x; -- rows: 25|22
SELECT count(*) FROM l WHERE EXISTS (SELECT FROM r WHERE a = x OR a = y); -- rows: 14
SELECT count(*) FROM l WHERE NOT EXISTS (SELECT FROM r WHERE a = x OR b = x); -- rows: 3
SELECT sum((SELECT m FROM r WHERE n = x OR n = m)) FROM l; -- rows: 36

-- case: aggregates over whole partitions
CREATE TABLE t AS SELECT n, nullif(n % 2, 0) AS k FROM generate_series(0, 99) g(n);
SELECT n, sum(n) OVER (), count(*) FILTER (WHERE n < 7) OVER (), round(avg(n) OVER (PARTITION BY k), 1) FROM t ORDER BY 1 LIMIT 2; -- rows: 0|4950|7|49.0 1|4950|7|50.0
SELECT total FROM (SELECT n, sum(n) OVER () AS total FROM t WHERE n < 50) x WHERE n = 3; -- rows: 1225
SELECT DISTINCT total FROM (SELECT k, max(n) OVER (PARTITION BY k ORDER BY n ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) AS total FROM t) x WHERE k IS NULL; -- rows: 98
SELECT sum(c) FROM (SELECT count(*) OVER (ROWS UNBOUNDED PRECEDING) c FROM t) x; -- rows: 5050
SELECT count(*) = max(c) FROM (SELECT count(*) OVER () c FROM t WHERE random() < 0.5) x; -- rows: t
SELECT count(*) OVER () FROM t WHERE n % 100 = 100; -- rows:

-- case: the first element of an ordered array_agg
CREATE TABLE t AS SELECT n, n % 3 AS k, nullif(n, 9999)::varchar(9) AS v, 'long prefix ' || n AS label FROM generate_series(1, 10000) g(n);
SELECT (array_agg(v ORDER BY n DESC))[1], (array_agg(v ORDER BY n DESC))[2] FROM t GROUP BY k ORDER BY k; -- rows: NULL|9996 10000|9997 9998|9995
SELECT (array_agg(n ORDER BY label DESC))[1], (array_agg(n ORDER BY v NULLS FIRST))[1], (array_agg(n ORDER BY k DESC, n))[1] FROM t; -- rows: 9999|9999|2
SELECT (array_agg(n ORDER BY n) FILTER (WHERE k = 1 AND n > 1))[1] FROM t GROUP BY k ORDER BY k; -- rows: NULL 4 NULL
SELECT (SELECT (array_agg(n ORDER BY n DESC))[1] FROM t WHERE k = m) FROM generate_series(2, 3) g(m) ORDER BY m; -- rows: 9998 NULL

-- case: sums and extremes of wide decimals
CREATE TABLE t AS SELECT (n * 30000000000000000001)::numeric(38, 0) AS v FROM generate_series(-5000, 5001) g(n);
SELECT sum(v), min(v), max(v), sum(v * 1000000000) FROM t; -- rows: 150030000000000000005001|-150000000000000000005000|150030000000000000005001|150030000000000000005001000000000

-- case: buckets and rounding of decimals
CREATE TABLE t (n int, v numeric(38, 6), f float8);
INSERT INTO t VALUES (1, -0.000001, 2.675), (2, 3599.999999, -1e-20), (3, 3600, 0.125), (4, -7200, -1e18), (5, NULL, NULL);
SELECT floor(v / 3600), floor(v / 0.5), floor(v / -3600), ceil(v), trunc(v, 1), round(f::numeric, 2) FROM t ORDER BY n; -- rows: -1|-1|0|0|0.0|2.68 0|7199|-1|3600|3599.9|0.00 1|7200|-1|3600|3600.0|0.13 -2|-14400|2|-7200|-7200.0|-1000000000000000000.00 NULL|NULL|NULL|NULL|NULL|NULL
INSERT INTO t VALUES (6, -36000000000000000001, 'NaN');
SELECT floor(v / 3600) FROM t ORDER BY n; -- rows: -1 0 1 -2 NULL -10000000000000001
SELECT upper(v), lower(v) FROM (VALUES ('@AZ[`az{ 0123 Mixed')) x(v); -- rows: @AZ[`AZ{ 0123 MIXED|@az[`az{ 0123 mixed
