-- Held out: run it for correctness, and time it only for a final result. Looker tiles on a year of card payments in an unpartitioned
-- table, with filtered measures, derived tables and a pivot. docs/benchmarks.md defines the format.

-- macro get_time
(row_index) AS TIMESTAMP '2025-04-01' + to_seconds(floor(row_index::double / $rows * 364.5 * 86400)::bigint);

-- macro get_payment_id
(row_index) AS 'pay_' || make_hex(row_index, 1, 20);

-- macro get_merchant_id
(merchant_index) AS 'acct_' || make_hex(merchant_index, 2, 12);

-- macro list_currencies
() AS ['USD', 'EUR', 'GBP', 'INR', 'BRL', 'JPY', 'CAD', 'AUD'];

-- macro draw_sector
(seed, salt) AS draw_element(seed, salt, ['retail', 'software', 'travel', 'food', 'gaming', 'charity', 'transport', 'health']);

-- macro generate_payments
(first_row, end_row) AS TABLE
SELECT get_payment_id(i) AS payment_id, i AS ledger_sequence, get_time(i) AS created_at, get_merchant_id(merchant_index) AS merchant_id,
  make_hex(card_index, 3, 16) AS card_fingerprint, draw_element(card_index, 4, ['credit', 'debit', 'prepaid']) AS funding,
  draw_country(card_index, 5) AS card_country, draw_element(merchant_index, 6, list_currencies()) AS currency, amount,
  CASE WHEN status <> 'declined' THEN (amount * 0.029 + 0.3)::decimal(14, 4) END AS fee, status,
  CASE WHEN status = 'declined' THEN draw_element(i, 7, ['insufficient_funds', 'do_not_honor', 'expired_card', 'suspected_fraud', 'invalid_cvc']) END AS decline_code,
  CASE WHEN draw_uniform(i, 8) < 0.95 THEN pow(draw_uniform(i, 9), 4) END AS risk_score, draw_uniform(i, 10) < 0.35 AS is_recurring,
  CASE WHEN status <> 'declined' AND i < $rows * 0.99 THEN get_time(i)::date + 1 + draw_zipf(i, 11, 7)::integer END AS settled_on,
  CASE WHEN draw_uniform(card_index, 12) < 0.7 THEN make_email(card_index) END AS receipt_email,
  'Invoice ' || draw_integer(i, 13, 1000000) || ' for ' || draw_element(i, 14, ['goods', 'a subscription', 'a booking', 'services']) AS description
