-- The DuckDB macros of every workload. A draw is a function of its seed and salt, and draws with different salts are independent.

-- macro get_initial_row_count
() AS $rows;

-- macro draw_uniform
(seed, salt) AS (hash(hash(seed::bigint, salt)) >> 11)::double / 9007199254740992;

-- macro draw_integer
(seed, salt, bound) AS floor(draw_uniform(seed, salt) * bound)::bigint;

-- A rank from 0 to bound - 1, whose probability is about proportional to 1 / (rank + 1).
-- macro draw_zipf
(seed, salt, bound) AS floor(pow(bound + 1, draw_uniform(seed, salt)))::bigint - 1;

-- Earlier elements are more frequent.
-- macro draw_element
(seed, salt, elements) AS elements[draw_zipf(seed, salt, len(elements)) + 1];

-- macro make_hex
(seed, salt, digit_count) AS left(md5(seed::bigint || ':' || salt), digit_count);

-- macro make_uuid
(seed, salt) AS make_hex(seed, salt, 32)::uuid;

-- macro make_email
(seed) AS 'u' || make_hex(seed, 901, 10) || '@' || draw_element(seed, 902, ['mail', 'post', 'inbox', 'corp', 'uni']) || '.example';

-- macro draw_country
(seed, salt) AS draw_element(seed, salt, ['US', 'DE', 'GB', 'IN', 'FR', 'BR', 'JP', 'CA', 'ES', 'IT', 'AU', 'NL', 'MX', 'PL', 'SE', 'KR']);
