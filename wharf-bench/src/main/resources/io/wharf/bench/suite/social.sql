-- A social graph with string keys and a few very popular accounts. ScriptSuite defines the format.

-- table accounts
SELECT 'user_' || md5(i::varchar)[:12] AS handle, 'city-' || hash(i, 1) % 3000 AS city,
  DATE '2015-01-01' + (hash(i, 2) % 4000)::integer AS joined_on
FROM range($rows // 10) r(i);

-- table follows
SELECT 'user_' || md5((hash(i, 3) % ($rows // 10))::varchar)[:12] AS follower,
  'user_' || md5(floor(pow(hash(i, 4) / 2e19, 4) * ($rows // 10))::bigint::varchar)[:12] AS followee
FROM range($rows) r(i);

-- table posts
SELECT i AS post_id, 'user_' || md5((hash(i, 5) % ($rows // 10))::varchar)[:12] AS author,
  'about topic' || hash(i, 6) % 9000 || ' and ' || md5(i::varchar) AS body, (hash(i, 7) % 1000)::integer AS likes
FROM range($rows // 2) r(i);

-- statement group_string_key
SELECT followee, count(*) FROM follows GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- statement count_distinct
SELECT count(DISTINCT follower) FROM follows;

-- statement distinct_pairs
SELECT count(*) FROM (SELECT DISTINCT follower, followee FROM follows) pairs;

-- statement join_string_key
SELECT city, count(*) FROM follows JOIN accounts ON handle = followee GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- statement self_join
SELECT count(*) FROM follows a JOIN follows b ON a.follower = b.followee AND a.followee = b.follower;

-- statement anti_join
SELECT count(*) FROM accounts WHERE NOT EXISTS (SELECT 1 FROM posts WHERE author = handle);

-- statement text_search
SELECT split_part(body, ' ', 2), sum(likes) FROM posts WHERE body LIKE '%abc%' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- statement sorted_result
SELECT * FROM accounts ORDER BY city, handle;

-- statement sort_strings
SELECT post_id, author FROM posts ORDER BY author, post_id OFFSET 900000 LIMIT 10;

-- statement update_by_join
UPDATE posts SET likes = likes + 1 FROM accounts WHERE handle = author AND joined_on < DATE '2016-01-01';
