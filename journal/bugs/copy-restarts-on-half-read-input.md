# COPY FROM STDIN was acknowledged without its first rows

- **Found by:** an independent model-run test of distributed execution under faults.
- **Symptom:** after a worker's loss, `COPY 262784` succeeded for 400,000 rows, in a table whose row policy has a large, unrepeatable subquery.
- **Cause:** the scheduler recomputed the subquery's lost output although the COPY's task had read it, and so reset that task. The new attempt opened the half-read stream.
- **Invariant:** only one attempt reads the client's stream.
- **Fix:** `SingleReaderInput` fails a second reader with 58030, whatever restarted the task. A restart before the first byte stays possible.
  So that the usual case succeeds, the scheduler recomputes no input of a running COPY task, unless that task reports the loss.
- **Cost:** none without a fault.
- **Tests:** `SingleReaderInputTest` and `copy_restarts_on_half_read_input.py`.
