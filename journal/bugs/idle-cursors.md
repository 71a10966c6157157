# Idle cursors took every admission slot, or the heap

**Found by:** an independent model-run test of access control and stress.

**Symptom.** One user's 160 idle cursors kept all other statements queued. About 350 of one session ended a 1 GiB node.

**Cause.** A cursor beyond the memory for idle cursors kept whatever slot it had: a short one, or one above all limits, which a session that holds a slot always gets.

**Fix.** Such a cursor keeps only a general slot within the limits, and otherwise fails with 53200. Its charge lasts until it is closed, so only its first suspension can fail. A stalled reader without that memory loses its short slot to another user. A worker's heap guard may fail tasks that wait for a client. Cost: the script's session gets 92 large cursors on a 1 GiB coordinator.

**Test:** `AdmissionQueueTest`, and `idle_cursors_take_all_slots.py` and `idle_cursors_crash_nodes.py`, in `ReproductionsTest`.

**Failed attempt:** refusing at once in a short slot. Each refusal admitted the next queued cursor, so 63 of 150 short-lived cursors failed. They now wait up to 10 s, and the same burst succeeds.
