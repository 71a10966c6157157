-- One column for each packed representation, so that every scan kernel runs.
CREATE TABLE facts (
  id bigint NOT NULL, day date NOT NULL, tiny integer NOT NULL, small integer NOT NULL, medium bigint NOT NULL,
  amount numeric(12, 2) NOT NULL, ratio double precision, moment timestamp, few text NOT NULL, many text,
  label text NOT NULL, token uuid
) WITH (partitioning = 'day', sorted_by = 'id', index_columns = 'medium');

CREATE TABLE groups AS
SELECT i::integer AS small, 'g' || nullif(i % 10, 0) AS name, 'm' || i AS code, gen_random_uuid() AS token
FROM generate_series(0, 3010) AS s(i);

INSERT INTO facts
SELECT i, DATE '2020-01-01' + (i * 4 / :rows)::integer, i * 7 % 5, small, i * 104729 % 200003, i * 31 % 50021 * 0.01,
  random(), CASE WHEN i % 9 > 0 THEN TIMESTAMP '2020-01-01' + i * INTERVAL '61.000001 seconds' END,
  'f' || i * i % 11, 'm' || nullif(i * 13 % 401, 0), 'label ' || i * 2654435761, token
FROM generate_series(0::bigint, :rows - 1) AS s(i) JOIN groups ON small = i * 7919 % 3011;

CREATE TABLE changes AS
SELECT i * 7919 % 99991 AS id, i * 0.01 AS amount, 'f' || i % 11 AS few, 'label ' || i * 40503 AS label
FROM generate_series(0::bigint, 11999) AS s(i);
