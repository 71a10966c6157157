# A disconnection behind a long pipeline went unnoticed

**Found by:** an independent model-run test of clients.

**Symptom.** A statement kept running after its client had closed the socket, if over 1 MiB of messages waited behind it. Reading the code also showed that 2,000 connections could each queue 1 MiB.

**Cause.** A full queue stops reading, and the end of the stream lies behind the unread bytes.

**Fix.** While a full queue does not move, the session repeats a constant ParameterStatus each second, and the second such write fails. Queues shrink to 8 KiB once they together hold a 16th of the heap, and a full one also stops decoding.

**Test:** `StatementMemoryTest.survivesPipelinesThatTogetherExceedTheHeap`, and `disconnect_unnoticed_behind_pipeline.py`, in `ReproductionsTest`.
