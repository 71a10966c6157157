# Concurrent queries of a long view exhausted the coordinator's heap

**Found by:** an independent model-run test of the memory limits.

**Symptom.** 100 concurrent `SELECT count(id)` of a view of 660 KB ended a coordinator of 1 GiB.

**Cause.** Plan memory followed the statement's own text. Each query parses and binds the view's text too, before it queues.

**Fix.** Only binding reveals how much text a statement expands. When that exceeds its allowance, `ViewMemory` abandons the binding, waits for a larger allowance while it holds none and no admission slot,
and starts again. The allowance stays across the queue, so an admitted statement never waits for a queued one. A catalog query discards each view's plan at once, so it holds no allowance, and
`ViewDescriptionPermit` lets one long view be described at a time.

**Failed attempt:** [a charge that did not wait](statement-memory.md). It refused ordinary bursts, and added up over the views of a catalog query.

**Regression,** found by an independent model-run test of this fix: describing a view that no statement can expand gave 53200, which failed every user's catalog query of columns (`long_view_breaks_catalog.py`).
Such a view now has no columns there, like any view that no longer binds.

**Cost.** A statement with over 8 KiB of views is bound partly twice. It fails with 53200 if the memory is full and no such statement ends for 30 s.

**Tests:** `long_view_crashes_coordinator.py`; `catalog_omits_long_views.py` guards against the failed attempt.
