# Names and calendars that early releases did not record (partly open)

**Found by.** A model-run review of the documented limits.

**Symptom.** ADD FILES can load the wrong column after two renames under log format 1 or 2. Dates before 1582 in Spark's legacy
calendar stay shifted if an earlier release adopted them.

**Cause.** Those formats recorded no renames, and those releases ignored the calendar.

**Fix, for names.** A file that lacks any column, and has a name that no adopted file has used, is refused if the table has `unknown_former_names` and has been altered twice, or is LIKE such a table.
A table that gets the option only for its written rows is marked `presumed_copy`, so its first file may still predate an added column. Refusing after a single ALTER was tried, and refused a file that an existing test loads.
A file with all columns loads by their present names, as it does after recorded renames. The test is `AdoptedColumnsTest.refusesNameThatTwoUnrecordedRenamesMayHavePassedOn`.

**Not fixed, for calendars.** Checking the calendar in scans would make such tables unreadable, even for OPTIMIZE, and compaction
has already copied the shifted values without a trace of their origin. No check was built.

**Why no rule can be right.** Take a table that was created as `(a, b)` and had its names swapped, and one that was created as `(b, a)` and had a column renamed and renamed back. Once the log has expired,
both have the same definition, yet a file with the original names must load differently. Likewise, a compacted 1500-03-11 has the same bytes whether or not it was shifted. Only a file that is still adopted
in place keeps the evidence, and no check of those was built.
