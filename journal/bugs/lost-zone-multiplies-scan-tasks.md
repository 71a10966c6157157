# A lost zone multiplied the tasks of a long scan, and its return delayed queries

**Found by** the main job on 100 workers.

**Symptom.** The MERGE's scan grew from 113 to 1,266 tasks and took four times as long. Dashboards were shed, and writes that waited for the MERGE ran out of retries.

**Cause.** Each lost task was divided among the replicas of its files by itself, and exchanges used returned workers while those were still loading their shards.

**Fix, failed attempts, cost and tests.** See [zone-loss-under-load](../zone-loss-under-load.md).
