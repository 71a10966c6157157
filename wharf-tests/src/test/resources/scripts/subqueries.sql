-- case: a volatile predicate of a join modification is evaluated for each row
CREATE TABLE t AS SELECT n AS id, 1 AS k FROM generate_series(1, 1000) AS g(n);
CREATE TABLE keys AS SELECT 1 AS k;
UPDATE t SET id = 0 FROM keys d WHERE t.k = d.k AND random() < 0.5;
SELECT count(*) BETWEEN 350 AND 650 FROM t WHERE id = 0; -- rows: t
SELECT count(*) BETWEEN 350 AND 650 FROM t WHERE NOT EXISTS (SELECT FROM keys d WHERE t.k = d.k AND random() < 0.5); -- rows: t
DELETE FROM t USING keys d WHERE t.k = d.k AND random() < 0.5;
SELECT count(*) BETWEEN 350 AND 650 FROM t; -- rows: t
DELETE FROM t USING keys d WHERE d.k = 1 AND random() < 0.5;
SELECT count(*) BETWEEN 120 AND 380 FROM t; -- rows: t
DELETE FROM t USING keys d WHERE t.k = d.k AND random() BETWEEN 0.25 AND 0.75;
SELECT count(*) BETWEEN 30 AND 220 FROM t; -- rows: t

-- case: a volatile source of a join modification is evaluated once
CREATE TABLE t AS SELECT n AS id, n % 2 AS k FROM generate_series(1, 1000) AS g(n);
DELETE FROM t USING (SELECT k FROM generate_series(0, 1) g(k) ORDER BY random() LIMIT 1) d WHERE t.k = d.k; -- count: 500
SELECT count(DISTINCT k) FROM t; -- rows: 1

-- case: a volatile call in a correlated subquery is made for each outer row
CREATE TABLE t AS SELECT n AS id, 1 AS k, '' AS token, '' AS secret FROM generate_series(1, 1000) AS g(n);
CREATE TABLE p AS SELECT 1 AS k, 'eu-' AS prefix;
CREATE TABLE choices AS SELECT 1 AS k, n FROM generate_series(1, 4) AS g(n);
UPDATE t SET token = (SELECT prefix || gen_random_uuid() FROM p WHERE p.k = t.k); -- count: 1000
SELECT count(DISTINCT token) FROM t; -- rows: 1000
UPDATE t SET token = (SELECT max(gen_random_uuid()::text) FROM p WHERE p.k = t.k), secret = (SELECT max(gen_random_uuid()::text) FROM p WHERE p.k = t.k); -- count: 1000
SELECT count(DISTINCT token), count(DISTINCT secret), bool_or(token = secret), count(*) FROM t; -- rows: 1000|1000|f|1000
UPDATE t SET (token, secret) = (SELECT u, u FROM (SELECT gen_random_uuid()::text AS u FROM p WHERE p.k = t.k) x); -- count: 1000
SELECT count(DISTINCT token), bool_and(token = secret) FROM t; -- rows: 1000|t
MERGE INTO t USING p s ON t.k = s.k WHEN MATCHED THEN UPDATE SET secret = (SELECT gen_random_uuid()::text FROM p WHERE p.k = s.k); -- count: 1000
SELECT count(DISTINCT secret), bool_or(token = secret) FROM t; -- rows: 1000|f
SELECT count(DISTINCT (SELECT n FROM choices c WHERE c.k = t.k ORDER BY random() LIMIT 1)) FROM t; -- rows: 4
SELECT count(DISTINCT EXISTS (SELECT FROM p WHERE p.k = t.k AND random() < 0.5)) FROM t; -- rows: 2
SELECT count(DISTINCT u) FROM t LEFT JOIN LATERAL (SELECT gen_random_uuid() AS u FROM p WHERE p.k = t.k) l ON true; -- rows: 1000
SELECT count(DISTINCT u) FROM t, LATERAL (SELECT gen_random_uuid() AS u FROM p WHERE p.k = t.k LIMIT 1) l; -- rows: 1000
SELECT count(DISTINCT u) FROM t, LATERAL (SELECT t.k::text UNION ALL SELECT gen_random_uuid()::text) l(u); -- rows: 1001
SELECT count(DISTINCT (SELECT gen_random_uuid() WHERE k IS NOT NULL)) FROM t; -- rows: 1000
SELECT count(DISTINCT (SELECT u FROM (SELECT k, gen_random_uuid() AS u FROM p) q WHERE q.k = t.k)) FROM t; -- rows: 1000
SELECT count(DISTINCT (SELECT (SELECT max(gen_random_uuid()::text) FROM choices c WHERE c.k = p.k) FROM p WHERE p.k = t.k)) FROM t; -- rows: 1000
SELECT count(*) BETWEEN 350 AND 650 FROM t WHERE 1 NOT IN (SELECT n FROM choices c WHERE c.k = t.k AND random() < 0.5); -- rows: t
SELECT count(*) BETWEEN 120 AND 380 FROM t WHERE 1 IN (SELECT n FROM choices c WHERE c.k = t.k ORDER BY random() LIMIT 1); -- rows: t
SELECT count(p.k) BETWEEN 350 AND 650 FROM t LEFT JOIN p ON p.k = t.k AND random() < (SELECT 0.5); -- rows: t
SELECT bool_and((SELECT r = r FROM (SELECT random() + k AS r) x)) FROM t; -- rows: t

