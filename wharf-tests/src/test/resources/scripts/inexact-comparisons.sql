-- case: a stored quotient and its expression are one value in every operator
CREATE TABLE t (id int, a numeric(12, 2), b int);
INSERT INTO t VALUES (1, 10, 3), (2, 0.02, 3);
CREATE TABLE archive AS SELECT id, a / b AS q FROM t;
CREATE VIEW v AS SELECT 1 AS branch, q FROM archive UNION ALL SELECT 2, a / b FROM t;
SELECT count(DISTINCT q), round(sum(DISTINCT q), 6), round(avg(DISTINCT q), 6) FROM v; -- rows: 2|3.340000|1.670000
SELECT count(*) FROM (SELECT DISTINCT ON (q) q FROM v) s; -- rows: 2
SELECT count(*) OVER (PARTITION BY q), rank() OVER (ORDER BY q), count(*) OVER (ORDER BY q) FROM v ORDER BY q; -- rows: 2|1|2 2|1|2 2|3|4 2|3|4
SELECT branch FROM v ORDER BY q, branch; -- rows: 1 2 1 2
SELECT string_agg(branch::text, '' ORDER BY q, branch) FROM v; -- rows: 1212
SELECT count(*) FROM (SELECT q FROM v ORDER BY q FETCH FIRST 1 ROW WITH TIES) s; -- rows: 2
SELECT count(*) FROM v GROUP BY ROLLUP (q) ORDER BY q; -- rows: 2 2 4
SELECT count(*) FROM v l JOIN v r USING (q); -- rows: 8
SELECT count(*) FROM v WHERE q = (SELECT max(q) FROM v); -- rows: 2
SELECT coalesce(q, a / b) = a / b, CASE WHEN id > 0 THEN q ELSE a / b END = a / b, greatest(q, a / b) = least(q, a / b) FROM t JOIN archive USING (id); -- rows: t|t|t t|t|t
SELECT count(DISTINCT x) FROM t JOIN archive USING (id), LATERAL (VALUES (q), (a / b)) s (x); -- rows: 2
SELECT count(*) FROM (SELECT q, lag(q) OVER (ORDER BY q) AS previous FROM v) s WHERE q = previous; -- rows: 2

-- case: a quotient in a plain numeric column equals its expression
CREATE TABLE t (id int, a numeric(12, 2), b int, rate numeric);
INSERT INTO t VALUES (1, 10, 3), (2, 20, 3);
UPDATE t SET rate = a / b;
UPDATE t SET rate = a / b WHERE rate IS DISTINCT FROM a / b; -- count: 0
SELECT rate < a / b, rate > a / b, coalesce(rate, 0) = coalesce(a / b, 0) FROM t; -- rows: f|f|t f|f|t
SELECT count(*) FROM t WHERE rate IN (SELECT a / b FROM t); -- rows: 2
SELECT round(x * 1e12) FROM (SELECT rate AS x FROM t WHERE false UNION SELECT a / b FROM t) s ORDER BY 1; -- rows: 3333333333333 6666666666667

-- case: stored quotients of either sign equal their expressions
CREATE TABLE t (a numeric(12, 2), b int, rate numeric);
INSERT INTO t SELECT a * 7.13, b FROM generate_series(-5, 5) a, generate_series(1, 1500) b;
UPDATE t SET rate = a / b;
SELECT count(*) FROM t WHERE rate <> a / b; -- rows: 0

-- case: a short number in a plain numeric column differs from a nearby quotient
CREATE TABLE t (id int, paid numeric(14, 2), total numeric(14, 2), required numeric);
INSERT INTO t VALUES (1, 49999999.99, 50000000, 1), (2, 100, 100, 1), (3, 47500000.01, 50000000, 0.95), (4, -6172800.01, 50000000, -0.123456);
SELECT paid / total < required, paid / total = required, paid / total > required FROM t ORDER BY id; -- rows: t|f|f f|t|f f|f|t t|f|f
SELECT id FROM t WHERE required IN (SELECT paid / total FROM t) ORDER BY id; -- rows: 1 2
SELECT id FROM t WHERE (paid - total) / total = required - required; -- rows: 2
SELECT floor(CASE WHEN total = 0 THEN required ELSE paid / total END) FROM t ORDER BY id; -- rows: 0 1 0 -1
DELETE FROM t WHERE paid / total >= required; -- count: 2
SELECT id FROM t ORDER BY id; -- rows: 1 4

-- case: a plain numeric column does not merge the quotients that it is mixed with
CREATE TABLE t (id int, a numeric(14, 2), b numeric(14, 2), rate numeric);
INSERT INTO t VALUES (1, 100000000.01, 300000000), (2, 100000000, 300000000);
SELECT id FROM t ORDER BY coalesce(rate, a / b), id; -- rows: 2 1
SELECT count(DISTINCT coalesce(rate, a / b)) FROM t; -- rows: 2
SELECT count(*) FROM (SELECT rate FROM t UNION SELECT a / b FROM t) s; -- rows: 3
DELETE FROM t WHERE coalesce(rate, a / b) > (SELECT min(a / b) FROM t); -- count: 1

-- Wharf-only case: computed values that print alike compare alike
CREATE TABLE t AS SELECT 10::numeric(12, 2) AS a, b FROM generate_series(1, 30) b;
CREATE VIEW v AS SELECT b, a / b * b AS x, a / b * b - a AS zero FROM t;
SELECT 1 / 3.0 * 3 = 1, 1 / 3.0 * 3 < 1, floor(1 / 3.0 * 3), ceil(2 / 3.0 * 3), trunc(1 / 3.0 * 3, 2); -- rows: t|f|1|2|1.00
SELECT count(*) FROM v WHERE x = 10 AND x IN (10, 11) AND zero = 0 AND sign(zero) = 0; -- rows: 30
SELECT count(DISTINCT x), count(DISTINCT zero), approx_count_distinct(x), round(sum(DISTINCT x), 2) FROM v; -- rows: 1|1|1|10.00
SELECT count(*) FROM (SELECT DISTINCT x, zero FROM v) s; -- rows: 1
SELECT round(x, 2), count(*) FROM v GROUP BY x; -- rows: 10.00|30
SELECT b FROM v ORDER BY x, b LIMIT 3; -- rows: 1 2 3
SELECT DISTINCT dense_rank() OVER (ORDER BY x), count(*) OVER (ORDER BY x RANGE 0 PRECEDING) FROM v; -- rows: 1|30
SELECT round(mode() WITHIN GROUP (ORDER BY x), 2) FROM (SELECT x FROM v UNION ALL SELECT 5 FROM generate_series(1, 29)) s; -- rows: 10.00
SELECT count(*) FROM t WHERE (SELECT DISTINCT x FROM v) BETWEEN b AND b; -- rows: 1

-- case: small values that PostgreSQL distinguishes stay distinct
CREATE TABLE t AS SELECT g::numeric(12, 0) AS n FROM generate_series(1000000000, 1000000009) g;
SELECT count(DISTINCT 1 / n) FROM t; -- rows: 10
SELECT n FROM t ORDER BY 1 / n, n LIMIT 1; -- rows: 1000000009
