package io.wharf.tests.differential.combination;

/** One property that a new table may have. To add one, list it in {@link ScriptGenerator}. */
interface TableTrait {
  /** Decides whether the table has the trait, and adds its options and statements. */
  void apply(TableDesign table, ScriptBuilder script);
}
