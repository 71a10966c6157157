-- Held out: run it for correctness, and time it only for a final result. Superset charts on 90 days of a multi-tenant product's events,
-- with virtual datasets and series limits. docs/benchmarks.md defines the format.

-- macro get_time
(row_index) AS TIMESTAMP '2026-01-01' + to_milliseconds(floor(row_index::double / $rows * 89.5 * 86400000)::bigint);

-- macro draw_user
(seed, salt) AS floor(pow(draw_uniform(seed, salt), 2.5) * ($rows // 40))::bigint;

-- macro get_tenant
(tenant_index) AS 'org-' || make_hex(tenant_index, 1, 10);

-- macro draw_event_name
(seed, salt) AS draw_element(seed, salt, ['page_view', 'click', 'search', 'document_open', 'document_edit', 'comment', 'share', 'export',
  'invite', 'upgrade_view', 'purchase', 'support_request']);

-- macro generate_events
(first_row, end_row) AS TABLE
SELECT make_uuid(i, 2) AS event_id,
  get_time(i) - to_seconds(CASE WHEN draw_uniform(s, 3) < 0.02 THEN draw_zipf(s, 4, 259200) ELSE 0 END) AS event_time,
  get_tenant(draw_zipf(user_index, 5, 2000)) AS tenant_key,
  CASE WHEN draw_uniform(s, 6) < 0.92 THEN make_uuid(user_index, 7) END AS user_id, 's_' || make_hex(s, 8, 20) AS session_id,
  draw_event_name(i, 9) AS event_name,
  'https://app.example/' || draw_element(i, 10, ['docs', 'home', 'boards', 'reports', 'settings', 'billing']) || '/' || draw_zipf(i, 11, 50000) AS page_url,
  CASE WHEN draw_uniform(s, 12) < 0.4 THEN 'site' || draw_zipf(s, 13, 3000) || '.example' END AS referrer,
  draw_element(user_index, 14, ['web', 'ios', 'android', 'desktop']) AS platform,
  '7.' || i * 12 // $rows || '.' || draw_zipf(s, 15, 6) AS app_version, draw_country(user_index, 16) AS country,
  CASE WHEN draw_uniform(user_index, 17) < 0.5 THEN draw_element(user_index, 18, ['control', 'variant_a', 'variant_b']) END AS experiment_arm,
  CASE WHEN draw_uniform(i, 19) < 0.7 THEN (20 + draw_zipf(i, 20, 8000))::integer END AS load_ms,
  CASE WHEN draw_event_name(i, 9) = 'purchase' THEN (4.5 + draw_zipf(i, 21, 500))::decimal(10, 2) END AS revenue,
  draw_uniform(s, 22) < 0.03 AS is_bot
FROM (SELECT i, i // 200 * 20 + i % 20 AS s, draw_user(s, 23) AS user_index FROM range(first_row, end_row) r(i));

-- table tenants
SELECT get_tenant(i) AS tenant_key, 'Company ' || i AS tenant_name, draw_element(i, 30, ['free', 'team', 'business', 'enterprise']) AS plan,
  draw_element(i, 31, ['software', 'education', 'finance', 'health', 'media', NULL]) AS industry
FROM range(2000) r(i);

-- table app_users
SELECT make_uuid(i, 7) AS user_id, make_email(i) AS email, TIMESTAMP '2025-10-01' + to_hours(draw_integer(i, 32, 2200)) AS signed_up_at
FROM range($rows // 40) r(i);

-- table product_events
FROM generate_events(0, $rows);

-- Sessions of the last 18 days that a classifier found to be bots, and events of clients that were offline.
-- table reprocessed_events
SELECT * REPLACE (true AS is_bot) FROM generate_events($rows * 80 // 100, $rows) WHERE hash(session_id) % 25 = 0
UNION ALL
SELECT * REPLACE (md5(event_id::varchar)::uuid AS event_id) FROM generate_events($rows * 975 // 1000, $rows * 98 // 100);

-- partitioning product_events
day(event_time);

-- parameters filters
(get_time($rows)::date + 1 - draw_zipf(seed, 1, 30)::integer)::timestamp AS range_end,
range_end - to_days(draw_element(seed, 2, [7, 1, 14, 30])) AS range_start,
get_tenant(draw_zipf(seed, 3, 2000)) AS tenant_key, draw_event_name(seed, 4) AS event_name, draw_country(seed, 5) AS country,
draw_element(seed, 6, ['enterprise', 'business', 'team', 'free']) AS plan, make_uuid(draw_user(seed, 7), 7) AS user_id,
make_email(draw_integer(seed, 8, $rows // 40)) AS email,
's_' || make_hex((row_count - 1 - draw_integer(seed, 9, $rows // 200)) // 10, 8, 20) AS recent_session_id;

-- query active_users 16
SELECT DATE_TRUNC('day', event_time) AS event_time, COUNT(DISTINCT user_id) AS "COUNT_DISTINCT(user_id)"
FROM product_events
WHERE event_time >= '${range_start}' AND event_time < '${range_end}' AND tenant_key IN ('${tenant_key}') AND is_bot = false
GROUP BY DATE_TRUNC('day', event_time) ORDER BY 2 DESC, 1 LIMIT 10000;

-- query top_series 14
SELECT DATE_TRUNC('hour', event_time) AS event_time, country AS country, COUNT(*) AS count
FROM product_events
JOIN (
  SELECT country AS country__, COUNT(*) AS mme_inner__ FROM product_events
  WHERE event_time >= '${range_start}' AND event_time < '${range_end}' AND event_name IN ('${event_name}')
  GROUP BY country ORDER BY mme_inner__ DESC, country LIMIT 3) AS series_limit ON country = country__
WHERE event_time >= '${range_start}' AND event_time < '${range_end}' AND event_name IN ('${event_name}')
GROUP BY DATE_TRUNC('hour', event_time), country ORDER BY 3 DESC, 1, 2 LIMIT 10000;

-- query usage_by_industry 14
SELECT industry AS industry, platform AS platform, COUNT(*) AS count, sum(revenue) AS "SUM(revenue)"
FROM (SELECT e.*, t.plan, t.industry FROM product_events e JOIN tenants t ON t.tenant_key = e.tenant_key) AS virtual_table
WHERE event_time >= '${range_start}' AND event_time < '${range_end}' AND plan IN ('${plan}')
GROUP BY industry, platform ORDER BY 3 DESC, 1, 2 LIMIT 1000;

-- query funnel 10
SELECT COUNT(opened_at) AS opened, COUNT(*) FILTER (WHERE edited_at > opened_at) AS edited,
  COUNT(*) FILTER (WHERE edited_at > opened_at AND shared_at > edited_at) AS shared
FROM (
  SELECT user_id, min(CASE WHEN event_name = 'document_open' THEN event_time END) AS opened_at,
    min(CASE WHEN event_name = 'document_edit' THEN event_time END) AS edited_at,
    max(CASE WHEN event_name = 'share' THEN event_time END) AS shared_at
  FROM product_events
  WHERE event_time >= '${range_start}' AND event_time < '${range_end}' AND country = '${country}' AND user_id IS NOT NULL
    AND event_name IN ('document_open', 'document_edit', 'share')
  GROUP BY user_id) AS virtual_table;

-- query retention 6
SELECT cohort, activity_week, COUNT(DISTINCT user_id) AS users
FROM (
  SELECT e.user_id, e.tenant_key, e.event_time, DATE_TRUNC('week', u.signed_up_at) AS cohort, DATE_TRUNC('week', e.event_time) AS activity_week
  FROM product_events e JOIN app_users u ON u.user_id = e.user_id) AS virtual_table
WHERE tenant_key = '${tenant_key}' AND event_time >= TIMESTAMP '${range_end}' - INTERVAL '28 days' AND event_time < '${range_end}'
GROUP BY cohort, activity_week ORDER BY 1, 2 LIMIT 10000;

-- query top_pages 12
SELECT page_url AS page_url, COUNT(*) AS views, AVG(load_ms) AS "AVG(load_ms)"
FROM product_events
WHERE event_time >= '${range_start}' AND event_time < '${range_end}' AND tenant_key IN ('${tenant_key}') AND event_name = 'page_view'
  AND page_url NOT LIKE '%/settings/%'
GROUP BY page_url ORDER BY views DESC, page_url LIMIT 25;

-- query experiment 10
SELECT COALESCE(experiment_arm, 'none') AS arm, split_part(page_url, '/', 4) AS section, COUNT(*) AS count, AVG(load_ms) AS mean_ms,
  stddev_samp(load_ms) AS deviation_ms
FROM product_events
WHERE event_time >= '${range_start}' AND event_time < '${range_end}' AND country IN ('${country}') AND event_name = '${event_name}' AND NOT is_bot
GROUP BY 1, 2 ORDER BY 1, 2 LIMIT 1000;

-- query user_timeline 12
SELECT event_time, event_id, session_id, event_name, page_url, referrer, app_version, revenue
FROM product_events WHERE user_id = '${user_id}' ORDER BY event_time DESC, event_id LIMIT 100;

-- query freshness 6
SELECT max(event_time) AS "MAX(event_time)", COUNT(*) AS count FROM product_events LIMIT 50000;

-- insert product_events 2
FROM generate_events(${row_count}, ${next_row_count});

-- write delete_user 0.5
DELETE FROM product_events WHERE user_id IN (SELECT user_id FROM app_users WHERE email = '${email}');

-- write identify_session 1
UPDATE product_events SET user_id = '${user_id}' WHERE session_id = '${recent_session_id}';

-- write update_plan 0.2
UPDATE tenants SET plan = '${plan}' WHERE tenant_key = '${tenant_key}';

-- merge merge_reprocessed
MERGE INTO product_events t USING reprocessed_events s ON t.event_id = s.event_id
WHEN MATCHED AND t.is_bot IS DISTINCT FROM s.is_bot THEN UPDATE SET is_bot = s.is_bot
WHEN NOT MATCHED THEN INSERT VALUES (s.event_id, s.event_time, s.tenant_key, s.user_id, s.session_id, s.event_name, s.page_url, s.referrer,
  s.platform, s.app_version, s.country, s.experiment_arm, s.load_ms, s.revenue, s.is_bot);

-- checksum final_events
SELECT event_time::date, plan, is_bot, count(event_id), count(user_id), count(DISTINCT user_id), min(session_id), sum(load_ms), sum(revenue),
  sum(length(concat(event_name, page_url, referrer, platform, app_version, country, experiment_arm)))
FROM product_events LEFT JOIN tenants USING (tenant_key) GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;
