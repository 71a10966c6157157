# Scans of a wide row group reserved no memory

**Found by.** A model-run review of the loading code. A model-run test of the connectors found the strings.

**Symptom.** Concurrent UPDATEs and SELECTs of 70 columns in a row group of a million rows ended both workers of 512 MiB. A
DELTA_BYTE_ARRAY column of long strings was adopted, but no scan could read it.

**Cause.** Each morsel held a whole chunk and decoded pages for every column, outside any pool, and pooled decoders kept them. Segments
were sized by a column's stored bytes, which shared prefixes make much smaller than its strings.

**Fix.** `DecoderMemory` reserves a morsel's decoders from a pool of half the heap, and morsels wait their turn. Reserving from the
task's pool was tried first, but refused a COPY of 25 columns that fits in 1 GiB. Segments use the footer's size of the decoded
strings, if it has one.

A first estimate of 3 MiB for each column, which left out single columns and pooled decoders, still let a worker exit under load.

**Cost.** A row group whose decoders exceed half the heap was refused with 53200, although it might have fitted. [A later fix](ordinary-loads-refused-for-memory.md) lets the measured heap decide.

**Test.** `wide_adopted_file_scans.py`, `shared_prefix_strings.py`.
