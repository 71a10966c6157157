-- The statements with which commit 05041ce6 wrote keys.tar.gz, in log format 2.
CREATE TABLE events (id integer, note text, payload bytea);
SET wharf.idempotency_key = 'announced';
INSERT INTO events (id) VALUES (1);
SET wharf.idempotency_key = 'unused';
VACUUM RETAIN '0 seconds';
SET wharf.idempotency_key = 'several';
BEGIN; INSERT INTO events (id) VALUES (2); UPDATE events SET id = id + 10; COMMIT;
SET wharf.idempotency_key = 'parameters';
-- The parameters are 3, 'Zürich' and 10,000 bytes 'z'.
INSERT INTO events VALUES ($1, $2, $3);
