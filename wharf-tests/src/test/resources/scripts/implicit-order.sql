-- case: WITH TIES compares every field of a row
CREATE TABLE jobs AS SELECT id, id % 2 AS priority FROM generate_series(1, 100) id;
SELECT id FROM jobs ORDER BY (priority, id) FETCH FIRST 1 ROW WITH TIES; -- rows: 2
SELECT id FROM jobs ORDER BY (priority, (id / 5, 0)), id / 3 DESC FETCH FIRST 1 ROW WITH TIES; -- rows: 4
DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY (priority, id) FETCH FIRST 1 ROW WITH TIES); -- count: 1

-- case: a correlated VALUES list keeps its order on a large table
CREATE TABLE contacts AS SELECT id, 'm' || id AS mobile, 'o' || id AS office, 'h' || id AS home FROM generate_series(1, 300000) id;
SELECT count(*) FROM contacts WHERE mobile <> (SELECT phone FROM (VALUES (mobile), (office), (home)) v(phone) WHERE phone IS NOT NULL LIMIT 1); -- rows: 0
SELECT count(*) FROM contacts WHERE home <> (SELECT phone FROM (VALUES (mobile), (office), (home)) v(phone) OFFSET 2); -- rows: 0
SELECT count(*) FROM contacts WHERE mobile || office || home <> (SELECT string_agg(phone, '') FROM (VALUES (mobile), (office), (home)) v(phone)); -- rows: 0
SELECT count(*) FROM contacts, LATERAL (SELECT phone, row_number() OVER () AS n FROM (VALUES (mobile), (office), (home)) v(phone)) p WHERE (n = 2) <> (phone = office); -- rows: 0

-- case: the elements of an array keep their order on a large table
CREATE TABLE routes AS SELECT id, ARRAY[id % 7, 9, id % 3, 8, id] AS hubs FROM generate_series(1, 200000) id;
SELECT count(*) FROM (SELECT array_agg(hub) AS hubs, id FROM routes, unnest(hubs) hub GROUP BY id) a JOIN routes USING (id) WHERE a.hubs <> routes.hubs; -- rows: 0
SELECT count(*) FROM routes WHERE hubs <> ARRAY(SELECT hub FROM unnest(hubs) hub); -- rows: 0
SELECT count(*) FROM routes WHERE 9 <> (SELECT hub FROM unnest(hubs) hub WHERE hub > 7 LIMIT 1); -- rows: 0
SELECT count(*) FROM routes WHERE ARRAY[id, id - 1, id - 2] <> ARRAY(SELECT generate_series(id, id - 2, -1)); -- rows: 0
SELECT length(replace(replace(string_agg(letter, ''), 'cab', ''), 'zy', '')) FROM routes, unnest(CASE WHEN id % 2 = 0 THEN '{c,a,b}'::text[] ELSE '{z,y}' END) letter WHERE id < 50000; -- rows: 0

-- case: a lookup does not reorder an array or a list
CREATE TABLE hubs AS SELECT id, 'n' || id AS name FROM generate_series(1, 120000) id;
SELECT ARRAY(SELECT (SELECT max(name) FROM hubs WHERE id = hub) FROM unnest(ARRAY[90000, 5, 70000, 3]) hub); -- rows: {n90000,n5,n70000,n3}
SELECT string_agg((SELECT max(name) FROM hubs WHERE id = hub), ',') FROM (VALUES (90000), (5), (70000), (3)) v(hub); -- rows: n90000,n5,n70000,n3
SELECT (SELECT max(name) FROM hubs WHERE id = hub) FROM unnest(ARRAY[90000, 5, 70000, 3]) hub; -- rows: n90000 n5 n70000 n3
SELECT name FROM unnest(ARRAY[90000, 5, 70000, 3]) hub LEFT JOIN LATERAL (SELECT max(name) AS name FROM hubs WHERE id = hub) h ON true LIMIT 2; -- rows: n90000 n5
SELECT hub FROM generate_series(120009, 119990, -1) hub WHERE (SELECT count(*) FROM hubs WHERE id = hub) > 0 LIMIT 1; -- rows: 120000
WITH names AS (SELECT (SELECT max(name) FROM hubs WHERE id = hub) AS name FROM unnest(ARRAY[90000, 5, 70000]) hub) SELECT (SELECT string_agg(name, ',') FROM names), (SELECT name FROM names LIMIT 1); -- rows: n90000,n5,n70000|n90000

