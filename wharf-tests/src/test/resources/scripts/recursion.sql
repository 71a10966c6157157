-- case: counters and types
WITH RECURSIVE r(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM r WHERE n < 20000) SELECT count(*), sum(n) FROM r; -- rows: 20000|200010000
WITH RECURSIVE r(a, b) AS (SELECT 0, 1 UNION ALL SELECT b, a + b FROM r WHERE b < 10) SELECT a FROM r; -- rows: 0 1 1 2 3 5 8
WITH RECURSIVE r(d) AS (SELECT DATE '2026-01-30' UNION ALL SELECT d + 1 FROM r WHERE d < '2026-02-01') SELECT * FROM r ORDER BY d DESC; -- rows: 2026-02-01 2026-01-31 2026-01-30
WITH RECURSIVE r(n, x) AS (SELECT 0, 100.0 UNION ALL SELECT n + 1, x * 1.05 FROM r WHERE n < 3) SELECT max(x) = 115.7625 FROM r; -- rows: t
WITH RECURSIVE r(n, x, y) AS (SELECT 0, 1.0, 1.0 UNION ALL SELECT n + 1, y, y * 1.05 FROM r WHERE n < 3) SELECT max(x) = 1.1025 FROM r; -- rows: t
WITH RECURSIVE r(s) AS (SELECT 'a' UNION ALL SELECT s || 'b' FROM r WHERE length(s) < 3) SELECT * FROM r; -- rows: a ab abb
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT 5 UNION ALL SELECT n + 1 FROM r WHERE n % 2 = 1) SELECT * FROM r ORDER BY 1; -- rows: 1 2 5 6
WITH RECURSIVE r(n) AS (SELECT 1 WHERE false UNION ALL SELECT n FROM r) SELECT count(*) FROM r; -- rows: 0
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r WHERE false) SELECT count(*) FROM r; -- rows: 1
WITH RECURSIVE r(n) AS (VALUES (1), (1) UNION SELECT NULL FROM r) SELECT * FROM r ORDER BY 1; -- rows: 1 NULL
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 5) SELECT a.n, b.n FROM r a JOIN r b ON a.n = 2 * b.n WHERE a.n > 2; -- rows: 4|2
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT 2.5) SELECT sum(n) FROM r; -- rows: 3.5
WITH RECURSIVE r(n) AS (SELECT 2 UNION ALL SELECT n * n FROM r) SELECT count(*) FROM r; -- error: 22003

-- case: hierarchies and graphs
CREATE TABLE t AS SELECT n AS id, nullif(n / 2, 0) AS parent, 'n' || n AS name FROM generate_series(1, 20000) g(n);
CREATE VIEW tree AS WITH RECURSIVE r AS (SELECT id, 0 AS depth, name AS path FROM t WHERE parent IS NULL UNION ALL SELECT t.id, depth + 1, path || '/' || name FROM t JOIN r ON t.parent = r.id) SELECT * FROM r;
SELECT count(*), max(depth) FROM tree; -- rows: 20000|14
SELECT a.path, b.depth FROM tree a, tree b WHERE a.id = 11 AND b.id = a.id * 2; -- rows: n1/n2/n5/n11|4
SELECT id, (SELECT depth FROM tree WHERE tree.id = t.id) FROM t WHERE id IN (3, 9) ORDER BY 1; -- rows: 3|1 9|3
PREPARE ancestors(int) AS WITH RECURSIVE r(id) AS (SELECT $1 UNION ALL SELECT parent FROM t, r WHERE t.id = r.id AND parent > $1 / 8) SELECT * FROM r ORDER BY 1;
EXECUTE ancestors(20); -- rows: 5 10 20
EXECUTE ancestors(7); -- rows: 1 3 7
WITH RECURSIVE r(id) AS (SELECT 9 UNION ALL SELECT (SELECT parent FROM t WHERE t.id = r.id) FROM r WHERE id > 1) SELECT * FROM r; -- rows: 9 4 2 1
WITH RECURSIVE r(id) AS (SELECT 19998 UNION ALL SELECT (SELECT min(id) FROM t WHERE t.id > r.id) FROM r WHERE id IS NOT NULL) SELECT * FROM r; -- rows: 19998 19999 20000 NULL
WITH RECURSIVE r(id) AS (SELECT 4000 UNION ALL SELECT c.id FROM r, LATERAL (SELECT id FROM t WHERE parent = r.id ORDER BY id DESC LIMIT 1) c) SELECT * FROM r; -- rows: 4000 8001 16003
WITH RECURSIVE r(id) AS (SELECT 3 UNION SELECT parent FROM r LEFT JOIN t USING (id)) SELECT * FROM r; -- rows: 3 1 NULL
WITH RECURSIVE r(id) AS (SELECT 10003 UNION ALL SELECT id - 1 FROM r WHERE NOT EXISTS (SELECT FROM t WHERE parent = r.id)) SELECT min(id) FROM r; -- rows: 10000
WITH RECURSIVE r(id) AS (SELECT 9998 UNION ALL SELECT id + 1 FROM r WHERE id IN (SELECT parent FROM t) AND id < (SELECT max(id) FROM t)) SELECT max(id) FROM r; -- rows: 10001
WITH RECURSIVE r(id) AS (SELECT 1 UNION ALL SELECT b.id FROM t a, t b, r WHERE a.parent = r.id AND b.parent = a.id) SELECT count(*) FROM r; -- rows: 9078
WITH RECURSIVE r(id, k) AS (SELECT 5000, 0::bigint UNION ALL SELECT DISTINCT t.id, rank() OVER (ORDER BY t.id) FROM r JOIN t ON parent = r.id) SELECT * FROM r ORDER BY 1; -- rows: 5000|0 10000|1 10001|2 20000|1
WITH RECURSIVE e(a, b) AS (VALUES (1, 2), (2, 3), (3, 1), (3, 4)), r(n) AS (SELECT min(a) FROM e UNION SELECT b FROM e JOIN r ON a = n) SELECT * FROM r ORDER BY 1; -- rows: 1 2 3 4
WITH RECURSIVE e(a, b) AS (VALUES (1, 2), (2, 3), (3, 1)), r(n, path) AS (SELECT 1, ARRAY[1] UNION ALL SELECT b, path || b FROM e, r WHERE a = n AND b <> ALL (path)) SELECT path FROM r; -- rows: {1} {1,2} {1,2,3}
WITH RECURSIVE a(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM a WHERE n < 3), b(m) AS (SELECT n FROM a UNION SELECT m * n FROM a, b WHERE m * n < 10) SELECT * FROM b ORDER BY 1; -- rows: 1 2 3 4 6 8 9
WITH RECURSIVE r(id) AS (SELECT 2500 UNION ALL SELECT t.id FROM t JOIN r ON parent = r.id) DELETE FROM t WHERE id IN (SELECT id FROM r); -- count: 8
INSERT INTO t SELECT -id, NULL, path FROM tree WHERE depth = 1; -- count: 2
SELECT count(*) FROM tree; -- rows: 19994
EXPLAIN ANALYZE SELECT count(*) FROM tree;

