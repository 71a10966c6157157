# `read_csv` refused `1.2345678E7`

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** After the sample, the notation of Java and Spark gave 22P02. Within it, the column became text.

**Cause.** An exponent needed a sign, so that codes such as `12E3` stay text.

**Fix.** One digit, a fraction and `E` need no sign. A `numeric` column also accepts an exponent if its scale keeps the value.

**Cost.** A sampled column in that notation is now `double precision`.

**Test.** `InferredColumnsTest.acceptsLaterValueThatTheTypeKeeps`.
