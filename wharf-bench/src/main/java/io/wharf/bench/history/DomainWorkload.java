package io.wharf.bench.history;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Violation.Promise;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Races {@code ERASE FROM DOMAIN} with transactions that write a customer to two members, with the
 * rebuilds of two other members, and with purges. The customers advance with time.
 */
final class DomainWorkload implements Workload {
  static final String DOMAIN_NAME = "history_customer";
  static final Set<String> NAMES =
      Set.of(
          "history_orders",
          "history_tickets",
          "history_order_counts",
          "history_order_copy",
          "history_directory");

  private static final long NANOS_PER_CUSTOMER = 500_000_000;
  private static final int CUSTOMER_WINDOW = 4;
  private static final int DIRECTORY_CUSTOMER_COUNT = 500;

  /** Returns the customers of each source. */
  private static final String AUDIT =
      """
      SELECT 'orders', customer FROM history_orders UNION
      SELECT 'tickets', customer FROM history_tickets UNION
      SELECT 'view', customer FROM history_order_counts UNION
      SELECT 'copy', buyer FROM history_order_copy UNION
      SELECT 'directory', customer FROM history_directory""";

  private static final String COPY = "AS SELECT customer AS buyer FROM history_orders";

  private final Recorder recorder;
  private final Set<Long> writtenCustomers = ConcurrentHashMap.newKeySet();
  private final Set<Long> sentErasures = ConcurrentHashMap.newKeySet();

  /** The customers whose erasure was acknowledged. */
  private final Set<Long> erasedCustomers = ConcurrentHashMap.newKeySet();

  /** A recent version; 0 until one is known. */
  private volatile long pastVersion;

  DomainWorkload(Recorder recorder) {
    this.recorder = recorder;
  }

  @Override
  public void createTables(RecordingSession session) throws SQLException {
    session.execute(
        """
        SET LOCAL wharf.ignore_erasures = on;
        DROP MATERIALIZED VIEW IF EXISTS history_order_counts;
        DROP TABLE IF EXISTS history_orders, history_tickets, history_order_copy, history_directory;
        DROP ERASE DOMAIN IF EXISTS history_customer""");
    session.execute("CREATE ERASE DOMAIN history_customer AS bigint");
    String options = " WITH (erase_key = 'customer', erase_domain = 'history_customer')";
    session.replaceTable("history_orders", "(customer bigint)" + options);
    session.replaceTable("history_tickets", "(customer bigint PRIMARY KEY, n bigint)" + options);
    session.replaceTable("history_order_copy", COPY);
    session.replaceTable("history_directory", formatDirectory());
    session.execute(
        "CREATE MATERIALIZED VIEW history_order_counts WITH (incremental = true) AS SELECT customer, count(*) FROM history_orders GROUP BY 1");
  }

  @Override
  public List<Actor> getActors() {
    return List.of(
        Actor.of(300, this::runWrite),
        Actor.of(2000, this::runErase),
        Actor.of(6000, this::runRebuild),
        Actor.of(15_000, DomainWorkload::runPurge),
        Actor.of(2000, this::findPurgedBatch),
        Actor.of(1500, this::readPastVersion),
        Actor.of(
            400,
            session ->
                session.call(
                    "domain audit",
                    Category.OTHER,
                    () -> recorder.violations.addAll(check(session)))));
  }

  @Override
  public List<Violation> check(RecordingSession session) throws SQLException {
    Set<Long> earlierErasures = Set.copyOf(erasedCustomers);
    Set<Long> retainedCustomers = new HashSet<>(writtenCustomers);
    Map<String, Set<Long>> customersBySource = readCustomers(session, AUDIT);
    retainedCustomers.removeAll(sentErasures);
    List<Violation> violations = checkErased(customersBySource, earlierErasures);
    violations.addAll(checkMembersAgree(customersBySource, retainedCustomers));
    violations.addAll(
        checkDirectory(customersBySource.getOrDefault("directory", Set.of()), sentErasures));
    return violations;
  }

  /** The directory had a range of customers, and lacks only those of {@code sentErasures}. */
  static List<Violation> checkDirectory(Set<Long> customers, Set<Long> sentErasures) {
    long first = customers.stream().min(Long::compare).orElse(0L);
    long last = customers.stream().max(Long::compare).orElse(0L);
    List<Long> missing =
        LongStream.rangeClosed(first, last)
            .boxed()
            .filter(customer -> !customers.contains(customer) && !sentErasures.contains(customer))
            .toList();
    return missing.isEmpty()
        ? List.of()
        : List.of(
            new Violation(
                Promise.ERASE,
                "directory lacks the customers " + missing + ", which were not erased"));
  }

  /** {@code erasedCustomers} were acknowledged before the query was sent. */
  static List<Violation> checkErased(
      Map<String, Set<Long>> customersBySource, Set<Long> erasedCustomers) {
    List<Violation> violations = new ArrayList<>();
    customersBySource.forEach(
        (source, customers) -> {
          List<Long> visible = customers.stream().filter(erasedCustomers::contains).toList();
          if (!visible.isEmpty()) {
            violations.add(
                new Violation(Promise.ERASE, source + " has the erased customers " + visible));
          }
        });
    return violations;
  }

