# A client that stopped reading kept its reservation

**Found by:** an independent model-run test of access control and stress.

**Symptom.** A `DELETE ... RETURNING` whose client read nothing blocked an ERASE, through `statement_timeout` and `pg_cancel_backend`. A stalled COPY in a transaction with a reservation did the same.

**Cause.** The wait for the socket polled nothing, and the session counted as active.

**Fix.** A wait to send rows polls the cancellation; other messages do not, since they may follow a commit. A reservation is not renewed once the session has waited a second for its client. Cost: such a pause can cause a 40001.

**Test:** `BlockingClientsTest`, and `stalled_returning_blocks_writers.py`, in `ReproductionsTest`.