-- case: UNION ALL keeps the order of its branches
CREATE TABLE customers AS SELECT id, id % 5 AS region FROM generate_series(1, 60) id;
CREATE TABLE rates AS SELECT id AS customer_id, id % 6 AS region, id AS rate FROM generate_series(1, 150) id;
SELECT count(*) FROM customers c WHERE c.id <> (SELECT rate FROM rates WHERE customer_id = c.id UNION ALL SELECT rate + 1000 FROM rates WHERE region = c.region LIMIT 1); -- rows: 0
SELECT rate FROM rates WHERE customer_id = 7 UNION ALL SELECT -1 LIMIT 1; -- rows: 7
SELECT ARRAY(SELECT max(rate) FROM rates UNION ALL SELECT -1 UNION ALL SELECT min(rate) FROM rates); -- rows: {150,-1,1}
SELECT ARRAY((SELECT rate FROM rates ORDER BY rate DESC LIMIT 2) UNION ALL VALUES (7), (0) UNION ALL (SELECT id FROM customers ORDER BY id LIMIT 2)); -- rows: {150,149,7,0,1,2}
(SELECT region, count(*) FROM customers WHERE region < 2 GROUP BY 1 ORDER BY 1 DESC) UNION ALL SELECT -1, 0; -- rows: 1|12 0|12 -1|0

-- Wharf-only case: a correlated recursion and a sorted subquery keep their order
CREATE TABLE links AS SELECT id, CASE WHEN id % 4 > 0 THEN id - 1 END AS parent FROM generate_series(0, 99999) id;
SELECT count(*) FROM links l WHERE id % 4 = 3 AND ARRAY[id, id - 1, id - 2, id - 3] <> (WITH RECURSIVE path AS (SELECT id, parent FROM links WHERE id = l.id UNION ALL SELECT p.id, p.parent FROM links p JOIN path ON p.id = path.parent) SELECT array_agg(id) FROM path); -- rows: 0
SELECT count(*) FROM links l WHERE id % 4 = 0 AND ARRAY[id + 3, id + 2, id + 1, id] <> (SELECT array_agg(s.id) FROM (SELECT id FROM links WHERE id / 4 = l.id / 4 ORDER BY id DESC) s, (SELECT 1) one); -- rows: 0

-- case: DO NOTHING keeps the first row whatever the query joins
CREATE TABLE scans AS SELECT id, id % 6 AS hub FROM generate_series(1, 150) id;
CREATE TABLE parcels (id integer PRIMARY KEY, hub integer, scan_count bigint);
INSERT INTO parcels SELECT id, hub, (SELECT count(*) FROM scans WHERE scans.hub = v.hub) FROM (VALUES (1, 3), (1, 0), (1, 2), (1, 1)) v(id, hub) ON CONFLICT DO NOTHING RETURNING hub; -- rows: 3
INSERT INTO parcels SELECT 2, u.hub, n FROM unnest(ARRAY[4, 0, 2, 1]) u(hub) LEFT JOIN LATERAL (SELECT count(*) AS n FROM scans WHERE scans.hub = u.hub) s ON true ON CONFLICT DO NOTHING RETURNING hub; -- rows: 4
INSERT INTO parcels SELECT 3, hub, (SELECT count(*) FROM scans WHERE scans.hub = r.hub) FROM jsonb_to_recordset('[{"hub": 5}, {"hub": 0}, {"hub": 1}]') r(hub int) ON CONFLICT DO NOTHING RETURNING hub; -- rows: 5
INSERT INTO parcels SELECT 4, max(hub), 0 FROM scans UNION ALL SELECT 4, -1, 0 ON CONFLICT DO NOTHING RETURNING hub; -- rows: 5
INSERT INTO parcels SELECT 5 + id % 2, id, 0 FROM scans ORDER BY id DESC ON CONFLICT DO NOTHING RETURNING hub; -- rows: 150 149

