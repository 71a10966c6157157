package io.wharf.bench;

import io.wharf.bench.driver.Dialect;
import io.wharf.bench.driver.LoadProfile;
import io.wharf.bench.driver.Session.Endpoints;
import io.wharf.bench.overload.LargeStatementKind;
import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Query.Kind;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that scenarios share. */
final class Options {
  private static final double DENSE_CORRECTION_FRACTION = 0.00004;

  enum Scale {
    SMALL(2_000_000, 365),
    STANDARD(200_000_000, 365),
    DENSE(730_000_000, 365),
    WIDE(400_000_000, 400_000),
    /** For each worker. */
    CLUSTER(20_000_000, 40);

    private final long rowCount;
    private final int fileCount;

    Scale(long rowCount, int fileCount) {
      this.rowCount = rowCount;
      this.fileCount = fileCount;
    }
  }

  @Option(names = "--scale", description = "small (default), standard, dense, wide or cluster.")
  Scale scale = Scale.SMALL;

  @Option(
      names = "--workers",
      description = "Multiplies the rows and files of --scale cluster. Default: ${DEFAULT-VALUE}")
  int workerCount = 10;

  @Option(
      names = "--corrections",
      description =
          "The expected rows of the MERGE's source. Default: 1%% of the table, or 0.004%% at dense scale")
  Optional<Long> correctionCount = Optional.empty();

  @Option(
      names = "--sparse-customers",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "BOOLEAN",
      description =
          "Spreads the customer ids over 1 to 10 billion. Default: at dense and cluster scale")
  Optional<Boolean> hasSparseCustomerIds = Optional.empty();

  @Option(
      names = "--clustered",
      description =
          "Divides each day of Wharf's shipments into buckets of customers, sorted by customer.")
  boolean isClustered;

  @Option(
      names = "--buckets",
      description = "The buckets of --clustered. Default: ${DEFAULT-VALUE}")
  int bucketCount = 8;

  @Option(
      names = "--data-uri",
      paramLabel = "URI",
      description = "Loads what generate has written under this path or s3://bucket.")
  Optional<String> dataUri = Optional.empty();

  @Mixin ShardOptions shard = new ShardOptions();

  @Option(
      names = "--url",
      paramLabel = "JDBC_URL",
      defaultValue = "jdbc:postgresql://localhost:5433/wharf?user=wharf",
      description = "Repeat to spread connections. Default: ${DEFAULT-VALUE}")
  List<String> urls = new ArrayList<>();

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting for every session.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(names = "--rows", description = "Overrides the scale's row count.")
  Optional<Long> rowCount = Optional.empty();

  @Option(names = "--files", description = "Overrides the scale's file count.")
  Optional<Integer> fileCount = Optional.empty();

  @Option(
      names = "--seed",
      description = "Of the data and the statements. Default: ${DEFAULT-VALUE}")
  long seed = 1;

  @Option(
      names = "--duration",
      description = "Seconds per timed phase. Default: 300 for mixed, else 30")
  Optional<Integer> durationSeconds = Optional.empty();

  @Option(names = "--warm-up", description = "Seconds. Default: ${DEFAULT-VALUE}")
  int warmUpSeconds = 20;

  @Option(
      names = "--rate",
      description = "Dashboard queries per second; capacity starts here. Default: ${DEFAULT-VALUE}")
  double readRate = 40;

  @Option(
      names = "--burst",
      paramLabel = "START:SECONDS:RATE",
      description = "A period of mixed with its own --rate and percentiles. Repeatable.")
  List<LoadProfile.Burst> bursts = new ArrayList<>();

  @Option(
      names = "--queries",
      paramLabel = "KIND",
      split = ",",
      description = "The dashboard queries of mixed and capacity. Default: D1 to D7")
  List<Kind> dashboardKinds =
      new ArrayList<>(Kind.MEASURED.stream().filter(Kind::isDashboard).toList());

  @Option(
      names = "--merge-at",
      description = "The second of mixed in which the MERGE starts. Default: half of --duration")
  Optional<Integer> mergeSecond = Optional.empty();

  @Option(
      names = "--after-merge",
      description =
          "Seconds for which mixed continues after the MERGE, even past --duration. Default: 60, or half of a --duration of at most 60")
  Optional<Long> afterMergeSeconds = Optional.empty();

  @Option(
      names = "--write-multiplier",
      description =
          "Scales the rates of W1, W2 and W3; 0 runs no write and no MERGE. Default: ${DEFAULT-VALUE}")
  double writeMultiplier = 1;

