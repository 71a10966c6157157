-- Tuning half. Grafana panels on 14 days of HTTP requests. Time ranges end at the current millisecond, and time buckets have the form
-- of Grafana's PostgreSQL macros. docs/benchmarks.md defines the format.

-- macro get_time
(row_index) AS TIMESTAMP '2026-03-01' + to_milliseconds(floor(row_index::double / $rows * 13.6 * 86400000)::bigint);

-- macro get_service
(service_index) AS ['gateway', 'checkout', 'search', 'catalog', 'identity', 'billing', 'media', 'notify'][service_index % 8 + 1]
  || '-' || ['api', 'web', 'worker', 'edge', 'admin'][service_index // 8 + 1];

-- macro generate_requests
(first_row, end_row) AS TABLE
SELECT get_time(i) - to_milliseconds(draw_integer(i, 1, 2000)) AS ts, make_hex(i, 2, 16) AS span_id, make_uuid(i // 4, 3) AS trace_id,
  get_service(service_index) AS service,
  get_service(service_index) || '-' || make_hex(service_index * 1000 + draw_integer(i, 4, 12), i * 7 // $rows, 8) AS pod,
  draw_element(i, 5, ['us-east-1', 'eu-west-1', 'us-west-2', 'ap-south-1', 'sa-east-1']) AS region,
  CASE WHEN draw_uniform(i, 6) < 0.9 THEN 'production' ELSE 'staging' END AS environment,
  draw_element(i, 7, ['GET', 'GET', 'POST', 'PUT', 'DELETE']) AS method,
  '/v' || service_index % 3 + 1 || '/' || draw_element(i, 8, ['items', 'carts', 'users', 'sessions', 'invoices', 'images', 'reviews'])
    || '/:id/action' || draw_zipf(i, 9, 40) AS route,
  status, round(exp(1 + 4 * draw_uniform(i, 10)) / sqrt(1.0001 - draw_uniform(i, 11)), 3) AS duration_ms,
  CASE WHEN status <> 304 THEN 200 + draw_zipf(i, 12, 2000000) END AS response_bytes,
  '10.' || draw_zipf(i // 4, 13, 256) || '.' || draw_zipf(i // 4, 14, 256) || '.' || draw_zipf(i // 4, 15, 64) AS client_ip,
  CASE WHEN draw_uniform(i // 4, 16) < 0.6 THEN make_email(draw_zipf(i // 4, 17, $rows // 50)) END AS user_email,
  'Mozilla/5.0 (' || draw_element(i // 4, 18, ['Windows NT 10.0', 'iPhone', 'Macintosh', 'Android 15', 'X11']) || ') Browser/'
    || 140 - draw_zipf(i // 4, 19, 60) || '.0' AS user_agent,
  CASE WHEN status >= 500 THEN draw_element(i, 20, ['Upstream timeout', 'Connection refused', 'Deadlock detected', 'Out of memory'])
    || ' after ' || draw_integer(i, 21, 30000) || ' ms, attempt ' || make_hex(i, 22, 6) END AS error_message
FROM (
  SELECT i, draw_zipf(i, 23, 40) AS service_index,
    (CASE WHEN draw_uniform(i, 24) < 0.9 THEN 200 ELSE draw_element(i, 25, [304, 404, 500, 401, 429, 503]) END)::smallint AS status
  FROM range(first_row, end_row) r(i));

-- table services
SELECT get_service(i) AS service, 'team-' || draw_zipf(i, 30, 9) AS team, (1 + i % 3)::integer AS tier,
  (100 + 50 * draw_integer(i, 31, 8))::integer AS latency_objective_ms
FROM range(40) r(i);

-- table http_requests
FROM generate_requests(0, $rows);

-- A collector sends half of the spans of seven hours again, with their final durations, and some that it had lost.
-- table resent_requests
SELECT * REPLACE (duration_ms + 1.5 AS duration_ms) FROM generate_requests($rows * 94 // 100, $rows * 96 // 100) WHERE span_id < '8'
UNION ALL
SELECT * REPLACE ('z' || span_id AS span_id) FROM generate_requests($rows * 958 // 1000, $rows * 96 // 100);

-- partitioning http_requests
day(ts);

-- parameters variables
get_time(row_count) + to_milliseconds(draw_integer(seed, 1, 10000)) AS range_end,
range_end - to_hours(draw_element(seed, 2, [6, 1, 24, 3, 48, 168])) AS range_start,
greatest(20, (epoch(range_end - range_start) / 180)::bigint) AS bucket_seconds,
get_service(draw_zipf(seed, 3, 40)) AS service,
get_service(draw_zipf(seed, 4, 40)) AS second_service,
get_service(draw_zipf(seed, 5, 40)) AS third_service,
draw_element(seed, 6, ['timeout', 'refused', 'deadlock', 'memory']) AS search_term,
make_uuid((row_count - 1 - draw_zipf(seed, 7, $rows // 1000) * 1000) // 4, 3) AS trace_id,
make_hex(row_count - 1 - draw_integer(seed, 8, $rows // 100), 2, 16) AS recent_span_id,
make_email($rows // 500 + draw_integer(seed, 9, $rows // 60)) AS email;

-- query request_rate 20
SELECT floor(extract(epoch FROM ts) / ${bucket_seconds}) * ${bucket_seconds} AS "time", service AS metric, count(*) AS value
FROM http_requests
WHERE ts BETWEEN '${range_start}' AND '${range_end}' AND environment = 'production'
  AND service IN ('${service}', '${second_service}', '${third_service}')
GROUP BY 1, 2 ORDER BY 1, 2;

-- query error_ratio 15
SELECT count(*) AS requests, 100 * sum(CASE WHEN status >= 500 THEN 1 ELSE 0 END)::float8 / nullif(count(*), 0) AS error_percent,
  sum(response_bytes) AS bytes
FROM http_requests WHERE ts BETWEEN '${range_start}' AND '${range_end}' AND service = '${service}';

-- query latency_percentiles 12
SELECT floor(extract(epoch FROM ts) / ${bucket_seconds}) * ${bucket_seconds} AS "time",
  percentile_cont(0.5) WITHIN GROUP (ORDER BY duration_ms) AS p50, percentile_cont(0.95) WITHIN GROUP (ORDER BY duration_ms) AS p95
FROM http_requests WHERE ts BETWEEN '${range_start}' AND '${range_end}' AND service = '${service}'
GROUP BY 1 ORDER BY 1;

-- query top_routes 12
SELECT method || ' ' || route AS endpoint, count(*) AS requests, avg(duration_ms) AS mean_ms, max(duration_ms) AS max_ms,
  count(*) FILTER (WHERE status >= 400) AS failures
FROM http_requests WHERE ts BETWEEN '${range_start}' AND '${range_end}' AND service = '${service}'
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- query error_log 12
SELECT ts AS "time", span_id, trace_id, pod, route, status, client_ip, user_email, error_message
FROM http_requests WHERE ts BETWEEN '${range_start}' AND '${range_end}' AND error_message ILIKE '%${search_term}%'
ORDER BY ts DESC, span_id LIMIT 100;

-- query trace_spans 10
SELECT * FROM http_requests WHERE trace_id = '${trace_id}' ORDER BY ts, span_id;

-- query team_objectives 8
SELECT s.team, count(*) AS requests, avg(CASE WHEN r.duration_ms <= s.latency_objective_ms AND r.status < 500 THEN 1 ELSE 0 END) AS attainment
FROM http_requests r JOIN services s ON s.service = r.service
WHERE r.ts BETWEEN '${range_start}' AND '${range_end}' AND s.tier <= 2
GROUP BY 1 ORDER BY 1;

-- query affected_users 5
SELECT region, count(DISTINCT user_email) AS users, count(DISTINCT client_ip) AS addresses
FROM http_requests WHERE ts BETWEEN '${range_start}' AND '${range_end}' AND status IN (429, 500, 503)
GROUP BY 1 ORDER BY 1;

-- query pod_variable 6
SELECT DISTINCT pod FROM http_requests WHERE ts BETWEEN '${range_start}' AND '${range_end}' AND service = '${service}' ORDER BY 1;

-- insert http_requests 2
FROM generate_requests(${row_count}, ${next_row_count});

-- write delete_user 1
DELETE FROM http_requests WHERE user_email = '${email}';

-- write update_span 1
UPDATE http_requests SET status = 504, duration_ms = duration_ms + 30000, error_message = 'Gateway timeout'
WHERE span_id = '${recent_span_id}' AND ts > TIMESTAMP '${range_end}' - INTERVAL '1 day';

-- merge merge_resent
MERGE INTO http_requests t USING resent_requests s ON t.span_id = s.span_id AND t.ts = s.ts
WHEN MATCHED THEN UPDATE SET duration_ms = s.duration_ms, status = s.status
WHEN NOT MATCHED THEN INSERT VALUES (s.ts, s.span_id, s.trace_id, s.service, s.pod, s.region, s.environment, s.method, s.route, s.status,
  s.duration_ms, s.response_bytes, s.client_ip, s.user_email, s.user_agent, s.error_message);

-- checksum final_requests
SELECT ts::date, service, count(*), min(span_id), count(trace_id), max(pod), sum(status), avg(duration_ms), sum(response_bytes),
  sum(length(region || environment || method || route || client_ip || user_agent)), sum(length(user_email)), sum(length(error_message))
FROM http_requests GROUP BY 1, 2 ORDER BY 1, 2;
