-- case: a small quotient keeps its digits through every operator
CREATE TABLE t (id int, a numeric(20, 2), b numeric(20, 2), c numeric(20, 2));
INSERT INTO t VALUES (1, 1, 3e10, 1e15), (2, 2, 7e10, 1e15), (3, NULL, 1, 1e15);
CREATE VIEW v AS SELECT id, a / b AS q, c FROM t;
SELECT round(a / b * c, 2) FROM t ORDER BY id; -- rows: 33333.33 28571.43 NULL
SELECT round(q * c, 2) FROM v ORDER BY q; -- rows: 28571.43 33333.33 NULL
SELECT round(q * c, 2) FROM (SELECT * FROM v ORDER BY q LIMIT 1) s; -- rows: 28571.43
WITH w AS (SELECT id, max(q) AS q FROM v GROUP BY id) SELECT round(l.q / r.q, 10) FROM w l JOIN w r ON l.q > r.q; -- rows: 1.1666666667
SELECT round(CASE WHEN id = 1 THEN q ELSE 0 END * c, 2), round(coalesce(nullif(q, 0), 1e-15) * c, 2) FROM v ORDER BY id; -- rows: 33333.33|33333.33 0.00|28571.43 0.00|1.00
SELECT round(greatest(q, 3e-11) * c, 2), round(abs(-q) * c % 1000, 2), sign(q), div(q * c, 0.01) FROM v WHERE id = 2; -- rows: 30000.00|571.43|1|2857142
SELECT round(q * c, id) = 33333.3, trunc(q * c, 3), floor(-q * c), ceil(q), round(q * c, -2) = 33300 FROM v WHERE id = 1; -- rows: t|33333.333|-33334|1|t
SELECT (q * c * 100)::bigint, (q * c)::numeric(10, 3), round((q::float8 * 1e15)::numeric, 2), to_char(q * c, 'FM99999.99'), width_bucket(q, 0, 1e-10, 100000000) FROM v WHERE id = 1; -- rows: 3333333|33333.333|33333.33|33333.33|33333334
SELECT round(q * 1e15, 2) FROM (SELECT q FROM v UNION SELECT 0 UNION ALL SELECT 1e-15) s ORDER BY q; -- rows: 0.00 1.00 28571.43 33333.33 NULL
SELECT round(q * 1e15, 2) FROM (SELECT q FROM v EXCEPT SELECT q FROM v WHERE id > 1) s; -- rows: 33333.33
SELECT round(q * 1e15, 2) FROM (SELECT q FROM v INTERSECT ALL SELECT q FROM v WHERE id = 2) s; -- rows: 28571.43
SELECT round(x * c, 2) FROM t, LATERAL (VALUES (a / b), (0)) s (x) WHERE id = 1 ORDER BY x; -- rows: 0.00 33333.33
SELECT round(q * 1e15, 2), count(*) FROM v WHERE id < 3 GROUP BY ROLLUP (q) ORDER BY q; -- rows: 28571.43|1 33333.33|1 NULL|2
SELECT round(q * l.c, 2) FROM v l FULL JOIN v r USING (q) WHERE q IS NOT NULL ORDER BY 1; -- rows: 28571.43 33333.33
SELECT round((SELECT q FROM v WHERE id = t.id + 1) * c, 2) FROM t ORDER BY id; -- rows: 28571.43 NULL NULL
SELECT id FROM v WHERE q IN (SELECT max(q) FROM v) AND q NOT IN (0, 3.3333e-11) AND q > 3.3333331e-11; -- rows: 1
SELECT round(sum(q) * 1e15, 2), round(avg(DISTINCT q) * 1e15, 2), round(stddev(q) * 1e15, 2), count(DISTINCT q) FROM v; -- rows: 61904.76|30952.38|3367.18|2
SELECT round(percentile_disc(0.9) WITHIN GROUP (ORDER BY q) * 1e15, 2), round(mode() WITHIN GROUP (ORDER BY q) * 1e15, 2), string_agg(id::text, '' ORDER BY q) FROM v; -- rows: 33333.33|28571.43|213
SELECT sum(q), avg(q) FROM v WHERE id = 3; -- rows: NULL|NULL
SELECT round(sum(q) OVER w * c, 2), round(lag(q, 1, 0) OVER w * c, 2), rank() OVER (ORDER BY q) FROM v WINDOW w AS (ORDER BY id) ORDER BY id; -- rows: 33333.33|0.00|2 61904.76|33333.33|1 61904.76|28571.43|3
SELECT count(*) OVER (ORDER BY q RANGE 4.761904e-12 PRECEDING), count(*) OVER (ORDER BY q RANGE 4.761905e-12 PRECEDING), count(*) OVER (ORDER BY a RANGE 4 / 3.0 PRECEDING) FROM v JOIN t USING (id) ORDER BY id; -- rows: 1|2|1 1|1|2 1|1|1
SELECT round(x, 2) FROM v, generate_series(q * c, 60000, 20000) x WHERE id = 1; -- rows: 33333.33 53333.33
WITH RECURSIVE r (n, x) AS (SELECT 0, q FROM v WHERE id = 1 UNION SELECT n + 1, x * 1000 FROM r WHERE n < 5) SELECT round(max(x), 2) FROM r; -- rows: 33333.33
PREPARE share (numeric, numeric) AS SELECT round(a / $1 * $2, 2) FROM t WHERE id = 1;
EXECUTE share (3e10, 1e15); -- rows: 33333.33
EXECUTE share (1, exp(-30.0) * 1e17); -- rows: 9357.62
SELECT floor(c * 1000 / 7), floor(c * 1000 / 8), floor(-a / 7), floor(-a / 8) FROM t WHERE id = 1; -- rows: 142857142857142857|125000000000000000|-1|-1

