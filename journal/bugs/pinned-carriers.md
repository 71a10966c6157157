# A coordinator hung for three minutes after its start

## Problem

In one run of `LongHistoryTest`, all nodes were killed and restarted. One coordinator accepted about twenty logins during its warm-up, and then logged nothing more and answered no peer.
No thread dump was taken. Every request handler is a virtual thread, so the symptom is that of a scheduler whose carriers are all blocked.

## What was tried

| Guess | Method | Result |
|---|---|---|
| A cycle among static initializers | A graph from the bytecode of all 3,081 classes: supertypes, and everything that an initializer reaches through calls and lambdas. It follows neither overriding methods nor libraries | No cycle |
| A race that load at the start provokes | 45 restarts, then 97 more with two carriers, 24 concurrent logins and the warm-up | No hang |
| All carriers are pinned | A process in which one initializer waits for an unmounted thread, and other virtual threads use that class | It hangs forever on JDK 25 |

**So the cause is not confirmed.** The third mechanism is real, needs no cycle, and fits the time: a virtual thread pins its carrier while it loads a class or waits for an initializer, which happens mostly
in a node's first seconds. The lock that they wait for can be any one inside the class loader or the logger.

## Options

| Option | Result |
|---|---|
| Initialize all classes on a platform thread at the start | It delays every start, and misses the classes of libraries and of the JDK |
| More carriers from the start | A burst of logins pins any fixed number |
| Add carriers when a new virtual thread has not run for a second | Chosen: `CarrierWatchdog`. It ends any such deadlock of fewer than 256 pinned threads, and logs a warning |

The first version only raised the parallelism and submitted a task, as the JDK's own management bean does. The pool stayed at 8 threads with a parallelism of 256, because a task wakes or creates a carrier
only if it finds its queue empty or fills it. The watchdog now submits tasks until the pool grows.

If a node hangs again without that warning, the cause is another one. `LongHistoryTest` now saves the thread dumps of all nodes at a timeout.
