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
