package io.wharf.coordinator.statement;

import io.wharf.coordinator.access.LocationGuard;
import io.wharf.coordinator.adopt.FileFingerprints;
import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.exec.copy.CopyOptions;
import io.wharf.exec.copy.CopyReaders;
import io.wharf.exec.copy.RejectedRow;
import io.wharf.protocol.task.FileImport;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.storage.parquet.ParquetIdentity;
import io.wharf.table.model.Change;
import io.wharf.table.model.DigestBuilder;
import io.wharf.table.model.LoadedFile;
import io.wharf.worker.LocalInputs;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One run of COPY FROM, whose rows come from the client or from files. */
final class CopyModification implements ModificationKind {
  private static final Map<String, String> CONVERTED_OPTIONS =
      Map.of("header", "false", "delimiter", "\t");

  private final BoundStatement.CopyFrom copy;
  private final boolean isBinary;
  private final SessionContext session;
  private final LocationGuard locations;
  private final DigestBuilder clientRowsDigest = new DigestBuilder();
  private final CopyOptions options;
  private final List<RejectedRow> rejectedRows = new ArrayList<>();

  /** Null unless the rows come from files. */
  private @Nullable FileImport inputFiles;

  /** Null unless the client has sent a Parquet file. */
  private volatile @Nullable ParquetIdentity clientFile;

  private InputStream clientBytes = InputStream.nullInputStream();

  CopyModification(BoundStatement.CopyFrom copy, SessionContext session, LocationGuard locations) {
    this.locations = locations;
    this.copy = copy;
    this.session = session;
    this.isBinary = copy.location() == null && CopyOptions.isBinaryFormat(copy.options());
    this.options = CopyOptions.parse(isBinary ? CONVERTED_OPTIONS : copy.options());
  }

  @Override
  public Modification modification() {
    return copy.modification();
  }

  @Override
  public String commandName() {
    return "COPY";
  }

  /** Reads the data of a COPY FROM STDIN that a retry skips, for its digest. */
  static void skipClientRows(SessionContext session, Map<String, String> options, int columnCount) {
    boolean isBinary =
        CopyOptions.isBinaryFormat(options)
            || CopyOptions.parse(options).format() == CopyOptions.Format.PARQUET;
    DigestBuilder digest = new DigestBuilder();
    recordClientRows(
        session, digest.wrapStream(session.channel().beginCopyIn(columnCount, isBinary)), digest);
  }

  /** Reads {@code input} to its end, so that the digest does not depend on a parser. */
  private static void recordClientRows(
      SessionContext session, InputStream input, DigestBuilder digest) {
    try {
      input.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    session.transactions().recordClientRows(digest.build());
  }

  private InputStream wrapClientBytes(InputStream input) {
    clientBytes = clientRowsDigest.wrapStream(input);
    return clientBytes;
  }

  private boolean readsClientRows() {
    return copy.location() == null;
  }

  /** The size of a load from files is unknown, and one ERASE of any of its keys would fail it. */
  @Override
  public boolean alwaysReserves() {
    return !readsClientRows() && modification().eraseGuard() != null;
  }

  @Override
  public PlanInputs createInputs(PlanInputs tableInputs) {
    session.objects().setRejectedRows(List.of());
    if (copy.location() == null) {
      InputStream input =
          isBinary
              ? session
                  .channel()
                  .beginBinaryCopyIn(
                      copy.fields().stream().map(Field::type).toList(), this::wrapClientBytes)
              : wrapClientBytes(
                  session
                      .channel()
                      .beginCopyIn(
                          copy.fields().size(), options.format() == CopyOptions.Format.PARQUET));
      SingleReaderInput clientInput = new SingleReaderInput(input);
      return PlanInputs.ofFiles(
          tableInputs.fileLister(),
          (_, task) ->
              CopyReaders.openStream(
                  clientInput.openStream(),
                  copy.fields(),
                  options,
                  rejectedRows,
                  identity -> clientFile = identity,
                  task),
          null);
    }
    LocationGuard.Listing listing =
        locations.listReadableFiles(
            session.user().getAuthorizer(),
            copy.location(),
            session.objects().getStatementMemory()::addBytes);
    inputFiles =
        new FileImport(
            copy.location(),
            listing.files(),
            copy.fields(),
            copy.options(),
            listing.root(),
            false,
            /* firstFileIndex= */ 0,
            /* requiresListedVersions= */ false);
    return PlanInputs.ofFiles(
        tableInputs.fileLister(),
        LocalInputs.NONE,
        Map.of(BoundStatement.CopyFrom.SOURCE_NAME, inputFiles));
  }

  @Override
  public List<Change> planLedgerChanges(StatementScope scope, Scheduler scheduler) {
    TableDefinition table = modification().table();
    ParquetIdentity streamed = clientFile;
    if (streamed != null) {
      return planDigests(scope, table, List.of(streamed.contentDigest()));
    }
    return inputFiles == null ? List.of() : planLoadRecord(scope, scheduler, table, inputFiles);
  }

  /** Returns the changes after which ADD FILES knows that rows of {@code files} were written. */
  static List<Change> planLoadRecord(
      StatementScope scope, Scheduler scheduler, TableDefinition table, FileImport files) {
    return CopyOptions.parse(files.options()).format() != CopyOptions.Format.PARQUET
        ? List.of()
        : planDigests(
            scope,
            table,
            LoadedFile.listDigests(
                new FileFingerprints(
                        scope.catalog().getSnapshot(),
                        table,
                        scope.session().getSettings().timeZone)
                    .readFiles(files.files(), scheduler, scope.cancellation())
                    .keySet()));
  }

  private static List<Change> planDigests(
      StatementScope scope, TableDefinition table, List<UUID> digests) {
    return digests.stream().allMatch(scope.catalog().getSnapshot().getFileLedger()::contains)
        ? List.of()
        : List.of(new Change.AddLedgerDigests(table.id(), digests));
  }

  /** Each task has checked only its own rows against the limit. */
  @Override
  public void reportInput(Execution execution) {
    rejectedRows.addAll(execution.listRejectedRows());
    RejectedRow.requireWithinLimit(rejectedRows, options.rejectLimit());
    Set<String> reportedMessages = new HashSet<>();
    for (RejectedRow row : rejectedRows) {
      if (!row.isInvalid() && reportedMessages.add(row.message())) {
        session.channel().sendNotice(row.formatMessage());
      }
    }
    rejectedRows.removeIf(row -> !row.isInvalid());
    session.objects().setRejectedRows(rejectedRows);
    if (readsClientRows()) {
      recordClientRows(session, clientBytes, clientRowsDigest);
    }
    if (!rejectedRows.isEmpty()) {
      session
          .channel()
          .sendNotice(
              "skipped invalid rows: %d; see system.rejected_rows".formatted(rejectedRows.size()));
    }
  }
}
