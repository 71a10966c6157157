-- case: the rate in force at a time, with ties, NULLs and bounds in both directions
CREATE TABLE rates (hub int, valid_from date, rate int);
INSERT INTO rates VALUES (1, '2026-01-10', 10), (1, '2026-01-20', 20), (1, '2026-01-20', 21), (1, '2026-01-30', 30), (1, NULL, 99), (NULL, '2026-01-01', 98);
CREATE TABLE events (id int, hub int, at timestamp);
INSERT INTO events VALUES (1, 1, '2026-01-09'), (2, 1, '2026-01-10'), (3, 1, '2026-01-20'), (4, 1, '2026-01-29 12:00'), (5, 1, '2027-01-01'), (6, 1, NULL), (7, NULL, '2027-01-01');
SELECT (SELECT rate FROM rates r WHERE r.hub = e.hub AND valid_from <= at ORDER BY valid_from DESC, rate DESC LIMIT 1) FROM events e ORDER BY id; -- rows: NULL 10 21 21 30 NULL NULL
SELECT (SELECT rate FROM rates r WHERE r.hub = e.hub AND at > valid_from ORDER BY valid_from DESC, rate LIMIT 1) FROM events e ORDER BY id; -- rows: NULL NULL 10 20 30 NULL NULL
SELECT (SELECT rate FROM rates r WHERE r.hub = e.hub AND valid_from >= at ORDER BY valid_from, rate LIMIT 1) FROM events e ORDER BY id; -- rows: 10 10 20 30 NULL NULL NULL
SELECT (SELECT rate FROM rates r WHERE r.hub = e.hub AND valid_from <= at ORDER BY valid_from, rate LIMIT 1) FROM events e ORDER BY id; -- rows: NULL 10 10 10 10 NULL NULL
SELECT (SELECT rate FROM rates r WHERE r.hub = e.hub AND valid_from <= at AND valid_from > at - interval '5 days' ORDER BY valid_from DESC, rate LIMIT 1) FROM events e ORDER BY id; -- rows: NULL 10 20 NULL NULL NULL NULL
SELECT (SELECT rate FROM rates r WHERE r.hub = e.hub AND valid_from <= at AND rate < 5 * id ORDER BY valid_from DESC, rate DESC LIMIT 1) FROM events e ORDER BY id; -- rows: NULL NULL 10 10 21 NULL NULL
SELECT (SELECT rate FROM rates r WHERE r.hub = e.hub AND valid_from <= at ORDER BY valid_from DESC, rate DESC LIMIT 1 OFFSET 1) FROM events e ORDER BY id; -- rows: NULL NULL 20 20 21 NULL NULL
SELECT (SELECT rate FROM rates r WHERE r.hub IS NOT DISTINCT FROM e.hub AND valid_from <= at ORDER BY valid_from DESC, rate LIMIT 1) FROM events e WHERE id = 7; -- rows: 98
SELECT id, sum(rate) FROM events e, LATERAL (SELECT rate FROM rates r WHERE r.hub = e.hub AND valid_from <= at ORDER BY valid_from DESC, rate LIMIT 2) x GROUP BY 1 ORDER BY 1; -- rows: 2|10 3|41 4|41 5|50
SELECT (SELECT max(valid_from) FROM rates WHERE valid_from < at) FROM events ORDER BY id; -- rows: 2026-01-01 2026-01-01 2026-01-10 2026-01-20 2026-01-30 NULL 2026-01-30
SELECT count(*) FROM events e WHERE EXISTS (SELECT FROM (SELECT rate FROM rates r WHERE r.hub = e.hub AND valid_from <= at ORDER BY valid_from DESC, rate LIMIT 1) x WHERE rate = 10); -- rows: 1

-- case: a range join finds intervals whose start or end is NULL
CREATE TABLE spans AS SELECT nullif(i * 10, 0) AS low, nullif(i * 10 + 10, 3000) AS high FROM generate_series(0, 299) i;
CREATE TABLE points AS SELECT nullif(i, 77) AS x FROM generate_series(-500, 9499) i;
SELECT count(*), count(DISTINCT x) FROM points JOIN spans ON (low IS NULL OR low <= x) AND (x < high OR high IS NULL); -- rows: 9999|9999
SELECT count(*), count(x) FROM spans LEFT JOIN (SELECT * FROM points WHERE x % 40 = 0) p ON (low IS NULL OR low <= x) AND (high IS NULL OR x::bigint < high::bigint); -- rows: 474|250
INSERT INTO spans VALUES (NULL, NULL);
SELECT count(*), count(x) FROM points JOIN spans ON (low IS NULL OR low <= x) AND (high IS NULL OR x < high); -- rows: 19999|19998
