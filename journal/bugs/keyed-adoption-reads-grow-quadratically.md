# ADD FILES under a unique key and an erase key did not finish at 2 billion rows

**Found by** the main job on 100 workers.

**Symptom.** The statement was canceled after 590 s, and takes 103 s without keys. For its last 5 minutes the workers were mostly idle, and the store sent a steady 80 MB/s.

**Cause.** The check for erased keys hashed the key of every row, and stored the hashes as thousands of sorted runs. Hashes are in random order, so each range of the merge read a chunk
of every run: requests grew with the square of the rows. 5,500 reads a second of 14 KB each are the 80 MB/s. The check of the unique key then waited 20 ms for each 16,384 keys of its own key set.

**Fix.**

| Change | Effect by itself |
|---|---|
| The erase key is grouped before it is hashed | 200 million rows of 10 million customers: from 29.7 to 10.8 s, and from 923 to 128 MB of runs |
| More than 128 overlapping runs are first merged in groups of 64 (`KeyRuns.unite`) | 500 runs and 200 ranges: from 100,000 reads to under 20,000 |
| A chunk ends at a gap that is most of its range | A run of two sorted files no longer overlaps all ranges between them, so the runs of a sorted table need no merge, or one of few reads |
| A scan in key order reads ahead (`ChunkedKeys`) | 200 million unique keys: from 13,200 to 5,400 reads, and from 61.6 to 39.4 s |

The times are single runs on 4 workers of 2 threads, with the simulated cloud store, on a busy machine. The same files take 4 s without keys.
On 100 one-core workers at f04ba6bd, the adoption of 2 billion rows then took 193 s with both keys, and 145 s without, in one run each. The run without keys was the first on new processes.

**Failed attempts.** Reading ahead only for long runs of probes changed nothing, because the scan loads a chunk earlier, when it prunes by bounds. A fixed read-ahead
made a probe of two chunks read dozens, so it now doubles.

**Cost.** An erase key with mostly distinct values is shuffled once more. Over 128 scattered runs are written twice. Reading ahead added a quarter to the bytes read.

**Tests.** `KeySetStoreTest`: `unionOfManyScatteredRunsDoesNotReadEveryRunForEveryRange`, `unionOfRunsFromInterleavedSortedFilesReadsNothing` and `scanInKeyOrderReadsManyChunksAtOnce`.