-- case: an uncorrelated volatile subquery or WITH query is evaluated once
CREATE TABLE t AS SELECT n AS id FROM generate_series(1, 100) AS g(n);
SELECT count(DISTINCT (SELECT random())), count(DISTINCT CASE WHEN id > 1 THEN (SELECT random()) END) FROM t; -- rows: 1|1
SELECT count(DISTINCT (SELECT (SELECT random()) WHERE id > 0)) FROM t; -- rows: 1
WITH c AS (SELECT random() AS r) SELECT count(DISTINCT (SELECT r FROM c WHERE id > 0)) FROM t; -- rows: 1
SELECT count(DISTINCT r) FROM t LEFT JOIN (SELECT random() AS r) x ON id > (SELECT 0); -- rows: 1
SELECT DISTINCT (SELECT gen_random_uuid()) = (SELECT gen_random_uuid()); -- rows: f

-- case: equal volatile calls are independent
SELECT sum(random()) = sum(random()), min(random()) = max(random()) FROM generate_series(1, 1); -- rows: f|f
SELECT min(random()) OVER () = max(random()) OVER () FROM generate_series(1, 1); -- rows: f
SELECT count(*) FROM (SELECT DISTINCT min(random()), sum(random()) FROM generate_series(1, 9) g(n) GROUP BY n ORDER BY sum(random())) x; -- rows: 9

-- case: correlation keeps equal values apart if an expression can distinguish them
CREATE TABLE t (id integer, term interval, f float8);
INSERT INTO t VALUES (1, '1 month', '0'), (2, '30 days', '-0'), (3, NULL, NULL);
CREATE TABLE days AS SELECT DATE '2026-02-01' + n AS d FROM generate_series(0, 59) AS g(n);
SELECT id, (SELECT min(d + term) FROM days)::date FROM t ORDER BY id; -- rows: 1|2026-03-01 2|2026-03-03 3|NULL
SELECT id, (SELECT count(*) FROM days WHERE d < DATE '2026-02-01' + term) FROM t ORDER BY id; -- rows: 1|28 2|30 3|0
SELECT id, (SELECT min(f::text || '/' || d) FROM days) FROM t ORDER BY id; -- rows: 1|0/2026-02-01 2|-0/2026-02-01 3|NULL
SELECT id, (SELECT (SELECT min(b.d + term) FROM days b WHERE b.d >= a.d) FROM days a ORDER BY d LIMIT 1)::date FROM t ORDER BY id; -- rows: 1|2026-03-01 2|2026-03-03 3|NULL
SELECT id, x FROM t, LATERAL (SELECT f UNION ALL SELECT 1) l(x) ORDER BY id, x; -- rows: 1|0 1|1 2|-0 2|1 3|1 3|NULL

