# Loads skipped a file whose path has a line terminator

**Found by** an independent model-run test of the clients.

**Symptom.** ADD FILES and COPY of a directory or of `**` silently omitted a file with LF, CR, U+0085, U+2028 or U+2029 in its path.

**Cause.** The JDK compiles `**` to `.*` without DOTALL.

**Fix.** Those characters are replaced by other control characters in the pattern and in the path before matching. It has no cost.

**Test.** `AdoptedLocationsTest.loadsFileWhosePathHasLineTerminator`.
