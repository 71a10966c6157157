package io.wharf.tests.iceberg;

import static io.wharf.tests.iceberg.Warehouse.executeInDuckDb;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** The table columns that the names in other writers' files stand for. */
class ImportedNamesTest extends IcebergTestBase {

  @Test
  void readsFormerNameOfSourceColumn() throws Exception {
    LibraryTable source = createRenamedSource();
    importSource(source, "renamed");

    warehouse.execute("ALTER TABLE renamed ADD FILES '%s'".formatted(writeLabeledFile()));

    assertThat(warehouse.queryRow("SELECT id, title FROM renamed")).isEqualTo("1 old");
    warehouse.assertPublished("renamed");
  }

  @Test
  void refusesNameThatTwoSourceColumnsHad() throws Exception {
    Path file = writeLabeledFile();
    LibraryTable source = createRenamedSource();
    source.table.updateSchema().addColumn("label", Types.StringType.get()).commit();
    importSource(source, "reused");
    source.table.updateSchema().deleteColumn("label").commit();
    importSource(source, "dropped");

    warehouse.assertRefused("ALTER TABLE reused ADD FILES '%s'".formatted(file), "42702");
    warehouse.assertRefused("ALTER TABLE dropped ADD FILES '%s'".formatted(file), "42702");
  }

  @Test
  void keepsIgnoredNameOfImportedFileUnmapped() throws Exception {
    LibraryTable source = new LibraryTable(directory.resolve("source"), 2);
    String mapping = NameMappingParser.toJson(MappingUtil.create(source.table.schema()));
    source.table.updateProperties().set(TableProperties.DEFAULT_NAME_MAPPING, mapping).commit();
    String row = "SELECT 1::bigint AS id, DATE '1969-11-01' AS day, 40 AS charge";
    source
        .table
        .newAppend()
        .appendFile(
            source.describeFile(
                writeFile("old.parquet", row), source.writeRows("east", 0, 1).partition()))
        .commit();
    importSource(source, "ignored");
    warehouse.execute("ALTER TABLE ignored ADD charge integer");

    warehouse.assertRefused(
        "ALTER TABLE ignored ADD FILES '%s' WITH (copied_files = 'add')"
            .formatted(writeFile("new.parquet", row)),
        "42702");
    warehouse.assertPublished("ignored");
  }

  @Test
  void copiesColumnOnlyToItsExactNameIfNamesDifferInCase() throws Exception {
    Files.createDirectory(directory.resolve("A=2"));
    String copy = "COPY cased %s FROM '%s' (FORMAT parquet)";
    Path lowerCase = writeFile("lower.parquet", "SELECT 1 AS a");
    warehouse.execute("CREATE TABLE cased (a integer, \"A\" integer)");

    warehouse.assertRefused(copy.formatted("", lowerCase), "22P04");
    warehouse.execute(copy.formatted("", writeFile("A=2/lower.parquet", "SELECT 1 AS a")));
    assertThat(warehouse.queryRow("TABLE cased")).isEqualTo("1 2");
    warehouse.execute("TRUNCATE cased", copy.formatted("(\"A\")", lowerCase));
    assertThat(warehouse.queryRow("TABLE cased")).isEqualTo("null 1");
  }

  private LibraryTable createRenamedSource() {
    LibraryTable source = new LibraryTable(directory.resolve("source"), 2);
    source.table.updateSchema().renameColumn("label", "title").commit();
    return source;
  }

  private Path writeLabeledFile() throws SQLException {
    return writeFile("labeled.parquet", "SELECT 1::bigint AS id, 'old' AS label");
  }

  private Path writeFile(String name, String query) throws SQLException {
    Path file = directory.resolve(name);
    executeInDuckDb("COPY (%s) TO '%s'".formatted(query, file));
    return file;
  }

  private static void importSource(LibraryTable source, String tableName) throws SQLException {
    warehouse.execute(
        "BEGIN",
        "CREATE TABLE %s FROM ICEBERG '%s'".formatted(tableName, source.getMetadataLocation()),
        "ALTER TABLE %s SET (auto_compaction = false)".formatted(tableName),
        "COMMIT");
  }
}
