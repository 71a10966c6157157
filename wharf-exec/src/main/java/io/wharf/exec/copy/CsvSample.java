package io.wharf.exec.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.storage.RangeReader;
import io.wharf.type.Type;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The first records of a CSV file, split at one delimiter.
 *
 * @param records a NULL field is empty
 */
record CsvSample(char delimiter, List<List<String>> records) {
  private static final int MAX_SAMPLE_BYTES = 1 << 20;

  /**
   * Finds the delimiter, the header and the types, or throws an error that names the option to set.
   */
  static FileSchema inferSchema(RangeReader file, Map<String, String> optionTexts) {
    CopyOptions options = CopyOptions.parse(optionTexts);
    try {
      byte[] prefix =
          InputStreams.convertToUtf8(
                  InputStreams.decompressIfGzip(InputStreams.open(file)), options.getCharset())
              .readNBytes(MAX_SAMPLE_BYTES);
      CsvSample sample = selectDelimiter(prefix, options);
      Map<String, String> resolved = new HashMap<>(optionTexts);
      resolved.put("delimiter", String.valueOf(sample.delimiter));
      resolved.put("header", options.header() == CopyOptions.Header.ABSENT ? "false" : "match");
      return new FileSchema(
          sample.inferColumns(options), resolved, (double) sample.records.size() / prefix.length);
    } catch (IOException | WharfException e) {
      WharfException error = WharfException.from(e);
      boolean isEncodingError =
          error.getSqlState() == SqlState.CHARACTER_NOT_IN_REPERTOIRE
              || error.getCause() instanceof CharacterCodingException;
      throw new WharfException(
          isEncodingError ? SqlState.CHARACTER_NOT_IN_REPERTOIRE : error.getSqlState(),
          file.getName()
              + ": "
              + error.getMessage()
              + (isEncodingError ? "; check the option encoding" : ""),
          error);
    }
  }

  /** Prefers the delimiter that divides the earliest line as it divides most others. */
  private static CsvSample selectDelimiter(byte[] prefix, CopyOptions options) {
    TreeMap<Integer, List<CsvSample>> samplesByHeader = new TreeMap<>();
    for (char delimiter :
        options.hasDefaultDelimiter() ? RecordLayout.DELIMITERS : List.<Character>of()) {
      try {
        CsvSample sample = parse(prefix, delimiter, options);
        int header = sample.findHeader();
        if (header >= 0) {
          samplesByHeader.computeIfAbsent(header, _ -> new ArrayList<>()).add(sample);
        }
      } catch (WharfException e) {
        if (e.getSqlState() != SqlState.BAD_COPY_FILE_FORMAT) {
          throw e; // Only broken quoting depends on the delimiter.
        }
      }
    }
    if (samplesByHeader.isEmpty()) {
      return parse(prefix, options.delimiter(), options);
    }
    List<CsvSample> best = samplesByHeader.firstEntry().getValue();
    if (best.size() > 1) {
      throw createError(
          "both '%c' and '%c' could separate the fields: set the option delimiter"
              .formatted(best.get(0).delimiter, best.get(1).delimiter));
    }
    return best.getFirst();
  }

  private static CsvSample parse(byte[] prefix, char delimiter, CopyOptions options) {
    boolean isTruncated = prefix.length == MAX_SAMPLE_BYTES;
    RecordReader reader =
        new CsvRecordReader(
            new CsvCharacters(new ByteArrayInputStream(prefix), _ -> {}), delimiter, options, true);
    byte[] nullMarker = options.nullText().getBytes(UTF_8);
    List<List<String>> records = new ArrayList<>();
    RecordChunk chunk = new RecordChunk();
    try {
      for (; reader.readRecord(chunk); chunk.reset()) {
        List<String> fields = chunk.decodeFields(0);
        records.add(
            IntStream.range(0, fields.size())
                .mapToObj(
                    field ->
                        chunk.fieldEquals(0, field, nullMarker) && !chunk.isLiteral(0, field)
                            ? ""
                            : fields.get(field).isEmpty() ? " " : fields.get(field))
                .toList());
      }
    } catch (IOException | WharfException e) {
      // The sample may end within a quoted field or a character. The load reports any other error.
      if (!isTruncated || records.size() < 2) {
        throw WharfException.from(e);
      }
    }
    return new CsvSample(
        delimiter,
        isTruncated && records.size() > 1 ? records.subList(0, records.size() - 1) : records);
  }

  /**
   * Returns the index of the first record with several values and the commonest field count, or -1.
   */
  private int findHeader() {
    Map<Integer, Long> recordCounts =
        records.stream()
            .filter(record -> RecordLayout.countValues(record) > 0)
            .collect(Collectors.groupingBy(List::size, Collectors.counting()));
    long maxCount = recordCounts.values().stream().reduce(0L, Math::max);
    return IntStream.range(0, Math.min(records.size(), RecordLayout.MAX_TITLE_RECORD_COUNT))
        .filter(
            index ->
                RecordLayout.countValues(records.get(index)) > 1
                    && recordCounts.getOrDefault(records.get(index).size(), 0L) == maxCount)
        .findFirst()
        .orElse(-1);
  }

  private List<ResultColumn> inferColumns(CopyOptions options) {
    int first =
        IntStream.range(0, records.size())
            .filter(index -> RecordLayout.countValues(records.get(index)) > 0)
            .findFirst()
            .orElseThrow(
                () ->
                    createError(
                        "the file is empty: list the columns with their types, as in AS s (id bigint, ...)"));
    boolean hasHeader = options.header() != CopyOptions.Header.ABSENT;
    int header = hasHeader ? Math.max(first, findHeader()) : first;
    List<String> names = records.get(header);
    List<List<String>> rows = records.subList(hasHeader ? header + 1 : header, records.size());
    List<ResultColumn> columns = new ArrayList<>();
    for (int index = 0; index < names.size(); index++) {
      int field = index;
      String name = names.get(field).strip();
      Type type =
          InferredTypes.inferType(
              rows.stream()
                  .filter(row -> row.size() == names.size() && !row.get(field).isEmpty())
                  .map(row -> row.get(field))
                  .toList());
      if (!hasHeader) {
        columns.add(new ResultColumn("column" + (field + 1), type));
      } else if (!name.isEmpty()) {
        if (options.header() == CopyOptions.Header.UNSPECIFIED
            && !InferredTypes.inferType(List.of(name)).equals(Type.TEXT)
            && name.matches(".*\\d.*")) {
          throw createError(
              "the header would name a column \"%s\": add header => false if the file has none, or else header => true"
                  .formatted(name));
        }
        columns.add(
            new ResultColumn(
                RecordLayout.WORD_SEPARATORS.matcher(name).replaceAll("_").toLowerCase(Locale.ROOT),
                type));
      }
    }
    if (header > first
        && options.hasDefaultDelimiter()
        && columns.stream().allMatch(column -> column.type().equals(Type.TEXT))) {
      throw createError(
          "the first line could be a title, or the header of a single column: set the option delimiter");
    }
    return columns;
  }

  private static WharfException createError(String message) {
    return new WharfException(SqlState.BAD_COPY_FILE_FORMAT, message);
  }
}
