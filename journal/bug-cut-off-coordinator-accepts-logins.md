# A multi-host URL chose a coordinator that was cut off

**Found by:** an independent model-run test of faults.

**Symptom.** A coordinator without the store and its peers accepted logins. A driver with several hosts chose it for every new connection, whose queries then all failed with 57P03.

**Cause.** Logins were accepted on purpose, for `last_known` and past versions, and nothing told those sessions from the others.

**Fix.** It refuses the login with 57P03, unless the start-up options or the role's defaults choose `last_known`. The error precedes AuthenticationOk, after which libpq tries no other host.
A node counts as cut off only once it has missed the store and a peer for a second and a new probe has failed, so slow barriers under load refuse nobody. A sole coordinator never refuses: there is no other to choose.

**Cost.** A client can no longer connect to such a coordinator first and `SET` the mode or read a past version afterward. The history checker did that, and now sends the start-up option.

**Test:** `TransactionTest.coordinatorWithoutPeerAndStoreAdmitsOnlyLastKnownSessions`.
