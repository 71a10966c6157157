# Expired log slots are freed below a floor

## Problem

Each slot stayed an object forever, about 160 million a year at 5 commits/s. A paused process must not find a slot absent that was once filled: it would read stale data, or acknowledge a commit that nobody reads.

## Options

| Option | Verdict |
|---|---|
| Free slots of some age | Rests on a clock |
| Every process reads a floor after each request to a slot | Safe alone, but adds a round trip to each commit and probe |
| The floor waits for all incarnations | Not enough. A process that has read the log but has not joined is in no view, and neither are `backup` and `declare-stopped` |
| The floor waits for all incarnations, and every other process reads it after each request | Chosen |
| Keep only the stubs between the floor and the removal of a lost incarnation | Not built. It would free the rest without a declaration, but the freed slots would no longer be one range |

## What the first argument lacked

| Case | Rule |
|---|---|
| One thread's PUT stalls, while another applies later entries and reports them | A node also reads the floor if its own watermark has reached the slot when the request ends |
| The log records a stop that the stopped process has not applied | It reads the floor from the moment that it stops reporting |
| A late PUT fills a freed slot again | A slot below the floor is a stub whatever it holds. Its writer deletes it, or else the next purge, which lists only the digit prefixes below the floor |
| A node returns with the position of a freed entry | The position passes. The last 100,000 stubs stay, so that a shorter absence is still checked |

Holding the floor in an object's name would have needed no checksum and no conditional write. But a listing of a directory can miss both the old name and the new one.

## Simulation

`ReplacementScenario` expires and frees the whole log again and again, and its oracle reads a copy of each slot's first content. With its usual faults, only a fifth of the seeds ever freed a slot, because some incarnation
nearly always blocked the floor. Quiet periods raised that to about half. It catches a floor that waits for nobody, and a starting process that does not read it. `SlotReclaimerTest` has the write of a join to a freed slot.
