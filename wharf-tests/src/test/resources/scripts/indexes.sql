-- case: a primary key is enforced until it is dropped
CREATE TABLE t (a int, b text, PRIMARY KEY (b, a));
INSERT INTO t VALUES (1, 'x'), (2, 'x');
INSERT INTO t VALUES (1, 'x'); -- error: 23505
INSERT INTO t VALUES (NULL, 'y'); -- error: 23502
UPDATE t SET a = 3; -- error: 23505
ALTER TABLE t ALTER a DROP NOT NULL; -- error: 42P16
ALTER TABLE t ADD PRIMARY KEY (a, b); -- error: 42P16
DROP INDEX t_pkey; -- error: 2BP01
CREATE TABLE u (LIKE t INCLUDING ALL);
SELECT conname, pg_get_constraintdef(oid), conkey FROM pg_constraint WHERE conrelid = 'u'::regclass AND contype = 'p'; -- rows: u_pkey|PRIMARY KEY (b, a)|{2,1}
ALTER TABLE t DROP CONSTRAINT t_pkey;
ALTER TABLE t DROP CONSTRAINT t_pkey; -- error: 42704
INSERT INTO t VALUES (1, 'x');
ALTER TABLE t ADD PRIMARY KEY (a, b); -- error: 23505

-- case: a key is enforced while any of its indexes remains
CREATE TABLE t (id int CONSTRAINT k UNIQUE);
CREATE UNIQUE INDEX i ON t (id DESC);
CREATE INDEX i ON t (id); -- error: 42P07
CREATE INDEX IF NOT EXISTS i ON t (id);
INSERT INTO t VALUES (1), (NULL), (NULL);
ALTER TABLE t ADD PRIMARY KEY (id); -- error: 23502
ALTER TABLE t DROP CONSTRAINT k;
INSERT INTO t VALUES (1); -- error: 23505
DROP INDEX script.i;
DROP INDEX i; -- error: 42704
INSERT INTO t VALUES (1);
CREATE UNIQUE INDEX ON t (id); -- error: 23505

-- case: generated names are free in the schema, and the catalog describes indexes
CREATE TABLE t (id int PRIMARY KEY);
ALTER TABLE t RENAME TO previous;
CREATE TABLE t (id int PRIMARY KEY, "B" text);
CREATE INDEX i ON t USING btree ("B", id);
SELECT indexname FROM pg_indexes WHERE schemaname = 'script' ORDER BY 1; -- rows: i t_pkey t_pkey1
SELECT indexrelid::regclass, indkey, indkey[0], pg_get_indexdef(indexrelid), pg_get_indexdef(indexrelid, 1, true)
FROM pg_index WHERE indrelid = 't'::regclass AND NOT indisunique; -- rows: i|2 1|2|CREATE INDEX i ON script.t USING btree ("B", id)|"B"

-- Wharf-only case: indexes and table options describe the same state
CREATE TABLE t (a int, b int, c int) WITH (unique_key = 'a', index_columns = 'b');
CREATE INDEX i ON t (b, c);
ALTER TABLE t DROP c; -- error: 2BP01
DROP INDEX i;
ALTER TABLE t DROP c;
SELECT indexname FROM pg_indexes WHERE schemaname = 'script' ORDER BY 1; -- rows: t_a_key t_b_idx
ALTER TABLE t SET (unique_key = 'b', index_columns = '');
SELECT indexname FROM pg_indexes WHERE schemaname = 'script'; -- rows: t_b_key
CREATE UNIQUE INDEX ON t (a); -- error: 0A000
