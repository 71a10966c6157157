package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.schema.Field;
import io.wharf.schema.PartitionSpecs;
import io.wharf.schema.TableDefinition;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.model.Change;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Ordering;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

class FileIndexTest {
  private static final int ROW_COUNT = 3;

  static Stream<Type> listTypes() {
    return Stream.of(
        Type.BIGINT, Type.DOUBLE, Type.TEXT, Type.UUID, Type.INTERVAL, Type.decimal(30, 2));
  }

  @ParameterizedTest
  @MethodSource("listTypes")
  void prunesLikeStatisticsInEverySnapshot(Type type) {
    SplittableRandom random = new SplittableRandom(1);
    Snapshot snapshot = createTable(type);
    List<DataFile> liveFiles = new ArrayList<>();
    Map<Snapshot, List<DataFile>> versions = new LinkedHashMap<>();
    for (int fileId = 1; fileId <= 400; fileId++) {
      DataFile file = createFile(fileId, type, random);
      Map<Long, DeletionVector> positionDeletes =
          fileId > 1 && random.nextInt(3) == 0
              ? Map.of(
                  liveFiles.remove(random.nextInt(liveFiles.size())).id(),
                  DeletionVector.of(RoaringBitmap.bitmapOfRange(0, ROW_COUNT)))
              : Map.of();
      liveFiles.add(file);
      snapshot =
          snapshot.overlay(List.of(new Change.WriteRows(1, 1, List.of(file), positionDeletes)));
      versions.put(snapshot, List.copyOf(liveFiles));
    }

    versions.forEach(
        (version, files) -> {
          Domain domain = createDomain(type, random);
          Set<DataFile> kept =
              version.findTable(1).prune(Map.of(1, domain)).stream()
                  .map(FileVersion::file)
                  .collect(Collectors.toSet());
          assertThat(version.findTable(1).getLiveRowCount())
              .isEqualTo((long) ROW_COUNT * files.size());
          assertThat(version.findTable(1).countLiveRows(Map.of(1, domain)))
              .isEqualTo((long) ROW_COUNT * kept.size());
          for (DataFile file : files) {
            boolean mayOverlap =
                file.statistics().isEmpty()
                    || domain.mayOverlap(file.statistics().getFirst(), ROW_COUNT);
            // A NaN widens the indexed range, which may keep a file that the statistics exclude.
            if (mayOverlap || file.statistics().getFirst().nanCount() == 0) {
              assertThat(kept.contains(file)).as("%s in %s", file, domain).isEqualTo(mayOverlap);
            }
            kept.remove(file);
          }
          assertThat(kept).isEmpty();
        });
  }

  /** Neighbours have similar bounds, so that whole chunks and groups are excluded or kept. */
  @Test
  void prunesStringsWithCommonPrefixInSeveralGroupsOfChunks() {
    Snapshot snapshot = createTable(Type.TEXT);
    List<DataFile> files = new ArrayList<>();
    for (int fileCount : new int[] {4096, 1, 5000}) {
      List<DataFile> added = new ArrayList<>();
      for (int id = files.size() + 1; added.size() < fileCount; id++) {
        List<ColumnStatistics> statistics =
            List.of(new ColumnStatistics(1, formatKey(id), formatKey(id + 100), 0, 0, null));
        added.add(
            new DataFile(
                id,
                "f",
                ROW_COUNT,
                1,
                0,
                List.of(),
                statistics,
                List.of(),
                null,
                null,
                /* sortFieldIds= */ null));
      }
      files.addAll(added);
      snapshot = snapshot.overlay(List.of(new Change.WriteRows(1, 1, added, Map.of())));
      for (int key = 0; key < 9300; key += 241) {
        Domain domain =
            new Domain(
                Type.TEXT, List.of(Domain.Range.between(formatKey(key), formatKey(key))), false);
        assertThat(snapshot.findTable(1).prune(Map.of(1, domain)))
            .extracting(version -> version.file().id())
            .isEqualTo(
                LongStream.rangeClosed(Math.max(1, key - 100), Math.min(key, files.size()))
                    .boxed()
                    .toList());
      }
    }
  }

  private static Snapshot createTable(Type type) {
    TableDefinition definition =
        new TableDefinition(
            1,
            "s",
            "t",
            1,
            List.of(new Field(1, "x", type, true, null, Value.NULL, List.of(), List.of())),
            1,
            PartitionSpecs.UNPARTITIONED,
            List.of(),
            List.of(),
            Map.of());
    return Snapshot.createEmpty(new UUID(0, 0))
        .overlay(List.of(new Change.CreateSchema("s"), new Change.CreateTable(definition)));
  }

  private static Value formatKey(int key) {
    return Value.of("order%06d".formatted(key));
  }

  private static DataFile createFile(long fileId, Type type, SplittableRandom random) {
    List<Value> bounds = createSortedValues(type, 2, random);
    ColumnStatistics statistics =
        new ColumnStatistics(
            1,
            random.nextInt(10) == 0 ? Value.NULL : bounds.getFirst(),
            random.nextInt(10) == 0 ? Value.NULL : bounds.getLast(),
            random.nextInt(-1, ROW_COUNT + 1),
            type.equals(Type.DOUBLE) ? random.nextInt(-1, 2) : 0,
            null);
    return new DataFile(
        fileId,
        "f",
        ROW_COUNT,
        1,
        0,
        List.of(),
        random.nextInt(10) == 0 ? List.of() : List.of(statistics),
        List.of(),
        null,
        null,
        /* sortFieldIds= */ null);
  }

  private static Domain createDomain(Type type, SplittableRandom random) {
    List<Value> bounds = createSortedValues(type, random.nextInt(8), random);
    List<Domain.Range> ranges = new ArrayList<>();
    for (int i = 0; i < bounds.size(); i += 2) {
      Value low = i == 0 && random.nextInt(5) == 0 ? Value.NULL : bounds.get(i);
      ranges.add(
          random.nextBoolean()
              ? Domain.Range.between(bounds.get(i), bounds.get(i))
              : new Domain.Range(
                  low,
                  random.nextBoolean(),
                  i + 1 < bounds.size() ? bounds.get(i + 1) : Value.NULL,
                  random.nextBoolean()));
    }
    return new Domain(type, ranges, random.nextInt(4) == 0);
  }

  /** Returns distinct values, many of which share their 64-bit key. */
  private static List<Value> createSortedValues(Type type, int count, SplittableRandom random) {
    Set<Value> values = new TreeSet<>((left, right) -> Ordering.compare(type, left, right));
    for (int i = 0; i < count; i++) {
      int number = random.nextInt(-10, 10);
      values.add(
          switch (type.getPhysicalType()) {
            case LONG -> Value.of(number * 2L);
            case DOUBLE -> new Value.DoubleValue(number * (random.nextBoolean() ? 0.5 : -0.5));
            case BYTES ->
                Value.of(List.of("", "é", "long prefix ").get(random.nextInt(3)) + number);
            case INT128 -> new Value.Int128Value(random.nextInt(-2, 3), number);
          });
    }
    return List.copyOf(values);
  }
}
