# A coordinator without a witness showed a commit that a later read missed

## Problem

1. The leader A writes entry n. The store applies the PUT, and its reply is delayed.
2. A new coordinator C reaches the store but not A, so it is not admitted. Its probe finds entry n, and a client reads it.
3. The client reads on A. All reports say n - 1, so the commit disappears until A learns the outcome.

C waited until the entry was a second old, and A's report did not count once its append was half a second old. That failed in two cases: A's monotonic clock
stood still, or A had lost the store, in which case its report counted anyway. The simulation's oracle did not count C's reads as observations, so it could not find either.

## Options

C cannot tell this history from one in which A acknowledged n and crashed. A cannot tell it from one in which the PUT was lost. So one of them must refuse.

| Option | Result |
|---|---|
| C returns n - 1, which A has provably applied | It misses an acknowledged commit |
| A's report does not count while it has an append in flight | Reads wait for the store during writes, and fail in each outage that begins during one |
| State the limit | A deleted row could return for a client, and the narrower case would rest on a clock |
| C refuses unless a witness has applied its snapshot, or a witness can give no further report | Chosen |

## Cost

After the loss of all coordinators together with their disks, fresh reads need the declaration that commits already needed. `last_known` reads do not.
A new coordinator that is cut off from all previous ones is not ready. A restart with the lock file, or on a full store, reads as before.

The wait, the overdue flag of reports and the exception in the oracle are removed. `ReadBarrierTest` has the history with the lost store.

## What a second reading found

| Case | Fault | Rule |
|---|---|---|
| Two coordinators start at new addresses with `--previous-coordinators-stopped`, and cannot reach each other | The flag of the slower one also covered the faster one, which was admitted meanwhile and had removed all previous witnesses. The slower one read and committed, and the other's reports missed that | The flag covers only the witnesses that the log listed at the process's start |
| A joining coordinator reaches another joining one, and the witness drops its packets | Each refusal, and so each read of a past version, waited 10 s | The wait ends when no witness answers heartbeats |
