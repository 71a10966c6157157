package io.wharf.tests.differential.combination;

import io.wharf.tests.differential.ChangeGenerator;
import io.wharf.tests.differential.Choices;
import io.wharf.tests.differential.Column;
import io.wharf.tests.differential.QueryGenerator;
import io.wharf.tests.differential.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The script that is being generated, and what its operations share. */
final class ScriptBuilder {
  /** An operation, and how often it is drawn in proportion to the others. */
  record Entry(int weight, Operation.Scope scope, Operation operation) {}

  /** The generators of statements need a first table that is small. */
  private static final List<Integer> MAX_ROW_COUNTS = List.of(40, 400, 2000);

  final Choices choices;
  final List<TableDesign> tables = new ArrayList<>();
  final QueryGenerator queries;
  final ChangeGenerator changes;

  /** The queries that may be repeated. */
  final List<Statement> recentQueries = new ArrayList<>();

  /** The session of the next statements. */
  int sessionIndex;

  /** The SQLSTATEs with which Wharf may refuse any of the next statements. */
  List<String> commonRefusals = List.of();

  private final List<Entry> operations;

  /**
   * Layouts, filters, joins and groupings favor these, so that they often concern the same data.
   */
  private final List<Column> favoredColumns;

  private final TableDesign favoredTable;
  private final List<Step> steps = new ArrayList<>();
  private int markCount;
  private int expiredMarkCount;
  private int replacedMarkCount;
  private boolean hasErasure;

  ScriptBuilder(Choices choices, List<Entry> operations) {
    this.choices = choices;
    this.operations = operations;

    for (int maxRowCount : MAX_ROW_COUNTS) {
      tables.add(
          new TableDesign(
              "t" + tables.size(),
              maxRowCount / (1 + choices.nextInt(4)),
              choices.pickElement(
                  Table.COLUMNS.stream()
                      .filter(column -> column.sql().matches("id|[siltu]"))
                      .toList())));
    }
    favoredColumns = Stream.generate(() -> choices.pickElement(Table.COLUMNS)).limit(4).toList();
    favoredTable = choices.pickElement(tables);
    queries =
        new QueryGenerator(
            choices, tables.stream().map(table -> table.toTable(table.name)).toList());
    changes = new ChangeGenerator(choices, queries);
  }

  List<Step> build() {
    return List.copyOf(steps);
  }

  TableDesign pickTable() {
    return choices.nextChance(50) ? favoredTable : choices.pickElement(tables);
  }

  Column pickColumn() {
    return choices.pickElement(choices.nextChance(60) ? favoredColumns : Table.COLUMNS);
  }

  Column pickKeyColumn() {
    return Stream.generate(this::pickColumn)
        .filter(column -> column.type().canBeKey())
        .findFirst()
        .orElseThrow();
  }

  /** Returns a statement of the current session that both Wharf and the model run. */
  Statement createStatement(String sql) {
    return Statement.of(sessionIndex, sql.replace('\n', ' ').strip());
  }

  void add(String sql) {
    add(createStatement(sql));
  }

  void add(Statement statement) {
    boolean usesParameters = statement.sql().contains("«") && choices.nextChance(25);
    steps.add(
        (usesParameters ? statement.withFlag(Statement.Flag.PARAMETERS) : statement)
            .allowRefusals(commonRefusals));
  }

  void addForWharf(String sql) {
    add(createStatement(sql).withoutModel());
  }

  void addForModel(String sql) {
    add(createStatement("").withModel(sql));
  }

  void addQuery(Statement query) {
    recentQueries.add(query);
    add(query);
  }

  void addAction(Step.Action.Kind kind, Object... arguments) {
    steps.add(new Step.Action(kind, Stream.of(arguments).map(String::valueOf).toList()));
  }

  void addSteps(List<Step> newSteps) {
    steps.addAll(newSteps);
  }

  /** Returns the steps that {@code generation} adds. */
  List<Step> recordSteps(Runnable generation) {
    int start = steps.size();
    generation.run();
    return List.copyOf(steps.subList(start, steps.size()));
  }

  /** Adds a random operation of those that may occur in {@code scope}. */
  void addOperation(Operation.Scope scope) {
    choices
        .pickElement(
            operations.stream()
                .filter(entry -> entry.scope().compareTo(scope) >= 0)
                .flatMap(entry -> Collections.nCopies(entry.weight(), entry.operation()).stream())
                .toList())
        .addSteps(this);
  }

  /** Compares all rows of {@code table}. */
  void addContentCheck(TableDesign table) {
    add("SELECT * FROM " + table.name);
  }

  void drawTraits(TableDesign table, List<TableTrait> traits) {
    table.options.clear();
    table.modelStatements.clear();
    traits.forEach(trait -> trait.apply(table, this));
  }

  void addMark() {
    addAction(Step.Action.Kind.MARK, ++markCount);
  }

  int getLastMark() {
    return markCount;
  }

  /** Favors recent marks. */
  int pickMark() {
    return markCount - choices.nextInt(choices.nextChance(70) ? Math.min(3, markCount) : markCount);
  }

  /** Records that the manual lets Wharf refuse all versions that have been marked so far. */
  void expireHistory() {
    expiredMarkCount = markCount;
  }

  boolean hasReplacedTable() {
    return replacedMarkCount > 0;
  }

  void recordErasure() {
    hasErasure = true;
  }

  /** Records that a table lost its name. Together with any ERASE, that ends its history. */
  void recordReplacement() {
    replacedMarkCount = markCount;
  }

  /** Returns the SQLSTATEs with which Wharf may refuse to read the version {@code mark}. */
  List<String> listHistoryRefusals(int mark) {
    return mark <= expiredMarkCount || (hasErasure && mark <= replacedMarkCount)
        ? List.of("72000")
        : List.of();
  }
}
