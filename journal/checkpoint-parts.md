# Checkpoints in parts

## Problem

A checkpoint was one Protocol Buffers message. That capped the files' metadata at 1.25 GiB on any heap, which 400,000 files reach at 40 to 120 columns.
One thread parsed it, and every checkpoint wrote all descriptors again, although few had changed.

## Who may delete a shared part

Writers and collectors hold no lock, and the checkpoint at the watermark is the only copy of the expired log. A part that is deleted too early loses the warehouse.

| Option | Why not |
|---|---|
| Delete the parts that no listed checkpoint names | A writer can reuse a part after the collector's listing, and publish after its deletion |
| The writer announces itself before it lists | A crashed writer's announcement would keep erased values until the watermark passes it, up to 7 days |
| Readers skip a checkpoint that lacks a part | A slow collector could still break the checkpoint that a later collector relies on |
| Commit each checkpoint through the log | A commit for a cache of the log, and a backup has no log |

The chosen rule needs no list of checkpoints. A part is *current* in a snapshot if all of its files are live and unchanged. Files never return, and deletion vectors only grow, so the snapshots in which a part is
current are consecutive. Once it has been current before the watermark and is not at the watermark, no later checkpoint can name it. The same fact lets a purge redact a part in place.

Two details keep unused parts from staying current forever: a part records the file before its group, and the last part records the table's next row id.

The collector compares decoded content, not digests. A digest depends on how a bitmap happens to be serialized, and on the release that computed it, so an upgrade would have condemned live parts.
A digest also covers no column value, because a purge cannot redact a name.

## Groups

Groups end at files whose ids hash low, so no writer needs the previous checkpoint. Deleted positions have parts of their own, because a privacy delete changes about a hundred files at random, and so nearly every group.

**Wrong guess:** that old files rarely leave, so that groups of about 4,400 files would do. Under `mixed` on 400,000 files, two checkpoints rewrote 122 and 147 MB of 194 MB.
Groups now have 512 files on average.

A review found that a damaged part would have spoiled every later checkpoint, whereas the next whole checkpoint used to heal the damage. So a writer reads each part that it reuses, and checks its checksum.

## Restart

Parts are read, parsed and decoded in parallel. Each holds the sums of its files' statistics, whose decoding was a third of a restart. The check that a written file's statistics agree with its partition value
also decoded every column on one thread; earlier measurements had missed that, because adopted files skip it. It now decodes only the partition columns, in parallel.

## Figures

400,000 synthetic descriptors of `bigint` columns in 400 partitions, in a directory store, with a heap of 9 GiB. The second checkpoint follows deletes in 10,000 random files, which empty 30 of them.
The machine had a load average of 120 to 170 on 32 cores, so trust bytes and CPU time. Writes are single runs. Loads are three runs in new JVMs, alternating for 17 columns.

| | Whole (a9844f65) | In parts (b17a0e49) |
|---|--:|--:|
| 17 columns: first checkpoint | 205 MB, 2.1 CPU-s | 201 MB in 805 parts, 5.9 CPU-s |
| 17 columns: second checkpoint | 206 MB, 1.4 CPU-s | 18 MB, 2.9 CPU-s |
| 17 columns: load | 15.2 to 16.8 CPU-s, 3.1 to 3.3 of them serial | 6.1 to 7.4 CPU-s, 0.9 of them serial |
| 200 columns (2.1 GB of heap): first checkpoint | 2,064 MB, 4.3 CPU-s; commits would have been refused | 2,064 MB, 28 CPU-s |
| 200 columns: second checkpoint | 2,064 MB, 5.0 CPU-s | 136 MB, 4.0 CPU-s |
| 200 columns: load | Not run | 11.1 to 11.7 CPU-s |

The sums move CPU time from every load to the first write of a part. The load's gain was not divided between the sums and the partition check.

## What remains

- The file ledger is still in the checkpoint itself: 26 MB for 400,000 adopted files. Its digests can be removed and added again, so the rule above does not apply to it.
- The metadata may take an eighth of the heap, so 400,000 files of 200 columns need a coordinator of 17 GiB or more.
- A cluster's restart and the dashboards' p99 on 400,000 files have not been measured with parts. The shared machine was too busy, and on another the table's generation and load outlasted the run.
  There, `cluster start` after the kill of a coordinator took 5.6 to 7.0 s to a first answer with an empty table, so the checkpoint is not the only obstacle to a restart in 5 s.
