-- The statements with which commits 11d07ce and 05041ce6 wrote adoptions-1.tar.gz and adoptions-2.tar.gz, in log formats 1 and 2.
-- :lake is the lake of adoptions.sql.
CREATE TABLE expired (id bigint);
ALTER TABLE expired ADD FILES ':lake/refusing/';
DELETE FROM expired WHERE id = 21;
OPTIMIZE expired;
VACUUM RETAIN '0 seconds';
CREATE TABLE live (id bigint) WITH (auto_compaction = false);
ALTER TABLE live ADD FILES ':lake/live/';
DELETE FROM live WHERE id = 1;
CREATE TABLE emptied AS TABLE live;
DELETE FROM emptied;
CREATE TABLE linked (id bigint) WITH (auto_compaction = false);
ALTER TABLE linked ADD FILES ':lake/latest/';
CREATE TABLE compacted (id bigint);
ALTER TABLE compacted ADD FILES ':lake/latest/';
DELETE FROM compacted WHERE id = 61;
OPTIMIZE compacted;
CREATE TABLE dropped (id bigint);
ALTER TABLE dropped ADD FILES ':lake/dropped/';
CREATE TABLE survivor AS TABLE dropped;
DROP TABLE dropped;
CREATE TABLE rebuilt (id bigint);
ALTER TABLE rebuilt ADD FILES ':lake/rebuilt/';
CREATE TABLE staging AS SELECT * FROM rebuilt WHERE id > 11;
BEGIN;
DROP TABLE rebuilt;
ALTER TABLE staging RENAME TO rebuilt;
COMMIT;
CREATE TABLE filler (id bigint);
-- Enough entries for a checkpoint.
SELECT 'TRUNCATE filler' FROM generate_series(1, 1100) \gexec
CREATE TABLE late (id bigint) WITH (auto_compaction = false);
ALTER TABLE late ADD FILES ':lake/late/';
CREATE TABLE late_copy AS TABLE late;
