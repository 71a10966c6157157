# One budget for the heap

## Problem

Each crash had got a limit of its own. About 35 classes divided `Runtime.maxMemory()`, and nothing showed or bounded the sum. A coordinator's shares for
statements alone add up to more than two heaps, so every limit could hold while the heap ran out.

## Decision

`HeapShare` lists all shares by category, and each category has one rule:

| Category | Sum at 4 GiB | Rule |
|---|---|---|
| Metadata | 52% | It cannot be given up, so commits are refused. `HeapBudgetTest` keeps the sum below 60% for every heap |
| Caches that keep their limit: views, log history, file directory | 30% | With the metadata and the least column cache, they fit into a heap of 4 GiB or more. The same test checks that |
| Expendable caches | 26% | `HeapGuard` empties them before it fails a task |
| Statements | Over 200%, and `--query-memory-percent` | They reserve from `HeapBudget`, which has 80% of the heap less the measured metadata |

Operators, exchange output, client memory, plans, differences of versions and unions of key sets reserve from the budget. Past versions count as metadata.
When it is full, operators spill, large plans and differences wait, and the rest fails with 53200. Small tasks and plans may overdraw it, so a dashboard does not wait for a bulk statement.
A worker's pools total 30%, so the budget never binds there. No share was lowered.

## Considered, not built

- **Shares that add up to one heap.** Each would be a third of what it is, and a statement that runs alone today would be refused.
- **Charging the caches to the budget.** A full cache would then refuse statements, although it is the cache that should yield.
- **Charging Parquet decoders.** Their estimates can exceed the heap, which would starve the operators of the same task. The measured heap still governs them.
- **A hard bound for nested charges.** A statement expands views while it holds the memory of its text. If that could wait, two statements would deadlock until the timeout.

## A second pass

The 30 minutes of [`bench overload` with the new kinds](overload.md#views-catalogs-files-and-grants) ended no node, and neither did 100 sessions of one kind. `HeapGuard` covers what allocates in small steps, or belongs to a task.
Exits came from another method: take one object that nothing counts, make it as large as its own limit allows, and run 24 to 200 such statements at once.

| Object | Result |
|---|---|
| [Fetched bucket slices](bugs/slice-fetches-fill-heap.md) | Ended all workers. Fixed |
| [Task replies](bugs/task-replies-fill-heap.md) | Ended the coordinator. Fixed |
| [The columns and constants of plans](bugs/wide-plans-fill-heap.md) | Ended the coordinator. Fixed |
| [Bundles of wide files](bugs/wide-bundles-fill-heap.md) | One query ended a worker and the coordinator. Fixed |
| [Grants in the log's history](bugs/catalog-changes-fill-log-history.md) | Three times their share. Fixed |
| Writers of 500 columns into 200 partitions, 24 at once on 512 MiB | No exit in 20 s, once the bundles were fixed |
| The peer object cache, `SentFiles`, file listings, exports to one S3 object | Bounded, by reading the code. Not run |

The shares that never yield added up to 1.07 heaps below 4 GiB. `HeapGuard` now also evicts the divided files, and [the largest views](bugs/views-keep-a-full-heap.md) down to a quarter of their share. That leaves 0.95, and `HeapBudgetTest` checks every heap from 256 MiB.
The file directory keeps its limit, because concurrent tasks would each fetch a copy of what it had dropped.

## What remains

The budget is no proof. Caches, decoders, pipelined messages, prefetched manifests, definitions and file lists have limits of their own, and only `HeapGuard` sees their sum. A packed dimension is limited while it is built, but not reserved.
No run has filled several shares at once, so the gain of the common limit is shown only by unit tests.
