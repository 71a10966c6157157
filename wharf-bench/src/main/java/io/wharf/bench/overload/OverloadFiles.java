package io.wharf.bench.overload;

import java.io.File;
import java.nio.file.Path;
import java.util.UUID;

/** The files of one run, in a directory that the driver and all nodes share. */
record OverloadFiles(Path directory) {
  Path getInputDirectory() {
    return directory.resolve("input");
  }

  Path chooseOutputDirectory() {
    return directory.resolve("output-" + UUID.randomUUID());
  }

  /** Skips what it cannot delete, since the tasks of a canceled export may still add files. */
  static void deleteTree(File root) {
    File[] children = root.listFiles();
    if (children != null) {
      for (File child : children) {
        deleteTree(child);
      }
    }
    root.delete();
  }
}
