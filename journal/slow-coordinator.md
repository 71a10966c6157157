# A slow coordinator gives up its role and its new clients

## Problem

A leader that ran a tenth of the time answered a heartbeat within every second, so it kept the role. It also stayed ready, and its clients waited up to 10 s without an error that would make a driver fail over.

## Options

| Option | Verdict |
|---|---|
| Peers measure the latency of heartbeats | Not built. With two coordinators, each sees the other as slow. The slow one must know too, in order to refuse connections |
| The node compares its CPU time with the elapsed time | Not built. An idle node uses none either |
| The node measures how late a 25 ms timer fires, and reports that in heartbeats | Chosen. It misses a node that has a small share of a busy core, because a sleeping thread is still scheduled promptly |

One stall counts for at most 400 ms, so a long pause does not make a node refuse clients just when it has recovered. A node refuses only while a peer says that it is healthy and not draining, so a
cluster that is slow everywhere keeps serving.

The first plan let each commit bypass a slow leader. If the healthy node then lacked the store, every commit would have waited for the store's deadline. A background task takes the role instead, and commits only follow the log.

## What remains

On S3, a read on a healthy coordinator needs the slow one's report or a probe, so it pays one store request. Removing the slow one from the view would stop its open sessions from committing.

In one run of `faults.py slow_leader` at `small` scale on a busy machine, no statement failed on the other coordinators. Their dashboard p99 rose from 40 ms to 125 ms, which misses the target of twice the normal value.

A later run at `small` scale and 100 queries/s refused no read of the slow node's own clients, whose p99 was 0.4 to 0.7 s. The 362 refusals at 500 queries/s were probably load shedding, since a tenth of a coordinator cannot serve a third of that rate.
