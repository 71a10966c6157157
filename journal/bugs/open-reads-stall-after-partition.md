# Some reads stall for 8 s when a partition heals (open)

**Found by** the history checker on 100 workers, in [one run](open-purges-saturate-listings.md#rerun). It was that run's only violation.

**Symptom.** A zone with a coordinator and a third of the workers was cut off from the other nodes for 25 s. Four reads that this coordinator began within 2 s of the healing took 7.5 to 8.1 s, and were right.
Its other reads and its commits went on. The checker has one reader of lists on each coordinator, so it reported that none succeeded for over 5 s (P7).

**Cause.** Not shown. A lead: TCP has backed off on connections that sent during the partition, and a worker counts as reachable as soon as one connection works. Connections are only discarded when the peer's process is new.

**Not tried.** Discarding all connections to a peer that becomes reachable again, also among the workers. The run was not repeated.

**Test.** None. The partitions of `HistoryTest` are TCP proxies, which drop no packet, so no connection backs off.
