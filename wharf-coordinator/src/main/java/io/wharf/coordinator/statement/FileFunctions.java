package io.wharf.coordinator.statement;

import io.wharf.coordinator.access.LocationGuard;
import io.wharf.coordinator.client.MemoryAccount;
import io.wharf.error.CancellationScope;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.copy.CopyOptions;
import io.wharf.exec.copy.FileSchema;
import io.wharf.protocol.task.FileImport;
import io.wharf.schema.Field;
import io.wharf.sql.binder.Catalog;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.sql.plan.PlanningCancellation;
import io.wharf.storage.ExternalFiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Lists the files of {@code read_parquet} and {@code read_csv}, and infers their columns. */
final class FileFunctions {
  /** Without a sample, a row is taken to have this size. */
  private static final int ESTIMATED_ROW_BYTES = 32;

  private FileFunctions() {}

  /** See {@link io.wharf.sql.binder.BindContext#openFiles}. */
  static Catalog.External openFiles(
      BindScope scope,
      String pattern,
      Map<String, String> options,
      List<ResultColumn> declaredColumns) {
    CopyOptions parsed = CopyOptions.parse(options);
    if (parsed.rejectLimit() > 0) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "read_csv cannot skip invalid rows, since a query would not report them: use COPY with ON_ERROR");
    }
    LocationGuard locations = scope.catalog().getLocations();
    LocationGuard.Listing listing =
        locations.listReadableFiles(scope.getAccessPolicy(), pattern, scope::reservePlanMemory);
    FileSchema schema;
    if (declaredColumns.isEmpty()) {
      try (MemoryAccount memory = new MemoryAccount(scope.session().channel())) {
        // No other statement shares these reads, so their waits may end at the cancellation.
        schema =
            CancellationScope.callWithCheck(
                PlanningCancellation::checkCancellation,
                () ->
                    FileSchema.infer(
                        locations.openFiles(listing),
                        options,
                        byteCount -> {
                          // An account waits only while it holds nothing.
                          memory.close();
                          memory.awaitBytes(byteCount, PlanningCancellation::checkCancellation);
                        }));
      }
      Optional.ofNullable(schema.notice()).ifPresent(scope::sendNotice);
    } else {
      Map<String, String> resolved = new HashMap<>(options);
      if (parsed.format() == CopyOptions.Format.CSV) {
        resolved.putIfAbsent("header", "match");
      }
      schema = new FileSchema(declaredColumns, resolved, 1.0 / ESTIMATED_ROW_BYTES, null, Set.of());
    }
    List<Field> fields = new ArrayList<>();
    int nextFieldId = 1;
    for (ResultColumn column : schema.columns()) {
      fields.add(Field.create(nextFieldId, column.name(), column.type(), true));
      nextFieldId += 1 + column.type().countDescendants();
    }
    return new Catalog.External(
        scope
            .catalog()
            .getLookups()
            .addFileImport(
                new FileImport(
                    pattern,
                    listing.files(),
                    fields,
                    schema.options(),
                    listing.root(),
                    declaredColumns.isEmpty(),
                    /* firstFileIndex= */ 0,
                    /* requiresListedVersions= */ false)),
        schema.columns(),
        Math.max(
            1,
            (long)
                (schema.rowsPerByte()
                    * listing.files().stream().mapToLong(ExternalFiles.ExternalFile::size).sum())),
        schema.int96ColumnNames());
  }
}