-- PostgreSQL filters the partition before it counts, and returns 1|1.
-- Wharf-only case: a filter does not split a window partition of equal values
CREATE TABLE t (id integer, term interval);
INSERT INTO t VALUES (1, '1 month'), (2, '30 days');
SELECT id, n FROM (SELECT *, count(*) OVER (PARTITION BY term) AS n FROM t) w WHERE term::text = '1 mon'; -- rows: 1|2

-- case: inner rows that no outer row selects raise no error
CREATE TABLE t (kind text, content text, n integer);
INSERT INTO t VALUES ('number', '10', 5), ('word', 'abc', 0), ('word', 'def', 0), ('large', '1', 2000000000);
CREATE TABLE k AS SELECT 'number'::text AS kind, 10 AS total;
SELECT (SELECT sum(content::integer) FROM t WHERE t.kind = k.kind) FROM k; -- rows: 10
SELECT (SELECT content::integer FROM t WHERE t.kind = k.kind), (SELECT sum(n * n) FROM t WHERE t.kind = k.kind) FROM k; -- rows: 10|25
SELECT (SELECT count(*) FROM t WHERE t.kind = k.kind AND content::integer > 5) FROM k; -- rows: 1
SELECT (SELECT n FROM t WHERE t.kind = k.kind AND content::integer = k.total) FROM k; -- rows: 5
SELECT (SELECT n FROM t WHERE t.kind = k.kind ORDER BY 10 / n LIMIT 1) FROM k; -- rows: 5
SELECT (SELECT sum(v) FROM (SELECT kind, content::integer AS v FROM t) x WHERE x.kind = k.kind) FROM k; -- rows: 10
SELECT (SELECT sum(10 / n) FROM t WHERE t.kind <= k.kind) FROM k; -- rows: 2
SELECT (SELECT (SELECT b.n FROM t b WHERE b.kind = a.kind) FROM t a WHERE a.kind = k.kind) FROM k; -- rows: 5
SELECT (SELECT (SELECT sum(10 / b.n) FROM t b WHERE b.kind = a.kind) FROM t a WHERE a.kind = k.kind) FROM k; -- rows: 2
SELECT 10 IN (SELECT content::integer FROM t WHERE t.kind = k.kind), total NOT IN (SELECT 10 / n FROM t WHERE t.kind = k.kind) FROM k; -- rows: t|t
SELECT kind FROM k WHERE 10 IN (SELECT content::integer FROM t WHERE t.kind = k.kind LIMIT 5); -- rows: number
SELECT kind FROM k WHERE (SELECT 100 / sum(n) FROM t WHERE t.kind = k.kind) > 5; -- rows: number
SELECT kind FROM k WHERE 100 / (SELECT sum(n) FROM t WHERE t.kind = k.kind) > 5; -- rows: number
SELECT kind FROM k WHERE EXISTS (SELECT FROM t WHERE t.kind = k.kind GROUP BY content HAVING 100 / sum(n) > 5); -- rows: number
SELECT v FROM k LEFT JOIN LATERAL (SELECT content::integer AS v FROM t WHERE t.kind = k.kind) l ON true; -- rows: 10
SELECT v FROM k, LATERAL (SELECT 100 / sum(n) AS v FROM t WHERE t.kind = k.kind) l WHERE v > 5; -- rows: 20
SELECT v FROM t o, LATERAL (SELECT sum(content::integer) AS v FROM t WHERE t.kind = o.kind) l WHERE o.n = 5; -- rows: 10
SELECT v FROM (SELECT n, (SELECT sum(content::integer) FROM t WHERE t.kind = o.kind) AS v FROM t o) x WHERE n = 5; -- rows: 10
UPDATE k SET total = (SELECT sum(100 / n) FROM t WHERE t.kind = k.kind); -- count: 1
SELECT total FROM k; -- rows: 20

