/**
 * Tests that no sequence of loads, rebuilds and erasures doubles a loaded file or revives an erased
 * key. {@link SequenceGenerator} chooses the lines of a script, {@link SequenceRun} runs them, and
 * {@link WarehouseModel} computes the expected rows. {@link UndoSequence} tests the history of one
 * table.
 *
 * <p>Invariant: the model reads only the text of the statements that committed. It knows nothing of
 * ledgers, fingerprints or tombstones, and any subsequence of a script is a valid script.
 */
package io.wharf.tests.sequences;
