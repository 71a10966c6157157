-- case: the order of a subquery reaches its consumer
CREATE TABLE t AS SELECT id, id % 100 AS k, id * 37 % 3001 AS amount FROM generate_series(1, 3000) id;
WITH r AS (SELECT k, max(amount) AS m FROM t GROUP BY k ORDER BY m DESC) SELECT m, (SELECT count(*) FROM r) FROM r LIMIT 3; -- rows: 3000|100 2999|100 2998|100
WITH r AS (SELECT k FROM t GROUP BY k ORDER BY min(id) DESC LIMIT 50) SELECT (SELECT k FROM r LIMIT 1), (SELECT k FROM r OFFSET 1 LIMIT 1); -- rows: 0|99
SELECT (SELECT jsonb_agg(id) FROM (SELECT id FROM t WHERE k = g AND id < 300 ORDER BY -id) s) FROM generate_series(1, 2) g ORDER BY g; -- rows: [201, 101, 1] [202, 102, 2]
SELECT ids FROM generate_series(1, 2) g, LATERAL (SELECT array_agg(id) AS ids FROM (SELECT id, k FROM t WHERE k = g ORDER BY id DESC LIMIT 2) s GROUP BY k) l ORDER BY g; -- rows: {2901,2801} {2902,2802}
SELECT min(id), count(*) FROM (SELECT DISTINCT ON (k) id FROM (SELECT * FROM t ORDER BY k, id DESC) s) d; -- rows: 2901|100
SELECT DISTINCT ON (k) k, amount FROM (SELECT k, amount FROM t ORDER BY k, id DESC) s ORDER BY k LIMIT 1; -- rows: 0|2964
SELECT (SELECT DISTINCT ON (k) id FROM (SELECT * FROM t WHERE k = g ORDER BY k, id DESC) s) FROM generate_series(1, 2) g ORDER BY g; -- rows: 2901 2902

-- case: volatile arguments of aggregates are independent
SELECT corr(random(), random()) < 0.9, min(random()) <> max(random()) FROM generate_series(1, 1000); -- rows: t|t
SELECT min(random()) <> max(random()); -- rows: t
SELECT a = ARRAY(SELECT unnest(a) ORDER BY 1) FROM (SELECT array_agg(random() ORDER BY random()) AS a FROM generate_series(1, 20)) s; -- rows: t

-- case: MERGE evaluates a row subquery only for the rows of its clause
CREATE TABLE t (k, a, b) AS VALUES (1, 0, 0), (2, 0, 0);
CREATE TABLE l (k, w) AS VALUES (1, 0), (1, 5), (2, 2);
MERGE INTO t USING (VALUES (1), (2)) s(k) ON t.k = s.k WHEN MATCHED AND s.k = 2 THEN UPDATE SET (a, b) = (SELECT w, w FROM l WHERE l.k = s.k); -- count: 1
MERGE INTO t USING (VALUES (1), (2)) s(k) ON t.k = s.k WHEN MATCHED AND s.k = 1 THEN UPDATE SET a = 7 WHEN MATCHED THEN UPDATE SET (a, b) = (SELECT w, 6 / w FROM l WHERE l.k = s.k); -- count: 2
MERGE INTO t USING (VALUES (1), (2)) s(k) ON t.k = s.k WHEN MATCHED AND s.k = 3 THEN UPDATE SET (a, b) = (SELECT w, w FROM l); -- count: 0
SELECT * FROM t ORDER BY k; -- rows: 1|7|0 2|2|3
MERGE INTO t USING (VALUES (1), (2)) s(k) ON t.k = s.k WHEN MATCHED AND s.k > 0 THEN UPDATE SET (a, b) = (SELECT random(1, 2000000000), 1); -- count: 2
SELECT count(DISTINCT a) FROM t; -- rows: 1

-- case: a filter with a subquery keeps the order of its input
CREATE TABLE t AS SELECT id FROM generate_series(1, 300) id;
SELECT id FROM (SELECT id FROM t ORDER BY id DESC) s WHERE id NOT IN (SELECT id * 2 FROM t) LIMIT 2; -- rows: 299 297

-- case: a long series keeps its order
SELECT g FROM generate_series(1, 2000000) g OFFSET 1500000 LIMIT 2; -- rows: 1500001 1500002
SELECT count(*) FROM (SELECT g, row_number() OVER () AS n FROM generate_series(1, 300000) g) s WHERE g <> n; -- rows: 0
SELECT array_agg(g) = array_agg(g ORDER BY g) FROM (SELECT generate_series(1, 300000) AS g) s; -- rows: t
