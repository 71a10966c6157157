-- Times REVERT, exports, file functions and analysts' SQL on a table of :rows rows.
-- psql -v rows=20000000 -v directory=/an/empty/directory/or/s3/prefix -f wharf-bench/scripts/pipelines.sql
-- Each check must print t.
\set ON_ERROR_STOP on
\set parquet :directory '/parquet/'
\set partitioned :directory '/partitioned/'
\set csv :directory '/csv/'
\set corrections :directory '/corrections/'
CREATE SCHEMA pipelines;
SET search_path = pipelines;
SET wharf.progress_interval = 0;
SET wharf.result_cache = off;
CREATE TABLE shipments (id bigint PRIMARY KEY, customer bigint, day date, charge numeric(12, 2), status text, note int)
  WITH (sorted_by = 'id', erase_key = 'customer');
INSERT INTO shipments
SELECT n, n * 7919 % (:rows / 20), DATE '2026-01-01' + (n * 100 / :rows)::int, n * 31 % 50000 / 100.0, 'status ' || n % 7, nullif(n % 3, 0)
FROM generate_series(1, :rows::bigint) n;
SELECT sum(charge) AS total FROM shipments \gset
\timing on
\echo export: parquet, partitioned, csv, corrections
COPY shipments TO :'parquet' (FORMAT parquet);
COPY shipments TO :'partitioned' (FORMAT parquet, PARTITION_BY (day));
COPY shipments TO :'csv' (FORMAT csv, HEADER);
COPY (SELECT id, charge + 1 AS charge FROM shipments WHERE id % 20 = 0) TO :'corrections' (FORMAT parquet);
\echo read: parquet, partitioned, csv
SELECT sum(charge) = :total FROM read_parquet(:'parquet');
SELECT sum(charge) = :total AND count(DISTINCT day) = 101 FROM read_parquet(:'partitioned');
SELECT sum(charge) = :total FROM read_csv(:'csv');
\echo MERGE of 5% from files, a later DELETE, REVERT
MERGE INTO shipments t USING read_parquet(:'corrections') s ON t.id = s.id WHEN MATCHED THEN UPDATE SET charge = s.charge;
SELECT max(sequence) AS version FROM system.commits WHERE command LIKE 'MERGE%' \gset
DELETE FROM shipments WHERE id = 20 RETURNING charge - 1 AS deleted \gset
REVERT TABLE shipments VERSION :version;
SELECT sum(charge) + :deleted = :total FROM shipments;
\echo RESTORE
RESTORE TABLE shipments TO VERSION AS OF :version;
\echo QUALIFY, IGNORE NULLS, array_agg OVER, GROUP BY a primary key, interval percentile, function, to_number, regexp_matches
SELECT count(*) = :rows / 20 FROM (SELECT id FROM shipments QUALIFY row_number() OVER (PARTITION BY customer ORDER BY id DESC) = 1) s;
SELECT count(filled) > 0 FROM (SELECT last_value(note) IGNORE NULLS OVER (PARTITION BY customer ORDER BY id) AS filled FROM shipments) s;
SELECT max(cardinality(recent)) = 3 FROM (SELECT array_agg(id) OVER (PARTITION BY customer ORDER BY id ROWS 2 PRECEDING) AS recent FROM shipments) s;
SELECT count(status) = :rows FROM (SELECT id, status, count(*) FROM shipments GROUP BY id) s;
SELECT count(median) = 101 FROM (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY customer * INTERVAL '1 second') AS median FROM shipments GROUP BY day) s;
CREATE FUNCTION gross(net numeric) RETURNS numeric RETURN net * 2;
SELECT sum(gross(charge)) = 2 * sum(charge) FROM shipments;
SELECT sum(to_number(charge::text, '999.99')) = sum(charge) FROM shipments;
SELECT count(m[1]) = :rows FROM shipments, regexp_matches(status, '\d', 'g') m;
\echo data-modifying WITH: move 1% to an archive
CREATE TABLE archive (LIKE shipments);
WITH moved AS (DELETE FROM shipments WHERE id % 100 = 1 RETURNING *) INSERT INTO archive TABLE moved;
SELECT count(*) = :rows / 100 FROM archive;
\timing off
DROP SCHEMA pipelines CASCADE;
