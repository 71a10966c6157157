package io.wharf.iceberg;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.io.Encoder;

/**
 * Iceberg's Java library writes and expects a length before a {@code fixed} partition value. Avro
 * specifies none, and other writers store none.
 */
final class FixedPartitions {
  /** The Java library puts this key into the header of each Avro file. */
  private static final String JAVA_WRITER_KEY = "iceberg.schema";

  private FixedPartitions() {}

  /** Returns {@code manifest} in the encoding that the Java library reads. */
  static byte[] convertManifest(byte[] manifest) {
    try (var entries =
        new DataFileStream<Object>(
            new ByteArrayInputStream(manifest), new GenericDatumReader<>())) {
      if (entries.getMeta(JAVA_WRITER_KEY) != null || !containsFixed(entries.getSchema())) {
        return manifest;
      }
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      try (var writer = new DataFileWriter<Object>(new LengthPrefixWriter())) {
        entries.getMetaKeys().stream()
            .filter(key -> !DataFileWriter.isReservedMeta(key))
            .forEach(key -> writer.setMeta(key, entries.getMeta(key)));
        writer.create(entries.getSchema(), output);
        for (Object entry : entries) {
          writer.append(entry);
        }
      }
      return output.toByteArray();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Decimals and UUIDs have a logical type, and the library reads them correctly. */
  private static boolean containsFixed(Schema schema) {
    return switch (schema.getType()) {
      case FIXED -> schema.getProp("logicalType") == null;
      case RECORD -> schema.getFields().stream().anyMatch(field -> containsFixed(field.schema()));
      case UNION -> schema.getTypes().stream().anyMatch(FixedPartitions::containsFixed);
      default -> false;
    };
  }

  private static final class LengthPrefixWriter extends GenericDatumWriter<Object> {
    @Override
    protected void writeFixed(Schema schema, Object value, Encoder encoder) throws IOException {
      if (containsFixed(schema)) {
        encoder.writeBytes(((GenericFixed) value).bytes());
      } else {
        super.writeFixed(schema, value, encoder);
      }
    }
  }
}
