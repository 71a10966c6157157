# `read_csv` dropped a row of pandas' default CSV

**Found by.** An independent model-run test of the connectors.

**Symptom.** With an unnamed index column and one other column, the first row became the header. With more columns the file was
refused. In a file of one column, a title became the header.

**Cause.** A header needed two names, so any line with one was a title, and fields without a name had no column.

**Fix.** An unnamed field with values is the column `column1` and so on. A line that has all delimiters is skipped as a title only if
the next line has a name above values of another type. Otherwise the error names the option. A skipped title gets a notice. A title
directly above one text column still looks like its header, and no rule can tell.

**Cost.** A padded title above only text columns needs `header => 'match'`. A single column that starts with an empty line, or with a
word above numbers, needs `header => true`.

**Test.** `InferredColumnsTest`.
