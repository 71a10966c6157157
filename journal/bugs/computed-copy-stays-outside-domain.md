# A copy with a computed key stayed outside its domain

**Found by** the project's own list of limits.

**Symptom.** `CREATE TABLE c AS SELECT customer_id::text, ... FROM orders` kept erased customers while every request was `purged`. Only a notice said so, which dbt does not show.

**Cause.** `KeyOrigins` gave the result of every function, aggregate and lossy cast the origin of an unrelated value.

**Fix.** Such a result has the origin "computed from this domain", also in a temporary table's record. A table with only such columns fails at its commit, until an option decides.
A table that also has the unchanged key joins by that column, so a surrogate key in a dbt model needs nothing.

**Rejected, not built.** Joining by a computed column: its values need not match the tombstones, and joining is final. For `max(customer_id)` they do, but the row may be a watermark that no erasure should delete.
Refusing counts, sums, conditions, lengths and remainders: each stands for many keys, and they are in most reports.

**Failed attempt.** The first version also refused `any_value`, which the binder adds for a key that depends on a grouped primary key. That column now joins.

**Cost.** A job that stores only a hash or a cast of the key needs one option, or a post-hook. Three test cases that expected such a copy to stay outside now use a remainder or a count.
`CombinationTest` merges arbitrary expressions of a member into other tables, so it now sets `erase_domain = ''` on those.

**Left.** Files and clients' rows have no origin. Neither has a member's column other than its erase key, such as a surrogate key.

**Test.** `KeyCopyTest.computedKeyNeedsDecision`, and the four tests after it.