  @Option(
      names = "--ingest-rate",
      description = "INSERTs of 1,000 rows per second. Default: --write-multiplier")
  Optional<Double> ingestRate = Optional.empty();

  @Option(
      names = "--record",
      paramLabel = "DIRECTORY",
      description = "Saves the answers in DIRECTORY instead of checking them; check reads them.")
  Optional<Path> recordDirectory = Optional.empty();

  @Option(
      names = "--verify-connections",
      description = "Connections that read the final table. Default: ${DEFAULT-VALUE}")
  int verificationConnectionCount = 8;

  @Option(names = "--connections", description = "Connections for reads. Default: ${DEFAULT-VALUE}")
  int connectionCount = 500;

  @Option(names = "--writers", description = "Connections for writes. Default: ${DEFAULT-VALUE}")
  int writerCount = 50;

  @Option(
      names = "--upsert-connections",
      description = "Connections in upserts. Default: ${DEFAULT-VALUE}")
  int upsertConnectionCount = 4;

  @Option(
      names = "--batch-size",
      description = "Statements in a batch of upserts. Default: ${DEFAULT-VALUE}")
  int batchSize = 500;

  @Option(
      names = "--upsert-days",
      description = "The newest days, whose rows upserts changes. Default: ${DEFAULT-VALUE}")
  int upsertDayCount = 7;

  @Option(names = "--commits", description = "Commits in debris. Default: ${DEFAULT-VALUE}")
  int debrisCommitCount = 5000;

  @Option(
      names = "--repeats",
      description = "Executions of each query in queries and debris. Default: ${DEFAULT-VALUE}")
  int repeatCount = 11;

  @Option(
      names = "--data-directory",
      description = "Holds the generated files. Default: ${DEFAULT-VALUE}")
  Path dataDirectory = Path.of("target", "bench-data");

  @Option(
      names = "--keys",
      description = "Gives shipments a unique_key and an erase_key, and runs W1 as ERASE.")
  boolean enforcesKeys;

  @Option(
      names = "--erase-domain",
      paramLabel = "MEMBERS",
      description =
          "Implies --keys, and runs W1 on an erase domain with this many members, including shipments.")
  int domainMemberCount;

  @Option(
      names = "--vacuum",
      description =
          "Frees the replaced tables' storage in Wharf, and discards the history of every table.")
  boolean vacuums;

  @Option(names = "--result-rows", description = "The rows of stream. Default: ${DEFAULT-VALUE}")
  int resultRowCount = 50_000_000;

  @Option(names = "--no-load", description = "The tables are freshly loaded: skip the first load.")
  boolean skipsFirstLoad;

  @Option(
      names = "--adopt",
      description =
          "Adopts the generated files instead of copying them; DuckDB's are then read-only.")
  boolean adoptsFiles;

  @Option(
      names = "--stream-rows",
      description = "Loads Wharf with COPY FROM STDIN, which needs no files and no DuckDB driver.")
  boolean streamsRows;

  @Option(
      names = "--store",
      description =
          "For history's orphan check: the store's directory, or the URL of a simulated store's bucket.")
  Optional<URI> storeUri = Optional.empty();

  @Option(
      names = "--max-read-gap",
      description =
          "Seconds for which history lets a coordinator fail reads that it could serve. Default: ${DEFAULT-VALUE}")
  int maxReadGapSeconds = 5;

  @Option(
      names = "--calls",
      paramLabel = "FILE",
      description = "Writes every call of history to FILE.")
  Optional<Path> callsFile = Optional.empty();

  @Option(
      names = "--large-sessions",
      description = "Sessions of large statements in overload. Default: ${DEFAULT-VALUE}")
  int largeSessionCount = 100;

  @Option(
      names = "--large-rows",
      description = "Rows of the table that large statements read. Default: ${DEFAULT-VALUE}")
  int largeRowCount = 10_000_000;

  @Option(
      names = "--large-kinds",
      split = ",",
      paramLabel = "KIND",
      description = "The kinds of large statements: ${COMPLETION-CANDIDATES}. Default: all")
  List<LargeStatementKind> largeKinds = List.of(LargeStatementKind.values());

