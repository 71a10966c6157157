# A column that an earlier release renamed was NULL in added files

**Found by** an independent model-run test of the fixes to ADD FILES.

**Symptom.** After an upgrade, ADD FILES ignored a file's column with the old name, and read NULL for the renamed one.

**Cause.** Earlier releases recorded no former names, and their log is kept for only 7 days.

**Fix.** Definitions now store `former_names_recorded`. One without it that was ever altered gets the option `unknown_former_names`, under which a file
that both lacks a column and has an unknown one is refused with 42702. A rebuild passes the option on.

**Rejected.** Refusing such files for every table would break the documented rule for other and missing columns.

**Ruled out.** A review suspected that a cached plan of ALTER TABLE overwrites inherited former names. Every execution binds its statement again, and an open
ALTER TABLE gets 40001 (`alterTableKeepsConcurrentlyInheritedFormerNames`).

**Cost.** An upgraded table whose files have other and missing columns needs one ALTER TABLE. A name that an earlier release gave to a second column still means that one.

**Test.** `AdoptedColumnsTest.refusesUnknownNameIfEarlierReleaseMayHaveRenamedMissingColumn`, `ChangeEncodingTest.marksAlteredTableOfEarlierRelease`.
