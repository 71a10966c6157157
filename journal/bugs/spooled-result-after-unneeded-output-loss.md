# A large result failed with XX000 after the loss of output that no stage needed

- **Found by:** an independent model-run test of distributed execution under faults.
- **Cause:** such output stays pending, but `SpoolingCursor` took every earlier stage for complete, and cast the state of each task.
- **Fix:** `Stage.hasRetainedOutput` counts lost output as retained, so an unrepeatable stage still delays the first row. The size of the parts ignores an incomplete input. It costs nothing.
- **Test:** `spooled_result_loses_unneeded_output.py`. The scheduler's simulation did not reach this case in 1,200 seeds.
