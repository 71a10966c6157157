-- The statements with which commit f031c429 wrote renamed-key.tar.gz, in log format 4.
CREATE TABLE t (id integer, customer integer) WITH (auto_compaction = false);
INSERT INTO t VALUES (1, 42), (2, 42), (3, 43);
ALTER TABLE t ADD wide bigint;
DELETE FROM t WHERE id = 2;
UPDATE t SET wide = customer;
ALTER TABLE t RENAME customer TO legacy;
ALTER TABLE t RENAME wide TO customer;
ALTER TABLE t SET (erase_key = 'customer');
