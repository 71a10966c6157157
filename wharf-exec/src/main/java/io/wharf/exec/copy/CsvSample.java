package io.wharf.exec.copy;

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
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first records of a CSV file, split at one delimiter.
 *
 * @param records a NULL field is empty
 */
record CsvSample(char delimiter, List<List<String>> records) {
  private static final int MAX_SAMPLE_BYTES = 1 << 20;

  /** An upper estimate of the heap for each byte of the samples of all candidate delimiters. */
  private static final int HEAP_BYTES_PER_BYTE = 24;

  /** The words that programs write among numbers, which therefore prove no header. */
  private static final Pattern MISSING_VALUE =
      Pattern.compile("(?i)n/?a|nan|nat|null|none|inf(inity)?");

  /**
   * Finds the delimiter, the header and the types in the first of {@code files} that has a row, or
   * throws an error that names the option to set.
   */
  static FileSchema inferSchema(
      List<RangeReader> files, Map<String, String> optionTexts, LongConsumer memoryReserver) {
    FileSchema rowless = null;
    for (RangeReader file : files) {
      FileSchema schema = tryInferSchema(file, optionTexts, memoryReserver);
      if (schema != null && schema.rowsPerByte() > 0) {
        return schema;
      }
      rowless = rowless == null ? schema : rowless;
    }
    if (rowless == null) {
      throw createError(
          files.getFirst().getName()
              + ": the file is empty: list the columns with their types, as in AS s (id bigint, ...)");
    }
    return rowless;
  }

