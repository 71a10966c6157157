-- Wharf-only case: REFRESH widens a column with its source
CREATE TABLE t (at timestamp(0), weight real, code varchar(2), id integer);
CREATE MATERIALIZED VIEW v AS SELECT * FROM t;
ALTER TABLE t ALTER at TYPE timestamp(6), ALTER weight TYPE float8, ALTER code TYPE text, ALTER id TYPE bigint;
INSERT INTO t VALUES ('2027-01-01 23:59:59.7', 16777217.25, 'abc', 5000000000);
REFRESH MATERIALIZED VIEW v;
SELECT count(*) FROM v NATURAL JOIN t; -- rows: 1

-- Wharf-only case: REFRESH refuses a type that it would round, and keeps the rows
CREATE TABLE t AS SELECT 2 AS rate;
CREATE MATERIALIZED VIEW v AS SELECT * FROM t;
DROP TABLE t;
CREATE TABLE t AS SELECT 2.5 AS rate;
REFRESH MATERIALIZED VIEW v; -- error: 42804
SELECT * FROM v; -- rows: 2
CREATE TABLE u AS SELECT 1.25::numeric(10,2) AS fee, date '2027-01-01' AS day;
CREATE MATERIALIZED VIEW fees AS SELECT fee FROM u;
CREATE MATERIALIZED VIEW days AS SELECT day FROM u;
DROP TABLE u;
CREATE TABLE u AS SELECT 1.2549::numeric(10,4) AS fee, timestamp '2027-01-01 12:00' AS day;
REFRESH MATERIALIZED VIEW fees; -- error: 42804
REFRESH MATERIALIZED VIEW days; -- error: 42804

-- Wharf-only case: REFRESH accepts a type that its column stores exactly
CREATE TABLE t AS SELECT 1.25::numeric(10,2) AS fee, 1 AS id;
CREATE MATERIALIZED VIEW v WITH (incremental = false) AS SELECT fee, sum(id) FROM t GROUP BY fee;
DROP TABLE t;
CREATE TABLE t AS SELECT 3 AS fee, 4::bigint AS id;
REFRESH MATERIALIZED VIEW v;
SELECT * FROM v; -- rows: 3.00|4

-- Wharf-only case: REFRESH refuses columns that have swapped their names
CREATE TABLE t AS SELECT 1 AS a, 2 AS b;
CREATE MATERIALIZED VIEW v AS SELECT * FROM t;
ALTER TABLE t RENAME a TO c;
ALTER TABLE t RENAME b TO a;
ALTER TABLE t RENAME c TO b;
REFRESH MATERIALIZED VIEW v; -- error: 42703
SELECT * FROM v; -- rows: 1|2
