# An upgrade missed old coordinators that use node TLS

**Found by** an independent model-run test of the fixes of restores.

**Symptom.** The new release converted the store, and the old coordinators went on serving erased rows.

**Cause.** The probe waited for a greeting on a plain socket.

**Fix.** A node with TLS probes with its certificate first.

**Cost.** A new node without a certificate of the same authority cannot recognize such a coordinator.

**Test.** `ReleaseProbeTest`.