  /** Returns null if {@code file} has no value. */
  private static @Nullable FileSchema tryInferSchema(
      RangeReader file, Map<String, String> optionTexts, LongConsumer memoryReserver) {
    CopyOptions options = CopyOptions.parse(optionTexts);
    try {
      byte[] prefix = readPrefix(file, options, memoryReserver);
      CsvSample sample = selectDelimiter(prefix, options);
      int first = sample.findValues(0);
      if (first < 0) {
        return null;
      }
      boolean hasHeader = options.header() != CopyOptions.Header.ABSENT;
      int header = hasHeader ? Math.max(first, sample.findHeader()) : first;
      int firstRow = hasHeader ? header + 1 : header;
      if (hasHeader) {
        sample.requireCertainHeader(first, header, options);
      }
      List<ResultColumn> columns = sample.inferColumns(header, firstRow, options);
      Map<String, String> resolved = new HashMap<>(optionTexts);
      resolved.put("delimiter", String.valueOf(sample.delimiter));
      resolved.put("header", hasHeader ? "match" : "false");
      return new FileSchema(
          columns,
          resolved,
          sample.findValues(firstRow) < 0 ? 0 : (double) sample.records.size() / prefix.length,
          header > first ? file.getName() + ": skipped the title above the header" : null,
          Set.of());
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

  /**
   * Starts again if the text is longer than the file, so that it holds no memory while it waits.
   */
  private static byte[] readPrefix(
      RangeReader file, CopyOptions options, LongConsumer memoryReserver) throws IOException {
    int length = (int) Math.min(file.getSize() + 1, MAX_SAMPLE_BYTES);
    while (true) {
      memoryReserver.accept((long) HEAP_BYTES_PER_BYTE * length);
      byte[] prefix =
          InputStreams.convertToUtf8(
                  InputStreams.decompressIfGzip(InputStreams.open(file)), options.getCharset())
              .readNBytes(length);
      if (prefix.length < length || length == MAX_SAMPLE_BYTES) {
        return prefix;
      }
      length = MAX_SAMPLE_BYTES;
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
    SampledRecords records = new SampledRecords(options.nullText());
    try {
      records.readRecords(reader);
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

  /** Returns the index of the first record from {@code startIndex} that has a value, or -1. */
  private int findValues(int startIndex) {
    return IntStream.range(startIndex, records.size())
        .filter(index -> RecordLayout.countValues(records.get(index)) > 0)
        .findFirst()
        .orElse(-1);
  }

  /**
   * Returns the index of the first record with several columns and the commonest field count, or
   * -1.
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
                recordCounts.getOrDefault(records.get(index).size(), 0L) == maxCount
                    && (RecordLayout.countValues(records.get(index)) > 1 || hasIndexHeader(index)))
        .findFirst()
        .orElse(-1);
  }

  /** pandas and R leave the columns of the index unnamed, so a header may have only one name. */
  private boolean hasIndexHeader(int index) {
    List<String> names = records.get(index);
    if (RecordLayout.countValues(names) != 1) {
      return false;
    }
    long nameIndex = names.stream().takeWhile(String::isBlank).count();
    return nameIndex > 0
        && IntStream.range(0, names.size())
            .allMatch(
                field ->
                    field == nameIndex
                        || hasValues(field, names.size(), index + 1) == (field < nameIndex));
  }

  private boolean hasValues(int field, int fieldCount, int firstRow) {
    return streamValues(field, fieldCount, firstRow).findAny().isPresent();
  }

  /** Omits NULLs, and the records that do not have {@code fieldCount} fields. */
  private Stream<String> streamValues(int field, int fieldCount, int firstRow) {
    return records.subList(firstRow, records.size()).stream()
        .filter(row -> row.size() == fieldCount)
        .map(row -> row.get(field))
        .filter(value -> !value.isEmpty());
  }

  private Type inferType(int field, int fieldCount, int firstRow) {
    return InferredTypes.inferType(() -> streamValues(field, fieldCount, firstRow));
  }

  /** {@code header} equals {@code firstRow} if the file has no header. */
  private List<ResultColumn> inferColumns(int header, int firstRow, CopyOptions options) {
    List<String> names = records.get(header);
    List<ResultColumn> columns = new ArrayList<>();
    for (int field = 0; field < names.size(); field++) {
      String name = header == firstRow ? "" : names.get(field).strip();
      if (options.header() == CopyOptions.Header.UNSPECIFIED
          && !InferredTypes.inferType(name).equals(Type.TEXT)
          && name.matches(".*\\d.*")) {
        throw createError(
            "the header would name a column \"%s\": add header => false if the file has none, or else header => true"
                .formatted(name));
      }
      if (header == firstRow || !name.isEmpty() || hasValues(field, names.size(), firstRow)) {
        columns.add(
            new ResultColumn(
                name.isEmpty()
                    ? RecordLayout.formatDefaultName(field)
                    : RecordLayout.WORD_SEPARATORS
                        .matcher(name)
                        .replaceAll("_")
                        .toLowerCase(Locale.ROOT),
                inferType(field, names.size(), firstRow)));
      }
    }
    return columns;
  }

  /**
   * Fails if another record than {@code header} could be the header, since the wrong one would drop
   * a row or add one. {@code first} is the first record with a value.
   */
  private void requireCertainHeader(int first, int header, CopyOptions options) {
    int fieldCount = records.get(header).size();
    if (header > first && !hasNameAboveTypedValues(header)) {
      if (records.get(first).size() == fieldCount) {
        if (options.header() != CopyOptions.Header.MATCH) {
          throw createError(
              "the first line could be a title, or a header with unnamed columns: name each column, or add header => 'match' to skip the title");
        }
      } else if (options.hasDefaultDelimiter()
          && IntStream.range(0, fieldCount)
              .allMatch(field -> inferType(field, fieldCount, header + 1).equals(Type.TEXT))) {
        throw createError(
            "the first line could be a title, or the header of a single column: set the option delimiter");
      }
    }
    // A title in a later cell has the form of a header with unnamed columns, and no value tells
    // them apart.
    if ((options.header() == CopyOptions.Header.UNSPECIFIED
            || (options.header() == CopyOptions.Header.MATCH && hasIndexHeader(header)))
        && (RecordLayout.countValues(records.get(header)) == 1 || hasUnnamedColumn(header))
        && precedesOtherHeader(header)) {
      throw createError(
          "the first line could be the header, or a title above it: add header => true if it is the header, or else list the columns with their types, as in AS s (id bigint, ...)");
    }
  }

  private boolean hasUnnamedColumn(int header) {
    List<String> names = records.get(header);
    return IntStream.range(0, names.size())
        .anyMatch(
            field -> names.get(field).isBlank() && hasValues(field, names.size(), header + 1));
  }

  /** Returns whether record {@code index} has a word that the type of the values below it lacks. */
  private boolean hasNameAboveTypedValues(int index) {
    List<String> names = records.get(index);
    return IntStream.range(0, names.size())
        .anyMatch(
            field ->
                names.get(field).strip().codePoints().limit(1).anyMatch(Character::isLetter)
                    && !MISSING_VALUE.matcher(names.get(field).strip()).matches()
                    && !InferredTypes.isExact(
                        inferType(field, names.size(), index + 1), names.get(field)));
  }

  /**
   * Returns whether an empty line follows {@code header}, or only words and then a typed column.
   */
  private boolean precedesOtherHeader(int header) {
    int end = Math.min(records.size(), RecordLayout.MAX_TITLE_RECORD_COUNT);
    for (int index = header + 1; index < end; index++) {
      List<String> values = records.get(index).stream().filter(text -> !text.isBlank()).toList();
      if (values.stream().anyMatch(text -> !InferredTypes.inferType(text).equals(Type.TEXT))) {
        return false;
      }
      if (!values.isEmpty()
          && ((index > header + 1 && index == findValues(header + 1))
              || hasNameAboveTypedValues(index))) {
        return true;
      }
    }
    return false;
  }

  private static WharfException createError(String message) {
    return new WharfException(SqlState.BAD_COPY_FILE_FORMAT, message);
  }
}
