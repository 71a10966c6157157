package io.wharf.table.backup;

import static java.util.Objects.requireNonNullElse;

import io.wharf.storage.ObjectStore;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The immutable objects that identify adopted originals and their directories. Without them, a
 * restored warehouse could not prove that an original is deleted.
 */
public final class DirectoryRecords {
  public static final String PREFIX = "gc/directories/";

  private DirectoryRecords() {}

  static void copyRecords(ObjectStore source, ObjectStore target) throws IOException {
    Set<String> names = new HashSet<>();
    source.list(PREFIX).forEach(object -> names.add(object.name()));
    target.list(PREFIX).forEach(object -> names.remove(object.name()));
    StoreContent.createEnvironment(target)
        .runInParallel(
            List.copyOf(names),
            name -> target.putIfAbsent(name, requireNonNullElse(source.get(name), new byte[0])));
  }
}
