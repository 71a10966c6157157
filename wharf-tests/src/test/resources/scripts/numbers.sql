-- case: CREATE TABLE AS keeps only a declared precision
CREATE TABLE s (n integer, price numeric(6,2));
INSERT INTO s VALUES (3, 1);
CREATE TABLE t AS SELECT 0.0 AS a, NULL::numeric AS b, n::numeric AS c, price::numeric AS d, price + 1 AS e,
  coalesce(price, 0.5) AS f, sum(price) OVER () AS g, price, 1::numeric(4,1) AS declared FROM s;
UPDATE t SET a = 0.15, b = 12.49, c = 1.5, d = 0.125, e = 0.125, f = 123456.125, g = 0.125, price = 0.125, declared = 0.15;
SELECT * FROM t; -- rows: 0.15|12.49|1.5|0.125|0.125|123456.125|0.125|0.13|0.2

-- Wharf-only case: a plain numeric keeps supplied digits or refuses them
CREATE TABLE t (n numeric);
INSERT INTO t VALUES (0.123456789), (1.500000000000), (100);
INSERT INTO t VALUES (0.0000000004); -- error: 22003
INSERT INTO t VALUES (1), ('0.0000123456789'); -- error: 22003
INSERT INTO t SELECT n * 0.0000000001 FROM generate_series(1, 3) g(n); -- error: 22003
UPDATE t SET n = 4e-30; -- error: 22003
PREPARE add_row AS INSERT INTO t VALUES ($1);
EXECUTE add_row(0.00000000000000000004); -- error: 22003
SELECT s::numeric FROM (VALUES ('1'), ('0.12345678901234567')) v(s); -- error: 22003
SELECT n FROM t ORDER BY n; -- rows: 0.123456789 1.5 100

-- case: exact results of a plain numeric print no trailing zeros
CREATE TABLE t (n int, v numeric);
INSERT INTO t VALUES (1, 1.5), (2, 100);
SELECT CASE WHEN n = 1 THEN v ELSE 0 END, coalesce(v, 0), greatest(v, 2) FROM t ORDER BY n; -- rows: 1.5|1.5|2 0|100|100
SELECT v + 1, n - v, v * 3, v * v, v % 7, round(v, 2) FROM t ORDER BY n; -- rows: 2.5|-0.5|4.5|2.25|1.5|1.50 101|-98|300|10000|2|100.00
SELECT sum(v), sum(v * n)::text FROM t; -- rows: 101.5|201.5
SELECT sum(v) OVER (ORDER BY n) FROM t ORDER BY n; -- rows: 1.5 101.5
SELECT v FROM t UNION SELECT 7 ORDER BY 1; -- rows: 1.5 7 100
UPDATE t SET v = v + v / 7;
SELECT round(v * v * v, 2) FROM t WHERE n = 1; -- rows: 5.04
CREATE TABLE wide AS SELECT n, n * 30000000000000000001 AS v FROM t;
SELECT CASE WHEN n = 1 THEN v END FROM wide ORDER BY n; -- rows: 30000000000000000001 NULL

-- Wharf-only case: a plain numeric rounds an inexact result
CREATE TABLE t (n numeric);
INSERT INTO t SELECT avg(n) / 3 + 1 FROM generate_series(1, 3) g(n);
SELECT n FROM t; -- rows: 1.666666667

-- case: text keeps its scale through numeric
SELECT s::numeric::text FROM (VALUES (1, '12.50'), (2, ' 07 '), (3, NULL), (4, '1e-20')) v(id, s) ORDER BY id; -- rows: 12.50 7 NULL 0.00000000000000000001
SELECT s::numeric FROM (VALUES ('12.5'), ('70')) v(s) ORDER BY 1; -- rows: 12.5 70
SELECT s::numeric::text FROM (VALUES ('1'), ('NULL')) v(s); -- error: 22P02

-- case: an element of a numeric array keeps its digits
CREATE TABLE t (n numeric(38,18));
INSERT INTO t VALUES (0.123456789012345678);
SELECT (array_agg(n))[1] = min(n) FROM t; -- rows: t
SELECT (ARRAY[n]::numeric[])[1], n IN (SELECT unnest('{1,0.123456789012345678}'::numeric[])) FROM t; -- rows: 0.123456789012345678|t

-- case: an IN list and NULLIF keep the type real
CREATE TABLE t (rate real, exact numeric(2,1));
INSERT INTO t VALUES (0.1, 0.1), (0.2, 0.2), (0.3, 0.3);
SELECT rate IN (0.1), rate IN (0.1, 0.5), rate IN (exact, 0.1), rate = ANY (ARRAY[0.1, 0.5]) FROM t WHERE exact = 0.1; -- rows: f|t|f|f
DELETE FROM t WHERE rate NOT IN (0.1, 0.2); -- count: 1
SELECT nullif(0.2::real, 0); -- rows: 0.2

-- case: the variance of exact values is exact
SELECT stddev(1700000000000000000 + n)::float8, var_samp(1e36 + n)::float8 FROM generate_series(1, 3) g(n); -- rows: 1|1
SELECT var_pop(9007199254740992 + n)::float8 FROM generate_series(0, 1) g(n); -- rows: 0.25
SELECT round(var_pop(2000000000 - n * n), 4) FROM generate_series(1, 1000) g(n); -- rows: 89055527611.0500
SELECT var_samp(n), var_pop(n)::float8, stddev(n) FILTER (WHERE n > 1) FROM generate_series(1, 1) g(n); -- rows: NULL|0|NULL
SELECT (var_pop(n * 0.5) OVER (ORDER BY n ROWS 1 PRECEDING))::float8 FROM generate_series(1, 3) g(n); -- rows: 0 0.0625 0.0625

