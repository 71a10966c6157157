# One view's planning blocked all views

- **Found by:** an independent model-run test of views, caches and layouts.
- **Symptom:** another role's REFRESH ignored its `statement_timeout` and `pg_cancel_backend`, while a view's constants took minutes to fold.
- **Cause:** all views were planned under one lock, without a cancellation, by the thread that also folds and evicts.
- **Fix:** each owner's views are planned on a thread of their own, outside the lock. A planning ends after a minute, at the owner's `wharf.max_run_time`, or when the view is dropped. REFRESH waits only for its owner's views, and can be canceled.
- **Cost:** a view that always times out is planned again every 30 s, and delays its owner's other views.
- **Tests:** `ViewLimitsTest.slowPlanningDelaysNoOtherRole`.
