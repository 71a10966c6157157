package io.wharf.storage.parquet;

/**
 * The position of a node in a Parquet schema.
 *
 * @param definition the number of optional and repeated nodes on its path, which is the lowest
 *     definition level at which it is not NULL
 * @param repetition the number of repeated nodes on its path
 * @param depth the number of lists, maps and structs that contain it
 */
record Levels(int definition, int repetition, int depth) {
  static final Levels ROOT = new Levels(0, 0, 0);

  Levels addOptional(boolean isOptional) {
    return new Levels(definition + (isOptional ? 1 : 0), repetition, depth);
  }

  /** Returns the levels of a required element of a list or a map that has these levels. */
  Levels enterRepeated() {
    return new Levels(definition + 1, repetition + 1, depth + 1);
  }

  /** Returns the levels of a required field of a struct that has these levels. */
  Levels enterStruct() {
    return new Levels(definition, repetition, depth + 1);
  }

  boolean isNested() {
    return depth > 0;
  }
}
