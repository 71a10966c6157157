# Buckets on many machines

## Question

On 300 workers, the shuffles of D6 and D7 set a p99 of 450 ms. Buckets remove those shuffles, but had run only on up to six worker processes of one machine.
That run showed two stages for D7, because ingested and merged rows have no bucket and are shuffled first. It could not show what that costs:
its messages had no network delay, and one machine cannot hold 30 workers with 20 million rows and a core each.

**With production's ratio of about four buckets for each worker, what sets the p99 on 30 machines, before and after the MERGE?**
A run on 300 follows only if the answer depends on the fan-out.
