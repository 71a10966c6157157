-- :n is a new number between 0 and 99 in every statement, and :rows is the size of the table.
SET wharf.result_cache = on;
SELECT few, count(*), sum(amount) FROM facts WHERE day >= DATE '2020-01-01' + :n % 2 GROUP BY 1;
SELECT day, many, count(*), sum(amount), avg(small) FROM facts WHERE few = 'f' || :n % 2 GROUP BY 1, 2 ORDER BY 1, 2;
SELECT few, count(*), sum(amount), avg(small) FROM facts WHERE id >= 0 - :n GROUP BY 1;
SET wharf.result_cache = off;
SELECT few, count(*), sum(tiny), sum(small), sum(medium), max(id), count(moment) FROM facts GROUP BY 1;
SELECT tiny, count(*), sum(medium), min(small), max(amount) FROM facts WHERE small > :n * 30 GROUP BY 1;
SELECT day, many, count(*), avg(amount) FROM facts WHERE few = 'f' || :n % 10 GROUP BY 1, 2 ORDER BY 1, 2;
SELECT medium, sum(amount) FROM facts WHERE tiny = :n % 5 AND medium < :n * 2000 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;
SELECT few, count(DISTINCT medium), max(amount) FROM facts WHERE amount > :n * 5 GROUP BY 1;
SELECT g.name, count(*), sum(CASE WHEN CAST(f.moment AS date) > f.day THEN 1 ELSE 0 END)
FROM facts f JOIN groups g USING (small) WHERE f.many IN ('m1', 'm' || :n) OR f.tiny = 1 GROUP BY 1;
SELECT g.name, f.many, sum(f.amount) FROM facts f JOIN groups g USING (small) WHERE f.few = 'f' || :n % 10 GROUP BY 1, 2;
SELECT date_trunc('month', day), count(moment), sum(ratio) FROM facts WHERE ratio < :n / 100.0 AND moment IS NOT NULL GROUP BY 1;
SELECT id, day, few, amount FROM facts WHERE medium = :n * 1999 ORDER BY day DESC, id LIMIT 50;
SELECT * FROM facts WHERE id = :n * :rows / 101;
SELECT g.code, g.name, sum(f.amount), sum(f.tiny) FROM facts f LEFT JOIN groups g ON g.code = f.many
WHERE g.name <> 'g' || :n % 10 GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 10;
SELECT g.name, count(DISTINCT f.token), count(DISTINCT f.label) FROM facts f LEFT JOIN groups g USING (token)
WHERE f.few = 'f' || :n % 5 GROUP BY 1 ORDER BY 1;
SELECT floor(extract(epoch FROM moment) / (90000 + :n)), percentile_cont(0.9) WITHIN GROUP (ORDER BY ratio), avg(ratio), max(ratio)
FROM facts WHERE moment BETWEEN '2020-01-02' AND '2020-02-11' AND few IN ('f1', 'f3') GROUP BY 1 ORDER BY 1;
SELECT few || many, CASE WHEN amount < :n THEN 'low' ELSE 'high' END, count(*) FILTER (WHERE tiny > 2), sum(amount - coalesce(small, 0))
FROM facts WHERE lower(many) LIKE '%m' || :n || '%' GROUP BY 1, 2;
SELECT day, total / nullif(lag(total) OVER (ORDER BY day), 0), sum(total) OVER (ORDER BY day), rank() OVER (ORDER BY total)
FROM (SELECT day, sum(amount) AS total FROM facts WHERE small IN (SELECT small FROM groups WHERE name = 'g1') GROUP BY 1) AS days;
SELECT * FROM facts WHERE label ILIKE '%' || :n || '%' AND tiny = 1 ORDER BY moment DESC NULLS LAST, label LIMIT 20;
SELECT id FROM facts WHERE label = 'label ' || :n * 2654435761;
DELETE FROM facts WHERE medium = :n * 1009;
UPDATE facts SET amount = amount + 1 WHERE id = :n * :rows / 103;
MERGE INTO facts f USING (SELECT i FROM generate_series(:n::bigint, :rows, 293) AS s(i)) s ON f.id = s.i
WHEN MATCHED AND s.i % 31 = 0 THEN DELETE
WHEN MATCHED THEN UPDATE SET few = 'f1', amount = f.amount + 1;
BEGIN; MERGE INTO facts f USING changes c ON f.id = c.id
WHEN MATCHED AND c.few = 'f0' THEN DELETE
WHEN MATCHED THEN UPDATE SET few = c.few, amount = c.amount
WHEN NOT MATCHED THEN INSERT VALUES (c.id, DATE '2020-01-01', 1, 1, c.id, c.amount, NULL, NULL, c.few, c.few, c.label); ROLLBACK;
