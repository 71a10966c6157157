# Telling a lost zone from a fatal task

**Problem.** Under `mixed`, killing two of four workers failed unrelated statements with 58030. A task lost its first worker, was sent to the
second before that one's exit was noticed, and so looked like a task that kills workers. Three further causes had the same effect: a shard's two
holders could be in one rack, a refused connection counted toward a task's three workers, and after those the task had nowhere to go.

| Option | Result |
|---|---|
| Allow more exits | Not built. It only moves the limit, and a fatal task gets more workers. |
| Count an exit only if the worker had accepted the task | Not built. A task that is fatal within a millisecond is never acknowledged, and a dying rack does accept tasks. |
| Wait before every retry until the failures have settled | Not built. Every single failure, the common case, would cost its queries half a second. |
| Count a second exit only if that worker answered a probe 500 ms after the first, and otherwise wait for a worker that has | Chosen. The first retry stays immediate. |

**Cost.** A task that is fatal within 500 ms now ends three workers of a cluster of 4 to 19, and before it ended two. A slower one still ends two.
Two unrelated exits under one task, more than 500 ms apart, still fail its statement in such a cluster.

**Zones.** `ShardAssignment` excludes the first holder's zone when it ranks the second. With 4 to 300 workers in 2 to 20 about equal zones, no worker has
more than 1.25 times the mean number of copies (`ShardAssignmentTest`). In the simulation, killing a third of 6 to 48 workers within 300 ms fails no query,
with or without zones, and with zones causes no store read (`DegradedClusterTest`).

**Wrong guesses.**

- The first version allowed the third attempt in any cluster. A model's review noted that a fatal task would then end all three workers of the default cluster.
  The third attempt now needs two other workers.
- With zones, the simulation still read the store. Hedges of healthy tasks went to cold workers, because their second holders were dead. A short hedge now needs a live holder for each file.
- Not counting dead workers toward a task's three removed a backstop. An attempt that is abandoned as slow reports no exit, and one test run ended four workers.
  Lost workers that had received the task now count, and a task that has seen an exit is not hedged. That cause was not confirmed, since the run did not repeat.
- After a restart of all nodes, load shedding refused 1,088 of the queries that had waited (one run, on an overloaded machine). It now waits 30 s. At first the usual
  latencies learned the backlog during that time, so that a lasting overload was not refused afterward.
