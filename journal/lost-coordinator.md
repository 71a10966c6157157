# A lost coordinator is removed from the membership view

## Problem

A read needs the reports of all listed incarnations, or a probe of the store. With one of three coordinators killed, every query probed for as long as it stayed down, and the dashboard median rose from 13 ms to 40-60 ms on a busy machine.

## Options

| Option | Verdict |
|---|---|
| Leave a provably exited incarnation out of the round | Unsafe. Its exit admits a successor that the reader has not seen |
| Use a probe that is already in flight | Unsafe. It may precede an acknowledged commit |
| Run the query beside the probe | Not built. It hides only the shorter of the two, and changes every statement's path |
| Log the removal after a timeout | Safe, but a coordinator that is only cut off from its peers would stop serving |
| Log a suspicion first, which the suspect can clear | Not built. The suspect would have to win a slot from a leader that appends without a pause |
| Log the removal unless the suspect writes heartbeats to the store | Chosen |

The timeout decides only availability. A removal is a compare-and-set on the view. An incarnation acknowledges a commit only after it has applied it, and so every earlier removal of itself. If it finds itself removed,
it rejoins through a witness before it acknowledges.

## Cost

A removed incarnation is no witness. If the two others are lost too, it cannot serve until one of them restarts with its disk, or is declared stopped. So the last two are never removed, and a cluster of two gains nothing.

## Found on the way

The changed timing made `StoreLossScenario` fail at seed 72, and the previous code failed it at seed 952. A coordinator that was behind probed a bucket that had just been emptied, and took the absent slot for the tail.
A probe of a remote store now reads entry 0 beside the slot. A loss between those two requests is still noticed only by the next check; doing them in sequence would double the probe's latency.

## Result

`faults.py kill_zone` ran once before and once after, at `small` scale with 3 workers and 40 queries/s. The machine's load differed between the runs, so compare each only with its own normal value.
No statement failed on the other coordinators, the MERGE committed, and no answer was wrong.

| Dashboard p99 of a second, ms | Normal | Worst | Median from 10 s after the kill |
|---|--:|--:|--:|
| Before | 29 | 438 | 131 |
| After | 15 | 203 | 29 |

The worst second's commit p99 was still 3.6 s.