  @Option(
      names = "--large-files",
      paramLabel = "DIR",
      description =
          "Holds the files of large statements. All nodes must share it. Default: ${DEFAULT-VALUE}")
  Path largeFileDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--idle-within",
      description =
          "Seconds for which overload lets canceled work continue. Default: ${DEFAULT-VALUE}")
  int idleTimeoutSeconds = 2;

  void validate() {
    requirePositive("--large-sessions", largeSessionCount);
    requirePositive("--large-rows", largeRowCount);
    requirePositive("--idle-within", idleTimeoutSeconds);
    requirePositive("--upsert-connections", upsertConnectionCount);
    requirePositive("--batch-size", batchSize);
    requirePositive("--upsert-days", upsertDayCount);
    requirePositive("--result-rows", resultRowCount);
    requirePositive("--buckets", bucketCount);
    if (dashboardKinds.isEmpty() || !dashboardKinds.stream().allMatch(Kind::isDashboard)) {
      throw new IllegalArgumentException("--queries takes only D1 to D7, got " + dashboardKinds);
    }
    if (domainMemberCount != 0
        && (domainMemberCount < 2 || Dialect.fromUrl(urls.getFirst()) != Dialect.WHARF)) {
      throw new IllegalArgumentException(
          "--erase-domain needs at least 2 members and the --url of a Wharf cluster, got "
              + domainMemberCount);
    }
    if (isClustered && adoptsFiles) {
      throw new IllegalArgumentException(
          "--clustered excludes --adopt, whose files have no buckets");
    }
    requirePositive("--rate", readRate);
    requirePositive("--workers", workerCount);
    correctionCount.ifPresent(count -> requirePositive("--corrections", count));
    requirePositive("--connections", connectionCount);
    requirePositive("--writers", writerCount);
    requirePositive("--repeats", repeatCount);
    if (writeMultiplier != 0) {
      requirePositive("--write-multiplier", writeMultiplier);
    }
    requirePositive("--verify-connections", verificationConnectionCount);
    ingestRate.ifPresent(rate -> requirePositive("--ingest-rate", rate));
    afterMergeSeconds.ifPresent(seconds -> requirePositive("--after-merge", seconds));
    mergeSecond.ifPresent(second -> requirePositive("--merge-at", second));
    durationSeconds.ifPresent(seconds -> requirePositive("--duration", seconds));
  }

  Dataset getDataset() {
    int factor = scale == Scale.CLUSTER ? workerCount : 1;
    long totalRowCount = rowCount.orElse(factor * scale.rowCount);
    return new Dataset(
        seed,
        totalRowCount,
        fileCount.orElse(factor * scale.fileCount),
        correctionCount
            .map(count -> count.doubleValue() / (double) totalRowCount)
            .orElse(
                scale == Scale.DENSE
                    ? DENSE_CORRECTION_FRACTION
                    : Dataset.DEFAULT_CORRECTION_FRACTION),
        hasSparseCustomerIds.orElse(scale == Scale.DENSE || scale == Scale.CLUSTER));
  }

  /** Returns the options of Wharf's shipments table. */
  List<String> listTableOptions() {
    List<String> tableOptions = new ArrayList<>();
    if (isClustered) {
      tableOptions.add(
          "partitioning = 'ship_date, bucket(customer_id, %d)'".formatted(bucketCount));
      tableOptions.add("sorted_by = 'customer_id', index_columns = 'customer_id, shipment_id'");
    } else {
      tableOptions.add("partitioning = 'ship_date'");
      tableOptions.add("sorted_by = 'shipment_id', index_columns = 'customer_id'");
    }
    if (scale == Scale.WIDE || scale == Scale.CLUSTER) {
      tableOptions.add("target_file_rows = " + getDataset().rowCount() / getDataset().fileCount());
    }
    if (hasKeys()) {
      tableOptions.add("unique_key = 'shipment_id', erase_key = 'customer_id'");
    }
    return tableOptions;
  }

  boolean hasKeys() {
    return enforcesKeys || domainMemberCount > 0;
  }

  Endpoints getEndpoints() {
    return new Endpoints(urls, settings);
  }

  Duration getDuration(int defaultSeconds) {
    return Duration.ofSeconds(durationSeconds.orElse(defaultSeconds));
  }

  LoadProfile createProfile(
      double rate, Duration warmUp, Duration duration, Optional<Duration> mergeOffset) {
    return new LoadProfile(
        rate,
        bursts,
        writeMultiplier,
        ingestRate.orElse(writeMultiplier),
        warmUp,
        duration,
        mergeOffset.filter(_ -> writeMultiplier > 0),
        Duration.ofSeconds(
            afterMergeSeconds.orElse(duration.toSeconds() <= 60 ? duration.toSeconds() / 2 : 60)));
  }

  Duration getWarmUp() {
    return Duration.ofSeconds(warmUpSeconds);
  }

  private static void requirePositive(String name, Number value) {
    if (!(value.doubleValue() > 0)) {
      throw new IllegalArgumentException(name + " must be positive, got " + value);
    }
  }
}
