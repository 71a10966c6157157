-- Wharf-only case: a view follows a table that is swapped by name
CREATE TABLE t AS SELECT 1 AS id;
CREATE VIEW v AS SELECT * FROM t;
CREATE TABLE rebuilt AS SELECT 2 AS id;
ALTER TABLE t RENAME TO backup;
SELECT * FROM v; -- error: 42P01
ALTER TABLE rebuilt RENAME TO t;
SELECT * FROM v; -- rows: 2

-- case: a view shows later writes
CREATE TABLE t (id integer, note text);
CREATE VIEW v AS SELECT * FROM t;
INSERT INTO t VALUES (1, 'a'), (2, NULL); -- count: 2
SELECT * FROM v ORDER BY id; -- rows: 1|a 2|NULL

-- case: * excludes a column that is added later
CREATE TABLE t AS SELECT 1 AS id, 'a' AS nick;
CREATE VIEW v AS SELECT * FROM t;
CREATE VIEW w (x) AS SELECT s.* FROM (TABLE t) s;
ALTER TABLE t ADD COLUMN passport text;
SELECT * FROM v, w; -- rows: 1|a|1|a
SELECT passport FROM v; -- error: 42703

-- case: an added column captures no name and joins no NATURAL join
CREATE TABLE orders AS SELECT 1 AS id;
CREATE TABLE hubs AS SELECT 1 AS hub_id;
CREATE VIEW correlated AS SELECT id FROM orders WHERE EXISTS (SELECT 1 FROM hubs WHERE hub_id = id);
CREATE VIEW joined AS SELECT id FROM orders NATURAL JOIN hubs;
CREATE VIEW grouped AS SELECT hub_id + 1 AS id FROM hubs GROUP BY id;
ALTER TABLE hubs ADD id integer;
SELECT * FROM correlated, joined, grouped; -- rows: 1|1|2

-- Wharf-only case: a view fails if a column that it uses is dropped or renamed
CREATE TABLE t AS SELECT 1 AS id, 10 AS cost, 99 AS price;
CREATE TABLE consents AS SELECT 2 AS id;
CREATE VIEW costs (id, cost) AS SELECT * FROM t;
CREATE VIEW prices AS SELECT c FROM t AS renamed(a, b, c);
CREATE VIEW consenting AS SELECT id FROM t WHERE id IN (SELECT id FROM consents);
CREATE VIEW joined AS SELECT price FROM t NATURAL JOIN consents;
ALTER TABLE t DROP COLUMN cost;
ALTER TABLE consents RENAME COLUMN id TO customer_id;
SELECT cost FROM costs; -- error: 42703
SELECT * FROM consenting; -- error: 42703
SELECT * FROM joined; -- error: 42703
SELECT * FROM prices; -- rows: 99
CREATE OR REPLACE VIEW costs AS SELECT price FROM t;
SELECT * FROM costs; -- rows: 99

-- Wharf-only case: the columns of a rebuilt table are matched by name
CREATE TABLE t AS SELECT 1 AS a, 2 AS b;
CREATE VIEW v (p, q) AS SELECT * FROM t;
ALTER VIEW v RENAME TO w;
DROP TABLE t;
CREATE TABLE t AS SELECT 0 AS secret, 20 AS b, 10 AS a;
SELECT * FROM w; -- rows: 10|20

-- case: CREATE OR REPLACE VIEW only appends columns
CREATE VIEW base AS SELECT 1 AS a, 10 AS b;
CREATE VIEW v (p, q) AS SELECT * FROM base;
CREATE OR REPLACE VIEW base AS SELECT 10 AS b, 1 AS a; -- error: 42P16
CREATE OR REPLACE VIEW base AS SELECT 1 AS a; -- error: 42P16
CREATE OR REPLACE VIEW base AS SELECT 'x' AS a, 10 AS b; -- error: 42P16
CREATE OR REPLACE VIEW base AS SELECT 2 AS a, 20 AS b, 30 AS c;
SELECT * FROM v; -- rows: 2|20