-- case: rows that a join or a subquery drops raise no error
CREATE TABLE t (kind text, content text);
INSERT INTO t VALUES ('number', '10'), ('word', 'abc');
CREATE TABLE k AS SELECT 'number'::text AS kind;
WITH c AS MATERIALIZED (SELECT content FROM t JOIN k USING (kind)) SELECT content FROM c WHERE content::integer > 8; -- rows: 10
WITH c AS MATERIALIZED (SELECT content FROM t JOIN k USING (kind)) SELECT n FROM c JOIN generate_series(10, 10) g(n) ON content::integer = n; -- rows: 10
WITH c AS (SELECT content FROM t WHERE kind IN (SELECT kind FROM k)) SELECT count(*) FROM c a, c b WHERE a.content::integer > 8; -- rows: 1
SELECT n FROM (SELECT content FROM t JOIN k USING (kind) OFFSET 0) c JOIN generate_series(10, 10) g(n) ON content::integer = n; -- rows: 10
SELECT content FROM t WHERE kind = (SELECT kind FROM k) AND content::integer > 8; -- rows: 10
CREATE VIEW numbers AS SELECT kind, content::integer AS v FROM t;
SELECT v FROM numbers JOIN k USING (kind); -- rows: 10
SELECT v FROM k LEFT JOIN numbers USING (kind); -- rows: 10
SELECT sum(v) FROM numbers n, k WHERE n.kind = k.kind; -- rows: 10
SELECT v FROM numbers WHERE kind IN (SELECT kind FROM k); -- rows: 10

-- case: a subquery that no row reaches raises no error
CREATE TABLE empty (id integer);
CREATE TABLE t AS SELECT n FROM generate_series(0, 2) AS g(n);
SELECT CASE WHEN (SELECT count(*) FROM empty) = 0 THEN 0 ELSE (SELECT 100 / count(*) FROM empty) END; -- rows: 0
SELECT CASE WHEN n > 5 THEN (SELECT sum(6 / n) FROM t) END, coalesce(n, (SELECT 6 / n FROM t ORDER BY 1 LIMIT 1)) FROM t ORDER BY n; -- rows: NULL|0 NULL|1 NULL|2
SELECT CASE WHEN n > 5 THEN n IN (SELECT 6 / n FROM t) END, n < 5 OR EXISTS (SELECT FROM t WHERE 6 / n > 9), n > 5 AND (SELECT n FROM t) > 0 FROM t ORDER BY n; -- rows: NULL|t|f NULL|t|f NULL|t|f
SELECT count(*) FROM t WHERE n < 5 OR n IN (SELECT 6 / n FROM t UNION SELECT 6 / count(*) FROM empty); -- rows: 3
SELECT CASE WHEN n > 5 THEN nullif((SELECT 6 / count(*) FROM empty), 1) END FROM t; -- rows: NULL NULL NULL
SELECT CASE WHEN n > 5 THEN (SELECT 6 / n FROM t ORDER BY 1 LIMIT 1) BETWEEN 1 AND 2 END FROM t; -- rows: NULL NULL NULL
SELECT CASE WHEN random() < 0 THEN (SELECT sum(6 / n) FROM t) END FROM t; -- rows: NULL NULL NULL
SELECT CASE WHEN n > 0 THEN (SELECT sum(6 / i.n) FROM t i WHERE i.n = o.n) END FROM t o ORDER BY n; -- rows: NULL 6 3
SELECT CASE WHEN n > 0 THEN (SELECT count(*) FROM t i WHERE i.n < 2 / coalesce(o.n, 0)) END FROM t o ORDER BY n; -- rows: NULL 2 1
SELECT n FROM t o WHERE n = 0 OR (SELECT count(*) FROM t i WHERE i.n = 2 / o.n) > 0 ORDER BY n; -- rows: 0 1 2
SELECT (SELECT sum(6 / n) FROM t), (SELECT 6 / count(*) FROM empty), (SELECT 6 / n FROM t) FROM empty; -- rows:
MERGE INTO t USING (VALUES (1)) s(n) ON t.n = s.n WHEN MATCHED THEN UPDATE SET n = 1 WHEN NOT MATCHED THEN INSERT VALUES ((SELECT sum(6 / n) FROM t)); -- count: 1

