# A long `generate_series` lost its order

- **Found by:** a model-run review of the project's recorded limits.
- **Symptom:** `OFFSET`, `row_number() OVER ()` and `array_agg` saw a series of over 65,536 values in any order.
- **Cause:** threads and workers each produced a part.
- **Fix:** `LimitPushdown` marks a series whose order is observed, and one thread produces it.
- **Cost:** such a series and the expressions over it run on one thread of the coordinator; not measured. Aggregations that ignore order, joins and writes stay parallel.
- **Test:** `evaluation.sql`, "a long series keeps its order".