-- case: RETURNING has the order of the inserted rows
CREATE TABLE parcels (id integer PRIMARY KEY, hub integer);
INSERT INTO parcels VALUES (4, 0), (2, 0);
INSERT INTO parcels VALUES (9, 1), (2, 1), (7, 1), (4, 1), (1, 1) ON CONFLICT (id) DO UPDATE SET hub = excluded.hub RETURNING id; -- rows: 9 2 7 4 1
INSERT INTO parcels VALUES (19, 2), (2, 1), (17, 2), (4, 2), (11, 2) ON CONFLICT (id) DO UPDATE SET hub = excluded.hub WHERE parcels.hub <> excluded.hub RETURNING id; -- rows: 19 17 4 11
INSERT INTO parcels SELECT id, 3 FROM unnest(ARRAY[29, 2, 27, 21, 29]) id ON CONFLICT DO NOTHING RETURNING id; -- rows: 29 27 21
INSERT INTO parcels SELECT id + 100, 4 FROM parcels WHERE id < 10 ORDER BY id DESC RETURNING id; -- rows: 109 107 104 102 101
INSERT INTO parcels SELECT id + 200, 4 FROM parcels ORDER BY id * interval '1 day' DESC LIMIT 3 RETURNING id; -- rows: 309 307 304
WITH added AS (INSERT INTO parcels SELECT id, 5 FROM generate_series(90000, 1000, -1) id RETURNING id) SELECT count(*) FROM (SELECT id, row_number() OVER () AS n FROM added) a WHERE id + n <> 90001; -- rows: 0

-- case: a subquery that is evaluated twice keeps its order
CREATE TABLE routes AS SELECT 1 AS id, ARRAY['30', '10', '20'] AS hubs;
SELECT nullif((SELECT hub::integer FROM unnest(hubs) hub LIMIT 1), 0) FROM routes; -- rows: 30
SELECT nullif((SELECT string_agg((hub::integer * 2)::text, ',') FROM unnest(hubs) hub), '') FROM routes; -- rows: 60,20,40
SELECT nullif((SELECT string_agg((60 / n)::text, ',') FROM (VALUES (2), (3), (1)) v(n)), '') FROM routes; -- rows: 30,20,60
SELECT (WITH v AS (SELECT n FROM (VALUES (5), (2), (id)) v(n) LIMIT 1) SELECT a.n + b.n FROM v a, v b) FROM routes; -- rows: 10

-- case: a lateral subquery keeps its order after a recursion or a sorted subquery
CREATE TABLE scans AS SELECT id, id % 5 AS hub FROM generate_series(1, 40) id;
CREATE TABLE latest (hub integer PRIMARY KEY, id integer);
WITH RECURSIVE h(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM h WHERE n < 3) INSERT INTO latest SELECT n, id FROM h, LATERAL (SELECT id FROM scans WHERE hub = n ORDER BY id DESC LIMIT 3) s ON CONFLICT DO NOTHING RETURNING id; -- rows: 36 37 38
SELECT s.id FROM (SELECT id FROM scans ORDER BY id LIMIT 2) h(n), LATERAL (SELECT id FROM scans WHERE hub = n ORDER BY id % 7, id) s LIMIT 2; -- rows: 21 1
SELECT string_agg(id::text, ',') FROM ((SELECT id FROM scans ORDER BY hub DESC, id LIMIT 2) UNION ALL (SELECT id FROM scans ORDER BY id DESC LIMIT 2) UNION ALL (SELECT id FROM scans ORDER BY id / 2, hub DESC LIMIT 3)) u; -- rows: 4,9,40,39,1,3,2

-- case: row numbers follow the branches of a large UNION ALL
CREATE TABLE large AS SELECT id FROM generate_series(1, 300000) id;
CREATE TABLE small AS SELECT -id AS id FROM generate_series(1, 10) id;
SELECT min(n), max(n) FROM (SELECT id, row_number() OVER () AS n FROM (SELECT id FROM large UNION ALL SELECT id FROM small UNION ALL SELECT id FROM large) u) s WHERE id < 0; -- rows: 300001|300010
SELECT n FROM (SELECT id, row_number() OVER () AS n FROM (SELECT id FROM small UNION ALL SELECT 0 UNION ALL SELECT id FROM large) u) s WHERE id = 0; -- rows: 11