-- case: a subquery that a row reaches raises its error
CREATE TABLE t AS SELECT n FROM generate_series(0, 2) AS g(n);
SELECT CASE WHEN n > 1 THEN (SELECT sum(6 / n) FROM t) END FROM t; -- error: 22012
SELECT (SELECT sum(6 / i.n) FROM t i WHERE i.n = o.n) FROM t o; -- error: 22012
SELECT n < 2 OR (SELECT n FROM t) > 0 FROM t; -- error: 21000
SELECT CASE WHEN n > 1 THEN (SELECT sum(6 / (n + 1)) FROM t) END FROM t ORDER BY n; -- rows: NULL NULL 11

-- case: an expression with a subquery matches its repetition
CREATE TABLE t AS SELECT n AS k FROM generate_series(1, 3) AS g(n);
SELECT k IN (SELECT max(k) FROM t), count(*) FROM t GROUP BY k IN (SELECT max(k) FROM t) ORDER BY 1; -- rows: f|2 t|1
SELECT (SELECT count(*) / 2 FROM t i WHERE i.k <= o.k), count(*) FROM t o GROUP BY (SELECT count(*) / 2 FROM t i WHERE i.k <= o.k) ORDER BY 1; -- rows: 0|1 1|2
SELECT EXISTS (SELECT FROM t i WHERE i.k < o.k), count(*) FROM t o GROUP BY ROLLUP (EXISTS (SELECT FROM t i WHERE i.k < o.k)) ORDER BY 1; -- rows: f|1 t|2 NULL|3
SELECT DISTINCT (SELECT count(*) / 2 FROM t i WHERE i.k <= o.k) FROM t o ORDER BY (SELECT count(*) / 2 FROM t i WHERE i.k <= o.k); -- rows: 0 1
SELECT nullif((SELECT max(i.k) FROM t i WHERE i.k < o.k), 1), count(*) FROM t o GROUP BY nullif((SELECT max(i.k) FROM t i WHERE i.k < o.k), 1) ORDER BY 1; -- rows: 2|1 NULL|2
SELECT k IN (SELECT max(k) FROM t) FROM t GROUP BY k IN (SELECT min(k) FROM t); -- error: 42803

-- case: equal outputs are different keys of grouping sets
SELECT k AS p, k AS q FROM generate_series(1, 1) AS g(k) GROUP BY GROUPING SETS ((p), (q)) ORDER BY 1; -- rows: 1|NULL NULL|1
SELECT k, k AS q, grouping(k) FROM generate_series(1, 1) AS g(k) GROUP BY GROUPING SETS ((k), (q)) ORDER BY 1; -- rows: 1|NULL|0 NULL|1|1
SELECT k + 1, k + 1, count(*) FROM generate_series(1, 1) AS g(k) GROUP BY ROLLUP (1, 2) ORDER BY 1, 2; -- rows: 2|2|1 2|NULL|1 NULL|NULL|1