-- case: a view's literals and tables do not depend on the reader's session
CREATE TABLE t AS SELECT TIMESTAMPTZ '2026-01-01 03:00+00' AS at;
CREATE VIEW v AS SELECT at >= '2026-01-01' AS a, at = TIMESTAMPTZ $$2026-01-01 03:00$$ AS b,
  at = ANY ('{2025-01-01, 2026-01-01 03:00}') AS c, at = ('{2026-01-01 03:00}'::timestamptz[])[1] AS d,
  at BETWEEN '2026-01-01' AND E'2026-01-01\t04:00' AS e, at = '2026-01-01 03:00'::text::timestamptz AS f,
  (SELECT count(*) FROM (SELECT at FROM t UNION SELECT '2026-01-01 03:00') u) AS g,
  (SELECT count(DISTINCT x) FROM (VALUES (TIMESTAMPTZ '2026-01-01 03:00Z'), ('2026-01-01 03:00')) u(x)) AS h FROM t;
SET TIME ZONE 'America/Los_Angeles';
CREATE SCHEMA other;
SET search_path = other;
CREATE TABLE t (at timestamptz);
SELECT * FROM script.v; -- rows: t|t|t|t|t|f|1|1

-- case: the literal 'now' is the time of creation
BEGIN;
CREATE TABLE t (id integer, fixed timestamptz DEFAULT 'now', called timestamptz DEFAULT now(),
  noon timestamptz DEFAULT '2026-07-01 12:00');
CREATE VIEW v AS SELECT 'now'::timestamptz AS fixed;
CREATE TABLE creation AS SELECT now() AS at;
COMMIT;
SET TIME ZONE 'Asia/Tokyo';
SELECT pg_sleep(0.01);
INSERT INTO t (id) VALUES (1);
SELECT t.fixed = at, v.fixed = at, called > at, noon FROM t, v, creation; -- rows: t|t|t|2026-07-01 21:00:00+09

-- Wharf-only case: a rename gives no other column a name that a view uses
CREATE TABLE t AS SELECT 1 AS id, 'public' AS nick, 'secret' AS passport;
CREATE VIEW v AS SELECT nick FROM t;
ALTER TABLE t RENAME nick TO old_nick;
ALTER TABLE t RENAME passport TO nick;
SELECT * FROM v; -- error: 42703
ALTER TABLE t DROP old_nick;
SELECT * FROM v; -- error: 42703
ALTER TABLE t RENAME nick TO passport;
ALTER TABLE t ADD nick text;
SELECT * FROM v; -- rows: NULL

-- case: a regclass literal is resolved at creation
CREATE TABLE t (id integer);
CREATE VIEW v AS SELECT attname FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0;
CREATE SCHEMA other;
CREATE TABLE other.t (note text);
SET search_path = other, script;
SELECT * FROM v; -- rows: id

-- Wharf-only case: a past version reveals no erased row in an error
CREATE TABLE t (id integer, note text) WITH (erase_key = 'id');
INSERT INTO t VALUES (1, '7'), (2, 'secret');
SELECT set_config('application_name', max(sequence)::text, false) FROM system.commits;
ERASE FROM t WHERE id = 2;
SELECT id FROM t FOR VERSION AS OF current_setting('application_name')::bigint WHERE note::integer = 7; -- rows: 1

-- Wharf-only case: a view fails if a column that it uses gets another type
CREATE TABLE t AS SELECT 10 AS n, 'a'::varchar(1) AS s;
CREATE VIEW small AS SELECT count(*) FROM t WHERE n < '9';
CREATE VIEW labels AS SELECT s FROM t;
DROP TABLE t;
CREATE TABLE t AS SELECT '10' AS n, 'long' AS s;
SELECT * FROM small; -- error: 42804
SELECT * FROM labels; -- rows: long
ALTER TABLE t DROP n;
ALTER TABLE t ADD n bigint;
SELECT * FROM small; -- rows: 0
