-- case: a recursion keeps the digits of an exact numeric
CREATE TABLE t (n numeric(10, 0), rate numeric(24, 20), price numeric(10, 2));
INSERT INTO t VALUES (1, 0.12345678901234567891, 100);
WITH RECURSIVE r(n) AS (SELECT n + 0 FROM t UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT 'H' || n FROM r ORDER BY n; -- rows: H1 H2 H3
WITH RECURSIVE r(x) AS (SELECT rate + 0 FROM t UNION ALL SELECT x + 1 FROM r WHERE x < 1) SELECT x::text FROM r ORDER BY 1; -- rows: 0.12345678901234567891 1.12345678901234567891
WITH RECURSIVE r(x) AS (SELECT price + 0 FROM t UNION ALL SELECT round(x / 3, 2) FROM r WHERE x > 20) SELECT x FROM r ORDER BY 1; -- rows: 11.11 33.33 100.00
WITH RECURSIVE r(x, y) AS (SELECT price + 0, n + 0 FROM t UNION ALL SELECT x * 1.05, x FROM r WHERE x < 120) SELECT max(x) = 121.550625, max(y) = 115.7625 FROM r; -- rows: t|t

-- case: a literal of a view that is read as several types keeps each value
CREATE TABLE t (id int, day date, at timestamp);
INSERT INTO t VALUES (1, '2023-06-01', '2023-06-01'), (2, '2024-01-01', '2024-01-01 03:00');
SET TIME ZONE 'Europe/Berlin';
CREATE VIEW by_day AS SELECT id FROM t WHERE '2024-01-01' BETWEEN day AND now();
CREATE VIEW by_offset AS SELECT id FROM t WHERE '2024-01-01 04:00+09' BETWEEN at AND now();
SET TIME ZONE 'America/New_York';
CREATE VIEW by_time AS SELECT id FROM t WHERE '2024-01-01' BETWEEN at AND now();
SET DateStyle = 'ISO, DMY';
CREATE VIEW by_style AS SELECT id FROM t WHERE '01/06/2023 10:00' NOT BETWEEN day AND at;
SET TIME ZONE 'Asia/Tokyo';
SELECT id FROM by_day ORDER BY id; -- rows: 1 2
SELECT id FROM by_offset ORDER BY id; -- rows: 1 2
SELECT id FROM by_time; -- rows: 1
SELECT id FROM by_style ORDER BY id; -- rows: 1 2

-- Wharf-only case: a view cannot read one literal as an instant and as text
CREATE TABLE t (label text);
CREATE VIEW v AS SELECT '2024-01-01' BETWEEN now() AND label FROM t; -- error: 0A000

-- case: a cast of an array constructor converts each element
CREATE TABLE t (id bigint, amount numeric(12, 2), weight real, volume float8, day date, at timestamp);
INSERT INTO t VALUES (9007199254740993, 1234567.89, 1.5, 2.5, '2024-01-31', '2024-01-31 10:00');
SELECT (ARRAY[amount, weight]::numeric[])[1] = amount, ARRAY[id, volume]::text[], ARRAY[day, at]::text[] FROM t; -- rows: t|{9007199254740993,2.5}|{2024-01-31,"2024-01-31 10:00:00"}
SELECT ARRAY[1, 'a', true, NULL]::text[], ARRAY['1.5', '2.25']::numeric[], ARRAY[]::int[], ARRAY['abc']::varchar(2)[]; -- rows: {1,a,true,NULL}|{1.5,2.25}|{}|{ab}
CREATE VIEW v AS SELECT ARRAY['2024-01-01']::timestamptz[] AS cutoffs;
SET TIME ZONE 'Asia/Tokyo';
SELECT cutoffs[1] FROM v; -- rows: 2024-01-01 09:00:00+09

-- case: a comparison sees the rounding of a cast to timestamptz(p)
CREATE TABLE t (id int, at timestamp);
INSERT INTO t VALUES (1, '2024-01-01 12:00:00.2'), (2, '2024-01-01 23:59:59.6');
SELECT id FROM t WHERE at::timestamptz(0) = '2024-01-01 12:00'; -- rows: 1
SELECT id FROM t WHERE at::timestamptz(0) IN ('2024-01-02', '2024-01-03'); -- rows: 2
DELETE FROM t WHERE at::timestamptz(0) < '2024-01-02' RETURNING id; -- rows: 1

-- case: a conversion to time(p) keeps 24:00
CREATE TABLE t (closes time, rounded time(0));
INSERT INTO t VALUES ('24:00'), ('23:59:59.7');
UPDATE t SET rounded = closes;
SELECT rounded::text, rounded::time(3)::text FROM t; -- rows: 24:00:00|24:00:00 24:00:00|24:00:00

-- case: an array of real converts to double precision
CREATE TABLE t (weight real, sizes real[]);
INSERT INTO t VALUES (1.5, '{1.5,2.25}');
SELECT sizes::float8[], weight * 1.5 = ANY (sizes) FROM t; -- rows: {1.5,2.25}|t

-- case: IN and ANY choose types as PostgreSQL does
CREATE TABLE t (code char(4), label varchar(10), labels varchar(10)[], id bigint, volume float8);
INSERT INTO t VALUES ('ab', 'ab  ', '{"ab  "}', 9007199254740993, 0);
SELECT code IN (label, 'x'::text), code = ANY (labels), code = ANY (labels::text[]) FROM t; -- rows: t|t|f
SELECT label IN ('ab'::char(3), 'b'::char(3)), code IN ('ab '::text, 'b'::text), code IN ('ab ', 'b') FROM t; -- rows: f|t|t
SELECT id IN (9007199254740992, volume) FROM t; -- rows: f

-- case: char(n) keeps its padding in CASE and COALESCE
CREATE TABLE t (id int, code char(4), wide char(6));
INSERT INTO t VALUES (1, 'ab', 'c'), (2, NULL, 'd');
SELECT concat(coalesce(code, ''), '.'), concat(coalesce(code, wide), '.'), coalesce(code, 'x') || '.' FROM t ORDER BY id; -- rows: ab  .|ab  .|ab. .|d     .|x.
SELECT CASE WHEN id = 1 THEN code END, id FROM t ORDER BY id; -- rows: ab  |1 NULL|2
SELECT CASE WHEN id = 1 THEN code ELSE 'x' END, id FROM t WHERE id = 1; -- rows: ab  |1
SELECT coalesce(code, '') LIKE 'a%' FROM t GROUP BY coalesce(code, '') ORDER BY 1; -- rows: f t
SELECT coalesce(code, '') LIKE 'ab', octet_length(coalesce(code, '')), coalesce(code, 'x ') = 'x' FROM t ORDER BY id; -- rows: f|4|f f|0|t

-- Wharf-only case: every inexact numeric keeps six significant digits
CREATE TABLE t (n numeric, x numeric(30, 15));
INSERT INTO t VALUES (1, 0.000000001234567);
SELECT x * x FROM t; -- error: 22003
SELECT power(n / 3, 30) FROM t; -- error: 22003
SELECT exp(-30 * n) FROM t; -- error: 22003
UPDATE t SET n = n / 30000; -- error: 22003
SELECT n, round(x * x, 2), round(exp(-30 * n), 2) FROM t; -- rows: 1|0.00|0.00
INSERT INTO t SELECT n / 3000 FROM t UNION ALL SELECT n / 1000000 FROM t;
SELECT n::text FROM t ORDER BY 1; -- rows: 0.000001 0.000333333 1

-- case: char(n) of mixed lengths keeps its padding behind a sort, a grouping, a subquery and a UNION
CREATE TABLE t (id int, code char(4), wide char(6));
INSERT INTO t VALUES (1, 'ab', 'ab'), (2, NULL, 'd');
SELECT coalesce(code, wide), id FROM t ORDER BY 1; -- rows: ab  |1 d     |2
SELECT concat(c, '.'), c || '.', length(c), c = 'd' FROM (SELECT coalesce(code, wide) AS c FROM t GROUP BY 1) s ORDER BY c; -- rows: ab  .|ab.|2|f d     .|d.|1|t
SELECT octet_length(c) FROM (SELECT code AS c FROM t WHERE id = 1 UNION ALL SELECT wide FROM t) s ORDER BY 1; -- rows: 4 6 6
SELECT (ARRAY[code, wide])[1] = 'ab', concat(code::bpchar, '.') FROM t WHERE id = 1; -- rows: t|ab  .
SELECT count(*) FROM (SELECT code FROM t INTERSECT SELECT wide FROM t) s; -- rows: 1
CREATE VIEW v AS SELECT id, coalesce(code, wide) AS c FROM t;
CREATE VIEW w AS SELECT id, c FROM v;
SELECT c, id FROM w WHERE c IN ('ab', 'x'); -- rows: ab  |1

-- case: NULLIF keeps the type of a date or a timestamp
CREATE TABLE t (day date, at timestamp, instant timestamptz);
INSERT INTO t VALUES ('2024-01-01', '2024-01-01 10:00', '2024-01-01 00:00+00');
CREATE VIEW v AS SELECT nullif(day, at) AS a, nullif(day, instant) AS b, nullif(at, instant) AS c FROM t;
SELECT *, a - DATE '2023-12-30' FROM v; -- rows: 2024-01-01|NULL|2024-01-01 10:00:00|2

-- case: a literal of an IN list takes the date or time type of each column
CREATE TABLE t (day date, at timestamptz);
INSERT INTO t VALUES ('2024-01-01', '2024-01-05 00:00+00');
SELECT '2024-01-01 10:00' IN (day, at), day NOT IN ('2024-01-01 10:00', at) FROM t; -- rows: t|f
SET TIME ZONE 'Asia/Tokyo';
PREPARE p AS SELECT '2024-01-01' IN (day, at), day IN ('2024-01-01', '2024-01-02', at) FROM t;
CREATE VIEW v AS SELECT '2024-01-01' IN (day, at) AS a, '2024-01-05 09:00' IN (day, at) AS b FROM t;
SET TIME ZONE 'America/New_York';
EXECUTE p; -- rows: t|t
TABLE v; -- rows: t|t

-- case: a cast to bpchar or its array keeps trailing spaces, which comparisons ignore
SELECT ARRAY['a ']::bpchar[], ARRAY['a'::char(2), 'b']::bpchar[], concat('a '::bpchar, '.'), ARRAY['a ']::bpchar[]::text[]; -- rows: {"a "}|{"a ",b}|a .|{a}
CREATE VIEW v AS SELECT '{"a ",b}'::bpchar[] AS codes UNION ALL SELECT ARRAY['a', 'b ']::bpchar[];
SELECT DISTINCT codes = '{a,b}', codes[1] = 'a', length(codes[2]), array_position(codes, 'b'), codes @> '{a}', 'a' = ANY (codes) FROM v; -- rows: t|t|1|2|t|t
SELECT count(DISTINCT codes), count(DISTINCT code) FROM v, unnest(codes) code; -- rows: 1|2

-- case: NULLIF keeps the scale of an integer, and "char" has one character
SELECT nullif(1, 2.5)::text; -- rows: 1
SELECT 'abc'::"char", 'abc'::"char" = 'a', 65::"char"; -- rows: a|t|A

-- case: a sum of powers may have terms that are too small by themselves
CREATE TABLE t (x) AS VALUES (2.0000001), (3), (4);
SELECT round(sum(power(x - 2, 2)), 6), round(avg((x - 2) ^ 2), 4), round(sum(exp(-8 * x)) * 1e7, 4) FROM t; -- rows: 5.000000|1.6667|1.1257

-- Wharf-only case: a sum of powers keeps six significant digits
CREATE TABLE t (x) AS VALUES (0.00000012345);
SELECT sum(power(x, 2)) FROM t; -- error: 22003
SELECT sum(power(x, 3)) FROM t; -- error: 22003
SELECT sum(power(x - x, 2)) = 0 FROM t; -- rows: t

-- case: equal char(n) values of different lengths are one value in every operator
CREATE TABLE t (id int, code char(3));
INSERT INTO t VALUES (1, 'a'), (2, NULL), (3, 'b'), (4, 'b'), (5, 'b'), (6, 'a'), (7, NULL), (8, 'zz');
CREATE TABLE zones (code char(3));
INSERT INTO zones VALUES ('a'), ('b'), ('z');
CREATE VIEW v AS SELECT id, coalesce(code, 'a') AS c FROM t;
SELECT id, (SELECT count(*) FROM zones WHERE code >= c) FROM v WHERE id < 4 ORDER BY id; -- rows: 1|3 2|3 3|2
SELECT id, (SELECT max(concat(c, '.', code::text)) FROM zones) FROM v WHERE id < 3 ORDER BY id; -- rows: 1|a  .z 2|a.z
SELECT id, z FROM v LEFT JOIN LATERAL (SELECT code::text AS z FROM zones WHERE code <= c ORDER BY code DESC LIMIT 1) l ON true WHERE id < 3 ORDER BY id; -- rows: 1|a 2|a
SELECT id FROM v WHERE NOT EXISTS (SELECT FROM zones WHERE code >= c GROUP BY code HAVING count(*) > 0); -- rows: 8
SELECT id, (SELECT count(*) FROM v w WHERE w.c = v.c AND w.id <> octet_length(v.c)) FROM v WHERE id < 3 ORDER BY id; -- rows: 1|4 2|3
SELECT mode() WITHIN GROUP (ORDER BY c)::text, percentile_disc(0.5) WITHIN GROUP (ORDER BY c)::text FROM v; -- rows: a|a
SELECT count(DISTINCT c), count(DISTINCT (c, 1)), cardinality(array_agg(DISTINCT c)), length(string_agg(DISTINCT c, '')) FROM v; -- rows: 3|3|3|4
SELECT json_array_length(json_agg(DISTINCT c)), jsonb_array_length(jsonb_agg(DISTINCT c ORDER BY c)) FROM v; -- rows: 3|3
SELECT c::text, count(*) FROM v GROUP BY ROLLUP (c) ORDER BY 1; -- rows: a|4 b|3 zz|1 NULL|8
SELECT count(*) FROM (SELECT DISTINCT c FROM v) s; -- rows: 3
SELECT count(*) FROM (SELECT DISTINCT ON (c) id FROM v) s; -- rows: 3
SELECT count(*) OVER (PARTITION BY c), rank() OVER (ORDER BY c), count(*) OVER (ORDER BY c) FROM v ORDER BY id LIMIT 2; -- rows: 4|1|4 4|1|4
SELECT count(*) FROM (SELECT id FROM v ORDER BY c FETCH FIRST 1 ROW WITH TIES) s; -- rows: 4
SELECT count(*) FROM v a JOIN v b USING (c); -- rows: 26
SELECT count(*) FROM v a FULL JOIN zones z ON a.c = z.code; -- rows: 9
SELECT count(*) FROM zones WHERE code IN (SELECT c FROM v WHERE id = 2); -- rows: 1
SELECT count(*) FROM v WHERE c NOT IN (SELECT c FROM v WHERE id = 2); -- rows: 4
SELECT count(*) FROM v WHERE c >= ALL (SELECT c FROM v WHERE id < 3); -- rows: 8
SELECT count(*) FROM v WHERE (c, 1) IN (SELECT c, 1 FROM v WHERE id = 2) AND c IS NOT DISTINCT FROM 'a'; -- rows: 4
SELECT count(*) FROM (SELECT c FROM v UNION SELECT code FROM zones) s; -- rows: 4
SELECT count(*) FROM (SELECT c FROM v EXCEPT ALL SELECT c FROM v WHERE id IN (2, 7)) s; -- rows: 6
SELECT c::text FROM (SELECT c FROM v WHERE id = 1 INTERSECT ALL SELECT c FROM v WHERE id = 2) s; -- rows: a
WITH RECURSIVE r (c) AS (SELECT c FROM v UNION SELECT c FROM r) SELECT count(*) FROM r; -- rows: 3
SELECT concat(max(c), '.'), concat(nullif(max(c), 'x'::text), '.') FROM v; -- rows: zz .|zz.
CREATE VIEW tabs AS SELECT CASE WHEN id = 1 THEN code ELSE E'a\t' END AS c FROM t WHERE id < 3;
SELECT length(min(c)), length(max(c)) FROM tabs; -- rows: 1|2
SELECT length(min(c) OVER ()), length(max(c) OVER (ORDER BY c ROWS 1 PRECEDING)) FROM tabs ORDER BY c; -- rows: 1|1 1|2
SELECT length(least(c, E'a\t')), length(greatest(c, E'a\t')) FROM v WHERE id = 1; -- rows: 1|2
DELETE FROM t WHERE id IN (SELECT id FROM v WHERE (SELECT count(*) FROM zones WHERE code >= c) = 0) RETURNING id; -- rows: 8

-- case: a small product or power may be added, aggregated, compared and rounded
CREATE TABLE t (id int, age numeric, amount numeric(12, 2));
INSERT INTO t VALUES (1, 1, 300), (2, 28, 1);
SELECT sum(amount * exp(-age)) BETWEEN 110.36 AND 110.37, round(max(exp(-age)), 4) FROM t; -- rows: t|0.3679
SELECT round(sum(exp(-age)) OVER (), 4), round(1 / (1 + exp(-age)), 4) FROM t ORDER BY id; -- rows: 0.3679|0.7311 0.3679|1.0000
SELECT round(sum(exp(-age)), 4) FROM t GROUP BY id ORDER BY id; -- rows: 0.3679 0.0000
SELECT id, left(sum(exp(-age))::text, 6) FROM t GROUP BY id HAVING sum(exp(-age)) > 0.001; -- rows: 1|0.3678
WITH w AS (SELECT id, exp(-age) AS weight FROM t) SELECT left(sum(weight)::text, 6) FROM w; -- rows: 0.3678
SELECT id FROM t WHERE exp(-age) < 0.5 ORDER BY exp(-age); -- rows: 2 1
WITH RECURSIVE r (n, x) AS (SELECT 1, 1.0 UNION ALL SELECT n + 1, x * 0.85 FROM r WHERE n < 200) SELECT left(sum(x)::text, 6) FROM r; -- rows: 6.6666

-- Wharf-only case: a small product or power is refused wherever it is returned or stored
CREATE TABLE t (id int, age numeric);
INSERT INTO t VALUES (1, 1), (2, 28);
SELECT exp(-28.0); -- error: 22003
VALUES (exp(-28.0)), (1); -- error: 22003
SELECT (exp(-age) * 2)::text FROM t; -- error: 22003
SELECT (exp(-age) * 1000000)::text FROM t ORDER BY id; -- rows: 367879.4411714423215955 0.0000006914400107
WITH w AS (SELECT exp(-age) AS weight FROM t) SELECT 1 FROM w UNION SELECT weight FROM w; -- error: 22003
SELECT (SELECT coalesce(exp(-age), 0) FROM t WHERE id = 2); -- error: 22003
SELECT array_agg(exp(-age)) FROM t; -- error: 22003
SELECT sum(2 * exp(-age)) FROM t GROUP BY id; -- error: 22003
SELECT min(exp(-age)) OVER () FROM t; -- error: 22003
CREATE TABLE weights AS SELECT exp(-age) FROM t; -- error: 22003
CREATE TABLE weights AS SELECT sum(exp(-age)) FROM t GROUP BY id; -- error: 22003
UPDATE t SET id = id RETURNING exp(-age); -- error: 22003
WITH RECURSIVE r (n, x) AS (SELECT 1, 1.0 UNION ALL SELECT n + 1, x * 0.85 FROM r WHERE n < 200) SELECT x FROM r; -- error: 22003
SELECT id, sum(exp(-age)) FROM t GROUP BY id ORDER BY 2 DESC LIMIT 1; -- rows: 1|0.3678794411714423
SELECT power(age / 10, 12) FROM t WHERE id = 1; -- rows: 0.0000000000010000

-- case: floats in an array constructor keep their own scales as numerics
SELECT ARRAY[0.1::float8, 2]::numeric[], ARRAY[0.1::real, 2]::numeric[]; -- rows: {0.1,2}|{0.1,2}
SELECT (ARRAY[0.1::real, 12345678]::numeric[])[2] = 12345678; -- rows: t

-- case: a literal between another literal and an instant keeps both comparisons
SET TIME ZONE 'Europe/Berlin';
CREATE VIEW v AS SELECT '2024-06-01' BETWEEN '2024-01-01 10:00' AND now() AS a, '2024-01-01' BETWEEN '2024-01-01' AND TIMESTAMPTZ '2023-12-31 23:00+00' AS b;
SET TIME ZONE 'UTC';
TABLE v; -- rows: t|t

-- Wharf-only case: a literal is refused if fixing its instant would change its comparison as text
CREATE VIEW v AS SELECT '2024-01-01' BETWEEN now() AND '2024-01-01'; -- error: 0A000
PREPARE p AS SELECT '2024-01-01' BETWEEN TIMESTAMPTZ '2020-01-01' AND '2024-01-01';
EXECUTE p; -- rows: t
SET TIME ZONE 'Europe/Berlin';
EXECUTE p; -- error: 0A000

-- case: a stored literal at 24:00 keeps its day as a date
CREATE TABLE t (day date, at timestamptz);
INSERT INTO t VALUES ('2024-01-02', '2024-01-01 23:00+00');
SET TIME ZONE 'Europe/Berlin';
CREATE VIEW v AS SELECT '2024-01-01 24:00' BETWEEN day AND at AS a, '2024-01-01 24:00' BETWEEN at AND day + 0 AS b, '2024-01-01 24:00' BETWEEN day - 1 AND at AS c FROM t;
PREPARE p AS SELECT '2024-01-01 24:00' BETWEEN day AND at FROM t;
SET TIME ZONE 'UTC';
TABLE v; -- rows: f|t|t
EXECUTE p; -- rows: f

-- Wharf-only case: the min and max of products keep six significant digits
WITH RECURSIVE r (x, n) AS (SELECT 1::numeric, 1 UNION ALL SELECT x * 0.5, n + 1 FROM r WHERE n < 70) SELECT min(x) FROM r; -- error: 22003
WITH RECURSIVE r (x, n) AS (SELECT 1::numeric, 1 UNION ALL SELECT x * 0.5, n + 1 FROM r WHERE n < 70) SELECT max(x) = 1, round(min(x), 4) FROM r; -- rows: t|0.0000

-- case: a small product or power keeps its digits where they are magnified
CREATE TABLE t (id int, age numeric(6, 2), p numeric(6, 2), share numeric(10, 4));
INSERT INTO t VALUES (1, 34, 0.5, NULL), (2, 35, 0.5, NULL);
SELECT round(exp(-age) / sum(exp(-age)) OVER (), 4) FROM t ORDER BY id; -- rows: 0.7311 0.2689
SELECT round(sum(id * exp(-age)) / sum(exp(-age)), 4) FROM t; -- rows: 1.2689
SELECT round(1 / power(p, age + 15)) FROM t ORDER BY id; -- rows: 562949953421312 1125899906842624
SELECT round(1 / (exp(-age) + exp(-age))) FROM t ORDER BY id; -- rows: 291730871263727 793006726156715
SELECT round(ln(greatest(power(p, age + 15), 0)), 6) FROM t ORDER BY id; -- rows: -33.964212 -34.657359
SELECT count(*) FROM t WHERE exp(-age) * 1e15 > 1.71; -- rows: 1
UPDATE t SET share = power(p, age + 15) * 1e15; -- count: 2
SELECT share FROM t ORDER BY id; -- rows: 1.7764 0.8882
CREATE VIEW decay AS WITH RECURSIVE r (x, n) AS (SELECT 1.0, 1 UNION ALL SELECT x * 0.9, n + 1 FROM r WHERE n < 400) TABLE r;
SELECT round(ln(x), 6) FROM decay WHERE n = 400; -- rows: -42.038846

-- case: a small product or power may be scaled if its rounding error stays small
CREATE TABLE t (id int, age numeric, amount numeric);
INSERT INTO t VALUES (1, 1, 300), (2, 28, 5000);
SELECT round(exp(-age) / sum(exp(-age)) OVER (), 4), round(amount * exp(-age), 2) FROM t ORDER BY id; -- rows: 1.0000|110.36 0.0000|0.00
SELECT round(sum(amount * weight) / sum(weight), 2) FROM (SELECT amount, exp(-age) AS weight FROM t) w; -- rows: 300.00
SELECT round(ln(1 + exp(-age)), 4), round(amount * 1e12 * power(10.0, -12)) FROM t ORDER BY id; -- rows: 0.3133|300 0.0000|5000
SELECT abs(power(sqrt(2.0), 2) - 2) < 1e-14; -- rows: t

-- case: an old row does not fail a decayed sum, ranking or filter
CREATE TABLE t (days int, price numeric(12, 2), quantity int, total numeric(18, 2), weight float8);
INSERT INTO t VALUES (0, 10, 3, 2000000, 0.5), (300, 10, 3, 2000000, 0.5);
SELECT round(sum(price * exp(-days / 10.0) * quantity), 2), sum(round(total * power(0.9, days), 2)) FROM t; -- rows: 30.00|2000000.00
SELECT round(sum(total * (1 - exp(-days / 10.0)))), round(sum(total * round(exp(-days / 10.0), 4))) FROM t; -- rows: 2000000|2000000
SELECT count(*) FILTER (WHERE exp(-days / 10.0) > weight), count(*) FILTER (WHERE exp(-days / 10.0) > 1e-12) FROM t; -- rows: 1|1
SELECT days FROM t ORDER BY price * exp(-days / 10.0) * quantity DESC LIMIT 1; -- rows: 0
SELECT count(*) FROM t WHERE ln(2 + exp(-days / 10.0)) < 0.7 AND price / (1 + exp(-days / 10.0)) > 9; -- rows: 1
SELECT max(abs(price / 3 * 3 - price) * 100) BETWEEN 1e-31 AND 1e-14 FROM t; -- rows: t

-- Wharf-only case: the error of a restored quotient is one unit of its 34th digit
CREATE TABLE t (price numeric(12, 2));
INSERT INTO t VALUES (10), (10);
SELECT max(abs(price / 3 * 3 - price) * 100) FROM t; -- rows: 0.0000000000000000
SELECT max(abs(price / 3 * 3 - price) * 1e33), min(price / 3 * 3) FROM t; -- rows: 1.0000000000000000|10.0000000000000000

-- case: equal quotients are one key in groups, joins, set operations and windows
CREATE TABLE t (id int, a numeric(20, 2), b numeric(20, 2));
INSERT INTO t VALUES (1, 10, 3), (2, 20, 6), (3, -10, -3), (4, 0, -7), (5, 0, 7), (6, -10, 3), (7, NULL, 1), (8, 15, 6);
SELECT min(id), count(*) FROM t GROUP BY a / b ORDER BY a / b; -- rows: 6|1 4|2 8|1 1|3 7|1
SELECT count(DISTINCT a / b), round(sum(DISTINCT a / b), 12) FROM t; -- rows: 4|2.500000000000
SELECT count(*) FROM t l JOIN t r ON l.a / l.b = r.a / r.b; -- rows: 15
SELECT count(*) FROM (SELECT a / b FROM t EXCEPT VALUES (2.5), (0)) q; -- rows: 3
SELECT dense_rank() OVER (ORDER BY a / b DESC), count(*) OVER (PARTITION BY a / b) FROM t ORDER BY id; -- rows: 2|3 2|3 2|3 4|2 4|2 5|1 1|1 3|1
CREATE TABLE stored AS SELECT id, a / b AS ratio FROM t;
SELECT count(*) FROM stored JOIN t ON ratio = a / b; -- rows: 15

-- case: NULLIF beside text, and the max of varchar, are text
CREATE TABLE t (a char(3), v varchar(6));
INSERT INTO t VALUES ('a', 'a ');
SELECT nullif(a, 'z'::text) = v, nullif(coalesce(a, 'b'), 'z'::text) = v, a = (SELECT max(v) FROM t), a = min(v) OVER () FROM t; -- rows: f|f|f|f

-- case: a short year comes first in the order YMD, and a number before hours counts days
SET DateStyle = 'ISO, YMD';
SELECT '24-Jan-15'::date, '24/01/15'::date, '15 Jan 2024'::date, '1 12 hours'::interval::text; -- rows: 2024-01-15|2024-01-15|2024-01-15|1 day 12:00:00

-- Wharf-only case: ERASE refuses a char(n) value for a varchar key
CREATE TABLE t (name varchar(6)) WITH (erase_key = 'name');
INSERT INTO t VALUES ('a'), ('a ');
ERASE FROM t WHERE name = 'a'::char(3); -- error: 42804
ERASE FROM t WHERE name IN (SELECT 'a'::char(3)); -- error: 42804
ERASE FROM t WHERE name IN (SELECT name FROM t WHERE name = 'a'::char(3));
SELECT count(*) FROM t; -- rows: 0

-- Wharf-only case: ERASE refuses a text with trailing spaces for a char(n) key
CREATE TABLE t (code char(3)) WITH (erase_key = 'code');
INSERT INTO t VALUES ('a'), ('b'), ('c'), ('d');
DELETE FROM t WHERE code = 'a '::text;
ERASE FROM t WHERE code = 'a '::text; -- error: 22023
ERASE FROM t WHERE code IN ('a '::text, 'b '::text); -- error: 22023
ERASE FROM t WHERE code IN (SELECT unnest(ARRAY['a ', 'b'])); -- error: 22023
ERASE FROM t WHERE code IN (SELECT 'a '); -- error: 22023
CREATE TABLE customers AS SELECT * FROM (VALUES (1, 'a '::text), (2, 'b'), (3, NULL)) AS v (id, code);
CREATE TABLE requests AS SELECT * FROM (VALUES (0), (2), (3)) AS v (id);
ERASE FROM t WHERE code IN (SELECT code FROM customers JOIN requests USING (id));
ERASE FROM t WHERE code IN ('c ', 'd '::varchar);
SELECT code::text FROM t; -- rows: a

-- Wharf-only case: ERASE refuses a number or a bytea for a string key
CREATE TABLE t (code text) WITH (erase_key = 'code');
INSERT INTO t VALUES ('7'), ('007');
ERASE FROM t WHERE code = 007; -- error: 42804
ERASE FROM t WHERE code = '7'::bytea; -- error: 42804
ERASE FROM t WHERE code IN (SELECT 007); -- error: 42804
ERASE FROM t WHERE code IN (SELECT '007');
SELECT code FROM t; -- rows: 7

-- case: a name in a string lowers only its ASCII letters
CREATE TABLE Ärzte (id int);
SELECT to_regclass('ÄRZTE') IS NULL, to_regclass('ärzte') IS NULL, parse_ident('ÄB.c'); -- rows: f|t|{Äb,c}

-- case: a filter compares with ANY or ALL elements of a subquery's cast array
CREATE TABLE t (id int, numbers int[]);
INSERT INTO t VALUES (1, ARRAY[2, 3]), (2, NULL), (3, ARRAY[9]);
SELECT id FROM t WHERE id < ALL ((SELECT numbers FROM t ORDER BY id LIMIT 1)::bigint[]); -- rows: 1
SELECT id FROM t WHERE id > ANY (nullif((SELECT numbers FROM t ORDER BY id LIMIT 1), ARRAY[0])); -- rows: 3
SELECT count(*) FROM t WHERE id < ALL ((SELECT numbers FROM t ORDER BY id LIMIT 1 OFFSET 1)::bigint[]); -- rows: 0
SELECT id FROM t o WHERE 3 < ALL ((SELECT numbers FROM t WHERE id >= o.id ORDER BY id LIMIT 1)::bigint[]); -- rows: 3
SELECT count(*) FROM t a LEFT JOIN t b ON a.id < ALL ((SELECT numbers FROM t ORDER BY id LIMIT 1)::bigint[]); -- rows: 5

-- case: a literal is compared as text with a literal of an IN list that has columns
CREATE TABLE t (day date, id int);
INSERT INTO t VALUES ('2024-01-01', 5), ('2024-03-10', 1);
SELECT '2024-03-10 02:30' IN ('2024-03-10', day), '01' IN ('1', id), '01' NOT IN ('1', '2', id) FROM t ORDER BY day; -- rows: f|f|t t|t|f
SELECT '01' IN ('1', 2), '01' IN ('1', '2'), 'a' IN ('a', NULL), 'a' IN ('b', NULL), '01' IN ('1', 2, id) FROM t WHERE id = 5; -- rows: t|f|t|NULL|t

-- case: OVERLAPS reads a literal beside dates as an instant
CREATE TABLE t (first_day date, last_day date);
INSERT INTO t VALUES ('2024-03-10', '2024-03-11');
SELECT (first_day, last_day) OVERLAPS ('2024-03-09', '2024-03-10 08:00'), (first_day, last_day) OVERLAPS ('2024-03-09', '2024-03-10') FROM t; -- rows: t|f
SELECT (first_day, last_day) OVERLAPS ('2024-03-10 24:00', '2024-03-12'), (first_day, last_day) OVERLAPS ('2024-03-11 01:00+05', '2024-03-12') FROM t; -- rows: f|t

-- case: the last number of an interval takes the unit of its qualifier
SELECT (INTERVAL '1h30' MINUTE)::text, (INTERVAL '- 2' DAY)::text, (INTERVAL '1-2 3' DAY)::text; -- rows: 01:30:00|-2 days|1 year 2 mons 3 days
SELECT (INTERVAL '1-2' YEAR TO MONTH)::text, (INTERVAL 'P1Y2M3DT4H5M6S' MINUTE)::text; -- rows: 1 year 2 mons|1 year 2 mons 3 days 04:05:00
SELECT INTERVAL '1 6' YEAR TO MONTH; -- error: 22007
SELECT INTERVAL '1,5' DAY; -- error: 22007
SELECT (INTERVAL '@1' DAY)::text, (INTERVAL '1 day 2,' HOUR)::text, (INTERVAL '.5' SECOND)::text, (INTERVAL E'\n1 day 2' HOUR)::text; -- rows: 1 day|1 day 02:00:00|00:00:00.5|1 day 02:00:00
SELECT (INTERVAL '+4- 21 day' HOUR)::text, (INTERVAL '-4-')::text, (INTERVAL '4- 21' DAY)::text, (INTERVAL '4-2 -21 day')::text; -- rows: 4 years 21 days|-4 years|4 years 21 days|4 years 2 mons -21 days
SELECT (INTERVAL '2 hours 1' MINUTE)::text, (INTERVAL '1 day 2' HOUR)::text, (INTERVAL '1 year 2' MONTH)::text; -- rows: 02:01:00|1 day 02:00:00|1 year 2 mons
SELECT (INTERVAL '1 day 2:30' HOUR)::text, (INTERVAL '1 hour 2.5' SECOND)::text, (INTERVAL '1, 2 hours')::text; -- rows: 1 day 02:00:00|01:00:02.5|1 day 02:00:00

-- case: only the last number of an interval takes the unit of its qualifier
SELECT INTERVAL '1 4 s' MONTH; -- error: 22007
SELECT INTERVAL '1 2 mons' DAY; -- error: 22007
SELECT INTERVAL '1 ago' DAY; -- error: 22007
SELECT INTERVAL '2:30.5 1' HOUR; -- error: 22007
SELECT (INTERVAL '1 2 hours 3' MINUTE)::text, (INTERVAL '1 2:30' DAY TO MINUTE)::text; -- rows: 1 day 02:03:00|1 day 02:30:00

-- case: years are added to the years and months of an interval
SELECT (INTERVAL '@ -1-2 0' YEAR)::text, (INTERVAL '1-2 3' YEAR)::text, (INTERVAL '1-2 3 years')::text; -- rows: -1 years|4 years|4 years 2 mons
SELECT INTERVAL '1-2 3' MONTH; -- error: 22007
SELECT INTERVAL '1-2 3-4'; -- error: 22007