-- case: a stored value is rounded once
CREATE TABLE t (id int, a numeric(20, 2), b numeric(20, 2), c numeric(20, 2), fee numeric(20, 2), plain numeric);
INSERT INTO t VALUES (1, 1, 3e10, 1e15);
UPDATE t SET fee = a / b * c, plain = a / b * c RETURNING fee, round(plain, 8), round(a / b * c, 4); -- rows: 33333.33|33333.33333333|33333.3333
INSERT INTO t (id, fee) SELECT 2, q * c FROM (SELECT a / b AS q, c FROM t) s RETURNING fee; -- rows: 33333.33
MERGE INTO t USING (SELECT 2 * a / b AS q FROM t WHERE id = 1) s ON id = 2 WHEN MATCHED THEN UPDATE SET fee = q * 1e15; -- count: 1
CREATE TABLE copied AS SELECT a / b * c AS x FROM t WHERE id = 1;
SELECT round(x, 8) FROM copied; -- rows: 33333.33333333
ALTER TABLE t ADD COLUMN weight numeric(10, 2) DEFAULT exp(-30.0) * 1e17;
DELETE FROM t WHERE a / b * c > 33333.33; -- count: 1
SELECT id, fee, weight FROM t; -- rows: 2|66666.67|9357.62

-- case: a stored quotient equals the expression that it was computed from
CREATE TABLE t (id int, a numeric(20, 2), b numeric(20, 2));
INSERT INTO t VALUES (1, 10, 3), (2, 20, 3), (3, 1, 3e10);
CREATE TABLE ratios AS SELECT id, a / b AS q FROM t;
SELECT count(*) FROM t JOIN ratios ON q = a / b; -- rows: 3
SELECT count(*) FROM t WHERE a / b IN (SELECT q FROM ratios); -- rows: 3
SELECT id, a / b FROM t EXCEPT TABLE ratios; -- rows:
UPDATE ratios r SET q = s.q FROM (SELECT id, a / b AS q FROM t) s WHERE r.id = s.id AND r.q IS DISTINCT FROM s.q; -- count: 0
SELECT id FROM t WHERE a / b > 3.3333333333333333; -- rows: 2
SELECT id FROM t WHERE a / b IN (6.6666666666666667, 1); -- rows: 2

-- case: the mean of equal quotients is that quotient
CREATE TABLE t AS SELECT k, k::numeric(20, 2) AS a FROM generate_series(1, 40) k, generate_series(1, k) n;
SELECT count(*) FROM (SELECT k FROM t GROUP BY k HAVING avg(a / 7) = min(a / 7)) s; -- rows: 40
SELECT count(*) FROM (SELECT a / 7 = avg(a / 7) OVER (PARTITION BY k ROWS 30 PRECEDING) AS is_equal FROM t) s WHERE NOT is_equal; -- rows: 0