FROM (
  SELECT i, draw_zipf(i, 15, $rows // 500) AS merchant_index, floor(pow(draw_uniform(i, 16), 2) * ($rows // 8))::bigint AS card_index,
    ((99 + draw_zipf(i, 17, 300000)) / 100)::decimal(14, 2) AS amount,
    CASE WHEN draw_uniform(i, 18) < 0.87 THEN 'captured' ELSE draw_element(i, 19, ['declined', 'declined', 'refunded', 'disputed']) END AS status
  FROM range(first_row, end_row) r(i));

-- table merchants
SELECT get_merchant_id(i) AS merchant_id, 'Merchant ' || i AS name, draw_sector(i, 30) AS sector, draw_country(i, 31) AS country,
  CASE WHEN draw_uniform(i, 32) < 0.6 THEN 'manager-' || draw_zipf(i, 33, 80) END AS account_manager
FROM range($rows // 500) r(i);

-- table exchange_rates
SELECT DATE '2025-04-01' + (i // 8)::integer AS rate_date, (list_currencies())[i % 8 + 1] AS currency,
  ([1, 1.1, 1.3, 0.012, 0.18, 0.007, 0.72, 0.65][i % 8 + 1] * (1 + sign(i % 8) * draw_uniform(i, 34) / 20))::decimal(10, 4) AS usd_rate
FROM range(8 * 400) r(i);

-- table payments
FROM generate_payments(0, $rows);

-- A processor's reconciliation file, which corrects payments of the whole year, voids a few and adds the missing ones.
-- table reconciled_payments
SELECT * REPLACE (CASE WHEN draw_uniform(ledger_sequence, 35) < 0.05 THEN 'voided' ELSE 'refunded' END AS status, 0::decimal(14, 4) AS fee)
FROM generate_payments(0, $rows * 99 // 100) WHERE draw_uniform(ledger_sequence, 36) < 0.005
UNION ALL
SELECT * REPLACE (payment_id || 'r' AS payment_id) FROM generate_payments($rows * 989 // 1000, $rows * 99 // 100);

-- parameters filters
(get_time($rows)::date + 1 - draw_zipf(seed, 1, 60)::integer)::timestamp AS range_end,
draw_element(seed, 2, [7, 30, 28, 90, 180]) AS day_count, range_end - to_days(day_count) AS range_start,
get_merchant_id(draw_zipf(seed, 3, $rows // 500)) AS merchant_id, draw_sector(seed, 4) AS sector, draw_country(seed, 5) AS country,
'manager-' || draw_zipf(seed, 6, 80) AS account_manager, (95 - draw_zipf(seed, 7, 30)) / 100 AS risk_threshold,
get_payment_id(row_count - 1 - floor(pow(draw_uniform(seed, 8), 4) * $rows)) AS payment_id,
get_payment_id(row_count - 1 - draw_integer(seed, 9, $rows // 100)) AS recent_payment_id,
make_hex(draw_integer(seed, 10, $rows // 8), 3, 16) AS card_fingerprint, make_email(draw_integer(seed, 11, $rows // 8)) AS email,
50 * draw_zipf(seed, 12, 5) AS page_offset;

-- query period_comparison 18
SELECT CASE WHEN payments.created_at >= TIMESTAMP '${range_start}' THEN 'current' ELSE 'previous' END AS "payments.period",
  COALESCE(SUM(CASE WHEN payments.status = 'captured' THEN payments.amount ELSE NULL END), 0) AS "payments.volume",
  COALESCE(SUM(payments.fee), 0) AS "payments.fees", COUNT(CASE WHEN payments.status = 'declined' THEN 1 ELSE NULL END) AS "payments.declines"
FROM payments
WHERE payments.created_at >= (SELECT TIMESTAMP '${range_start}' + (-${day_count} || ' day')::interval)
  AND payments.created_at < TIMESTAMP '${range_end}' AND payments.merchant_id = '${merchant_id}'
GROUP BY 1 ORDER BY 1 FETCH NEXT 500 ROWS ONLY;

-- query weekly_usd_volume 12
SELECT DATE_TRUNC('week', payments.created_at)::date AS "payments.created_week",
  COALESCE(SUM(payments.amount * exchange_rates.usd_rate), 0) AS "payments.usd_volume"
FROM payments
LEFT JOIN merchants ON payments.merchant_id = merchants.merchant_id
LEFT JOIN exchange_rates ON exchange_rates.currency = payments.currency AND exchange_rates.rate_date = payments.created_at::date
WHERE payments.created_at >= TIMESTAMP '${range_start}' AND payments.created_at < TIMESTAMP '${range_end}'
  AND merchants.sector = '${sector}' AND payments.status = 'captured'
GROUP BY 1 ORDER BY 1 DESC FETCH NEXT 500 ROWS ONLY;

-- query decline_pivot 12
SELECT * FROM (
  SELECT *, DENSE_RANK() OVER (ORDER BY created_date DESC) AS row_rank, DENSE_RANK() OVER (ORDER BY decline_code) AS column_rank
  FROM (
    SELECT payments.created_at::date AS created_date, payments.decline_code, COUNT(*) AS decline_count
    FROM payments
    WHERE payments.created_at >= TIMESTAMP '${range_start}' AND payments.created_at < TIMESTAMP '${range_end}'
      AND payments.card_country = '${country}' AND payments.decline_code IS NOT NULL
    GROUP BY 1, 2) cells) ranked
WHERE row_rank <= 60 AND column_rank <= 50 ORDER BY row_rank, column_rank;

-- query dispute_ranking 10
SELECT merchants.name AS "merchants.name", COUNT(*) AS "payments.count",
  COUNT(CASE WHEN payments.status = 'disputed' THEN 1 ELSE NULL END) AS "payments.disputes", AVG(payments.risk_score) AS "payments.mean_risk"
FROM payments LEFT JOIN merchants ON payments.merchant_id = merchants.merchant_id
WHERE payments.created_at >= TIMESTAMP '${range_start}' AND payments.created_at < TIMESTAMP '${range_end}'
  AND merchants.account_manager = '${account_manager}'
GROUP BY 1 HAVING COUNT(*) >= 5 ORDER BY 3 DESC, 1 FETCH NEXT 20 ROWS ONLY;

-- query repeat_cards 8
WITH card_facts AS (
  SELECT card_fingerprint, COUNT(*) AS payment_count, SUM(amount) AS total_amount FROM payments
  WHERE merchant_id = '${merchant_id}' AND created_at >= TIMESTAMP '${range_start}' AND status <> 'declined' GROUP BY 1)
SELECT CASE WHEN payment_count < 2 THEN '1' WHEN payment_count < 5 THEN '2 to 4' ELSE '5 or more' END AS "card_facts.tier",
  COUNT(*) AS "card_facts.count", AVG(total_amount) AS "card_facts.mean_amount"
FROM card_facts GROUP BY 1 ORDER BY 1 FETCH NEXT 500 ROWS ONLY;

-- query settlement_totals 8
SELECT payments.currency, payments.funding, SUM(payments.amount - payments.fee) AS net_amount,
  AVG(payments.settled_on - payments.created_at::date) AS mean_days
FROM payments WHERE payments.settled_on >= TIMESTAMP '${range_end}'::date - 7 AND payments.settled_on < TIMESTAMP '${range_end}'::date
GROUP BY ROLLUP (payments.currency, payments.funding) ORDER BY 1, 2;

-- query review_queue 10
SELECT payments.payment_id, payments.created_at, merchants.name, payments.amount, payments.risk_score, payments.receipt_email
FROM payments LEFT JOIN merchants ON payments.merchant_id = merchants.merchant_id
WHERE payments.created_at >= TIMESTAMP '${range_start}' AND payments.risk_score > ${risk_threshold}
  AND (payments.card_country <> merchants.country OR payments.funding = 'prepaid')
ORDER BY payments.amount DESC, payments.payment_id FETCH NEXT 100 ROWS ONLY;

-- query merchant_ledger 12
SELECT * FROM payments WHERE merchant_id = '${merchant_id}' ORDER BY ledger_sequence DESC, payment_id LIMIT 50 OFFSET ${page_offset};

-- query payment_detail 10
SELECT payments.*, merchants.name FROM payments LEFT JOIN merchants ON payments.merchant_id = merchants.merchant_id
WHERE payments.payment_id = '${payment_id}';

-- insert payments 1
FROM generate_payments(${row_count}, ${next_row_count});

-- write refund_payment 2
UPDATE payments SET status = 'refunded', fee = 0 WHERE payment_id = '${recent_payment_id}' AND status = 'captured';

-- write redact_email 0.5
UPDATE payments SET receipt_email = NULL, description = 'redacted' WHERE receipt_email = '${email}';

-- write delete_card 0.5
DELETE FROM payments WHERE card_fingerprint = '${card_fingerprint}';

-- merge merge_reconciled
MERGE INTO payments t USING reconciled_payments s ON t.payment_id = s.payment_id
WHEN MATCHED AND s.status = 'voided' THEN DELETE
WHEN MATCHED THEN UPDATE SET status = s.status, fee = s.fee, settled_on = COALESCE(t.settled_on, s.settled_on)
WHEN NOT MATCHED AND s.status <> 'voided' THEN INSERT VALUES (s.payment_id, s.ledger_sequence, s.created_at, s.merchant_id, s.card_fingerprint,
  s.funding, s.card_country, s.currency, s.amount, s.fee, s.status, s.decline_code, s.risk_score, s.is_recurring, s.settled_on,
  s.receipt_email, s.description);

-- checksum final_payments
SELECT created_at::date, status, count(*), min(payment_id), sum(ledger_sequence), max(merchant_id), max(card_fingerprint), sum(amount), sum(fee),
  avg(risk_score), count(*) FILTER (WHERE is_recurring), sum(settled_on - created_at::date),
  sum(length(concat(funding, card_country, currency, decline_code, receipt_email, description)))
FROM payments GROUP BY 1, 2 ORDER BY 1, 2;
