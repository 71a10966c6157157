package io.wharf.storage;

import static io.wharf.storage.SqlStateAssertions.assertFailsWith;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExternalFilesTest {
  private final ExternalFiles files = new ExternalFiles(S3Options.DEFAULT);
  @TempDir Path directory;

  @BeforeEach
  void createFiles() throws IOException {
    Files.createDirectories(directory.resolve("day=1"));
    for (String name : List.of("b.parquet", "a.parquet", "export [1].csv", "day=1/c.parquet")) {
      Files.writeString(directory.resolve(name), name);
    }
  }

  private List<String> readMatches(String pattern) throws IOException {
    List<String> contents = new ArrayList<>();
    for (ExternalFiles.ExternalFile file : files.expand(directory + "/" + pattern)) {
      byte[] content = new byte[(int) file.size()];
      files.open(file).read(0, content.length, content);
      contents.add(new String(content, UTF_8));
    }
    return contents;
  }

  @Test
  void expandsGlobsInNameOrder() throws IOException {
    assertThat(readMatches("*.parquet")).containsExactly("a.parquet", "b.parquet");
    assertThat(readMatches("day=?/*")).containsExactly("day=1/c.parquet");
    assertThat(readMatches("**/*.parquet"))
        .containsExactly("a.parquet", "b.parquet", "day=1/c.parquet");
  }

  @Test
  void parsesS3LocationWithLineTerminator() {
    assertThat("s3://lake/input/b\n.parquet").matches(ExternalFiles.S3_LOCATION);
  }

  @Test
  void prefersAFileWhoseNameLooksLikeAGlob() throws IOException {
    assertThat(readMatches("export [1].csv")).containsExactly("export [1].csv");
  }

  @Test
  void namesAPatternThatIsInvalidOrMatchesNothing() {
    assertFailsWith(SqlState.UNDEFINED_FILE, () -> readMatches("missing/*.parquet"))
        .hasMessageContaining("missing/*.parquet");
    assertFailsWith(SqlState.UNDEFINED_FILE, () -> readMatches("day=1"));
    assertFailsWith(SqlState.INVALID_PARAMETER_VALUE, () -> readMatches("[a"));
  }

  @Test
  void refusesToReadTwoVersionsOfFile() throws IOException {
    Path path = directory.resolve("a.parquet");
    ExternalFiles.ExternalFile file = files.expand(path.toString()).getFirst();
    RangeReader reader = files.open(file);
    reader.read(0, 1, new byte[1]);

    Path replacement = directory.resolve("b.parquet");
    Files.setLastModifiedTime(replacement, Files.getLastModifiedTime(path));
    Files.move(replacement, path, StandardCopyOption.ATOMIC_MOVE);
    assertFailsWith(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, () -> reader.read(1, 1, new byte[1]));

    Files.writeString(path, "longer than its listed size");
    assertFailsWith(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, () -> files.open(file).read(0, 1, new byte[1]));
  }

  @Test
  void followsNoLinkThatReplacesADirectoryAfterTheListing(@TempDir Path root) throws IOException {
    Path directory = Files.createDirectory(root.resolve("in"));
    RangeReader reader =
        files.open(
            files.expand(Files.writeString(directory.resolve("a"), "x").toString()).getFirst(),
            root.toString());
    reader.read(0, 1, new byte[1]);
    Files.createSymbolicLink(directory, Files.move(directory, root.resolve("moved")));

    assertThatThrownBy(() -> reader.read(0, 1, new byte[1]))
        .isInstanceOf(FileSystemException.class);
  }
}
