package io.wharf.iceberg;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.Deflater;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Partition fields of one decimal type share a named Avro type. A manifest's schema defines it once
 * and then refers to it by name, which PyIceberg does not resolve.
 */
final class PartitionTypeNames {
  private PartitionTypeNames() {}

  /** Returns {@code manifest} with a schema that defines the type of each partition field. */
  static byte[] renameRepeatedTypes(byte[] manifest) throws IOException {
    try (var entries =
        new DataFileStream<Object>(
            new ByteArrayInputStream(manifest), new GenericDatumReader<>())) {
      Schema renamed = renameRepeatedTypes(entries.getSchema());
      if (renamed == null) {
        return manifest;
      }
      // Names do not affect the encoding, but only the original schema accepts the decoded entries.
      var encoder = new GenericDatumWriter<Object>();
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      try (var writer = new DataFileWriter<Object>(encoder)) {
        entries.getMetaKeys().stream()
            .filter(key -> !DataFileWriter.isReservedMeta(key))
            .forEach(key -> writer.setMeta(key, entries.getMeta(key)));
        writer.setCodec(CodecFactory.deflateCodec(Deflater.DEFAULT_COMPRESSION));
        writer.create(renamed, output);
        encoder.setSchema(entries.getSchema());
        for (Object entry : entries) {
          writer.append(entry);
        }
      }
      return output.toByteArray();
    }
  }

  /** Returns null if no partition field repeats a named type. */
  private static @Nullable Schema renameRepeatedTypes(Schema entry) {
    Schema.Field file = entry.getField("data_file");
    Schema.Field partition = file.schema().getField("partition");
    Set<String> names = new HashSet<>();
    JsonNode json = JsonMapper.shared().readTree(entry.toString());
    JsonNode fieldsJson =
        json.at("/fields/" + file.pos() + "/type/fields/" + partition.pos() + "/type/fields");
    boolean isRenamed = false;
    for (Schema.Field field : partition.schema().getFields()) {
      // Each partition field is a union of null and its type.
      Schema type = field.schema().getTypes().get(1);
      if (type.getType() == Schema.Type.FIXED && !names.add(type.getName())) {
        ObjectNode definition = (ObjectNode) JsonMapper.shared().readTree(type.toString());
        definition.put("name", type.getName() + "_" + field.pos());
        ((ArrayNode) fieldsJson.get(field.pos()).get("type")).set(1, definition);
        isRenamed = true;
      }
    }
    return isRenamed ? new Schema.Parser().parse(json.toString()) : null;
  }
}
