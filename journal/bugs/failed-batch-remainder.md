# The remainder of a failed keyed batch was applied twice

- **Found by:** a review of the fix for [a pool's false refusals](pool-inherits-repeated-batch.md), after an independent model-run test resent batches.
- **Symptom:** a client pipelined a keyed autocommit transaction and a keyless write. If the first one failed, also as a retry whose RETURNING rows
  were lost, the second was applied, and the resent batch applied it again.
- **Cause:** only a retry that succeeded marked the following messages as the remainder of a batch.
- **Fix:** the rollback of a keyed implicit transaction marks them too, and so does the Sync that ends it, before which over 1 MiB may have been unread.
- **Second cause:** both marks counted only decoded messages. The session could take the Sync before the event loop had decoded the write behind it,
  and a full queue left that write in the socket. At a15acfd6, `failed_batch_remainder_applied.py` doubled its row in 2 of 34 runs on a loaded machine.
  The first suspects, overlapping reruns and batches that run as a set, came after that commit.
- **Second fix:** the mark reads the socket until it is empty, on the event loop, and counts a partial message too. If the queue is full, the mark stays open
  until that read can finish. Only a keyed autocommit transaction that fails or is a retry waits for this. Ending the batch at the first ReadyForQuery without
  pending input was rejected: a trailing Flush gets no ReadyForQuery, so a pool's next client would be refused.
- **Not fixable:** a keyless write that arrives after the keyed transaction's result. On the wire it equals another client's write behind a transaction
  pool: the same messages in the same order, with no acknowledgement that could tell them apart. Refusing writes of the same command and table, as
  the second release did, fails those other clients. Comparing the text misses a remainder with other literals, and logging what followed the first run
  was the detector that refused recurring writes ([idempotency.md](../idempotency.md)). No supported driver splits a keyed batch of up to 250 statements:
  pgjdbc also refuses several statements in one batch entry. `retry_regressions.py` shows what remains.
- **Cost:** the refusal ends the connection.
- **Tests:** the batch cases of `ExtendedProtocolTest`, and `FrameDecoderTest`.
