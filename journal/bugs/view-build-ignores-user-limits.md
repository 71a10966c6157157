# A view's build ignored its owner's limits

- **Found by:** an independent model-run test of access control.
- **Symptom:** a join that multiplies rows ran for up to 30 minutes, also after DROP, and no other view was built meanwhile.
- **Cause:** one thread built all views, with a cancellation that only its timeout triggered.
- **Fix:** each owner's views are built on a thread of their own. A view's plans have its owner's run time, memory and temporary file limits, and end when the view is removed.
- **Cost:** a partition that takes longer than the owner's `wharf.max_run_time` stays uncovered.
- **Tests:** `ViewLimitsTest.slowBuildDelaysNoOtherRoleAndEndsWithItsView` and `buildHasTheRunTimeLimitOfItsOwner`.