-- case: many groups, sorts and joins keep the digits of quotients
CREATE TABLE t AS SELECT g, nullif(g % 1000, 0)::numeric(20, 2) AS a FROM generate_series(1, 300000) g;
SELECT round(sum(s) * 3e15), count(s) FROM (SELECT sum(a / 3e15) AS s FROM t GROUP BY g * 7919::bigint % 299993) s; -- rows: 149850000|299694
SELECT count(*), max(n) FROM (SELECT q, rank() OVER (ORDER BY q) AS n FROM (SELECT g / 3e20 AS q FROM t) s) s JOIN t ON q = g / 3e20; -- rows: 300000|300000

-- Wharf-only case: a sum of inexact values does not depend on their order or on removed rows
CREATE TABLE t (id int, a numeric(38, 2));
INSERT INTO t VALUES (1, 1e35), (2, 0.01), (3, -1e35), (4, 1e9), (5, -1e9), (6, 1e30);
SELECT sum(a / 3) = 0.01 / 3 FROM t; -- rows: f
SELECT sum(a / 3) = 0.01 / 3 FROM t; -- rows: f
SELECT sum(a / 3) = 0.01 / 3 FROM t; -- rows: f
DELETE FROM t WHERE id = 6;
SELECT sum(a / 3) = 0.01 / 3 FROM t; -- rows: t

-- Wharf-only case: terms that cancel give zero instead of an underflow
CREATE TABLE t (a numeric(20, 2), plain numeric);
INSERT INTO t VALUES (1), (1), (-2);
SELECT sum(a / 3), 100 * (1 - sum(1 / (3 + 0 * a))) FROM t; -- rows: 0.0000000000000000|0.0000000000000000
UPDATE t SET plain = a / 3 * 3 - a RETURNING plain; -- rows: 0 0 0
UPDATE t SET plain = a / 3 - a / 3.00001; -- error: 22003

-- Wharf-only case: an intermediate value has a range of its own
CREATE TABLE t (x numeric(10, 0));
INSERT INTO t VALUES (5000);
SELECT round(ln(exp(x)), 6), round(ln(exp(-x)), 6), round(power(exp(-x), 1 / x), 6), round(exp(-2 * x), 6) FROM t; -- rows: 5000.000000|-5000.000000|0.367879|0.000000
SELECT ln(exp(2 * x)) FROM t; -- error: 22003
SELECT exp(x) * 2 FROM t; -- error: 22003
SELECT power(2::numeric, 120) % 7; -- error: 22003
SELECT power(2::numeric, 120)::numeric(38, 0); -- error: 22003
SELECT round(power(2::numeric, 90) % 1000), power(2::numeric, 110)::numeric(38, 0); -- rows: 224|1298074214633706907132624082305024
SELECT exp(x)::float8 FROM t; -- error: 22003
SELECT exp(-x)::float8 FROM t; -- error: 22003
SELECT try_cast(exp(x) AS int), try_cast(x / 3 AS numeric(4, 1)), try_cast(x / 3 AS numeric(5, 1)) FROM t; -- rows: NULL|NULL|1666.7

-- case: a column, several constants or a subquery do not magnify the rounding error of a term
CREATE TABLE t (age numeric(6, 2), factor bigint);
INSERT INTO t VALUES (35.5, 1000000000000000);
SELECT round(exp(-age) * 100000 * 100000 * 100000, 4) FROM t; -- rows: 0.3824
SELECT round(sum(exp(-age) * factor), 4) FROM t; -- rows: 0.3824
SELECT round(weight * factor, 4) FROM (SELECT exp(-age) AS weight, factor FROM t) w; -- rows: 0.3824
SELECT round(weight * factor, 4) FROM (SELECT exp(-age) + exp(-age) AS weight, factor FROM t) w; -- rows: 0.7648
SELECT round(ln(sum(exp(-age) + exp(-age))), 4) FROM t; -- rows: -34.8069
SELECT count(*) FROM t WHERE exp(-age)::float8 * 1e15 > 0.39; -- rows: 0
SELECT count(*) FROM t WHERE exp(-age) < 3.9e-16; -- rows: 1
SELECT count(*) FROM t WHERE exp(-age) < 4e-16; -- rows: 1
WITH RECURSIVE r (x, n) AS (SELECT 1.0, 1 UNION ALL SELECT x * 0.9, n + 1 FROM r WHERE n < (SELECT age * 12 FROM t)) SELECT count(*) FROM r WHERE x < 1e-17; -- rows: 54
