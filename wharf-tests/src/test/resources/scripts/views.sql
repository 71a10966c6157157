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