-- case: invalid recursion
WITH RECURSIVE r(n) AS (SELECT n FROM r) SELECT * FROM r; -- error: 42P19
WITH RECURSIVE r(n) AS (SELECT n FROM r UNION SELECT 1) SELECT * FROM r; -- error: 42P19
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT a.n FROM r a, r b) SELECT * FROM r; -- error: 42P19
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT max(n) FROM r) SELECT * FROM r; -- error: 42P19
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT (SELECT n FROM r)) SELECT * FROM r; -- error: 42P19
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n FROM (SELECT 1) o LEFT JOIN r ON true) SELECT * FROM r; -- error: 42P19
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n + 0.5 FROM r) SELECT * FROM r; -- error: 42804
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n, n FROM r) SELECT * FROM r; -- error: 42601
WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n FROM r LIMIT 1) SELECT * FROM r; -- error: 0A000

-- Wharf-only case: limits of recursion
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r; -- error: 54000
SELECT (WITH RECURSIVE r(n) AS (SELECT k UNION SELECT n FROM r) SELECT n FROM r) FROM generate_series(1, 2) g(k); -- error: 0A000
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r) CYCLE n SET c USING p SELECT n FROM r; -- error: 0A000
SET statement_timeout = '200ms';
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n FROM r, generate_series(1, 50000) g(k) WHERE md5((k + n)::text) = md5('2')) SELECT count(*) FROM r; -- error: 57014

-- case: a recursive UNION compares arrays and jsonb by value
CREATE TABLE t (slots timestamptz[]);
SET TIME ZONE 'Europe/Berlin';
INSERT INTO t VALUES ('{"2024-01-01 12:00+00"}');
WITH RECURSIVE r(slots) AS (SELECT slots FROM t UNION SELECT ARRAY[slots[1]] FROM r) SELECT count(*), min(slots[1])::text FROM r; -- rows: 1|2024-01-01 13:00:00+01
WITH RECURSIVE r(n, slots) AS (SELECT 0, slots FROM t UNION SELECT (n + 1) % 3, ARRAY[slots[1]] FROM r) SELECT n FROM r ORDER BY n; -- rows: 0 1 2
WITH RECURSIVE r(j, a) AS (SELECT '1.0'::jsonb, '{1 day}'::interval[] UNION SELECT '1.00'::jsonb, '{24:00}'::interval[] FROM r) SELECT j::text FROM r; -- rows: 1.0

-- case: a recursive term may have INTERSECT, and EXCEPT with the reference on its left
CREATE TABLE t (id) AS VALUES (2), (3), (4);
WITH RECURSIVE r(id) AS (SELECT 1 UNION ALL (SELECT id + 1 FROM r WHERE id < 9 EXCEPT SELECT id FROM t WHERE id > 3)) SELECT max(id) FROM r; -- rows: 3
WITH RECURSIVE r(id) AS (SELECT 1 UNION SELECT id FROM t INTERSECT SELECT id + 1 FROM r) SELECT max(id) FROM r; -- rows: 4
WITH RECURSIVE r(id) AS (SELECT 1 UNION (SELECT id FROM t EXCEPT SELECT id FROM r)) SELECT * FROM r; -- error: 42P19
WITH RECURSIVE r(id) AS (SELECT 1 UNION (SELECT id FROM r EXCEPT ALL SELECT id FROM t)) SELECT * FROM r; -- error: 42P19
WITH RECURSIVE r(id) AS (SELECT 1 UNION (SELECT id FROM r INTERSECT ALL SELECT id FROM t)) SELECT * FROM r; -- error: 42P19
