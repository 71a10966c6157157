/**
 * Tests features in combination. {@link ScriptGenerator} turns a seed into a script of {@link
 * Step}s, {@link ScriptRun} runs it on Wharf and on a model in PostgreSQL, and {@link Shrinker}
 * shortens a script that fails. A feature joins as an {@link Operation} or a {@link TableTrait}.
 *
 * <p>Invariant: the model computes every expected result while the script runs, so steps can be
 * removed from a script without making its expectations wrong.
 */
package io.wharf.tests.differential.combination;
