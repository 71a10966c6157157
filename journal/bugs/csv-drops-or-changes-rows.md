# Text and CSV loads dropped, split or changed rows

**Found by.** An independent model-run test of the connectors and stored formats, and a model-run review of the loading code.

**Symptom.** Rows above a header, or below an empty first line, were dropped. A trailing delimiter defeated `EMPTY_ROWS keep`. A title
above one column loaded the header as a row. A lone CR split a row. `UNICODE` meant UTF-16, and `SJIS` and `EUC_JP` mapped seven
characters unlike PostgreSQL. A quoted value that named the columns switched the delimiter.

**Cause.** The layout was guessed without asking whether a skipped line could be data, each of CR and LF always ended a record, and
encoding names went to Java unchanged.

**Fix.** `RecordLayout` refuses a line that parses as data, and a notice reports skipped titles and empty rows. `LineEndCheck` refuses
lone CRs among other line ends. `Encodings` maps PostgreSQL's names. Refusing every title and empty row was rejected, since
spreadsheets save both.

**Cost.** A lone string above the header cannot be told from a title, so it is skipped with the notice. A title above one string column
needs `HEADER match`. Among one- and two-byte codes, `BIG5` still differs from PostgreSQL's mapping in 5 that PostgreSQL replaces with
U+FFFD, and `GB18030` in 19 for which it has private-use characters or an older edition.

**Test.** `CopyTest`, `csv_drops_or_changes_rows.py`, `csv_skips_rows.py`, `copy_text_loses_rows.py`.

**Failed attempt:** the check of line ends refused CR CR LF, which Python's `csv` writes on Windows, as an independent model-run test of the fix found (`CopyTest`).
