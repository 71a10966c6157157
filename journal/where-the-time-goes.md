# Where the time goes on 300 workers

## Questions for many machines

One machine cannot give 300 workers a core and 20 million rows each, or put a network between them. So these need a cluster:

1. On 300 workers, with 6 billion rows and a MERGE of 80 million: what does each task wait for, and why are the last ones last?
2. What do a bare scatter and gather, and a bare shuffle of D7's bytes, take on the same machines?
3. On 100 workers, the smallest size with the two-level exchange and all of the tails: what does each change gain, and do the limits S1 and S3 to S5 remain?
4. On 300 again: how do the old and the new build compare when they alternate?