-- case: CREATE TABLE AS converts its own rows to the scale of the new column
CREATE TABLE t AS SELECT 1234.56 AS literal, n * 0.5 AS product FROM generate_series(3, 3) AS g(n);
SELECT literal::float8, product::float8 FROM t; -- rows: 1234.56|1.5

-- case: CREATE TABLE AS keeps no declared precision through a function
CREATE TABLE source AS SELECT 1::numeric(5,1) AS n, 'a'::varchar(2) AS s;
CREATE TABLE t AS WITH c AS (SELECT n, max(n) AS a, max(s) AS s FROM source GROUP BY n)
  SELECT n, a, -n AS b, abs(n) AS c, lag(n) OVER () AS d, (SELECT min(n) FROM source) AS e, s FROM c;
UPDATE t SET n = 1.25, a = 1.25, b = 1.25, c = 1.25, d = 1.25, e = 1.25, s = 'long';
TABLE t; -- rows: 1.3|1.25|1.25|1.25|1.25|1.25|long

-- case: a small quotient of constants keeps 16 significant digits
SELECT round(1e-20 / 3 * 1e20, 15), 1e-20 / 3 > 0, round(1 / 3e12 * 1e12, 15); -- rows: 0.333333333333333|t|0.333333333333333

-- case: a wide operand does not reduce the scale of a quotient or a mean
CREATE TABLE t (wide numeric(36,0), plain numeric, big bigint);
INSERT INTO t VALUES (1, 1, 1), (0, 0, 0), (0, 0, 0);
SELECT round(max(wide / 3000), 15), round(avg(wide), 15), round(avg(plain), 15), round(var_samp(big), 15) FROM t; -- rows: 0.000333333333333|0.333333333333333|0.333333333333333|0.333333333333333

-- Wharf-only case: an inexact result that loses its significant digits is refused
CREATE TABLE t (tiny numeric(30,20), big bigint, f float8, n numeric);
INSERT INTO t VALUES (1e-20, 3e15, 1e-20, 1), (0, 1, 0, 1), (0, 1, 0, 1);
SELECT tiny / 3 FROM t; -- error: 22003
SELECT 1.0 / big FROM t; -- error: 22003
SELECT tiny * tiny FROM t; -- error: 22003
SELECT avg(tiny) FROM t; -- error: 22003
SELECT avg(tiny) OVER () FROM t; -- error: 22003
SELECT stddev(tiny) FROM t; -- error: 22003
SELECT f::numeric FROM t; -- error: 22003
SELECT ln(1 + tiny) FROM t; -- error: 22003
SELECT power(n / 10, 20) FROM t; -- error: 22003
SELECT exp(-200 * n) FROM t; -- error: 22003
UPDATE t SET n = n / 3e9; -- error: 22003
SELECT sum(n) FROM t; -- rows: 3

-- case: a cent's share of 300 billion keeps its significant digits
CREATE TABLE t (id int, declared numeric(14,2), plain numeric, cents bigint);
INSERT INTO t VALUES (1, 0.01, 0.01, 1), (2, 299999999999.99, 299999999999.99, 29999999999999);
SELECT round(min(p) * 1e14, 5) FROM (SELECT declared / sum(declared) OVER () p FROM t) s; -- rows: 3.33333
SELECT round(min(p) * 1e14, 5) FROM (SELECT plain / sum(plain) OVER () p FROM t) s; -- rows: 3.33333
SELECT round(min(p) * 1e14, 5) FROM (SELECT cents / (SELECT sum(cents) FROM t)::numeric(38,0) p FROM t) s; -- rows: 3.33333
SELECT round(min(p) * 1e12, 5) FROM (SELECT 100.0 * sum(cents) / sum(sum(cents)) OVER () p FROM t GROUP BY id) s; -- rows: 3.33333

-- case: a small result that is exact or explicitly rounded is not refused
CREATE TABLE t AS SELECT 1e15::bigint AS big, 1e-20::float8 AS f;
SELECT (1.0 / big)::float8, (0.0 / big)::float8, power(0.0, big)::float8 FROM t; -- rows: 1e-15|0|0
SELECT round(f::numeric, 2), trunc(0.01 / big, 2), (0.01 / big)::numeric(5,2), (0.01 / big)::integer, round(exp(-200.0), 2) FROM t; -- rows: 0.00|0.00|0.00|0|0.00
SELECT round(big / 3e15, 2), (big / 3e15)::integer FROM t GROUP BY big / 3e15; -- rows: 0.33|0

-- Wharf-only case: a plain numeric keeps the digits of a float or refuses them
CREATE TABLE t (n numeric);
INSERT INTO t VALUES (0.1::float8 + 0.2::float8), (0.1::real), (123456.123456789::float8);
INSERT INTO t VALUES (0.0000123456789::float8); -- error: 22003
INSERT INTO t VALUES (4e-30::float8); -- error: 22003
INSERT INTO t SELECT (n::float8 / 7)::numeric FROM t; -- error: 22003
SELECT n FROM t ORDER BY n; -- rows: 0.1 0.3 123456.123456789

-- case: a literal of more than 38 digits converts to a float
CREATE TABLE t (f float8);
INSERT INTO t VALUES (1e40), (-1e-300);
SELECT f, f < 1e300, f * 1e40, f IN (1e40, 1e41), coalesce(f, -1e308) FROM t ORDER BY f; -- rows: -1e-300|t|-1.0000000000000001e-260|f|-1e-300 1e+40|t|1e+80|t|1e+40

-- Wharf-only case: a literal of more than 38 digits is not computed as a float
SELECT 1e40 + 1; -- error: 22003
SELECT 1e40 + 1 = 1e40; -- error: 22003
SELECT 1 + 1e-40 > 1; -- error: 22003
