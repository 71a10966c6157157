package io.wharf.table.log;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.storage.ObjectStore;
import io.wharf.table.CheckpointCodec;
import io.wharf.table.Environment;
import io.wharf.table.FileGroup;
import io.wharf.table.RestoredFiles;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.format.DefinitionCodec;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.format.Stored.CheckpointPart.Kind;
import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the files of large tables beside their checkpoints, in parts that checkpoints share.
 * Thread-safe.
 *
 * <p>Invariant: a part is deleted only if it was current before the oldest retained snapshot, and
 * is not {@link FileGroup#isCurrent current} in that one. No later snapshot can name it then, so
 * writers and collectors need no lock.
 */
public final class CheckpointParts {
  public static final String PREFIX = "checkpoint-parts/";

  /** Bounds the files that a checkpoint holds itself, for any number of small tables. */
  private static final long MAX_EMBEDDED_BYTES = 16 << 20;

  /** Leaves CPU time to the queries of the leader. */
  private static final int PARALLEL_WRITES = 8;

  private final Environment environment;
  private final ObjectStore store;

  /** Returns the oldest retained snapshot. */
  public interface SnapshotLoader {
    Snapshot loadSnapshot() throws IOException;
  }

  /**
   * The name of a part.
   *
   * @param stem identifies the content
   * @param sequence a snapshot in which the part is current
   */
  record PartName(String name, String stem, long tableId, long sequence) {
    private static final Pattern PATTERN =
        Pattern.compile("(" + PREFIX + "(\\d{1,19})/[a-z]+-[0-9a-f]{32})-(\\d{1,18})");

    boolean hasDescriptors() {
      return stem.startsWith(formatKindPrefix(tableId, Kind.DESCRIPTORS));
    }

    /** Returns null if {@code name} is not that of a part. */
    static @Nullable PartName parse(String name) {
      Matcher matcher = PATTERN.matcher(name);
      return matcher.matches()
          ? new PartName(
              name,
              matcher.group(1),
              Long.parseUnsignedLong(matcher.group(2)),
              Long.parseLong(matcher.group(3)))
          : null;
    }
  }

  private record PlannedPart(String name, boolean isListed, FileGroup group, Kind kind) {}

  public CheckpointParts(Environment environment) {
    this.environment = environment;
    store = environment.store();
  }

  /**
   * Stores the parts of {@code snapshot} that are absent or damaged, and returns the checkpoint of
   * them.
   */
  public Stored.Checkpoint.Builder writeParts(Snapshot snapshot) throws IOException {
    Set<Long> dividedIds = selectDividedTables(snapshot);
    Stored.Checkpoint.Builder checkpoint = CheckpointCodec.encodeMessage(snapshot, dividedIds);
    if (dividedIds.isEmpty()) {
      return checkpoint;
    }
    Map<String, String> namesByStem = new HashMap<>();
    listParts().forEach(part -> namesByStem.putIfAbsent(part.stem(), part.name()));
    List<PlannedPart> parts = new ArrayList<>();
    for (Stored.Checkpoint.Table.Builder stored : checkpoint.getTablesBuilderList()) {
      TableState table = snapshot.findTable(stored.getDefinition().getId());
      if (table == null || !dividedIds.contains(table.getDefinition().id())) {
        continue;
      }
      for (FileGroup group : FileGroup.divideTable(table)) {
        Function<Kind, String> nameOfKind =
            kind -> {
              String stem = formatStem(group, kind);
              String name = namesByStem.getOrDefault(stem, stem + "-" + snapshot.getSequence());
              parts.add(new PlannedPart(name, namesByStem.containsKey(stem), group, kind));
              return name;
            };
        stored
            .addFileGroupsBuilder()
            .setDescriptorsName(nameOfKind.apply(Kind.DESCRIPTORS))
            .setPositionsName(group.hasDeletedRows() ? nameOfKind.apply(Kind.POSITIONS) : "");
      }
    }
    for (List<PlannedPart> window :
        parts.stream().gather(Gatherers.windowFixed(PARALLEL_WRITES)).toList()) {
      runAll(window, this::writeUnlessIntact);
    }
    return checkpoint;
  }

  /**
   * Decodes the checkpoint {@code bytes} and its parts.
   *
   * @throws java.nio.file.NoSuchFileException if a part is absent
   */
  public Snapshot readSnapshot(String name, byte[] bytes) throws IOException {
    Stored.Checkpoint checkpoint =
        Envelope.CHECKPOINT.unwrap(name, bytes, Stored.Checkpoint.parser());
    Map<Stored.Checkpoint.FileGroup, TableDefinition> tablesByGroup = new LinkedHashMap<>();
    for (Stored.Checkpoint.Table table : checkpoint.getTablesList()) {
      if (table.getFileGroupsCount() > 0) {
        TableDefinition definition = DefinitionCodec.decodeTable(table.getDefinition());
        table.getFileGroupsList().forEach(group -> tablesByGroup.put(group, definition));
      }
    }
    Map<Stored.Checkpoint.FileGroup, RestoredFiles> filesByGroup = new ConcurrentHashMap<>();
    runAll(
        List.copyOf(tablesByGroup.entrySet()),
        entry -> filesByGroup.put(entry.getKey(), readGroup(entry.getValue(), entry.getKey())));
    return CheckpointCodec.decodeMessage(checkpoint, Envelope.getVersion(bytes), filesByGroup);
  }

  /** Returns the names of the parts of {@code checkpoint}. */
  public static Set<String> listNames(Stored.CheckpointOrBuilder checkpoint) {
    return checkpoint.getTablesList().stream()
        .flatMap(table -> table.getFileGroupsList().stream())
        .flatMap(group -> Stream.of(group.getDescriptorsName(), group.getPositionsName()))
        .filter(name -> !name.isEmpty())
        .collect(Collectors.toSet());
  }

  /**
   * Deletes the parts that no snapshot from {@code sequence} on can name, and returns whether there
   * was one.
   *
   * @param checkpointName the checkpoint of that snapshot, whose parts need not be read
   */
  @CanIgnoreReturnValue
  public boolean deleteObsoleteParts(long sequence, String checkpointName, SnapshotLoader loader)
      throws IOException {
    Set<String> names = new TreeSet<>();
    listParts().stream()
        .filter(part -> part.sequence() < sequence)
        .forEach(part -> names.add(part.name()));
    byte[] bytes = names.isEmpty() ? null : store.get(checkpointName);
    if (bytes != null) {
      names.removeAll(
          listNames(Envelope.CHECKPOINT.unwrap(checkpointName, bytes, Stored.Checkpoint.parser())));
    }
    if (names.isEmpty()) {
      return false;
    }
    Snapshot snapshot = loader.loadSnapshot();
    AtomicBoolean hasDeleted = new AtomicBoolean();
    runAll(
        List.copyOf(names),
        name -> {
          // A damaged part is of no use to any checkpoint.
          Stored.CheckpointPart part =
              MaintenanceObjects.findIntact(
                  store, name, Envelope.CHECKPOINT_PART, Stored.CheckpointPart.parser());
          if (part == null || !FileGroup.isCurrent(part, snapshot)) {
            store.delete(name);
            hasDeleted.set(true);
          }
        });
    return hasDeleted.get();
  }

  /** Returns the parts among {@code names} that are missing or damaged. */
  public List<Corruption> checkParts(Set<String> names) {
    Queue<Corruption> corruptions = new ConcurrentLinkedQueue<>();
    environment.runInParallel(
        List.copyOf(names),
        name -> {
          try {
            Stored.CheckpointPart _ = readPart(name);
          } catch (IOException | WharfException e) {
            corruptions.add(Corruption.of(name, e));
          }
        });
    return corruptions.stream().sorted(Comparator.comparing(Corruption::objectName)).toList();
  }

  List<PartName> listParts() throws IOException {
    return store.list(PREFIX).stream()
        .map(object -> PartName.parse(object.name()))
        .filter(Objects::nonNull)
        .toList();
  }

  /** A damaged part would spoil every later checkpoint, so its content is replaced. */
  private void writeUnlessIntact(PlannedPart part) throws IOException {
    byte[] stored = part.isListed() ? store.get(part.name()) : null;
    if (stored != null && Envelope.CHECKPOINT_PART.isIntact(stored)) {
      return;
    }
    byte[] content = Envelope.CHECKPOINT_PART.wrap(part.group().encodePart(part.kind()));
    // An unconditional write could replace a redacted part.
    if (stored == null) {
      store.putIfAbsent(part.name(), content);
    } else {
      store.replaceIfEqual(part.name(), stored, content);
    }
  }

  private static Set<Long> selectDividedTables(Snapshot snapshot) {
    Set<Long> tableIds = new HashSet<>();
    long embeddedBytes = 0;
    for (TableState table : snapshot.getTables()) {
      long byteCount = table.getDescriptorBytes();
      if (FastPath.CHECKPOINT_PART.tryUse(byteCount)
          || embeddedBytes + byteCount > MAX_EMBEDDED_BYTES) {
        tableIds.add(table.getDefinition().id());
      } else {
        embeddedBytes += byteCount;
      }
    }
    return tableIds;
  }

  private static String formatStem(FileGroup group, Kind kind) {
    return formatKindPrefix(group.table().getDefinition().id(), kind) + group.computeDigest(kind);
  }

  private static String formatKindPrefix(long tableId, Kind kind) {
    return PREFIX + tableId + "/" + kind.name().toLowerCase(Locale.ROOT) + "-";
  }

  private RestoredFiles readGroup(TableDefinition table, Stored.Checkpoint.FileGroup group)
      throws IOException {
    return RestoredFiles.decodeParts(
        table,
        readPart(group.getDescriptorsName()),
        group.getPositionsName().isEmpty() ? null : readPart(group.getPositionsName()));
  }

  private Stored.CheckpointPart readPart(String name) throws IOException {
    return Envelope.CHECKPOINT_PART.unwrap(
        name, store.getExisting(name), Stored.CheckpointPart.parser());
  }

  /** Unlike {@link Environment#runInParallel}, it throws the {@link IOException} of an action. */
  private <T> void runAll(List<T> items, Environment.StoreAction<T> action) throws IOException {
    try {
      environment.runInParallel(items, action);
    } catch (WharfException e) {
      if (e.getSqlState() != SqlState.DISK_FULL && e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw e;
    }
  }
}
