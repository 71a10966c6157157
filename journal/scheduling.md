# Scheduling and exchanges

## Problem

One scheduler has to serve a 3 ms dashboard query and a MERGE that must survive a lost worker by redoing only that
worker's share.

## Options

These were compared by reasoning, not by measurement.

| option | for | against |
|---|---|---|
| Pipelined exchanges, all stages at once | no materialization | a lost task invalidates all of its consumers, so a retry is a rerun of the statement; key sets arrive after the probe scan has begun |
| Exchanges spooled to the object store | survives any node | a store round trip in every query |
| **Stage by stage, output kept on the producing node** | a retry is one task; the next stage's task count follows from real sizes; key sets prune files before dispatch | stages do not overlap; a large shuffle goes through local disk |

The third has a fixed cost for each stage, which two rules remove for short statements: output of up to 1 MiB travels in
the task's reply, and a fragment with under 256 KiB of input runs on the coordinator. A point UPDATE is then the same
plan as a MERGE, with a fan-out of one for both writers.

## Which consumers run again

Rerunning every consumer after any lost output is always right, and makes a MERGE start over. Rerunning only the
unfinished ones is wrong when the rerun differs (`random()` in a MERGE source). The scheduler therefore classifies
fragments: scans, filters, joins and exact aggregates into hash buckets are repeatable, and everything else resets the
stages downstream.

## What workers know about files

Workers that follow the log would need no file lists, but each would hold the whole file index (about 400 MB at 400,000
files) and receive every commit. Instead a coordinator sends each descriptor once and then 16 bytes a file. What it has
sent is only a hint: a worker fetches the descriptors that it lacks ([many-files.md](many-files.md)).
