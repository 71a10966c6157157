# A summary of lost log entries passed for one of their replacements

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the documented recovery from a lost log tail, a purge left a key in the log, and VACUUM deleted a file of a retained version.
`verify` reported nothing. `restore --erasures-from` accepted a source whose lost tail `verify` did report.

**Cause.** Summaries and the redaction's progress identify entries only by their sequences, which the log reuses after a loss.

**Fix.** A starting coordinator deletes the summaries, and the redaction's progress, that reach beyond the log's end. `verify` counts such a summary as evidence
of a loss, and `restore --erasures-from` treats a source with any such evidence as unproven.

**Failed or rejected attempts.** A writer token in each summary would also cover a log that has already grown past the summary. But a collector skips summaries by their names, and
would then have to read each one, and its last entry. After a loss under an earlier build, deleting `gc/` has the same effect.

**Cost.** One listing and one read at a coordinator's start. `restore --erasures-from` lists the source's `data/`.

**Test.** `LostTailMaintenanceTest` and `LaterErasuresTest.refusesSourceThatLostItsLastEntries`.
