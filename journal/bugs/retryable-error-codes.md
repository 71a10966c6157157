# Failures that need a retry looked like a duplicate key or lost data

- **Found by:** an independent model-run test of write races.
- **Symptom:** TRUNCATE and a reload beside an UPDATE gave 23505. After VACUUM removed an open transaction's file or position map, it got 58P01 or 58030.
- **Cause:** the uniqueness check counted rows that the transaction truncates. The check for collected files compared the watermark with the
  current statement's, which already had it. A missing position map is an I/O exception, which was not recognized.
- **Fix:** the first case is a conflict (40001). After a missing object, the transaction applies its commit's watermark check (72000).
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `wrong_error_codes.py`.
