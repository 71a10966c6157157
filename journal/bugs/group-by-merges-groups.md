# GROUP BY merged different groups

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL's.
- **Symptom:** `GROUP BY city, day, customer` lost about 3,000 of 502,020 groups when `customer` had NULLs in only some files. A de-duplicating DELETE removed those rows.
- **Cause:** `DependentKeyCache` chooses its leading column for each batch, and passed the other columns to one `DenseKeyEncoder`. When the choice changed, a position of the encoder received another column and kept the earlier column's radix, so different keys got one code.
- **Fix:** the cache creates a new encoder when its leading column changes. The only other encoder, that of `GroupTable`, always receives the same columns, and every user of `GroupTable` shares the fix.
- **Cost:** not measured. The change of column already discarded the entries.
- **Test:** `GroupTableTest.groupsByDateBetweenDictionariesWhoseBatchesDifferInNulls`.
