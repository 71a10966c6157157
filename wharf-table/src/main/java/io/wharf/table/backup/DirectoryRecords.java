package io.wharf.table.backup;

import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The empty objects that identify the directories of adopted originals. Without them, a restored
 * warehouse could not prove that an original is deleted.
 */
public final class DirectoryRecords {
  public static final String PREFIX = "gc/directories/";

  private DirectoryRecords() {}

  static void copyRecords(ObjectStore source, ObjectStore target) throws IOException {
    Set<String> names = new HashSet<>();
    source.list(PREFIX).forEach(object -> names.add(object.name()));
    target.list(PREFIX).forEach(object -> names.remove(object.name()));
    StoreContent.createEnvironment(target)
        .runInParallel(List.copyOf(names), name -> target.put(name, List.of()));
  }
}
