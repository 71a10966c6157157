package io.wharf.bench.history;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Violation.Promise;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Races inserts, upserts, ERASE and purges on a few ids and customers, which advance with time so
 * that most of them are new.
 */
final class KeysWorkload implements Workload {
  private static final long NANOS_PER_ID = 200_000_000;
  private static final int IDS_PER_CUSTOMER = 4;
  private static final int KEY_WINDOW = 4;
  private static final String UPSERT =
      "MERGE INTO history_keys t USING (VALUES (%d, %d)) s (id, customer) ON t.id = s.id WHEN MATCHED THEN UPDATE SET customer = s.customer"
          + " WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.customer)";

  private final Recorder recorder;
  private final Queue<Row> sentRows = new ConcurrentLinkedQueue<>();
  private final Set<Long> acknowledgedIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> duplicateIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> sentErasures = ConcurrentHashMap.newKeySet();
  private final Set<Long> acknowledgedErasures = ConcurrentHashMap.newKeySet();

  /** A recent version with rows of the table; 0 until one is known. */
  private volatile long pastVersion;

  record Row(long id, long customer) {}

  KeysWorkload(Recorder recorder) {
    this.recorder = recorder;
  }

  @Override
  public void createTables(RecordingSession session) throws SQLException {
    session.replaceTable(
        "history_keys",
        "(id bigint, customer bigint) WITH (unique_key = 'id', erase_key = 'customer')");
  }

  @Override
  public List<Actor> getActors() {
    return List.of(
        Actor.of(
            150,
            session ->
                runWrite(session, "keyed INSERT", "INSERT INTO history_keys VALUES (%d, %d)")),
        Actor.of(300, session -> runWrite(session, "keyed MERGE", UPSERT)),
        Actor.of(1500, this::runErase),
        Actor.of(300, this::runAudit),
        Actor.of(
            8000,
            session ->
                session.call(
                    "PURGE",
                    Category.OTHER,
                    () -> session.execute("OPTIMIZE history_keys PURGE"))));
  }

  @Override
  public List<Violation> check(RecordingSession session) throws SQLException {
    List<Row> rows = readRows(session, "history_keys");
    List<Violation> violations = checkRows(rows, acknowledgedErasures);
    Set<Long> missingIds = new TreeSet<>(acknowledgedIds);
    missingIds.addAll(duplicateIds);
    rows.forEach(row -> missingIds.remove(row.id()));
    sentRows.stream()
        .filter(row -> sentErasures.contains(row.customer()))
        .forEach(row -> missingIds.remove(row.id()));
    missingIds.forEach(
        id ->
            violations.add(
                acknowledgedIds.contains(id)
                    ? new Violation(
                        Promise.ERASE,
                        "id " + id + " is missing, although none of its customers was erased")
                    : new Violation(
                        Promise.UNIQUE_KEY,
                        "id " + id + " was refused as a duplicate, but no row has it")));
    return violations;
  }

  /** {@code erasedCustomers} were acknowledged before the query of {@code rows} was sent. */
  static List<Violation> checkRows(List<Row> rows, Set<Long> erasedCustomers) {
    List<Violation> violations = new ArrayList<>();
    Set<Long> ids = new HashSet<>();
    for (Row row : rows) {
      if (!ids.add(row.id())) {
        violations.add(new Violation(Promise.UNIQUE_KEY, "a snapshot repeats the id of " + row));
      }
      if (erasedCustomers.contains(row.customer())) {
        violations.add(
            new Violation(Promise.ERASE, row + " is visible after its customer was erased"));
      }
    }
    return violations;
  }

  private void runWrite(RecordingSession session, String kind, String template) {
    Row row = new Row(drawKey(1), drawKey(IDS_PER_CUSTOMER));
    sentRows.add(row);
    session.call(
        kind,
        Category.OTHER,
        () -> {
          try {
            if (session.commit(template.formatted(row.id(), row.customer())) == 0) {
              requireErasure(row);
            } else {
              acknowledgedIds.add(row.id());
            }
          } catch (SQLException error) {
            switch (Objects.toString(error.getSQLState(), "")) {
              case "23505" -> duplicateIds.add(row.id());
              case "23514" -> requireErasure(row);
              default -> throw error;
            }
          }
        });
  }

  private void requireErasure(Row row) {
    if (!sentErasures.contains(row.customer())) {
      recorder.violations.add(
          new Violation(
              Promise.ERASE, row + " was not written, although its customer was not erased"));
    }
  }

  private void runErase(RecordingSession session) {
    long customer = drawKey(IDS_PER_CUSTOMER);
    session.call(
        "ERASE",
        Category.OTHER,
        () -> {
          sentErasures.add(customer);
          session.commit("ERASE FROM history_keys WHERE customer = " + customer);
          acknowledgedErasures.add(customer);
        });
  }

  private void runAudit(RecordingSession session) {
    Set<Long> erasedCustomers = Set.copyOf(acknowledgedErasures);
    session.call(
        "key audit",
        Category.OTHER,
        () -> {
          recorder.violations.addAll(checkRows(readRows(session, "history_keys"), erasedCustomers));
          long version = pastVersion;
          if (version == 0 || ThreadLocalRandom.current().nextInt(8) == 0) {
            pastVersion =
                Long.parseLong(
                    session.queryValue(
                        "SELECT coalesce(max(added_sequence), 0) FROM system.files WHERE table_name = 'history_keys'"));
          } else {
            recorder.violations.addAll(
                checkRows(
                    readRows(session, "history_keys FOR VERSION AS OF " + version),
                    erasedCustomers));
          }
        });
  }

  private long drawKey(int idsPerKey) {
    return recorder.getElapsedNanos() / NANOS_PER_ID / idsPerKey
        + ThreadLocalRandom.current().nextInt(KEY_WINDOW);
  }

  private static List<Row> readRows(RecordingSession session, String source) throws SQLException {
    return session.query("SELECT id, customer FROM " + source).stream()
        .map(row -> new Row(Long.parseLong(row.getFirst()), Long.parseLong(row.getLast())))
        .toList();
  }
}
