# Open: names and calendars that early releases did not record

**Found by.** A model-run review of the documented limits.

**Symptom.** ADD FILES can load the wrong column after two renames under log format 1 or 2. Dates before 1582 in Spark's legacy
calendar stay shifted if an earlier release adopted them.

**Cause.** Those formats recorded no renames, and those releases ignored the calendar.

**Fix.** None. Refusing to match by name needs to know that format 1 or 2 altered the table, but formats 3 and 4 store that as
`unknown_former_names`, which any table with written rows can have. The refusal would then also hit a file that merely predates an
added column, the commonest case. Checking the calendar in scans would make such tables unreadable, even for OPTIMIZE, and compaction
has already copied the shifted values without a trace of their origin. Neither change was built.

**Why no rule can be right.** Take a table that was created as `(a, b)` and had its names swapped, and one that was created as `(b, a)` and had a column renamed and renamed back. Once the log has expired,
both have the same definition, yet a file with the original names must load differently. Likewise, a compacted 1500-03-11 has the same bytes whether or not it was shifted. Only a file that is still adopted
in place keeps the evidence, and no check of those was built.
