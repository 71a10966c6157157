-- These statements wrote store/ in format-2.tar.gz, at commit 05041ce6. backup/ is `wharf backup` of it.
CREATE SCHEMA sales;
CREATE TABLE sales.parcels (id integer PRIMARY KEY, customer_id bigint, day date, code char(6), charge numeric(12,2), ratio numeric,
  tags text[], slots timestamptz[], details jsonb)
  WITH (partitioning = 'day', sorted_by = 'id', index_columns = 'id, customer_id', erase_key = 'customer_id');
SET TIME ZONE 'Europe/Berlin';
INSERT INTO sales.parcels
  SELECT n, n % 100, DATE '2026-01-01' + n % 2, 'c' || n % 7, n % 50, 0.125, ARRAY['t' || n % 3],
    ARRAY[TIMESTAMPTZ '2026-01-01 12:00+00'], jsonb_build_object('hub', n % 5)
  FROM generate_series(1, 10000) AS g(n);
RESET TIME ZONE;
ALTER TABLE sales.parcels ALTER COLUMN id TYPE bigint;
ALTER TABLE sales.parcels ADD COLUMN priority integer DEFAULT 5;
ALTER TABLE sales.parcels SET (partitioning = 'bucket(customer_id, 4)');
UPDATE sales.parcels SET charge = charge + 1 WHERE id % 10 = 0;
UPDATE sales.parcels SET customer_id = 42 WHERE id = 1;
DELETE FROM sales.parcels WHERE customer_id = 7;
ERASE FROM sales.parcels WHERE customer_id = 42;
SET wharf.idempotency_key = 'job-1';
INSERT INTO sales.parcels (id, customer_id, priority) VALUES (10001, 1, 9);
SET wharf.idempotency_key = 'unused';
RESET wharf.idempotency_key;
-- Enough entries for a checkpoint.
SELECT 'COMMENT ON TABLE sales.parcels IS ''revision ' || n || '''' FROM generate_series(1, 1100) AS g(n) ORDER BY n \gexec
SET wharf.idempotency_key = 'job-2';
INSERT INTO sales.parcels (id, customer_id) VALUES (10002, 2);
BEGIN;
SET LOCAL wharf.idempotency_key = 'job-3';
INSERT INTO sales.parcels (id, customer_id) VALUES (10003, 3);
COMMIT;
RESOLVE IDEMPOTENCY KEY 'aborted';
CREATE VIEW sales.daily (day, total) AS SELECT day, sum(charge) FROM sales.parcels WHERE day >= '2026-01-01' GROUP BY day;
CREATE USER reader;
GRANT USAGE ON SCHEMA sales TO reader;
GRANT SELECT ON sales.daily TO reader;
SET wharf.idempotency_key = 'pending';
