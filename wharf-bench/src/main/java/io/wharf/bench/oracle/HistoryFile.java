package io.wharf.bench.oracle;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import io.wharf.bench.oracle.History.ReadEvent;
import io.wharf.bench.oracle.History.WriteEvent;
import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Query;
import io.wharf.bench.workload.Write;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;

/** A history and its dataset as JSON in Zstandard, so that another process can check them. */
public record HistoryFile(Dataset dataset, History history) {
  private static final int VERSION = 2;
  private static final String SUFFIX = ".history.json.zst";
  private static final int COMPRESSION_LEVEL = 12;
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .addMixIn(Write.class, WriteMixIn.class)
          .build();

  /** Answers refer to {@code blocks} by index. */
  record Content(
      int version,
      Dataset dataset,
      List<WriteEvent> writes,
      List<Read> reads,
      List<String> blocks) {}

  record Read(
      Query.Kind kind,
      int day,
      long argument,
      long sentNanos,
      long completedNanos,
      Optional<LogPosition> position,
      List<Integer> blocks) {}

  /** A block, and the query of the first answer that has it. */
  private record Block(Query query, String text) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  @JsonSubTypes({
    @JsonSubTypes.Type(Write.DeleteCustomer.class),
    @JsonSubTypes.Type(Write.UpdateStatus.class),
    @JsonSubTypes.Type(Write.UpdateCharges.class),
    @JsonSubTypes.Type(Write.Merge.class),
    @JsonSubTypes.Type(Write.Ingest.class)
  })
  private interface WriteMixIn {}

  /** Returns the files that {@link #writeInto} has put into {@code directory}, at least one. */
  public static List<Path> findFiles(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      List<Path> files = entries.filter(file -> file.toString().endsWith(SUFFIX)).sorted().toList();
      if (files.isEmpty()) {
        throw new IOException("%s has no *%s file".formatted(directory, SUFFIX));
      }
      return files;
    }
  }

  /** Returns the new file. */
  public Path writeInto(Path directory) throws IOException {
    Path file = Files.createDirectories(directory).resolve(System.currentTimeMillis() + SUFFIX);
    List<ReadEvent> events = history.getReads();
    Map<String, Integer> indexesByBlock = indexBlocks(events);
    List<Read> reads =
        events.stream()
            .map(
                read ->
                    new Read(
                        read.query().kind(),
                        read.query().day(),
                        read.query().argument(),
                        read.sentNanos(),
                        read.completedNanos(),
                        read.position(),
                        read.answer().blocks().stream().map(indexesByBlock::get).toList()))
            .toList();
    try (OutputStream output =
        new ZstdOutputStream(Files.newOutputStream(file), COMPRESSION_LEVEL).setChecksum(true)) {
      MAPPER.writeValue(
          output,
          new Content(
              VERSION, dataset, history.getWrites(), reads, List.copyOf(indexesByBlock.keySet())));
    }
    return file;
  }

  /**
   * Numbers the distinct blocks so that versions of the same rows are adjacent. They differ in few
   * cells, so the compressor stores little more than the differences.
   */
  private static Map<String, Integer> indexBlocks(List<ReadEvent> reads) {
    Map<String, Integer> indexesByBlock = new LinkedHashMap<>();
    reads.stream()
        .flatMap(read -> read.answer().blocks().stream().map(text -> new Block(read.query(), text)))
        .sorted(
            Comparator.comparing((Block block) -> block.query().kind())
                .thenComparingLong(block -> block.query().argument())
                .thenComparing(Block::text))
        .forEachOrdered(block -> indexesByBlock.putIfAbsent(block.text(), indexesByBlock.size()));
    return indexesByBlock;
  }

  public static HistoryFile read(Path file) throws IOException {
    Content content;
    try (InputStream input = new ZstdInputStream(Files.newInputStream(file))) {
      content = MAPPER.readValue(input, Content.class);
    }
    if (content.version() != VERSION) {
      throw new IOException(
          "%s has version %d, expected %d".formatted(file, content.version(), VERSION));
    }
    History history = new History();
    content.writes().forEach(history::add);
    for (Read read : content.reads()) {
      history.add(
          new ReadEvent(
              new Query(read.kind(), read.day(), read.argument()),
              read.sentNanos(),
              read.completedNanos(),
              new Answer(read.blocks().stream().map(content.blocks()::get).toList()),
              read.position()));
    }
    return new HistoryFile(content.dataset(), history);
  }
}
