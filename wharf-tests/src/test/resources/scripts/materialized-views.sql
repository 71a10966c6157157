-- case: a materialized view that cannot be maintained changes only at REFRESH
CREATE TABLE t AS SELECT 1 AS id;
CREATE MATERIALIZED VIEW v (n) AS SELECT * FROM t;
INSERT INTO t VALUES (2);
ALTER TABLE t ADD note text;
SELECT * FROM v; -- rows: 1
REFRESH MATERIALIZED VIEW v;
SELECT n FROM v ORDER BY 1; -- rows: 1 2
CREATE UNIQUE INDEX ON v (n);
DELETE FROM t WHERE id = 1;
REFRESH MATERIALIZED VIEW CONCURRENTLY v;
SELECT * FROM v; -- rows: 2
INSERT INTO t VALUES (2);
REFRESH MATERIALIZED VIEW v; -- error: 23505
SELECT * FROM v; -- rows: 2
DROP MATERIALIZED VIEW v;
DROP MATERIALIZED VIEW IF EXISTS v;

-- case: WITH NO DATA leaves a stored view unreadable
CREATE TABLE t AS SELECT 1 AS id;
CREATE MATERIALIZED VIEW v AS SELECT * FROM t WITH NO DATA;
SELECT * FROM v; -- error: 55000
SELECT ispopulated FROM pg_matviews WHERE matviewname = 'v' AND schemaname = current_schema(); -- rows: f
REFRESH MATERIALIZED VIEW v;
SELECT * FROM v; -- rows: 1
REFRESH MATERIALIZED VIEW v WITH NO DATA;
SELECT * FROM v; -- error: 55000

-- case: a rolled back REFRESH changes nothing
CREATE TABLE t AS SELECT 1 AS id;
CREATE MATERIALIZED VIEW v AS SELECT * FROM t;
BEGIN;
UPDATE t SET id = 2;
REFRESH MATERIALIZED VIEW v;
SELECT * FROM v; -- rows: 2
ROLLBACK;
SELECT * FROM v; -- rows: 1

-- case: both kinds are materialized views to every statement and in the catalog
CREATE TABLE t AS SELECT 1 AS id;
CREATE MATERIALIZED VIEW stored AS SELECT * FROM t;
CREATE MATERIALIZED VIEW grouped AS SELECT id, count(*) FROM t GROUP BY 1;
INSERT INTO stored VALUES (2); -- error: 42809
DELETE FROM grouped; -- error: 42809
TRUNCATE stored; -- error: 42809
ALTER TABLE stored ADD note text; -- error: 42809
DROP TABLE stored; -- error: 42809
DROP VIEW grouped; -- error: 42809
DROP MATERIALIZED VIEW t; -- error: 42809
CREATE OR REPLACE VIEW grouped AS SELECT 1 AS id; -- error: 42809
CREATE MATERIALIZED VIEW grouped AS SELECT 1; -- error: 42P07
CREATE MATERIALIZED VIEW IF NOT EXISTS grouped AS SELECT 1;
ALTER MATERIALIZED VIEW stored RENAME TO a;
ALTER MATERIALIZED VIEW grouped RENAME TO b;
COMMENT ON MATERIALIZED VIEW a IS 'first';
COMMENT ON MATERIALIZED VIEW b IS 'second';
REFRESH MATERIALIZED VIEW a;
REFRESH MATERIALIZED VIEW b;
SELECT relname, relkind, obj_description(oid, 'pg_class') FROM pg_class WHERE oid IN ('a'::regclass, 'b'::regclass) ORDER BY 1; -- rows: a|m|first b|m|second
SELECT matviewname FROM pg_matviews WHERE schemaname = current_schema() ORDER BY 1; -- rows: a b
SELECT table_name FROM information_schema.tables WHERE table_schema = current_schema(); -- rows: t
SELECT count(*) FROM pg_views WHERE schemaname = current_schema(); -- rows: 0
DROP MATERIALIZED VIEW a, b;
SELECT count(*) FROM pg_matviews WHERE schemaname = current_schema(); -- rows: 0

-- Wharf-only case: an incremental view needs no REFRESH, unless its option says so
CREATE TABLE t AS SELECT 1 AS id;
CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t;
CREATE MATERIALIZED VIEW w WITH (incremental = false) AS SELECT count(*) FROM t;
CREATE MATERIALIZED VIEW x AS SELECT count(*) FROM t WHERE now() > '2000-01-01';
CREATE MATERIALIZED VIEW y WITH (incremental = true) AS SELECT count(DISTINCT id) FROM t; -- error: 0A000
INSERT INTO t VALUES (2);
SELECT * FROM v, w, x; -- rows: 2|1|1

-- Wharf-only case: no stored view has rows of a table with an erase key
CREATE TABLE erasable WITH (erase_key = 'id') AS SELECT 1 AS id;
CREATE MATERIALIZED VIEW v AS SELECT * FROM erasable; -- error: 0A000
CREATE MATERIALIZED VIEW v AS SELECT (SELECT max(id) FROM erasable); -- error: 0A000
CREATE MATERIALIZED VIEW v AS SELECT * FROM erasable WITH NO DATA;
REFRESH MATERIALIZED VIEW v; -- error: 0A000
CREATE TABLE t AS SELECT 1 AS id;
CREATE MATERIALIZED VIEW first_copy AS SELECT * FROM t;
CREATE MATERIALIZED VIEW second_copy AS SELECT * FROM first_copy;
ALTER MATERIALIZED VIEW first_copy SET (erase_key = 'id'); -- error: 0A000
ALTER TABLE t SET (erase_key = 'id'); -- error: 0A000
DROP MATERIALIZED VIEW first_copy;
ALTER TABLE t SET (erase_key = 'id'); -- error: 0A000
DROP MATERIALIZED VIEW second_copy;
ALTER TABLE t SET (erase_key = 'id');
CREATE MATERIALIZED VIEW counts AS SELECT id, count(*) FROM t GROUP BY 1;
SELECT * FROM counts; -- rows: 1|1

-- Wharf-only case: neither a rebuild nor WITH NO DATA gives a stored view's source an erase key
CREATE TABLE t AS SELECT 1 AS id;
CREATE MATERIALIZED VIEW v AS SELECT * FROM t;
REFRESH MATERIALIZED VIEW v WITH NO DATA;
ALTER TABLE t SET (erase_key = 'id'); -- error: 0A000
CREATE TABLE rebuilt WITH (erase_key = 'id') AS TABLE t;
DROP TABLE t;
ALTER TABLE rebuilt RENAME TO t; -- error: 0A000
DROP MATERIALIZED VIEW v;
ALTER TABLE rebuilt RENAME TO t;
