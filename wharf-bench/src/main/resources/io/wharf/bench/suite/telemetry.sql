-- Sensor readings with sparse 64-bit keys, floats and a few very busy devices. ScriptSuite defines the format.

-- table devices
SELECT (hash(i) >> 1)::bigint AS device_id, md5(i::varchar) AS serial_number, 'model-' || hash(i, 1) % 200 AS model,
  (hash(i, 2) % 5000)::integer AS site_id
FROM range($rows // 10) r(i);

-- table readings
SELECT i AS reading_id, (hash(floor(pow(hash(i, 3) / 2e19, 3) * ($rows // 10))::bigint) >> 1)::bigint AS device_id,
  TIMESTAMP '2026-01-01' + to_microseconds(i * 250000 + (hash(i, 4) % 1000000)::bigint) AS measured_at,
  ['temperature', 'humidity', 'pressure', 'voltage'][(hash(i, 5) % 4)::integer + 1] AS metric,
  CASE WHEN hash(i, 6) % 50 > 0 THEN hash(i, 7) / 1e17 END AS measurement
FROM range($rows) r(i);

-- statement point_lookup
SELECT * FROM readings WHERE reading_id = 4242;

-- statement large_result
SELECT * FROM readings WHERE reading_id % 10 = 0;

-- statement group_sparse_key
SELECT device_id, avg(measurement), count(*) FROM readings GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 10;

-- statement group_three_keys
SELECT count(*), max(peak) FROM (
  SELECT max(measurement) AS peak FROM readings GROUP BY device_id, metric, date_trunc('hour', measured_at)) hours;

-- statement join_sparse_key
SELECT model, avg(measurement) FROM readings JOIN devices USING (device_id) GROUP BY 1;

-- statement median_by_metric
SELECT metric, percentile_cont(0.5) WITHIN GROUP (ORDER BY measurement) FROM readings GROUP BY 1;

-- statement latest_per_device
SELECT count(*), sum(measurement) FROM (
  SELECT measurement, row_number() OVER (PARTITION BY device_id ORDER BY measured_at DESC) AS recency FROM readings) r
WHERE recency = 1;

-- statement difference_to_previous
SELECT max(difference) FROM (
  SELECT measurement - lag(measurement) OVER (PARTITION BY device_id ORDER BY measured_at) AS difference FROM readings) r;

-- statement sort_all
SELECT sum(position * reading_id % 7) FROM (
  SELECT reading_id, row_number() OVER (ORDER BY measurement, reading_id) AS position FROM readings) r;

-- statement update_all
UPDATE readings SET measurement = measurement + 1;
