# Memory charges refused ordinary wide files and equality deletes

- **Found by:** an independent model-run test of the fixes that bound decoders and equality deletes.
- **Symptom:** on heaps of 1 GiB, a Parquet file of 100 integer columns and 25 MB failed COPY, SELECT and UPDATE with 53200. So did an import with 200,000 equality deletes,
  and a COPY beside an idle cursor on such a file. The second release ran all three.
- **Cause:** `DecoderMemory` charged 6 MiB for a chunk of 250 KB and refused by that estimate, and a blocked scan keeps its charge. `DeleteResolver` built a union of the deleted keys for each concurrent data file.
- **Fix:** the estimate uses the footer's page counts and dictionary size, and only delays a morsel. A morsel exceeds the limit if the other leases are idle, and then checks the measured heap before each read.
  Only chunks whose stored bytes exceed three quarters of the heap are refused beforehand. All data files of an import request share one index from a key to its delete files.
- **Rejected:** treating every lease as idle after 2 s without a read. That can also hold for a COPY that waits for its writer, so the rule asks whether the task waits for a client.
- **Cost:** one scan decodes in parallel only up to a quarter of the heap. A load beside idle cursors may wait 1 s.
- **Limits,** from single runs on a worker of 1 GiB: a row group of 50 random `float8` columns loads alone, but six such loads beside ten queries all fail with 53200. So does COPY of 100 columns with a million rows
  in each page, and an import with a million equality deletes in 64 data files; 500,000 succeed. The second release lost a node to the first two loads, and to 500,000 deletes.
- **Test:** `ordinary_wide_parquet_is_refused.py`, `load_beside_idle_cursors.py` and `ImportMemoryTest`.
