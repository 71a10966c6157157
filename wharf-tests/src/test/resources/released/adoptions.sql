-- The statements with which commit c25ce429 wrote adoptions.tar.gz, in log format 3.
-- :lake stands for /tmp/wharf-released-adoptions/lake, whose directory latest is a link to linked.
-- Each directory has a.parquet, with three ids from 1 (live), 11 (rebuilt), 21 (refusing), 31 (skipping), 41 (adding),
-- 51 (dropped), 61 (linked), 71 (late) and 81 (unused).
CREATE TABLE refusing (id bigint);
ALTER TABLE refusing ADD FILES ':lake/refusing/';
ALTER TABLE refusing RENAME TO refusing_old;
CREATE TABLE refusing AS SELECT * FROM refusing_old WHERE id > 21;
CREATE TABLE skipping (id bigint);
ALTER TABLE skipping ADD FILES ':lake/skipping/';
ALTER TABLE skipping RENAME TO skipping_old;
CREATE TABLE skipping WITH (copied_files = 'skip') AS SELECT * FROM skipping_old WHERE id > 31;
CREATE TABLE adding (id bigint);
ALTER TABLE adding ADD FILES ':lake/adding/';
ALTER TABLE adding RENAME TO adding_old;
CREATE TABLE adding WITH (copied_files = 'add') AS SELECT -id AS id FROM adding_old WHERE id = 41;
DROP TABLE refusing_old, skipping_old, adding_old;
VACUUM RETAIN '0 seconds';
CREATE TABLE live (id bigint) WITH (auto_compaction = false);
ALTER TABLE live ADD FILES ':lake/live/';
DELETE FROM live WHERE id = 1;
COPY live TO ':lake/export.parquet' (FORMAT parquet);
CREATE TABLE linked (id bigint);
ALTER TABLE linked ADD FILES ':lake/latest/';
OPTIMIZE linked;
CREATE TABLE dropped (id bigint);
ALTER TABLE dropped ADD FILES ':lake/dropped/';
CREATE TABLE survivor AS TABLE dropped;
DROP TABLE dropped;
CREATE TABLE rebuilt (id bigint) WITH (erase_key = 'id');
ALTER TABLE rebuilt ADD FILES ':lake/rebuilt/';
CREATE TABLE staging (LIKE rebuilt INCLUDING ALL);
INSERT INTO staging TABLE rebuilt;
BEGIN;
ERASE FROM staging LIKE rebuilt;
DROP TABLE rebuilt;
ALTER TABLE staging RENAME TO rebuilt;
COMMIT;
ERASE FROM rebuilt WHERE id = 11;
-- Enough entries for a checkpoint.
SELECT 'COMMENT ON TABLE live IS ''revision ' || n || '''' FROM generate_series(1, 1100) AS g(n) ORDER BY n \gexec
CREATE TABLE late (id bigint) WITH (auto_compaction = false);
ALTER TABLE late ADD FILES ':lake/late/';
