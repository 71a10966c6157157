package io.wharf.tests.differential.combination;

import static io.wharf.tests.differential.combination.Operation.Scope.AUTOCOMMIT;
import static io.wharf.tests.differential.combination.Operation.Scope.PINNED_SNAPSHOT;
import static io.wharf.tests.differential.combination.Operation.Scope.TRANSACTION;

import io.wharf.tests.differential.Choices;
import io.wharf.tuning.FastPath;
import java.util.List;

/** Turns a seed into a script. It lists every operation and table trait. */
final class ScriptGenerator {
  private static final int OPERATION_COUNT = 60;
  private static final int OPERATIONS_PER_MARK = 8;

  private static final List<TableTrait> TRAITS =
      List.of(new LayoutTrait(), new IndexTrait(), new UniqueKeyTrait(), new EraseKeyTrait());

  private ScriptGenerator() {}

  private static List<ScriptBuilder.Entry> listOperations() {
    return List.of(
        register(8, PINNED_SNAPSHOT, new RandomQuery()),
        register(8, PINNED_SNAPSHOT, new DashboardQuery()),
        register(8, PINNED_SNAPSHOT, new RepeatedQuery()),
        register(2, PINNED_SNAPSHOT, new UnmodeledQuery()),
        register(4, PINNED_SNAPSHOT, new BulkInsert()),
        register(6, PINNED_SNAPSHOT, new RandomChange()),
        register(8, PINNED_SNAPSHOT, new Correction()),
        register(4, PINNED_SNAPSHOT, new ChangeCapture()),
        register(1, TRANSACTION, new Truncation()),
        register(3, TRANSACTION, new SchemaChange()),
        register(1, TRANSACTION, new LayoutChange()),
        register(1, TRANSACTION, new PrunedJoin()),
        register(2, TRANSACTION, new UncachedTopRows()),
        register(3, TRANSACTION, new Erasure()),
        register(2, TRANSACTION, new Restoration()),
        register(3, TRANSACTION, new TimeTravel()),
        register(3, TRANSACTION, new ChangeFeed()),
        register(2, AUTOCOMMIT, new RowHistory()),
        register(1, AUTOCOMMIT, new ReviewedMerge()),
        register(2, AUTOCOMMIT, new Reversal()),
        register(3, AUTOCOMMIT, new FileLoad()),
        register(2, AUTOCOMMIT, new FileRoundTrip()),
        register(2, AUTOCOMMIT, new AnalystQuery()),
        register(2, AUTOCOMMIT, new RowMove()),
        register(3, AUTOCOMMIT, new TransactionBlock()),
        register(3, AUTOCOMMIT, new ConcurrentTransactions()),
        register(2, AUTOCOMMIT, new KeyedTransaction()),
        register(1, AUTOCOMMIT, new DomainErasure()),
        register(3, AUTOCOMMIT, new ViewDeclaration()),
        register(2, AUTOCOMMIT, new RestrictedStatements()),
        register(1, AUTOCOMMIT, new Rebuild()),
        register(1, AUTOCOMMIT, new TableSwap()),
        register(2, AUTOCOMMIT, new Compaction()),
        register(3, AUTOCOMMIT, new BucketedStatements()),
        register(1, AUTOCOMMIT, new Purge()),
        register(1, AUTOCOMMIT, new Restart()),
        register(2, AUTOCOMMIT, new TimeZoneChange()));
  }

  static List<Step> generateScript(long seed) {
    Choices choices = new Choices(seed);
    // Each script stresses a few operations, so that their rare sequences occur.
    ScriptBuilder script =
        new ScriptBuilder(
            choices,
            listOperations().stream()
                .map(
                    entry ->
                        register(
                            entry.weight() * (choices.nextChance(20) ? 6 : 1),
                            entry.scope(),
                            entry.operation()))
                .toList());
    addThresholds(script, new Choices(~seed));
    new TimeZoneChange().addSteps(script);
    for (TableDesign table : script.tables) {
      script.drawTraits(table, TRAITS);
      String creation = table.toTable(table.name).formatCreate();
      script.add(
          script
              .createStatement(creation + table.formatOptions())
              .withModel(creation + table.formatModelSetUp(table.name)));
      for (int count = 0; count < 3; count++) {
        BulkInsert.addInsert(script, table);
      }
      // Only the first read finds no column in the caches. Tied rows are equal.
      script.add(
          "SELECT id, u, w, p, l FROM %s ORDER BY 1 DESC, 2, 3, 4, 5 LIMIT 5 OFFSET 2"
              .formatted(table.name));
    }
    for (int count = 0; count < OPERATION_COUNT; count++) {
      if (count % OPERATIONS_PER_MARK == 0) {
        script.addMark();
      }
      script.sessionIndex = choices.nextChance(25) ? 1 : 0;
      script.addOperation(AUTOCOMMIT);
    }
    script.tables.forEach(script::addContentCheck);
    return script.build();
  }

  /** With {@code choices} of their own, a new fast path changes no seed's statements. */
  private static void addThresholds(ScriptBuilder script, Choices choices) {
    for (FastPath path : FastPath.values()) {
      if (choices.nextChance(75)) {
        script.addAction(
            Step.Action.Kind.THRESHOLD,
            path,
            choices.nextChance(path.getDefaultThreshold() == 0 ? 50 : 10)
                ? Long.MAX_VALUE
                : Math.min(
                    path.getDefaultThreshold(), choices.pickElement(List.of(2, 2, 3, 17, 100))));
      }
    }
  }

  private static ScriptBuilder.Entry register(
      int weight, Operation.Scope scope, Operation operation) {
    return new ScriptBuilder.Entry(weight, scope, operation);
  }
}
