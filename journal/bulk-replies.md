# Long statements yield on the network

**Problem.** A long statement's operators pause for short tasks, but its bytes did not. Each reader keeps 512 KiB for each core in flight, which bounds only what arrives at that reader.
The fetches of all readers gather at the slowest producer, which answered them at once. So the replies of short queries could queue behind tens of megabytes on that one link, and every wide query waits for its slowest worker.
This cause is derived from the code. It was not isolated in a trace.

| Option | Outcome |
|---|---|
| A fixed rate for bulk replies | Not built. Links differ by a factor of hundreds, and no default suits both |
| A limit on concurrent handlers | Not built. A handler ends when the socket's buffer has taken its reply, long before the link has |
| **A window of replies that their readers have not acknowledged** | Chosen. It adapts to the link, and costs one small message for each fetch of 128 to 512 KiB |

The window applies only while short tasks run, and a reply also waits up to 30 ms while they occupy all cores. An acknowledgement that is missing for 200 ms frees its space, so a lost reader stops no one.
A bulk job's input counts as bulk from 512 KiB instead of 8 MiB.

**Measurement.** Twelve workers on one machine, at a load of 75 to 90, replied through a proxy that gave each one queue of 10 MB/s, and one of them 5 MB/s. A window function shuffled 20 million rows beside a short scan of all workers.
The clusters alternated, and each ran it three times. The table omits each cluster's first run, which compiled code.

| | Off | On |
|---|--:|--:|
| The short scan's 90th percentile, ms | 180, 224, 164, 185 | 123, 156, 105, 127 |
| Its maximum, ms | 224, 307, 255, 285 | 235, 193, 185, 167 |
| Its median, ms | 62, 87, 105, 67 | 73, 117, 72, 66 |
| The shuffle, s | 9.6, 7.4, 5.4, 6.0 | 5.7, 5.9, 5.8, 7.2 |

The proxy embodies the assumed cause, so this shows only that the window works and costs no throughput. The queue that it prevents grows with the number of readers.
