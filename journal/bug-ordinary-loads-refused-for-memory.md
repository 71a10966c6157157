# Memory charges refuse ordinary wide files and equality deletes

- **Found by:** an independent model-run test of the fixes that bound decoders and equality deletes.
- **Symptom:** on heaps of 1 GiB, a Parquet file of 100 integer columns and 25 MB fails COPY, SELECT and UPDATE with 53200. So does an import with 200,000 equality deletes,
  and a COPY beside an idle cursor on such a file. The second release ran all three.
- **Cause:** `DecoderMemory` charges 6 MiB for a chunk of 250 KB, and a blocked scan keeps its charge. The deleted keys are reserved once for each concurrent data file.
- **Fix:** none yet. The charges stay, because without them such files ended workers, and these statements fail cleanly.
- **Test:** `ordinary_wide_parquet_is_refused.py` is expected to fail. The other two cases have no test.
