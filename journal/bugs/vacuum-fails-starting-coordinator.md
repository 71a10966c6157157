# A VACUUM made a starting coordinator exit

**Found by** an independent model-run check of histories under faults.

**Symptom.** A coordinator or a backup that was loading a checkpoint failed with `NoSuchFileException` when a VACUUM deleted one of its parts.

**Cause.** The reader asks whether the entry after the checkpoint has expired. Before its first snapshot it knew only the flat slot names.

**Fix.** It takes the names from the checkpoint itself.

**Cost.** None.

**Test.** `CheckpointPartsTest.startingNodeMovesToTheCheckpointOfACollectorThatDeletesItsParts`.