-- case: the condition of a FULL join or a MERGE has a subquery
CREATE TABLE t AS SELECT 1 AS k;
MERGE INTO t USING (VALUES (2)) AS s(k) ON t.k = s.k AND t.k >= (SELECT min(k) FROM t) WHEN NOT MATCHED THEN INSERT VALUES (s.k) WHEN NOT MATCHED BY SOURCE THEN DELETE; -- count: 2
INSERT INTO t VALUES (3), (4);
SELECT a.k, b.k FROM t a FULL JOIN t b ON a.k = b.k AND a.k NOT IN (SELECT min(k) FROM t) AND EXISTS (SELECT FROM t WHERE t.k > b.k) ORDER BY 1, 2; -- rows: 2|NULL 3|3 4|NULL NULL|2 NULL|4
MERGE INTO t USING (VALUES (2), (4)) AS s(k) ON t.k = s.k AND EXISTS (SELECT FROM t i WHERE i.k > t.k) WHEN MATCHED THEN UPDATE SET k = 20 WHEN NOT MATCHED THEN INSERT VALUES (-s.k) WHEN NOT MATCHED BY SOURCE THEN DELETE; -- count: 4
SELECT k FROM t ORDER BY k; -- rows: -4 20

-- case: a date that the time zone skips equals the start of the next day
CREATE TABLE t (d date);
INSERT INTO t VALUES ('2011-12-29'), ('2011-12-30'), ('2011-12-31'), ('2012-01-01');
SET TIME ZONE 'Pacific/Apia';
SELECT count(*) FROM t WHERE d = TIMESTAMPTZ '2011-12-31'; -- rows: 2
SELECT count(*) FROM t WHERE d < TIMESTAMPTZ '2011-12-31'; -- rows: 1
SELECT count(*) FROM t WHERE d IN (TIMESTAMPTZ '2011-12-31', TIMESTAMPTZ '2012-01-01'); -- rows: 3

-- case: guards and selections apply through joins, views and volatile subqueries
CREATE TABLE t (kind text, content text, n integer);
INSERT INTO t VALUES ('number', '10', 5), ('word', 'abc', 0), ('word', 'def', 0), ('large', '1', 2000000000);
CREATE TABLE k AS SELECT 'number'::text AS kind, 10 AS total;
CREATE VIEW sums AS SELECT kind, n, (SELECT sum(content::integer) FROM t WHERE t.kind = o.kind) AS v FROM t o;
SELECT v FROM sums JOIN k USING (kind); -- rows: 10
SELECT v FROM sums s, k WHERE s.kind = k.kind; -- rows: 10
SELECT v FROM sums WHERE kind IN (SELECT kind FROM k); -- rows: 10
SELECT v FROM sums WHERE n - 1 = 4; -- rows: 10
SELECT count(*) FROM sums; -- rows: 4
SELECT count(*) FROM (SELECT (SELECT n FROM t WHERE t.kind = o.kind) FROM t o) x; -- rows: 4
SELECT v FROM (SELECT kind, (SELECT n FROM t WHERE t.kind = o.kind) AS v FROM t o) x JOIN k USING (kind); -- rows: 5
SELECT CASE WHEN total > 10 THEN (SELECT sum(random() / n) FROM t) END FROM k; -- rows: NULL
SELECT CASE WHEN total > 10 THEN (SELECT count(*) FROM k, t WHERE total = content::integer) END FROM k; -- rows: NULL
SELECT CASE WHEN total > 10 THEN (SELECT count(*) FROM k LEFT JOIN t ON total = content::integer) END FROM k; -- rows: NULL
SELECT CASE WHEN total > 10 THEN (SELECT count(*) FROM k WHERE total NOT IN (SELECT 10 / n FROM t LIMIT 9)) END FROM k; -- rows: NULL
SELECT (SELECT count(*) FROM t JOIN k i ON i.total = content::integer WHERE t.kind = k.kind) FROM k; -- rows: 1
SELECT (SELECT count(*) FROM t, k i WHERE t.kind = k.kind AND i.total = content::integer) FROM k; -- rows: 1
SELECT (SELECT v FROM (SELECT kind, sum(content::integer) AS v FROM t GROUP BY kind) x WHERE x.kind = k.kind) FROM k; -- rows: 10
SELECT (SELECT count(*) FROM (SELECT kind, content::integer AS v FROM t) x WHERE x.kind = k.kind AND v > 5) FROM k; -- rows: 1
SELECT (SELECT sum(v) FROM (SELECT kind, content::integer AS v FROM t UNION ALL SELECT kind, 10 / n FROM t) x WHERE x.kind = k.kind) FROM k; -- rows: 12