-- case: LIMIT keeps the first row numbers
CREATE TABLE large AS SELECT id FROM generate_series(1, 300000) id;
CREATE TABLE small AS SELECT -id AS id FROM generate_series(1, 3) id;
SELECT row_number() OVER () FROM large LIMIT 3; -- rows: 1 2 3
SELECT row_number() OVER () FROM large LIMIT 3 OFFSET 100000; -- rows: 100001 100002 100003
SELECT row_number() OVER () FROM large OFFSET 299998; -- rows: 299999 300000
SELECT id < 0, row_number() OVER () FROM (SELECT id FROM small UNION ALL SELECT id FROM large) u LIMIT 3 OFFSET 1; -- rows: t|2 t|3 f|4
SELECT id, row_number() OVER () FROM (SELECT id FROM large ORDER BY id DESC) s LIMIT 2 OFFSET 1; -- rows: 299999|2 299998|3
SELECT row_number() OVER () AS n FROM large ORDER BY n DESC LIMIT 2; -- rows: 300000 299999
SELECT row_number() OVER (), count(*) OVER () FROM large ORDER BY 1 LIMIT 2; -- rows: 1|300000 2|300000
SELECT n FROM (SELECT row_number() OVER () AS n FROM large) s WHERE n > 5 ORDER BY n LIMIT 2; -- rows: 6 7
-- A LIMIT stops a long series early. Each division would fail at a later value.
SELECT x, n FROM (SELECT x, generate_series(1, 1000000000) AS n FROM (VALUES (9), (4)) v(x)) s WHERE 1 / (n - 77777777) = 0 LIMIT 2; -- rows: 9|1 9|2
SELECT x, n FROM (SELECT x, generate_series(1, x) AS n FROM (VALUES (100000), (3), (200000)) v(x)) s LIMIT 6 OFFSET 99999; -- rows: 100000|100000 3|1 3|2 3|3 200000|1 200000|2
SELECT n FROM generate_series(1, 500000) n ORDER BY n DESC LIMIT 2; -- rows: 500000 499999
SELECT x, n FROM (SELECT x, generate_series(200000, 1, -1) AS n FROM (VALUES (1), (NULL), (2)) v(x)) s ORDER BY x DESC, n DESC LIMIT 2 OFFSET 199999; -- rows: NULL|1 2|200000
SELECT n FROM generate_series(500000, 1, -1) n ORDER BY n LIMIT 2; -- rows: 1 2
SELECT x, n FROM (SELECT x, generate_series(1, 200000) AS n FROM (VALUES (2), (NULL), (1)) v(x)) s ORDER BY x NULLS FIRST, n LIMIT 2 OFFSET 199999; -- rows: NULL|200000 1|1

-- Wharf-only case: a LIMIT stops a long series that a subquery filters
-- PostgreSQL first stores all values of a series in FROM, here tens of gigabytes.
CREATE TABLE large AS SELECT id FROM generate_series(1, 300000) id;
SELECT n FROM generate_series(1, 2000000000) n WHERE n NOT IN (SELECT id FROM large) AND 1 / (n - 77777777) = 0 LIMIT 2 OFFSET 1; -- rows: 300002 300003
SELECT n FROM generate_series(2000000000, 1, -1) n WHERE n - 1999700000 NOT IN (SELECT id FROM large) AND 1 / (n - 77777777) = 0 LIMIT 2 OFFSET 1; -- rows: 1999699999 1999699998
SELECT n FROM generate_series(0.5, 900000000, 0.5) n WHERE n * 2 NOT IN (SELECT id FROM large) AND 1 / floor(n / 7777777 - 10)::int = 0 LIMIT 2; -- rows: 150000.5 150001.0
SELECT to_char(t, 'YYYYMMDDHH24MISS') FROM generate_series(timestamp '2030-01-01', '1970-01-01', interval '-1 second') t WHERE extract(second FROM t)::int NOT IN (SELECT id FROM large) AND 1 / (extract(year FROM t)::int - 1980) = 0 LIMIT 1 OFFSET 1; -- rows: 20291231235900

