# ERASE with a text erased a `char(n)` key that DELETE keeps

- **Found by:** a model's reading of `EraseBinder`, confirmed on a cluster.
- **Symptom:** on a `char(3)` key, `= 'a '::text` erased `'a'`, although the condition holds for no row.
- **Cause:** the conversion to the key's type removed the trailing spaces, whereas a comparison with `text` keeps them.
- **Fix:** a `text` with trailing spaces fails with 22023. A literal or a `varchar` still names the key, as in a comparison.
- **Failed attempt:** ignoring such a text. An independent model-run test showed that an IN list of several compares without the spaces, so ERASE then silently kept customers that the condition selects.
  The first refusal moved below a join with the filter of NULL keys, and failed on rows that the subquery omits.
  Converting a text above that filter missed the subquery's own casts and divisions (22P02, 22012), as another independent model-run test showed. A `Barrier` now keeps the filter above the whole subquery.
- **Cost:** such a statement needs `rtrim`.
- **Test:** `conversions.sql`, "ERASE refuses a text with trailing spaces for a char(n) key"; `TableKeysTest.eraseEvaluatesNoKeyOfRowsThatItsSubqueryOmits`.