-- A cost that doubles with each subquery would never end.
-- case: long chains of guarded subqueries are planned and scheduled
CREATE TABLE t AS SELECT 1 AS n;
SELECT
  (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT
  (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT
  (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT (SELECT 1
  / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t)
  / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t)
  / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t) / n FROM t); -- rows: 1
SELECT CASE n
  WHEN 0 THEN (SELECT 0 / n FROM t) WHEN 1 THEN (SELECT 1 / n FROM t) WHEN 2 THEN (SELECT 2 / n FROM t)
  WHEN 3 THEN (SELECT 3 / n FROM t) WHEN 4 THEN (SELECT 4 / n FROM t) WHEN 5 THEN (SELECT 5 / n FROM t)
  WHEN 6 THEN (SELECT 6 / n FROM t) WHEN 7 THEN (SELECT 7 / n FROM t) WHEN 8 THEN (SELECT 8 / n FROM t)
  WHEN 9 THEN (SELECT 9 / n FROM t) WHEN 10 THEN (SELECT 10 / n FROM t) WHEN 11 THEN (SELECT 11 / n FROM t)
  WHEN 12 THEN (SELECT 12 / n FROM t) WHEN 13 THEN (SELECT 13 / n FROM t) WHEN 14 THEN (SELECT 14 / n FROM t)
  WHEN 15 THEN (SELECT 15 / n FROM t) WHEN 16 THEN (SELECT 16 / n FROM t) WHEN 17 THEN (SELECT 17 / n FROM t)
  WHEN 18 THEN (SELECT 18 / n FROM t) WHEN 19 THEN (SELECT 19 / n FROM t) WHEN 20 THEN (SELECT 20 / n FROM t)
  WHEN 21 THEN (SELECT 21 / n FROM t) WHEN 22 THEN (SELECT 22 / n FROM t) WHEN 23 THEN (SELECT 23 / n FROM t)
  WHEN 24 THEN (SELECT 24 / n FROM t) WHEN 25 THEN (SELECT 25 / n FROM t) WHEN 26 THEN (SELECT 26 / n FROM t)
  WHEN 27 THEN (SELECT 27 / n FROM t) WHEN 28 THEN (SELECT 28 / n FROM t) WHEN 29 THEN (SELECT 29 / n FROM t)
  WHEN 30 THEN (SELECT 30 / n FROM t) WHEN 31 THEN (SELECT 31 / n FROM t) WHEN 32 THEN (SELECT 32 / n FROM t)
  WHEN 33 THEN (SELECT 33 / n FROM t) WHEN 34 THEN (SELECT 34 / n FROM t) WHEN 35 THEN (SELECT 35 / n FROM t)
  WHEN 36 THEN (SELECT 36 / n FROM t) WHEN 37 THEN (SELECT 37 / n FROM t) WHEN 38 THEN (SELECT 38 / n FROM t)
END FROM t; -- rows: 1

-- Wharf-only case: a FULL join refuses a subquery that is volatile for each pair of rows
CREATE TABLE t AS SELECT 1 AS k;
SELECT * FROM t a FULL JOIN t b ON a.k = b.k AND EXISTS (SELECT FROM t WHERE k = a.k AND random() < 0.5); -- error: 0A000
SELECT * FROM t a FULL JOIN t b ON a.k = b.k AND random(0, 1) IN (SELECT k FROM t); -- error: 0A000
SELECT * FROM t a FULL JOIN t b ON a.k = b.k AND a.k > (SELECT random() FROM t); -- rows: 1|1