-- case: a repeated subquery keeps the order that its windows, limits and aggregates see
CREATE TABLE carriers (id integer, late_count float8, shipment_count integer);
INSERT INTO carriers VALUES (1, 2, 10), (2, 7, 10), (3, 1, 10);
SELECT nullif((WITH worst AS (SELECT id FROM carriers ORDER BY late_count / shipment_count DESC) SELECT id FROM worst LIMIT 1), 0); -- rows: 2
SELECT nullif((SELECT id FROM (SELECT id FROM carriers ORDER BY late_count / shipment_count DESC LIMIT 2) worst LIMIT 1), 0); -- rows: 2
SELECT nullif((WITH worst AS (SELECT id FROM carriers ORDER BY late_count / shipment_count DESC) SELECT string_agg(id::text, '') FROM worst), ''); -- rows: 213
SELECT nullif((WITH RECURSIVE r(n) AS (SELECT '3'::text::int UNION ALL SELECT n - 1 FROM r WHERE n > 1) SELECT string_agg(n::text, '') FROM r), ''); -- rows: 321
SELECT (WITH worst AS (SELECT id FROM (SELECT id FROM carriers WHERE shipment_count = k.n ORDER BY late_count DESC LIMIT 2) s LIMIT 1) SELECT id FROM worst WHERE EXISTS (TABLE worst)) FROM (VALUES (10)) k(n); -- rows: 2
WITH tiers(bound) AS (VALUES (5), (6), (20)) SELECT count(CASE WHEN id > 1 THEN nullif((SELECT bound FROM tiers WHERE bound >= 10 / (id - 1) ORDER BY bound LIMIT 1), 0) END) FROM carriers; -- rows: 2
WITH tiers(bound) AS (VALUES (20), (5), (6)) SELECT sum(CASE WHEN id > 1 THEN nullif((SELECT bound FROM tiers WHERE bound >= 10 / (id - 1) LIMIT 1), 0) END) FROM carriers; -- rows: 40
DELETE FROM carriers WHERE id = nullif((SELECT id FROM (SELECT id, row_number() OVER () AS n FROM (SELECT id FROM carriers ORDER BY late_count / shipment_count DESC) sorted) ranked WHERE n = 1), 0) RETURNING id; -- rows: 2

-- case: an array keeps its order after a recursion or a sorted subquery, and so do the ties that a window saw
CREATE TABLE hubs AS SELECT id FROM generate_series(1, 6) id;
SELECT nullif((SELECT x::bigint::int FROM (SELECT unnest(ARRAY[id, 0]) AS x FROM (SELECT id FROM hubs ORDER BY id DESC) sorted) s LIMIT 1 OFFSET 2), 77); -- rows: 5
SELECT id, (WITH w AS (SELECT string_agg(x::text, '') AS digits FROM (SELECT unnest(ARRAY[n, id]) AS x FROM (WITH RECURSIVE r(n) AS (SELECT 5 UNION ALL SELECT n - 2 FROM r WHERE n > 3) SELECT n FROM r) r) s) SELECT (SELECT digits FROM w) || (SELECT length(digits) FROM w)) FROM hubs WHERE id = 1; -- rows: 1|51314
SELECT nullif((SELECT string_agg(x::bigint::int::text, ',') FROM (SELECT lag(x, 1, 8) OVER () AS x FROM (SELECT x FROM (VALUES (0), (5), (4), (4)) v(x) ORDER BY 1 DESC) sorted) s), ''); -- rows: 8,5,4,4

-- case: a correlated subquery sees the order of a sorted input that omits its key
CREATE TABLE parcels (id integer, status text);
INSERT INTO parcels VALUES (1, 'new'), (2, 'new');
CREATE TABLE scans (parcel_id integer, status text, scanned_at integer);
INSERT INTO scans VALUES (1, 'created', 1), (1, 'delivered', 3), (1, 'sent', 2), (2, 'created', 4), (2, 'lost', 5);
WITH newest AS MATERIALIZED (SELECT parcel_id, status FROM scans ORDER BY scanned_at DESC)
SELECT (SELECT status FROM newest WHERE parcel_id = p.id AND status <> p.status LIMIT 1) FROM parcels p ORDER BY id; -- rows: delivered lost
WITH newest AS MATERIALIZED (SELECT parcel_id, status FROM scans ORDER BY scanned_at DESC)
SELECT ARRAY(SELECT status FROM newest WHERE parcel_id = p.id) FROM parcels p ORDER BY id; -- rows: {delivered,sent,created} {lost,created}
SELECT (SELECT string_agg(status, '>') FROM (SELECT parcel_id, status FROM scans ORDER BY scanned_at DESC OFFSET 0) s WHERE parcel_id = p.id) FROM parcels p ORDER BY id; -- rows: delivered>sent>created lost>created
SELECT (SELECT status FROM (SELECT * FROM (SELECT parcel_id, status FROM scans ORDER BY scanned_at DESC) s WHERE status <> 'lost' LIMIT 4) f WHERE parcel_id <= p.id AND status > p.status LIMIT 1) FROM parcels p ORDER BY id; -- rows: sent sent
SELECT (SELECT status FROM (SELECT * FROM (SELECT parcel_id, status FROM scans ORDER BY scanned_at DESC) s WHERE status <> 'lost' LIMIT 4) f WHERE parcel_id <= p.id LIMIT 1) FROM parcels p ORDER BY id; -- rows: delivered created
WITH top(v) AS (VALUES (20), (5), (6))
SELECT l.* FROM parcels p, LATERAL (SELECT CASE WHEN id > 0 THEN nullif((SELECT v FROM (SELECT v FROM top OFFSET 1) f WHERE v >= 10 / id LIMIT 1), 0) END) l ORDER BY id; -- rows: NULL 5

