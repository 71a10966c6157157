package io.wharf.exec.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.SingleTaskContext;
import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import io.wharf.schema.Field;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.S3Options;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyTest {
  private static final Field ID =
      new Field(1, "id", Type.BIGINT, true, null, Value.NULL, List.of(), List.of());
  private static final Field NAME =
      new Field(2, "full_name", Type.TEXT, true, null, Value.NULL, List.of(), List.of());
  private static final List<Field> FIELDS = List.of(ID, NAME);
  private static final MemoryPool POOL = new MemoryPool("test", 1L << 30);
  private static final List<List<Value>> EXPECTED =
      List.of(List.of(Value.of(1), Value.of("Zoë")), List.of(Value.of(2), Value.of("b")));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,full_name\n1,Zoë\n2,b\n",
        "\uFEFFid,full_name\r\n1,Zoë\r\n2,b",
        "\uFEFF\"id\",\"full_name\"\r\"1\",Zoë\r2,b\r",
        "Full Name, ID\nZoë,1\nb,2\n",
        "\nid,full_name\n\n1,Zoë\n\n2,b\n\n",
        "Quarterly report\n\nFULL_NAME,id\nZoë,1\nb,2\n",
        "id;full_name\n1;Zoë\n2;b\n",
        "Report\n\"id\"\t\"full_name\"\n1\tZoë\n2\tb\n",
        "id,,full_name,\n1,,Zoë,\n  \n2,,b,\n",
        "Report,\n,\nid,full_name\n1,Zoë\n2,b\n",
        "number,label\n1,Zoë\n2,b\n\\.\n"
      })
  void loadsCsvAsPeopleSaveIt(String text) {
    assertThat(read(text, "format=csv header=true")).isEqualTo(EXPECTED);
  }

  @Test
  void loadsOtherEncodingsAndDelimiters() {
    assertThat(
            read(
                "1;Zoë\n2;b".getBytes(ISO_8859_1),
                FIELDS,
                "format=csv delimiter=; encoding=WIN1252"))
        .isEqualTo(EXPECTED);
    assertThat(read("1\tZoë\n2\tb".getBytes(UTF_16), FIELDS, "encoding=UTF-16"))
        .isEqualTo(EXPECTED);
    assertThat(read("1\tZo\\303\\xAB\r\n2\t\\142\n\\.\n", "format=text")).isEqualTo(EXPECTED);
  }

  @Test
  void loadsGzipUnlessItIsTruncated() throws IOException {
    var members = new ByteArrayOutputStream();
    for (String text : List.of("id,full_name\n1,Zo", "ë\n2,b\n")) {
      try (var member = new GZIPOutputStream(members)) {
        member.write(text.getBytes(UTF_8));
      }
    }
    byte[] bytes = members.toByteArray();
    assertThat(read(bytes, FIELDS, "format=csv header=true")).isEqualTo(EXPECTED);
    assertThatThrownBy(
            () -> read(Arrays.copyOf(bytes, bytes.length - 1), FIELDS, "format=csv header=true"))
        .hasMessageContaining("truncated");
  }

  @Test
  void refusesDamagedHeaderOfLaterGzipMember() throws IOException {
    var members = new ByteArrayOutputStream();
    for (int count = 0; count < 2; count++) {
      try (var member = new GZIPOutputStream(members)) {
        member.write("1,a\n".getBytes(UTF_8));
      }
    }
    byte[] bytes = members.toByteArray();
    bytes[bytes.length / 2] = 0;
    assertThatThrownBy(() -> read(bytes, FIELDS, "format=csv"))
        .isInstanceOfSatisfying(
            WharfException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.BAD_COPY_FILE_FORMAT));
  }

  /** The conversion of a value looks up its field, which here fails like a buffer's growth. */
  @Test
  void ignoresNoValidRowThatLacksMemory() {
    List<Field> failingFields =
        new AbstractList<>() {
          @Override
          public Field get(int index) {
            if (StackWalker.getInstance()
                .walk(
                    frames ->
                        frames.anyMatch(frame -> frame.getMethodName().equals("convertField")))) {
              throw new WharfException(SqlState.OUT_OF_MEMORY, "the heap is full");
            }
            return FIELDS.get(index);
          }

          @Override
          public int size() {
            return FIELDS.size();
          }
        };

    assertThatThrownBy(
            () -> read("1,a\n".getBytes(UTF_8), failingFields, "format=csv on_error=ignore"))
        .hasFieldOrPropertyWithValue("sqlState", SqlState.OUT_OF_MEMORY);
  }

  @Test
  void trimsSpacesOutsideQuotes() {
    assertThat(read("id, full_name\n1 , Zoë \n2, \"b\"\n", "format=csv header=true spaces=trim"))
        .isEqualTo(EXPECTED);
  }

  @Test
  void namesTheCauseOfAmbiguousInput() {
    assertFails("number;label\n1;a\n", "format=csv header=true", "22P04", "DELIMITER ';'");
    assertFails(
        "id;full_name\n1;a\n", "format=csv header=true delimiter=,", "22P04", "DELIMITER ';'");
    assertFails("id, full_name\n1, a\n", "format=csv header=true", "22P04", "SPACES trim");
    assertFails("id,full_name,\n1,a,b\n", "format=csv header=true", "22P04", "field 3 has a value");
    assertFails("1,a\n", "format=text", "22P04", "FORMAT csv, DELIMITER ','");
    assertFails("\"1\";\"a\"\n", "format=csv", "22P04", "';'");
    assertFails("id,full_name\n1,a\n", "format=csv", "22P04", "add HEADER");
    assertFails("label,id\na,1\n", "format=csv header=true", "22P04", "[label, id]");
    assertFails("id,label\n1,a\n", "format=csv header=match", "22P04", "[id, label]");
    assertFails("Report,\nnumber,label\n1,a\n", "format=csv header=true", "22P04", "[Report, ]");
    assertFails(
        "1,a\nid,full_name\n", "format=csv header=true", "22P04", "the header is on line 2");
    assertFails("1,a\n,\n", "format=csv", "22P04", "EMPTY_ROWS");
    assertFails("1,a\n2,\"b\n3,c\n", "format=csv", "22P04", "Unclosed quoted field");
    assertFails("1,a\n\\.\n2,b\n", "format=csv", "22P04", "line 3 follows");
    assertFails("1,a,b\n", "format=csv", "22P04", "line 1: extra data");
    assertFails("1,\"a\nb\"\nx,c\n", "format=csv", "22P02", "STDIN, line 3, column \"id\"");
    assertFails("", "format=csv colour=red", "42601", "colour");
    assertFails("", "format=parquet header=true", "0A000", "header");
    assertThatThrownBy(() -> read("1,Zoë".getBytes(ISO_8859_1), FIELDS, "format=csv"))
        .hasMessageContainingAll("line 1", "full_name", "ENCODING");
    assertThatThrownBy(() -> read("1,a".getBytes(UTF_16), FIELDS, "format=csv"))
        .hasMessageContaining("ENCODING 'UTF-16'");
    assertThatThrownBy(
            () -> read("1,Zoë,".getBytes(ISO_8859_1), FIELDS, "format=csv encoding=ASCII"))
        .hasMessageContaining("invalid byte sequence");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,\n2,\nid,full_name\n3,c\n", ",\n1,a\n2,b\n", "\n1,a\n2,b\n"})
  void refusesToTakeRowsForTitleOrHeader(String text) {
    assertFails(text, "format=csv header=true", "22P04", "the header");
  }

  @Test
  void skipsTitleOfSingleColumnOnlyIfHeaderIsCertain() {
    byte[] numbers = "Report\nid\n1\n".getBytes(UTF_8);
    assertThat(read(numbers, List.of(ID), "format=csv header=true"))
        .containsExactly(List.of(Value.of(1)));
    byte[] names = "Report\nfull_name\na\n".getBytes(UTF_8);
    assertThat(read(names, List.of(NAME), "format=csv header=match"))
        .containsExactly(List.of(Value.of("a")));
    assertThatThrownBy(() -> read(names, List.of(NAME), "format=csv header=true"))
        .hasMessageContaining("HEADER match");
  }

  @ParameterizedTest
  @ValueSource(strings = {"format=csv", "format=text delimiter=,"})
  void refusesLoneCarriageReturnAmongLineFeeds(String options) {
    assertFails("1,a\r2,b\n", options, "22P04", "line 2 ends with a line feed");
    assertFails("1,a\r\n".repeat(100_000) + "1,a\r2,b\n", options, "22P04", "line 100001 ends");
    assertThat(read("1,a\r\n2,b\n".repeat(100_000), options)).hasSize(200_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"format=csv", "format=text delimiter=,"})
  void acceptsDoubledCarriageReturnUnlessEmptyLineIsValue(String options) {
    assertThat(read("1,a\r\r\n".repeat(100_000), options)).hasSize(100_000);
    assertFails("1,a\r\r2,b\n", options, "22P04", "ends with a line feed");
    assertThatThrownBy(() -> read("a\r\r\nb\r\r\n".getBytes(UTF_8), List.of(NAME), options))
        .hasMessageContaining("ends with a line feed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"12\" pipes", "\"12\"\" pipes\"", "\"a \"\"\nfull_name|id\n\""})
  void findsDelimiterBelowTitleWithQuote(String title) {
    assertThat(read(title + "\n\"id\";full_name\n1;a\n", "format=csv header=true"))
        .containsExactly(List.of(Value.of(1), Value.of("a")));
  }

  @Test
  void acceptsAnyLineBreakWithinQuotes() {
    for (String lineEnd : List.of("\r", "\n", "\r\n")) {
      assertThat(read(("1,\"\ra\nb\r\n\r\"" + lineEnd).repeat(50_000), "format=csv"))
          .hasSize(50_000);
    }
  }

  @Test
  void ignoresColumnNamesWithinQuotedValue() {
    assertThat(read("1,\"a\nid;full_name\nb\"\n", "format=csv"))
        .containsExactly(List.of(Value.of(1), Value.of("a\nid;full_name\nb")));
  }

  @Test
  void reservesMemoryForLongFieldUntilItsEnd() {
    MemoryPool pool = new MemoryPool("small", 16 << 20);
    for (int length : new int[] {2 << 20, 8 << 20}) {
      BatchSource source =
          CopyReaders.openStream(
              new ByteArrayInputStream(("1," + "x".repeat(length)).getBytes(UTF_8)),
              FIELDS,
              parseOptions("format=csv"),
              new ArrayList<>(),
              _ -> {},
              new SingleTaskContext(pool));
      if (length == 2 << 20) {
        assertThat(readAll(source)).hasSize(1);
      } else {
        assertThatThrownBy(() -> readAll(source)).hasMessageContaining("out of memory");
      }
      assertThat(pool.getReservedBytes()).isZero();
    }
  }

  @Test
  void distinguishesNullFromTheEmptyString() {
    String text = "1,\n2,\"\"\n";
    assertThat(read(text, "format=csv"))
        .extracting(List::getLast)
        .containsExactly(Value.NULL, Value.of(""));
    assertThat(read(text, "format=csv force_null=full_name"))
        .extracting(List::getLast)
        .containsExactly(Value.NULL, Value.NULL);
    assertThat(read(text, "format=csv force_not_null=*"))
        .extracting(List::getLast)
        .containsExactly(Value.of(""), Value.of(""));
  }

  @Test
  void skipsEmptyRowsThatCannotBeData() {
    List<Field> fields =
        List.of(
            new Field(1, "id", Type.BIGINT, false, null, Value.NULL, List.of(), List.of()), NAME);
    assertThat(read("1,Zoë\n,\n2,b\n,\n".getBytes(UTF_8), fields, "format=csv"))
        .isEqualTo(EXPECTED);
    assertThat(read("1,Zoë\n,\n2,b\n", "format=csv empty_rows=skip")).isEqualTo(EXPECTED);
  }

  @Test
  void preservesTheSqlStateOfAnAbortedStream() {
    InputStream failing =
        new BlockInputStream(
            () -> {
              throw new WharfException(SqlState.QUERY_CANCELED, "aborted");
            });
    InputStream input =
        new SequenceInputStream(new ByteArrayInputStream("1,abcdef\n".getBytes(UTF_8)), failing);
    assertThatThrownBy(
            () ->
                readAll(
                    CopyReaders.openStream(
                        input,
                        FIELDS,
                        parseOptions("format=csv"),
                        new ArrayList<>(),
                        _ -> {},
                        new SingleTaskContext(POOL))))
        .isInstanceOfSatisfying(
            WharfException.class,
            e -> assertThat(e.getSqlState()).isEqualTo(SqlState.QUERY_CANCELED));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "format=text",
        "format=text delimiter=, header=true",
        "format=csv header=true empty_rows=keep",
        "format=csv null=N quote=' empty_rows=keep encoding=UTF-16",
        "format=parquet"
      })
  void readsWhatItWrites(String options) {
    String[] fragments = {
      "", "\\", "\\N", "N", "\\.", ",", "\"", "'", "\n", "\r", "\t", "\b", " ", "é", "😀", "x"
    };
    Random random = new Random(1);
    for (List<Field> fields : List.of(FIELDS, List.of(NAME))) {
      List<List<Value>> rows = new ArrayList<>();
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      try (MemoryReservation memory = POOL.createReservation()) {
        BatchSink sink =
            CopyWriter.open(
                output,
                fields.stream().map(field -> new ResultColumn(field.name(), field.type())).toList(),
                parseOptions(options),
                ZoneOffset.UTC,
                new UUID(1, 2),
                memory);
        for (int i = 0; i < 5000; i++) {
          Value text =
              Value.of(
                  random
                      .ints(random.nextInt(4), 0, fragments.length)
                      .mapToObj(index -> fragments[index])
                      .collect(Collectors.joining()));
          List<Value> row =
              fields.stream()
                  .map(
                      field ->
                          random.nextInt(5) == 0
                              ? Value.NULL
                              : field.equals(ID) ? Value.of(random.nextLong()) : text)
                  .toList();
          BatchBuilder builder = new BatchBuilder(fields.stream().map(Field::type).toList());
          builder.appendValues(row);
          sink.accept(builder.getView());
          rows.add(row);
        }
        sink.finish();
      }
      assertThat(read(output.toByteArray(), fields, options)).isEqualTo(rows);
    }
  }

  @Test
  void concurrentReadersSeeEachRowOfAFileOnce(@TempDir Path directory) throws IOException {
    int rowCount = 400_000;
    Files.write(
        directory.resolve("a.csv"),
        IntStream.range(0, rowCount)
            .mapToObj(i -> i + ",\"a name that spans\ntwo lines\"")
            .toList());
    try (ExternalFiles files = new ExternalFiles(S3Options.DEFAULT)) {
      BatchSource source =
          CopyReaders.openFiles(
              directory + "/*.csv",
              files.expand(directory + "/*.csv").stream().map(files::open).toList(),
              FIELDS,
              false,
              /* keepsOrder= */ false,
              parseOptions("format=csv"),
              new ArrayList<>(),
              new SingleTaskContext(POOL));
      assertThat(source.getMorselCount()).isGreaterThan(1);
      long[] ids =
          IntStream.range(0, source.getMorselCount())
              .parallel()
              .boxed()
              .flatMap(morsel -> readMorsel(source, morsel).stream())
              .mapToLong(row -> ((Value.LongValue) row.getFirst()).value())
              .sorted()
              .toArray();
      assertThat(ids).isEqualTo(LongStream.range(0, rowCount).toArray());
    }
  }

  private static void assertFails(String text, String options, String sqlState, String message) {
    assertThatThrownBy(() -> read(text, options))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            WharfException.class, e -> assertThat(e.getSqlState().getCode()).isEqualTo(sqlState));
  }

  private static CopyOptions parseOptions(String options) {
    return CopyOptions.parse(
        Arrays.stream(options.split(" ", -1))
            .map(option -> option.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1])));
  }

  private static List<List<Value>> read(String text, String options) {
    return read(text.getBytes(UTF_8), FIELDS, options);
  }

  private static List<List<Value>> read(byte[] bytes, List<Field> fields, String options) {
    return readAll(
        CopyReaders.openStream(
            new ByteArrayInputStream(bytes),
            fields,
            parseOptions(options),
            new ArrayList<>(),
            _ -> {},
            new SingleTaskContext(POOL)));
  }

  private static List<List<Value>> readAll(BatchSource source) {
    return IntStream.range(0, source.getMorselCount())
        .boxed()
        .flatMap(morsel -> readMorsel(source, morsel).stream())
        .toList();
  }

  private static List<List<Value>> readMorsel(BatchSource source, int morsel) {
    List<List<Value>> rows = new ArrayList<>();
    source
        .openReader()
        .read(
            morsel,
            batch -> {
              IntStream.range(0, batch.rowCount())
                  .forEach(
                      row ->
                          rows.add(
                              Arrays.stream(batch.columns())
                                  .map(column -> column.getValue(row))
                                  .toList()));
              return true;
            });
    return rows;
  }
}
