-- Tuning half. Metabase questions on a star schema with two years of order lines. Dimensions are LEFT JOINs, and date filters are
-- half-open ranges of whole days, as Metabase's query builder writes them. docs/benchmarks.md defines the format.

-- macro get_time
(row_index) AS TIMESTAMP '2024-04-01' + to_seconds(floor(pow(row_index::double / $rows, 0.8) * 720 * 86400)::bigint);

-- macro get_order_number
(order_index) AS 'SO-' || upper(make_hex(order_index, 1, 14));

-- macro get_sku
(product_index) AS 'SKU-' || upper(make_hex(product_index, 2, 10));

-- macro draw_category
(seed, salt) AS draw_element(seed, salt, ['Apparel', 'Electronics', 'Home', 'Beauty', 'Grocery', 'Toys', 'Sports', 'Garden', 'Books', 'Pets']);

-- macro draw_channel
(seed, salt) AS draw_element(seed, salt, ['web', 'app', 'store', 'marketplace']);

-- macro draw_region
(seed, salt) AS draw_element(seed, salt, ['West', 'Northeast', 'South', 'Midwest', 'Pacific', 'Mountain']);

-- macro draw_customer
(seed, salt) AS make_uuid(floor(pow(draw_uniform(seed, salt), 2) * ($rows // 20)), 3);

-- macro generate_lines
(first_row, end_row) AS TABLE
SELECT get_order_number(o) AS order_number, (i % 3 + 1)::smallint AS line_number, get_time(o * 3) AS ordered_at,
  draw_customer(o, 4) AS customer_id, get_sku(product_index) AS sku, draw_zipf(o, 5, 400)::integer AS store_id,
  draw_channel(o, 6) AS channel,
  CASE WHEN i >= $rows * 0.995 THEN 'placed' WHEN draw_uniform(o, 7) < 0.92 THEN 'delivered'
    ELSE draw_element(o, 8, ['returned', 'canceled', 'lost']) END AS status,
  quantity, unit_price, CASE WHEN draw_uniform(o, 9) < 0.3 THEN (unit_price * quantity * 0.1)::decimal(12, 2) END AS discount,
  (unit_price * quantity * 0.08)::decimal(12, 2) AS tax, (unit_price * quantity)::decimal(12, 2) AS total,
  (unit_price * quantity * 0.62)::decimal(12, 2) AS cost,
  CASE WHEN draw_uniform(o, 9) < 0.3 THEN 'SAVE' || draw_zipf(o, 10, 900) END AS coupon_code,
  draw_element(o, 11, ['card', 'wallet', 'invoice', 'gift_card', 'cash']) AS payment_method,
  draw_element(o, 12, ['standard', 'express', 'pickup', 'freight']) AS ship_mode, draw_country(o, 13) AS ship_country,
  'City ' || draw_zipf(o, 14, 8000) AS ship_city, lpad(draw_integer(o, 15, 99999)::varchar, 5, '0') AS ship_postcode,
  draw_integer(o, 16, 900) + 1 || ' ' || draw_element(o, 17, ['Main', 'Oak', 'Station', 'Harbor', 'Mill']) || ' Street' AS ship_address,
  CASE WHEN i < $rows * 0.995 THEN get_time(o * 3) + to_minutes(240 + draw_zipf(o, 18, 10000)) END AS shipped_at,
  CASE WHEN draw_uniform(o, 19) < 0.55 THEN draw_element(o, 20, ['search', 'email', 'social', 'affiliate', 'video']) END AS utm_source,
  draw_uniform(o, 21) < 0.04 AS is_gift,
  CASE WHEN draw_uniform(o, 22) < 0.03 THEN 'Leave at the side door, access code ' || make_hex(o, 23, 6) END AS delivery_note
FROM (
  SELECT i, i // 3 AS o, draw_zipf(i, 24, $rows // 200) AS product_index, (1 + draw_zipf(i, 25, 6))::integer AS quantity,
    (2.99 + draw_zipf(product_index, 26, 400))::decimal(10, 2) AS unit_price
  FROM range(first_row, end_row) r(i));

-- table products
SELECT get_sku(i) AS sku, 'Product ' || make_hex(i, 30, 12) AS title, draw_category(i, 31) AS category, 'Brand ' || draw_zipf(i, 32, 600) AS brand
FROM range($rows // 200) r(i);

-- table shoppers
SELECT make_uuid(i, 3) AS id, make_email(i) AS email, draw_country(i, 33) AS country,
  draw_element(i, 34, ['consumer', 'loyalty', 'business', NULL]) AS segment, DATE '2020-01-01' + draw_integer(i, 35, 1500)::integer AS joined_on
FROM range($rows // 20) r(i);

-- table stores
SELECT i::integer AS id, 'Store ' || i AS name, draw_region(i, 36) AS region FROM range(400) r(i);

-- table order_lines
FROM generate_lines(0, $rows);

-- An incremental load: returns and removed lines of the last two months, and orders that arrived late.
-- table order_changes
SELECT * REPLACE ('returned' AS status), ship_postcode < '05' AS is_deleted
FROM generate_lines($rows * 89 // 100, $rows * 99 // 100) WHERE hash(order_number) % 10 = 0
UNION ALL
SELECT * REPLACE ('L' || order_number AS order_number), false FROM generate_lines($rows * 988 // 1000, $rows * 99 // 100);

-- partitioning order_lines
month(ordered_at);

-- parameters filters
get_time($rows)::date + 1 - draw_zipf(seed, 1, 120)::integer AS end_date,
end_date - draw_element(seed, 2, [30, 7, 90, 14, 365]) AS start_date,
draw_category(seed, 3) AS category, draw_channel(seed, 4) AS channel, draw_region(seed, 5) AS region, draw_country(seed, 6) AS country,
draw_zipf(seed, 7, 400) AS store_id, draw_customer(seed, 8) AS customer_id,
make_uuid(draw_integer(seed, 9, $rows // 20), 3) AS deleted_customer_id,
get_order_number((row_count - 1 - draw_integer(seed, 10, $rows // 200)) // 3) AS recent_order_number,
get_time(row_count) AS current_time_text;

-- query revenue_summary 18
SELECT sum(order_lines.total) AS sum, sum(order_lines.total - coalesce(order_lines.discount, 0) - order_lines.cost) AS margin,
  avg(order_lines.quantity) AS avg, count(*) AS count
FROM order_lines
WHERE order_lines.ordered_at >= DATE '${start_date}' AND order_lines.ordered_at < DATE '${end_date}'
  AND order_lines.channel = '${channel}' AND (order_lines.status <> 'canceled' OR order_lines.status IS NULL);

-- query daily_revenue 16
SELECT CAST(order_lines.ordered_at AS date) AS ordered_at, order_lines.channel AS channel, sum(order_lines.total) AS sum
FROM order_lines LEFT JOIN stores AS stores__via__store_id ON order_lines.store_id = stores__via__store_id.id
WHERE order_lines.ordered_at >= DATE '${start_date}' AND order_lines.ordered_at < DATE '${end_date}'
  AND stores__via__store_id.region = '${region}'
GROUP BY CAST(order_lines.ordered_at AS date), order_lines.channel
ORDER BY CAST(order_lines.ordered_at AS date) ASC, order_lines.channel ASC;

-- query top_products 14
SELECT products__via__sku.title AS title, products__via__sku.brand AS brand, sum(order_lines.total) AS sum, sum(order_lines.quantity) AS sum_2
FROM order_lines LEFT JOIN products AS products__via__sku ON order_lines.sku = products__via__sku.sku
WHERE order_lines.ordered_at >= DATE '${start_date}' AND order_lines.ordered_at < DATE '${end_date}'
  AND products__via__sku.category = '${category}'
GROUP BY products__via__sku.title, products__via__sku.brand ORDER BY 3 DESC, 1 ASC LIMIT 10;

-- query buyers_by_segment 8
SELECT shoppers__via__customer_id.segment AS segment, count(DISTINCT order_lines.customer_id) AS count, sum(order_lines.total) AS sum
FROM order_lines LEFT JOIN shoppers AS shoppers__via__customer_id ON order_lines.customer_id = shoppers__via__customer_id.id
WHERE order_lines.ordered_at >= DATE '${start_date}' AND order_lines.ordered_at < DATE '${end_date}' AND order_lines.ship_country = '${country}'
GROUP BY shoppers__via__customer_id.segment ORDER BY shoppers__via__customer_id.segment ASC;

-- query monthly_trend 10
SELECT source.month, source.sum, CAST(source.sum AS double precision) / nullif(lag(source.sum) OVER (ORDER BY source.month), 0) - 1 AS growth,
  sum(source.sum) OVER (ORDER BY source.month ROWS UNBOUNDED PRECEDING) AS cumulative
FROM (
  SELECT CAST(date_trunc('month', order_lines.ordered_at) AS date) AS month, sum(order_lines.total) AS sum
  FROM order_lines WHERE order_lines.store_id = ${store_id} GROUP BY 1) AS source
ORDER BY source.month ASC;

-- query return_rate 10
SELECT source.utm_source, source.basket, count(*) AS count,
  CAST(sum(CASE WHEN source.status = 'returned' THEN 1 ELSE 0.0 END) AS double precision) / nullif(count(*), 0) AS share
FROM (
  SELECT ordered_at, status, utm_source, ship_country,
    CASE WHEN total < 25 THEN 'small' WHEN total < 200 THEN 'medium' ELSE 'large' END AS basket
  FROM order_lines) AS source
WHERE CAST(source.ordered_at AS date) BETWEEN DATE '${start_date}' AND DATE '${end_date}' AND source.ship_country = '${country}'
GROUP BY source.utm_source, source.basket ORDER BY source.utm_source ASC, source.basket ASC;

-- query latest_lines 10
SELECT * FROM order_lines WHERE order_lines.store_id = ${store_id}
ORDER BY order_lines.ordered_at DESC, order_lines.order_number, order_lines.line_number LIMIT 50;

-- query customer_history 9
SELECT order_lines.order_number, order_lines.line_number, order_lines.ordered_at, order_lines.status, order_lines.total,
  order_lines.ship_address, products__via__sku.title
FROM order_lines LEFT JOIN products AS products__via__sku ON order_lines.sku = products__via__sku.sku
WHERE order_lines.customer_id = '${customer_id}' ORDER BY 3 DESC, 1, 2 LIMIT 2000;

-- query coupon_search 5
SELECT order_lines.coupon_code AS coupon_code FROM order_lines WHERE lower(order_lines.coupon_code) LIKE '%save${store_id}%'
GROUP BY order_lines.coupon_code ORDER BY order_lines.coupon_code ASC LIMIT 100;

-- insert order_lines 1
FROM generate_lines(${row_count}, ${next_row_count});

-- write delete_customer 0.5
DELETE FROM order_lines WHERE customer_id = '${deleted_customer_id}';

-- write update_order 2
UPDATE order_lines SET status = 'shipped', shipped_at = '${current_time_text}' WHERE order_number = '${recent_order_number}';

-- merge merge_changes
MERGE INTO order_lines t USING order_changes s ON t.order_number = s.order_number AND t.line_number = s.line_number
WHEN MATCHED AND s.is_deleted THEN DELETE
WHEN MATCHED THEN UPDATE SET status = s.status, total = s.total, discount = s.discount, shipped_at = s.shipped_at
WHEN NOT MATCHED AND NOT s.is_deleted THEN INSERT VALUES (s.order_number, s.line_number, s.ordered_at, s.customer_id, s.sku, s.store_id,
  s.channel, s.status, s.quantity, s.unit_price, s.discount, s.tax, s.total, s.cost, s.coupon_code, s.payment_method, s.ship_mode,
  s.ship_country, s.ship_city, s.ship_postcode, s.ship_address, s.shipped_at, s.utm_source, s.is_gift, s.delivery_note);

-- checksum final_lines
SELECT ordered_at::date, status, count(*), min(order_number), count(DISTINCT customer_id), max(sku), sum(line_number + store_id + quantity),
  sum(unit_price + tax + total + cost), sum(discount), max(shipped_at), count(*) FILTER (WHERE is_gift),
  sum(length(concat(channel, coupon_code, payment_method, ship_mode, ship_country, ship_city, ship_postcode, ship_address, utm_source, delivery_note)))
FROM order_lines GROUP BY 1, 2 ORDER BY 1, 2;