  /**
   * {@code retainedCustomers} were written before the query was sent, and no erasure of them was
   * sent before it returned.
   */
  static List<Violation> checkMembersAgree(
      Map<String, Set<Long>> customersBySource, Set<Long> retainedCustomers) {
    List<Violation> violations = new ArrayList<>();
    Map<String, Set<Long>> sets = new HashMap<>(customersBySource);
    sets.put("the acknowledged writes", retainedCustomers);
    for (List<String> inclusion :
        List.of(
            List.of("the acknowledged writes", "orders"),
            List.of("orders", "tickets"),
            List.of("tickets", "orders"),
            List.of("orders", "view"),
            List.of("view", "orders"),
            List.of("copy", "orders"))) {
      Set<Long> missing = new TreeSet<>(sets.getOrDefault(inclusion.getFirst(), Set.of()));
      missing.removeAll(sets.getOrDefault(inclusion.getLast(), Set.of()));
      if (!missing.isEmpty()) {
        violations.add(
            new Violation(
                Promise.ERASE,
                "in one snapshot, the customers %s are in %s, but not in %s"
                    .formatted(missing, inclusion.getFirst(), inclusion.getLast())));
      }
    }
    return violations;
  }

  private void runWrite(RecordingSession session) {
    long customer = drawCustomer();
    session.call(
        "domain write",
        Category.OTHER,
        () -> {
          session.begin("READ COMMITTED");
          session.execute("INSERT INTO history_orders VALUES (" + customer + ")");
          session.executeBatch(
              "INSERT INTO history_tickets VALUES (?, ?) ON CONFLICT (customer) DO UPDATE SET n = excluded.n",
              List.of(List.of(customer, 1L), List.of(customer, 2L)));
          session.commit("COMMIT");
          writtenCustomers.add(customer);
        });
  }

  private void runErase(RecordingSession session) {
    long customer = drawCustomer() - 1;
    session.call(
        "ERASE FROM DOMAIN",
        Category.OTHER,
        () -> {
          sentErasures.add(customer);
          session.commit("ERASE FROM DOMAIN history_customer WHERE VALUE = " + customer);
          erasedCustomers.add(customer);
        });
  }

  private void runRebuild(RecordingSession session) {
    boolean isCopy = ThreadLocalRandom.current().nextBoolean();
    String table = isCopy ? "history_order_copy" : "history_directory";
    session.call(
        "member rebuild",
        Category.OTHER,
        () -> {
          session.begin("READ COMMITTED");
          session.execute("DROP TABLE " + table);
          session.execute("CREATE TABLE " + table + " " + (isCopy ? COPY : formatDirectory()));
          session.commit("COMMIT");
        });
  }

  private static void runPurge(RecordingSession session) {
    session.call(
        "member purge",
        Category.OTHER,
        () -> {
          session.execute("OPTIMIZE history_orders PURGE");
          try {
            session.execute("VACUUM DROPPED");
          } catch (SQLException error) {
            if (!"55000".equals(error.getSQLState())
                || !String.valueOf(error.getMessage()).contains("an older reservation")) {
              throw error;
            }
          }
          session.execute("VACUUM history_orders");
        });
  }

  /** Any VACUUM may complete a purge. */
  private void findPurgedBatch(RecordingSession session) {
    session.call(
        "purge probe",
        Category.OTHER,
        () ->
            recorder.recordUseIf(
                Mechanism.PURGED_BATCH,
                !session
                    .query(
                        "SELECT 1 FROM system.erasures WHERE table_name = 'history_orders' AND state = 'purged'")
                    .isEmpty()));
  }

  private void readPastVersion(RecordingSession session) {
    Set<Long> earlierErasures = Set.copyOf(erasedCustomers);
    long version = pastVersion;
    session.call(
        "past member read",
        Category.OTHER,
        () -> {
          pastVersion =
              Long.parseLong(
                  session.queryValue(
                      "SELECT coalesce(max(added_sequence), 0) FROM system.files WHERE table_name = 'history_tickets'"));
          if (version > 0) {
            String query =
                "SELECT 'tickets of version %1$d', customer FROM history_tickets FOR VERSION AS OF %1$d"
                    .formatted(version);
            recorder.violations.addAll(checkErased(readCustomers(session, query), earlierErasures));
          }
        });
  }

  /** The table joins the domain with rows of erased customers, which its commit must delete. */
  private String formatDirectory() {
    long lastCustomer = drawCustomer() + DIRECTORY_CUSTOMER_COUNT / 2;
    return "WITH (erase_key = 'customer', erase_domain = 'history_customer') AS SELECT customer FROM generate_series(%d, %d) customers (customer)"
        .formatted(lastCustomer - DIRECTORY_CUSTOMER_COUNT + 1, lastCustomer);
  }

  private long drawCustomer() {
    return recorder.getElapsedNanos() / NANOS_PER_CUSTOMER
        + ThreadLocalRandom.current().nextInt(CUSTOMER_WINDOW);
  }

  private static Map<String, Set<Long>> readCustomers(RecordingSession session, String query)
      throws SQLException {
    return session.query(query).stream()
        .collect(
            Collectors.groupingBy(
                List::getFirst,
                Collectors.mapping(row -> Long.parseLong(row.getLast()), Collectors.toSet())));
  }
}
