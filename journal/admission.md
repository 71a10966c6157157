# Fair admission

## Problem

64 idle cursors, or as many heavy statements of one user, took every slot of a 1 GiB coordinator, and `SELECT 1` failed after 30 s.

## Options

The rejected options were reasoned about, not built or timed.

| Option | Verdict |
|---|---|
| A fixed limit for each user | It wastes slots when one user is alone, and does not help when dashboards and analysts share a user |
| A limit in proportion to the free slots | Chosen for the general slots. One user gets 39 of 48, and a newcomer finds a free one |
| Classify by estimated rows | Dashboards scan many rows quickly from caches, and an exploding join scans few |
| Classify by the last run time of the same text | A new short query would wait behind new heavy ones |
| Try the query in a reserved slot, and preempt it after a second | Chosen. It needs no estimate. It wastes the preempted run, but only while the general slots are full |

At first a preempted query needed a general slot. That passed a test with sleeping queries, and failed on real nodes: beside 100
CPU-bound joins on a worker with 2 threads, a query of 0.1 s got 53000 after 30 s, probably because load had stretched it past the second.
A preempted query now tries again, behind new queries, and the run time that it must respect in others grows fourfold each time.

Reserved slots go to the newest query. In arrival order, 500 heavy queries on 16 slots would delay a short one by 31 s.
Writes are never preempted, because COPY's input cannot be read again.

An idle cursor is charged by its buffered bytes instead of a slot. Failing a cursor above that budget would break programs that
worked, so it keeps its slot instead, and the user's share bounds the harm.
