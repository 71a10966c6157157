# The console canceled another statement, and showed wrong causes and figures

- **Found by:** an independent model-run test of the console in a browser.
- **Symptom:** Cancel on a cursor's row, or on a statement that ended while a peer delayed the request, canceled the session's other statement. After a restart,
  an open dialog canceled another user's statement of the same id. A blocked writer's cause omitted a blocker that was its transaction's eleventh write,
  and a canceled query showed no scanned rows.
- **Cause:** the request named only the session, and ids restarted at 0. The cause listed the first 10 writes. The final status had no reports of running tasks.
- **Fix:** the request names the statement, and sets a flag that only that statement's cancellation reads. The first id is random. The cause lists the 10 longest
  writes, and says so. A failed statement keeps the stages that were last shown, if they count more rows.
- **Failed attempts:** none.
- **Left:** a conflict at COMMIT is shown on the COMMIT, and the earlier write as successful, which is what its client saw. Each statement of a message shows the whole message.
- **Cost:** `query_id` has up to 15 digits. An idle cursor stays listed until its next FETCH.
- **Test:** `ConsoleStatementsTest`.
