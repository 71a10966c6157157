# A view's deltas failed after a column was renamed

- **Found by:** reading the code, in an independent model-run test of views.
- **Symptom:** none was seen in a cluster. Beside a newer view of the same column, the older one's deltas would fail, which costs scans.
- **Cause:** `TaggedRowWriter` found columns by the whole `Field`, which includes the name, the default and the nullability.
- **Fix:** it finds them by id.
- **Cost:** none.
- **Tests:** `TaggedRowWriterTest`.
