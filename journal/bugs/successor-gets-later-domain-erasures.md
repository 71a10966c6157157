# A successor loses the rows that a domain erased, although it never joined

**Open.** `SequenceTest` ran seeds 1 to 100,000 at 6434a52c, in three parts. It doubled no file and revived no erased key, but seeds 59096 and 76172 failed.

In both, one transaction runs `ERASE FROM new LIKE old`, then makes `old` a member of an erase domain, and commits. `new` then lacks the rows of a customer whom only that domain had erased. The model expects them to remain.
The commit probably passes on the tombstones that `old` has at its end, and not those that it had at the statement. That is a guess, and it is undecided whether the engine or the model should change.
No test in CI covers it. `-Dwharf.sequences.seed=59096 -Dwharf.sequences.seeds=1` selects the first seed, whose shrunken script is:

```
CREATE TABLE a (id bigint, customer bigint) WITH (erase_key = 'customer', auto_compaction = false)
write z/6.parquet (7,3), (8,0)
ERASE FROM DOMAIN # WHERE VALUE = 3
concurrently ERASE FROM a WHERE customer = 1
BEGIN
CREATE TABLE c (LIKE a INCLUDING ALL) WITH (auto_compaction = false)
ALTER TABLE c ADD FILES '$/z/6.parquet'
ERASE FROM c LIKE a
ALTER TABLE a SET (erase_key = 'customer', erase_domain = '#')
DROP TABLE a
COMMIT
-- MISSING_ROW: SELECT * FROM c returns [(8,0)], without [(7,3)]

```
