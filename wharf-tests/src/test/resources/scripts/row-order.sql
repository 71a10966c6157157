-- case: DISTINCT ON precedes a set-returning function that is not a key
CREATE TABLE baskets (customer int, revision int, items text[]);
INSERT INTO baskets VALUES (1, 1, '{tea}'), (1, 2, '{rice,salt,oil}'), (2, 1, '{milk}'), (2, 2, '{}');
SELECT DISTINCT ON (customer) customer, revision, unnest(items) FROM baskets ORDER BY customer, revision DESC; -- rows: 1|2|rice 1|2|salt 1|2|oil
SELECT DISTINCT ON (customer) generate_series(revision, 1, -1) FROM baskets ORDER BY customer, revision DESC; -- rows: 2 1 2 1
SELECT DISTINCT ON (customer) generate_subscripts(items, 1), upper(unnest(items)) FROM baskets ORDER BY customer, revision DESC; -- rows: 1|RICE 2|SALT 3|OIL
SELECT DISTINCT ON (customer) jsonb_array_elements_text(to_jsonb(items)) FROM baskets ORDER BY customer, revision DESC; -- rows: rice salt oil
SELECT DISTINCT ON (customer, revision) customer, generate_series(1, 2) FROM baskets ORDER BY customer; -- rows: 1|1 1|2 1|1 1|2 2|1 2|2 2|1 2|2
SELECT DISTINCT ON (count(*)) customer, unnest(array_agg(revision ORDER BY revision DESC)) FROM baskets GROUP BY 1 ORDER BY count(*), 1; -- rows: 1|2 1|1
SELECT DISTINCT ON (customer) count(*) OVER (), unnest(items) FROM baskets ORDER BY customer, revision DESC; -- rows: 4|rice 4|salt 4|oil
SELECT DISTINCT ON (customer) unnest(items) FROM baskets ORDER BY customer, revision DESC LIMIT 1 OFFSET 1; -- rows: salt
SELECT DISTINCT ON (customer) unnest(items) AS item FROM baskets ORDER BY customer, item; -- rows: oil milk
SELECT DISTINCT customer, generate_series(1, 2) / 3 FROM baskets ORDER BY customer; -- rows: 1|0 2|0
SELECT count(*) FROM (SELECT DISTINCT ON (customer) unnest(items) FROM baskets) s; -- rows: 2
SELECT c, ARRAY(SELECT DISTINCT ON (customer) unnest(items) FROM baskets WHERE customer = c ORDER BY customer, revision DESC)
FROM generate_series(1, 2) c ORDER BY c; -- rows: 1|{rice,salt,oil} 2|{}
CREATE TABLE stock AS SELECT unnest(items) AS item FROM baskets;
DELETE FROM stock WHERE item NOT IN (SELECT DISTINCT ON (customer) unnest(items) FROM baskets ORDER BY customer, revision DESC); -- count: 2
SELECT item FROM stock ORDER BY 1; -- rows: oil rice salt

-- case: ORDER BY keeps the elements of an expanded row adjacent and in order
CREATE TABLE routes AS SELECT n AS id, ARRAY[3, 1, 2] AS stops FROM generate_series(1, 30000) g(n);
SELECT string_agg(stop::text, '') = repeat('312', 30000) FROM (SELECT unnest(stops) AS stop FROM routes ORDER BY id DESC) s; -- rows: t
SELECT string_agg(stop::text, '') = repeat('312', 30000) FROM (SELECT unnest(stops) AS stop FROM routes ORDER BY id % 3) s; -- rows: t
SELECT array_to_string(ARRAY(SELECT generate_series(3, 1, -1) FROM routes ORDER BY stops), '') = repeat('321', 30000); -- rows: t
SELECT generate_series(2, id * 2 - 1, id * 2 - 3) FROM routes WHERE id < 3 ORDER BY id; -- rows: 2 1 2 3
SELECT generate_series(0.5, id, 0.5) FROM routes WHERE id = 1 ORDER BY id; -- rows: 0.5 1.0
SELECT generate_series(TIMESTAMP '2026-01-02', '2026-01-01', '-1 day')::date FROM routes WHERE id = 1 ORDER BY id; -- rows: 2026-01-02 2026-01-01
SELECT unnest(stops) FROM routes ORDER BY id FETCH FIRST 4 ROWS WITH TIES; -- rows: 3 1 2 3 1 2
SELECT unnest(stops) FROM routes ORDER BY id OFFSET 1 FETCH FIRST 1 ROW WITH TIES; -- rows: 1 2
SELECT unnest(stops) FROM routes ORDER BY id % 2 LIMIT (SELECT 4); -- rows: 3 1 2 3
SELECT n, (SELECT unnest(stops) FROM routes WHERE id <= n ORDER BY id LIMIT 1 OFFSET n) FROM generate_series(1, 3) n ORDER BY n; -- rows: 1|1 2|2 3|3
SELECT 'a', unnest(ARRAY[2, 1]) ORDER BY 1; -- rows: a|2 a|1

