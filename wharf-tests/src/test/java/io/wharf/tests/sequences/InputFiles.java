package io.wharf.tests.sequences;

import io.wharf.schema.Field;
import io.wharf.storage.parquet.ParquetWriter;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.BatchBuilder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** The Parquet files of one sequence. */
final class InputFiles {
  static final List<String> SUBDIRECTORIES = List.of("x/", "y/", "z/");

  private static final List<Field> FIELDS =
      List.of(
          Field.create(1, "id", Type.BIGINT, true), Field.create(2, "customer", Type.BIGINT, true));

  private final Path directory;

  InputFiles(Path directory) throws IOException {
    this.directory = directory;
    for (String subdirectory : SUBDIRECTORIES) {
      Files.createDirectory(directory.resolve(subdirectory));
    }
  }

  Path getDirectory() {
    return directory;
  }

  /** Writes the file as an unrelated warehouse would export it. */
  void writeFile(String path, List<Row> rows) throws IOException {
    BatchBuilder batch = new BatchBuilder(List.of(Type.BIGINT, Type.BIGINT));
    rows.forEach(
        row ->
            batch.appendValues(
                List.of(new Value.LongValue(row.id()), new Value.LongValue(row.customer()))));
    ParquetWriter writer = ParquetWriter.createForExport(FIELDS, UUID.randomUUID());
    writer.append(batch.getView());
    try (WritableByteChannel channel =
        Channels.newChannel(Files.newOutputStream(directory.resolve(path)))) {
      for (ByteBuffer part : writer.finish().parts()) {
        channel.write(part);
      }
    }
  }

  void copyFile(String source, String target) throws IOException {
    Files.copy(directory.resolve(source), directory.resolve(target));
  }

  void deleteFile(String path) throws IOException {
    Files.delete(directory.resolve(path));
  }

  void deleteDirectory() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
