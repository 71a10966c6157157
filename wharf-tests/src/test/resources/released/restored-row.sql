-- The statements with which commit c25ce429 wrote restored-row.tar.gz, in log format 3.
CREATE TABLE t (id integer) WITH (auto_compaction = false);
INSERT INTO t VALUES (1), (2), (3);
SELECT max(sequence) AS version FROM system.commits \gset
DELETE FROM t WHERE id < 3;
RESTORE TABLE t TO VERSION AS OF :version;
DELETE FROM t WHERE id = 1;
