# ERASE with a text erased a `char(n)` key that DELETE keeps

- **Found by:** a model's reading of `EraseBinder`, confirmed on a cluster.
- **Symptom:** on a `char(3)` key, `= 'a '::text` erased `'a'`, although the condition holds for no row.
- **Cause:** the conversion to the key's type removed the trailing spaces, whereas a comparison with `text` keeps them.
- **Fix:** a `text` with trailing spaces names no `char(n)` key. A literal or a `varchar` still does, as in a comparison.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `conversions.sql`, "ERASE of a text with trailing spaces keeps the char(n) key, as DELETE does".
