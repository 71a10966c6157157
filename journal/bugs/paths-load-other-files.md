# A path with brackets loaded other files, and directory values were misread

**Found by.** A model-run review of the loading code.

**Symptom.** `run[1]/` loaded the files of `run1/`, or none. A `timestamptz` in a directory name was taken as UTC in every session. A
file that was linked under two partitions loaded into one.

**Cause.** Only a whole local file name was tried literally. `HiveLayout` parsed with a fixed zone, and merged links without comparing
their directories.

**Fix.** The longest leading directory that exists is literal, on S3 too, and a name without wildcards lists no directory. Directory
values use the session's zone. Links that disagree about a partition are refused with 22023.

**Cost.** A glob that is also the name of an existing directory now means that directory.

**Test.** `LoadedValuesTest.loadsDirectoryWhoseNameHasBrackets`, `parsesInstantOfDirectoryInSessionZone`,
`refusesFileThatIsLinkedIntoSecondPartition`; `S3ObjectStoreTest.prefersLiteralNamesToGlobs`.
