package io.wharf.exec.scan;

import io.wharf.schema.Field;
import io.wharf.storage.file.FileVersion;

/**
 * The system fields of {@link Field}. A row that stores no value for one has the value {@code base
 * + step * position}.
 */
final class SystemColumns {
  private SystemColumns() {}

  /**
   * Returns {@link FileVersion#UNASSIGNED} if rows that store no value for {@code field} are NULL.
   */
  static long getBase(Field field, FileVersion version) {
    if (field.id() == Field.FILE_ID.id()) {
      return version.file().id();
    }
    if (field.id() == Field.POSITION.id()) {
      return 0;
    }
    if (field.id() == Field.ROW_ID.id()) {
      return version.firstRowId();
    }
    return field.id() == Field.LAST_UPDATED_SEQUENCE.id()
        ? version.dataSequence()
        : FileVersion.UNASSIGNED;
  }

  static long getStep(Field field) {
    return field.id() == Field.POSITION.id() || field.id() == Field.ROW_ID.id() ? 1 : 0;
  }
}
