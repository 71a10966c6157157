# A recursion rounded exact numerics

- **Found by:** an independent model-run test of everyday use.
- **Symptom:** `'H' || n` gave `H1.0000000000000000`, and 20 fractional digits became 16.
- **Cause:** a column whose two terms had different types always became inexact, with scale 16.
- **Fix:** the column widens to 38 digits and the common scale. Only a scale that keeps growing, as with `x * 1.05`, is rounded.
- **Cost:** such a recursive term is bound once more for each column; not measured.
- **Test:** `conversions.sql`, "a recursion keeps the digits of an exact numeric".
