# Short statements exhausted the coordinator's heap

**Found by:** an independent model-run test of access control and stress. The savepoints were found by a model-run test of clients, and the other cases by reading.

**Symptom.** `pg_cancel_backend` or `set_config` over millions of rows, an ERASE of wide keys, 3,000 DEFAULTs of 1 MB and millions of savepoints each ended a coordinator.

**Cause.** Nothing counted those lists, a transaction's read conditions, or the stored text behind an EXECUTE or a view.

**Fix.** `MemoryAccount` charges them to the connection without waiting (53200), and EXECUTE waits for the plan memory of its prepared text. The first 256 KiB are free, so cancellations get through.

**Test:** `StatementMemoryTest`.

**Failed attempt:** a charge for long views. It refused 27 of 60 concurrent queries of a 200 KB view, and catalog queries took its 53200 for a broken view and omitted columns (`catalog_omits_long_views.py`).
It cannot wait, because a queued statement would hold it while an admitted one binds again. It is removed, so concurrent queries of very long views stay uncharged. An independent model-run test then ended a 1 GiB coordinator with 100 queries of a 663 KB view, as it did the second release. That bug is open.
