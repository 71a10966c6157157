# An upgrade step doubled the rows of linked files

**Found by** an independent model-run test of the operator's tools.

**Symptom.** An earlier release adopted a directory through a symbolic link, and compacted the files. The step "run ADD FILES on the real directory once" added them again, with their deleted rows.

**Cause.** Only the stored paths of live files were resolved. A compacted file leaves the digest of its linked path.

**Fix.** ADD FILES also resolves the adopted paths that its pattern names, and residual copies. The link may have moved, so the target gets a
[copy marker](partial-copy-doubles-adopted-rows.md), and is refused with 55000 until `copied_files` decides. The upgrade step now names the link.

**Cost.** One more path resolution for each listed local file. The first release kept no residual copies, so its tables depend on the upgrade step.

**Test.** `AdoptedLocationsTest.refusesTargetOfLinkInPathOfCompactedFile`.