-- case: each grouping set sees the order of its input
CREATE TABLE scans (parcel_id integer, hub text, scanned_at integer);
INSERT INTO scans VALUES (1, 'C', 3), (1, 'A', 1), (1, 'B', 2), (2, 'E', 5), (2, 'D', 4);
SELECT parcel_id, string_agg(hub, '>') FROM (SELECT * FROM scans ORDER BY scanned_at) s GROUP BY ROLLUP (parcel_id) ORDER BY 1; -- rows: 1|A>B>C 2|D>E NULL|A>B>C>D>E
SELECT array_agg(hub) FROM (SELECT hub, parcel_id FROM scans ORDER BY scanned_at DESC) s GROUP BY GROUPING SETS (parcel_id, (parcel_id, 1 = parcel_id)) ORDER BY parcel_id; -- rows: {C,B,A} {C,B,A} {E,D} {E,D}
SELECT (SELECT string_agg(hub, '>') FROM (SELECT * FROM scans WHERE parcel_id = id ORDER BY scanned_at) s GROUP BY ROLLUP (parcel_id) HAVING parcel_id > 0) FROM generate_series(1, 2) id ORDER BY id; -- rows: A>B>C D>E
SELECT count(*), string_agg(hub, '>') FROM (SELECT * FROM scans WHERE hub = '' ORDER BY scanned_at) s GROUP BY CUBE (parcel_id); -- rows: 0|NULL

-- Wharf-only case: a distinct count keeps the order that the calls beside it see
CREATE TABLE scans AS SELECT id, 'hub' || id % 40 AS hub FROM generate_series(1, 300000) id;
SELECT array_agg(id) = ARRAY(SELECT generate_series(300000, 100001, -1)), count(DISTINCT hub) FROM (SELECT * FROM scans ORDER BY id DESC LIMIT 200000) s; -- rows: t|40
SELECT array_agg(n) = ARRAY(SELECT generate_series(1, 200000)), count(DISTINCT (random() < 2)::text) FROM generate_series(1, 200000) n; -- rows: t|1
SELECT array_agg(n) = ARRAY(SELECT generate_series(1, 600000)), count(DISTINCT (n % 7)::text) FROM generate_series(1, 600000) n; -- rows: t|7

-- case: a large window without ORDER BY keeps the order of a series
SELECT * FROM (SELECT g, lag(g) OVER () FROM generate_series(1, 400000) g) s LIMIT 2 OFFSET 70000; -- rows: 70001|70000 70002|70001
SELECT count(*) FROM (SELECT g, previous, row_number() OVER () AS n FROM (SELECT g, lag(g) OVER () AS previous FROM generate_series(1, 400000) g) s) r WHERE n <> g AND previous > 0; -- rows: 0
SELECT ARRAY(SELECT g + count(*) OVER () FROM generate_series(1, 400000) g) = ARRAY(SELECT generate_series(400001::bigint, 800000)); -- rows: t

-- Wharf-only case: a window without ORDER BY sees its input's order beside a sorted window
SELECT id, rank() OVER (ORDER BY -id), row_number() OVER (), lag(id) OVER (PARTITION BY id % 2) FROM generate_series(1, 3) id ORDER BY id; -- rows: 1|3|1|NULL 2|2|2|NULL 3|1|3|1

-- case: a LIMIT in a correlated subquery keeps the order of a series with a volatile function
SELECT hub, (SELECT max(g) FROM (SELECT g FROM generate_series(1, 300000) g WHERE random() < 2 LIMIT 200000) s WHERE g % 7 = hub) FROM generate_series(0, 2) hub ORDER BY hub; -- rows: 0|199997 1|199998 2|199999
SELECT hub, (SELECT max(g) FROM (SELECT g FROM generate_series(1, 300000) g WHERE random() < 2 LIMIT 10) s WHERE g % 7 = hub) FROM generate_series(0, 2) hub ORDER BY hub; -- rows: 0|7 1|8 2|9
