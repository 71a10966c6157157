package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;

/** Valid files are read, and those that no scan could read are not adopted. */
class UnusualParquetTest extends ExternalFileTestBase {
  private static final int MAGIC_BYTES = 4;

  @Test
  void readsChunkThatStartsWithEmptyPage() throws IOException {
    Path file = writeFile("a.parquet", "SELECT range::int AS id FROM range(3)");
    byte[] content = Files.readAllBytes(file);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(content, 0, MAGIC_BYTES);
    Util.writePageHeader(
        new PageHeader(PageType.DATA_PAGE, 0, 0)
            .setData_page_header(new DataPageHeader(0, Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
        output);
    int pageBytes = output.size() - MAGIC_BYTES;
    output.write(content, MAGIC_BYTES, content.length - MAGIC_BYTES);
    Files.write(file, output.toByteArray());
    editFooter(
        file,
        footer -> {
          ColumnMetaData chunk = getFirstChunk(footer);
          assertThat(chunk.isSetDictionary_page_offset()).isFalse();
          chunk.setTotal_compressed_size(chunk.getTotal_compressed_size() + pageBytes);
        });

    client.execute("CREATE TABLE t (id int)", formatCopy("a.parquet"));

    assertThat(client.query("TABLE t ORDER BY id")).isEqualTo("0, 1, 2");
  }

  @Test
  void refusesToAdoptUnsupportedCodec() throws IOException {
    editFooter(
        writeFile("a.parquet", "SELECT 1 AS id"),
        footer -> getFirstChunk(footer).setCodec(CompressionCodec.LZO));
    client.execute("CREATE TABLE t (id int)");

    assertThat(client.tryExecute(formatAddFiles("a.parquet"))).isEqualTo("0A000");
  }

  @Test
  void adoptsPartitionedExportWithColumnsAfterThePartitionColumn() {
    String definition =
        "CREATE TABLE t (id int, hub text, tags int[], note text) WITH (partitioning = 'hub')";
    client.execute(
        definition,
        "INSERT INTO t VALUES (1, 'a', ARRAY[7], 'x'), (2, 'b', ARRAY[8], 'y')",
        "COPY t TO '%s/out/' (FORMAT parquet, PARTITION_BY (hub))".formatted(directory),
        "DROP TABLE t",
        definition);

    client.execute(formatAddFiles("out/", "add"));

    assertThat(client.query("TABLE t ORDER BY id")).isEqualTo("1 a {7} x, 2 b {8} y");
  }
}
