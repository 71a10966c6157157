# `~*` equated every form of a letter

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL's.
- **Symptom:** `'ς' ~* 'Σ'` and `'ſ' ~* 's'` were true.
- **Cause:** RE2/J matches every character with the same case folding. PostgreSQL matches the lower and the upper case of the pattern's character.
- **Fix:** `RegexCaseExpander` writes those two cases into the pattern, which is then compiled without the flag. An ASCII pattern on an ASCII string keeps the flag, and so does a pattern with a class that only RE2 has. 3,000 random patterns gave PostgreSQL's matches.
- **Failed attempts:** the first version closed the unbalanced bracket of `é[a` with the brackets that it added.
- **Cost:** a case-insensitive search of a string that is not ASCII has no literal prefix to skip to; not measured.
- **Test:** `strings.sql`, "a regular expression that ignores case matches only the lower and the upper case".
