package io.wharf.exec.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.text.Utf8;
import io.wharf.vector.Batch;
import java.io.IOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;

/**
 * The records of a {@link CsvSample}. Fields are decoded on access, since a string for each short
 * field would take fifty times its size. A NULL field is empty, and an empty string is a space.
 */
final class SampledRecords extends AbstractList<List<String>> {
  private final List<RecordChunk> chunks = new ArrayList<>();
  private final byte[] nullMarker;
  private int recordCount;

  SampledRecords(String nullText) {
    nullMarker = nullText.getBytes(UTF_8);
  }

  /** Appends all records of {@code reader}. Those before a failure remain. */
  void readRecords(RecordReader reader) throws IOException {
    for (; ; recordCount++) {
      if (recordCount % Batch.MAX_ROWS == 0) {
        chunks.add(new RecordChunk());
      }
      if (!reader.readRecord(chunks.getLast())) {
        return;
      }
    }
  }

  @Override
  public int size() {
    return recordCount;
  }

  @Override
  public List<String> get(int index) {
    RecordChunk chunk = chunks.get(index / Batch.MAX_ROWS);
    int record = index % Batch.MAX_ROWS;
    return new AbstractList<>() {
      @Override
      public int size() {
        return chunk.getFieldCount(record);
      }

      @Override
      public String get(int field) {
        if (chunk.fieldEquals(record, field, nullMarker) && !chunk.isLiteral(record, field)) {
          return "";
        }
        int start = chunk.getStart(record, field);
        int end = chunk.getEnd(record, field);
        return start == end ? " " : Utf8.decode(chunk.getBuffer().getData(), start, end);
      }
    };
  }
}
