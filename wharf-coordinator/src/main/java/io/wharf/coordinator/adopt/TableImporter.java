package io.wharf.coordinator.adopt;

import io.wharf.exec.adopt.SourceFile;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.ExternalFiles;
import java.util.List;
import java.util.function.LongConsumer;

/** Reads the metadata of a table in another format. */
public interface TableImporter {
  /** The definition that a table gets in Wharf, and its live files. */
  record SourceTable(TableDefinition definition, List<SourceFile> files) {}

  /**
   * Reads the table at {@code location}. {@code target} has only the new table's id and name.
   *
   * @param memoryReserver receives the bytes that the files retain, and throws to end the import
   */
  SourceTable readTable(
      String location,
      TableDefinition target,
      ExternalFiles externalFiles,
      LongConsumer memoryReserver);
}
