# `verify` was silent about a loss that a coordinator had passed

**Found by** a model-run review of the fix for [lost log entries](lost-tail-leaves-objects.md).

**Symptom.** Once a coordinator had started on a log without its last entries, `verify` reported nothing.

**Cause.** The start moves the evidence from `gc/tail` to `gc/lost-tail`, which only purges and restores read.

**Fix.** `verify` prints a warning with the last lost version.

**Rejected, not built.** Exit code 3: nothing can repair that loss, so every later run would fail and hide new damage.

**Cost.** One GET.

**Test.** `LostTailMaintenanceTest.verifyAndRestoreNoticeLossOfSmallWrites`.