-- case: a volatile sort key or array is evaluated once for each expanded row
SELECT count(DISTINCT id) FROM (SELECT gen_random_uuid() AS id, generate_series(1, 3) FROM generate_series(1, 5) n ORDER BY 1) s; -- rows: 5
SELECT count(DISTINCT id) FROM (SELECT gen_random_uuid() AS id, generate_series(1, 3) FROM generate_series(1, 5) n ORDER BY n) s; -- rows: 15
SELECT count(*) FILTER (WHERE item = 'z'), count(*) - count(item)
FROM (SELECT unnest(string_to_array(repeat('a,', (random() * 9)::int) || 'z', ',')) AS item FROM generate_series(1, 200) n) s; -- rows: 200|0

-- case: string_agg sorts its DISTINCT arguments
CREATE TABLE visits (customer int, channel text);
INSERT INTO visits VALUES (1, 'app'), (1, 'web'), (2, 'web'), (2, 'app'), (2, NULL), (2, 'web');
SELECT channels, count(*) FROM (SELECT string_agg(DISTINCT channel, '+') AS channels FROM visits GROUP BY customer) v GROUP BY 1; -- rows: app+web|2
SELECT string_agg(DISTINCT upper(channel), '+') FILTER (WHERE customer = 2), count(DISTINCT customer), count(*) FROM visits; -- rows: APP+WEB|2|6
SELECT string_agg(DISTINCT channel, customer::text) FROM visits; -- rows: app2app1web2web
SELECT string_agg(DISTINCT channel, customer::text ORDER BY customer::text DESC) FROM visits; -- rows: app2web1app1web
SELECT string_agg(DISTINCT channel, NULL) FROM visits GROUP BY ROLLUP (customer); -- rows: appweb appweb appweb
SELECT string_agg(DISTINCT channel, '+'), string_agg(DISTINCT 'a', '+') FROM (SELECT * FROM visits ORDER BY channel DESC) v; -- rows: app+web|a

-- case: a RANGE boundary beyond the largest float is an infinity
CREATE TABLE readings AS SELECT v::float8 AS v FROM (VALUES ('-Infinity'), ('-1.5e308'), ('0'), ('1e308'), ('1.5e308'), ('Infinity'), ('NaN')) t(v);
SELECT count(*) OVER (ORDER BY v RANGE BETWEEN 1e308 PRECEDING AND 1e308 FOLLOWING) FROM readings ORDER BY v; -- rows: 1 2 2 4 3 1 1
SELECT count(*) OVER (ORDER BY v DESC RANGE BETWEEN 1e308 FOLLOWING AND UNBOUNDED FOLLOWING) FROM readings ORDER BY v; -- rows: 1 1 2 3 3 6 7

-- case: RANGE frames with infinite and mixed-sign offsets
CREATE TABLE readings AS SELECT v::float8 AS v FROM (VALUES ('-Infinity'), ('2'), ('Infinity'), ('NaN'), (NULL)) t(v);
SELECT count(*) OVER (ORDER BY v RANGE BETWEEN CURRENT ROW AND 'Infinity' FOLLOWING) FROM readings ORDER BY v; -- rows: 3 2 1 1 1
SELECT count(*) OVER (ORDER BY v RANGE 'Infinity' PRECEDING) FROM readings ORDER BY v; -- rows: 1 2 3 1 1
SELECT count(*) OVER (ORDER BY v::real DESC RANGE 'Infinity' PRECEDING) FROM readings ORDER BY v; -- rows: 3 2 1 1 1
SELECT count(*) OVER (ORDER BY v DESC RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING) FROM readings ORDER BY v; -- rows: 3 3 3 1 1
SELECT count(*) OVER (ORDER BY v RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' PRECEDING) FROM readings ORDER BY v; -- rows: 1 1 3 1 1
SELECT count(*) OVER (ORDER BY v RANGE BETWEEN 'Infinity' FOLLOWING AND 'Infinity' FOLLOWING) FROM readings ORDER BY v; -- rows: 3 1 1 1 1
SELECT count(*) OVER (ORDER BY v RANGE BETWEEN CURRENT ROW AND 'NaN' FOLLOWING) FROM readings; -- error: 22013
SELECT count(*) OVER (ORDER BY v RANGE '-Infinity' PRECEDING) FROM readings; -- error: 22013
CREATE TABLE days AS SELECT TIMESTAMP '2026-03-05' + n * INTERVAL '1 day' AS t FROM generate_series(0, 3) n;
SELECT count(*) OVER (ORDER BY t RANGE '1 month -30 days' PRECEDING) FROM days ORDER BY t; -- rows: 0 0 0 0
SELECT count(*) OVER (ORDER BY t RANGE BETWEEN UNBOUNDED PRECEDING AND '1 month -30 days' PRECEDING) FROM days ORDER BY t; -- rows: 3 4 4 4
SELECT count(*) OVER (ORDER BY t RANGE '1 month -31 days' PRECEDING) FROM days; -- error: 22013
