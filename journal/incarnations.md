# Coordinators are identified by incarnation

## Problem

While the store is down, a coordinator proves that its snapshot is fresh by asking all others for their highest sequence. The log listed
addresses, and any process at a listed address could commit. So two coordinators without the store missed the DROP TABLE of a second process
at one of their addresses ([the earlier note](bugs/stale-read-second-process.md)).

## Decision

The log lists random incarnation ids, each joining, admitted or stopped. An admitted or stopped incarnation is a witness. A new one is admitted once
one witness of the current view has applied its join, or can give no further report. A reader needs the reports of all listed incarnations.

Take a reader whose view is at sequence r, and a commit above r that was acknowledged before the read. If the view lists the incarnation that
acknowledged it, that one reports it. Otherwise take the first incarnation to be admitted of those that joined after r. Its witness joined by r and
was still listed after r, so the reader asks it, and its report is above r or never arrives. No step uses time.

## What the first argument lacked

| Case | Fault | Rule |
|---|---|---|
| Removal at a clean stop | A stops and is removed, and B reads without asking it. A's exit would then admit a process that B never sees | A stopped incarnation stays listed, and only a listed one is a witness |
| Chains of joins | A joining process is in no old view, so neither its answer nor its exit proves anything | Admission is a logged state |
| Mutual or late removals | They could empty the list, or let a dead process's delayed request replace its successor | Every transition is a compare-and-set on the view's version. Only an admission removes witnesses; nothing is removed by timeout |
| A directory restored from a copy | Its lock is free while the original runs | The logged lock id includes the file's inode number and creation time |
| Machines resumed from one memory image | They share a boot id | The PID proof also needs the same host in `--address` |
| A free local port, the earlier proof | An address can move to another host | Removed |
| The retry of an idempotency key | It acknowledges a commit without writing an entry | It needs admission too |
| A full store | Every start now writes an entry | A coordinator that cannot log its join serves reads, and tries again |

`--probe-only` is logged for each incarnation, not for the warehouse. Such an incarnation never reports, so it is a witness that needs no
proof, and the mode can be changed by rolling restarts under the same argument.

Formats 1 to 3 list no incarnation. An upgrade is a full stop, so their address lists are ignored and the first coordinator is admitted at once,
as in a new or restored warehouse.

## The limit that remained at first

A coordinator that awaits its first admission and reaches no witness reads from the store. It cannot tell whether the last entry was acknowledged, so
it must show it. If that entry's writer never learned the result, and all old coordinators have lost the store, their later reads miss this
unacknowledged commit. Closing this would end either the reads of the new coordinator, or all reads in an outage that begins during a write.
[The former was chosen later](bugs/unwitnessed-read.md).

## Simulation

`ReplacementScenario` runs 200 seeds and catches four planted bugs. With independent faults, the seeds ran for 80 s before they caught a report
that counts by address, and for 43 s before they caught a witness that had not applied the join. Faults that start a process with a full store, or cut
the others from the store as it starts, brought the whole test class from 155 s to 48 s, on a shared machine.

## What a second reading found

| Case | Fault | Rule |
|---|---|---|
| A start fails after its admission, on a busy port or at a signal | It had replaced the stopped witness and logged no stop, so the next host needed a declaration | A shutdown hook logs the stop from the beginning of the start |
| A lock on NFS | The server can give it away while its holder runs | Shared file systems give no lock proof. A volume that is forced onto another host stays unsupported |
| A restart under another host name | The node forwarded its join to itself forever | A target that declines without a newer entry is skipped |

## Not built at first: reads without a store request

The first plan had each report carry the slot that its coordinator was writing, and used a round only if the reader had applied every such slot. That is as strong as the
probe, but a read that overlaps a PUT would still wait for the store. [one-round-trip.md](one-round-trip.md) has what was built instead.
