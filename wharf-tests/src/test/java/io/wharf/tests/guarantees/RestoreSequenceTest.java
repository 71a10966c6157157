package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Draws rebuilds, moves, renames, drops and erasures around a backup, and restores it after each
 * step. A restore that succeeds lacks every customer whom a table's continuation has lost, and has
 * all who were never erased. Without a later erasure, by an ERASE or by joining the domain, it
 * succeeds.
 */
class RestoreSequenceTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");
  private static final String KEY = "WITH (erase_key = 'customer')";
  private static final String MEMBERSHIP = "(erase_key = 'customer', erase_domain = 'd')";
  private static final List<String> OPTIONS =
      List.of("", "", KEY, KEY, "WITH " + MEMBERSHIP, "WITH (erase_domain = '')");
  private static final String ROWS = "SELECT generate_series(1, 20)::bigint AS customer";

  @TempDir Path directory;

  /** By live table, the backup's table that it continues, or an empty string. */
  private final Map<String, String> originsByName = new TreeMap<>();

  /** By table of the backup, the customers that its continuation has lost to a later ERASE. */
  private final Map<String, Set<String>> lostKeysByOrigin = new TreeMap<>();

  private final Set<String> laterKeys = new HashSet<>();
  private final List<String> history = new ArrayList<>();
  private Random random;
  private SqlClient client;
  private int erasedKeyCount;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("wharf.restoreSeeds", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoreRevivesNoErasedCustomerAndLosesNoOther(int seed) throws IOException {
    random = new Random(seed * 7919L);
    try (InProcessCluster cluster = new InProcessCluster(directory.resolve("original"))) {
      client = cluster.connect(0);
      client.execute(
          "CREATE ERASE DOMAIN d AS bigint",
          "CREATE TABLE member WITH " + MEMBERSHIP + " AS " + ROWS);
      for (String name : NAMES.subList(0, 3)) {
        assertThat(tryScript("CREATE TABLE %s %s AS %s".formatted(name, choose(OPTIONS), ROWS)))
            .isTrue();
        originsByName.put(name, "");
      }
      IntStream.range(0, 3).forEach(_ -> runStep());
      ObjectStore backup = new MemoryObjectStore();
      Backup.run(cluster.store, backup, false);
      history.add("BACKUP");
      laterKeys.clear();
      Map<String, Set<String>> savedKeys = new TreeMap<>();
      originsByName.replaceAll((name, _) -> name);
      originsByName.keySet().forEach(name -> savedKeys.put(name, readKeys(client, name)));

      for (int step = 0; step < 8; step++) {
        runStep();
        addKeysErasedByJoins(savedKeys);
        originsByName.forEach(
            (name, origin) -> {
              Set<String> lostKeys = new HashSet<>(laterKeys);
              lostKeys.removeAll(readKeys(client, name));
              lostKeysByOrigin.computeIfAbsent(origin, _ -> new TreeSet<>()).addAll(lostKeys);
            });
        checkRestore(backup, cluster.store, savedKeys, directory.resolve("copy" + step));
      }
    }
  }

  /** A table that joins the domain loses the keys that were erased there before the backup. */
  private void addKeysErasedByJoins(Map<String, Set<String>> savedKeys) {
    Set<String> memberKeys = readKeys(client, "member");
    originsByName.forEach(
        (name, origin) -> {
          Set<String> lostKeys = new HashSet<>(savedKeys.getOrDefault(origin, Set.of()));
          lostKeys.removeAll(memberKeys);
          lostKeys.removeAll(readKeys(client, name));
          laterKeys.addAll(lostKeys);
        });
  }

  private void checkRestore(
      ObjectStore backup,
      ObjectStore source,
      Map<String, Set<String>> savedKeys,
      Path copyDirectory)
      throws IOException {
    ObjectStore restored = new MemoryObjectStore();
    try {
      Restore.run(backup, restored, source, false);
    } catch (WharfException refusal) {
      assertThat(refusal).hasFieldOrPropertyWithValue("sqlState", SqlState.FEATURE_NOT_SUPPORTED);
      assertThat(laterKeys).as("%s after %s", refusal.getMessage(), history).isNotEmpty();
      return;
    }
    if (laterKeys.isEmpty()) {
      return;
    }
    try (InProcessCluster copy = new InProcessCluster(copyDirectory, restored)) {
      SqlClient session = copy.connect(0);
      savedKeys.forEach(
          (name, keys) -> {
            Set<String> lostKeys = lostKeysByOrigin.getOrDefault(name, Set.of());
            assertThat(readKeys(session, name))
                .as("table %s after %s", name, history)
                .noneMatch(lostKeys::contains)
                .containsAll(
                    keys.stream().filter(key -> Integer.parseInt(key) > erasedKeyCount).toList());
          });
    }
  }

  private void runStep() {
    if (originsByName.isEmpty()) {
      return;
    }
    String name = choose(List.copyOf(originsByName.keySet()));
    String other = choose(NAMES);
    String options = choose(OPTIONS);
    // The join omits the domain's erased customers, which is an erasure only in a new member.
    String query =
        random.nextInt(4) == 0 && options.isEmpty()
            ? "SELECT member.customer FROM member JOIN %s USING (customer)".formatted(name)
            : "TABLE " + name;
    switch (random.nextInt(10)) {
      case 0, 1 ->
          tryScript(
              "CREATE TABLE %1$s_tmp %2$s AS %3$s; ALTER TABLE %1$s RENAME TO %1$s_old; ALTER TABLE %1$s_tmp RENAME TO %1$s; DROP TABLE %1$s_old"
                  .formatted(name, options, query));
      case 2 -> {
        if (tryScript("CREATE TABLE %s %s AS %s".formatted(other, options, query))) {
          originsByName.put(other, "");
          if (tryDrop(name)) {
            originsByName.put(other, originsByName.remove(name));
          }
        }
      }
      case 3 -> {
        if (tryScript("ALTER TABLE %s RENAME TO %s".formatted(name, other))) {
          originsByName.put(other, originsByName.remove(name));
          if (random.nextBoolean()
              && tryScript("CREATE TABLE %s %s AS %s".formatted(name, options, ROWS))) {
            originsByName.put(name, "");
          }
        }
      }
      case 4 -> {
        if (tryDrop(name)) {
          originsByName.remove(name);
        }
      }
      case 5 ->
          tryScript(
              "ALTER TABLE %s SET %s"
                  .formatted(name, random.nextBoolean() ? MEMBERSHIP : "(erase_key = 'customer')"));
      case 6, 7 -> eraseKey("DOMAIN d WHERE VALUE");
      default -> eraseKey(name + " WHERE customer");
    }
  }

  private void eraseKey(String target) {
    if (tryScript("ERASE FROM %s = %d".formatted(target, erasedKeyCount + 1))) {
      erasedKeyCount++;
      laterKeys.add(Integer.toString(erasedKeyCount));
    }
  }

  private boolean tryDrop(String name) {
    return tryScript("SET LOCAL wharf.ignore_erasures = on; DROP TABLE %s".formatted(name));
  }

  /** Runs a transaction, and returns false if the warehouse refuses it. */
  private boolean tryScript(String script) {
    String sqlState = client.tryExecute("BEGIN; " + script + "; COMMIT");
    if (sqlState.equals(SqlClient.SUCCESS)) {
      history.add(script);
      return true;
    }
    assertThat(sqlState).as(script).isIn("42P07", "55000", "0A000", "42P16", "22023");
    client.execute("ROLLBACK");
    return false;
  }

  private String choose(List<String> values) {
    return values.get(random.nextInt(values.size()));
  }

  private static Set<String> readKeys(SqlClient session, String name) {
    return new TreeSet<>(session.queryRows("SELECT customer FROM " + name));
  }
}
