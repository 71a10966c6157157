package io.wharf.exec.scan;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.cache.OrderedKeys;
import io.wharf.exec.cache.PackedIntegers;
import io.wharf.schema.Field;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.DomainExtractor;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.index.KeyIndex;
import io.wharf.table.format.PackedStatistics;
import io.wharf.tuning.FastPath;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.Ordering;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A scan's filter and key sets, analyzed once for all of its readers. Immutable. */
public final class ScanFilter {

  private static final int MAX_INDEX_KEYS = 4096;

  /**
   * Random uuids, such as tombstones, have no useful bounds and do not pack. An index probe
   * therefore pays with this many times as many keys as for other types.
   */
  private static final int UUID_SCAN_COST = 8;

  /** Describes a set of rows. */
  public interface StatisticsSource {
    /** Returns null if nothing is known about the field. */
    @Nullable ColumnStatistics findStatistics(Field field);
  }

  /** A condition that every output row satisfies. */
  sealed interface Conjunct {
    /** Returns the indexes in the scan of the columns that the condition reads. */
    int[] columnIndexes();
  }

  /**
   * A predicate on one table column that holds exactly for {@code domain}, and never fails.
   *
   * @param ranges the domain as {@link OrderedKeys}, or null if the range kernels do not apply
   * @param isImplied whether it is not part of the filter, but follows from a residual conjunct
   */
  record DomainConjunct(
      int[] columnIndexes,
      Expression predicate,
      Domain domain,
      long @Nullable [] ranges,
      boolean isImplied)
      implements Conjunct {}

  /** A key set, which must be {@code exact} unless a join tests the output rows again. */
  record KeyConjunct(int[] columnIndexes, KeySet keys, boolean exact, boolean allowsSampling)
      implements Conjunct {}

  record ResidualConjunct(int[] columnIndexes, Expression predicate, boolean deterministic)
      implements Conjunct {}

  /** A superset of the values that one table column has in output rows. */
  sealed interface Restriction {
    int columnIndex();

    /**
     * Returns false only if none of the {@code rowCount} rows that {@code statistics} describes is
     * output.
     */
    boolean mayMatch(ColumnStatistics statistics, long rowCount);
  }

  /** The domain of a column; {@code hasKernel} if a range kernel checks the same block bounds. */
  record DomainRestriction(int columnIndex, Domain domain, boolean hasKernel)
      implements Restriction {
    @Override
    public boolean mayMatch(ColumnStatistics statistics, long rowCount) {
      return domain.mayOverlap(statistics, rowCount);
    }
  }

  record KeyRestriction(int columnIndex, KeySet keys, int keyIndex) implements Restriction {
    @Override
    public boolean mayMatch(ColumnStatistics statistics, long rowCount) {
      return keys.mayOverlap(keyIndex, statistics, rowCount);
    }
  }

  private final List<Variable> variables = new ArrayList<>();
  private final List<Field> fields = new ArrayList<>();
  private final List<Conjunct> conjuncts = new ArrayList<>();
  private final List<Restriction> restrictions = new ArrayList<>();
  private final List<IndexProbe> indexProbes = new ArrayList<>();

  public ScanFilter(PlanNode.Scan scan, Map<Integer, KeySet> keySets) {
    for (PlanNode.ScanColumn column : scan.columns()) {
      variables.add(column.variable());
      fields.add(column.field());
    }
    Map<Variable, List<Expression>> domainPredicates = new LinkedHashMap<>();
    List<Conjunct> residuals = new ArrayList<>();
    for (Expression predicate : Expressions.splitConjuncts(scan.filter())) {
      List<Variable> inputs = List.copyOf(Expressions.collectVariables(predicate));
      if (inputs.size() == 1
          && isTableColumn(variables.indexOf(inputs.getFirst()))
          && equalsItsDomain(predicate)) {
        domainPredicates.computeIfAbsent(inputs.getFirst(), _ -> new ArrayList<>()).add(predicate);
      } else {
        boolean isVolatile =
            Expressions.containsMatch(
                predicate,
                node -> node instanceof Expression.Call call && call.function().isVolatile());
        residuals.add(new ResidualConjunct(getColumnIndexes(inputs), predicate, !isVolatile));
      }
    }
    domainPredicates.forEach((column, predicates) -> addDomainConjunct(column, predicates, false));
    Map<Variable, Domain> domains = DomainExtractor.extract(scan.filter());
    domains.forEach(
        (column, domain) -> {
          if (!domainPredicates.containsKey(column)) {
            addImpliedValueList(column, domain);
          }
        });
    domains.forEach(this::addDomainRestriction);
    for (PlanNode.DynamicFilter filter : scan.dynamicFilters()) {
      KeySet keys = keySets.get(filter.filterId());
      if (keys != null) {
        addKeyConjunct(
            getColumnIndexes(filter.keys()),
            keys,
            scan.outputs().isEmpty(),
            filter.allowsSampling());
      }
    }
    conjuncts.addAll(residuals);
    indexProbes.sort(Comparator.comparingInt(probe -> probe.keys().length));
  }

  /** Loads the parts of stored key sets that a scan of {@code files} will need. */
  void prefetchKeys(List<FileVersion> files) {
    for (Restriction restriction : restrictions) {
      if (restriction instanceof KeyRestriction(int columnIndex, KeySet keys, int _)
          && KeySet.holdsValues(keys.getTypes())
          && keys.getKeys() instanceof ChunkedKeys chunkedKeys) {
        List<ChunkedKeys.FileBounds> bounds = new ArrayList<>();
        for (FileVersion version : files) {
          ColumnStatistics statistics =
              PackedStatistics.findAndRetain(version.file(), fields.get(columnIndex));
          if (statistics != null
              && statistics.minimum() instanceof Value.LongValue(long low)
              && statistics.maximum() instanceof Value.LongValue(long high)) {
            bounds.add(new ChunkedKeys.FileBounds(low, high, version.getLiveRowCount()));
          }
        }
        chunkedKeys.prefetchChunks(bounds);
      }
    }
  }

  List<Field> getFields() {
    return fields;
  }

  Variable getVariable(int columnIndex) {
    return variables.get(columnIndex);
  }

  int[] getColumnIndexes(List<Variable> columns) {
    int[] indexes = new int[columns.size()];
    Arrays.setAll(indexes, i -> variables.indexOf(columns.get(i)));
    return indexes;
  }

  /**
   * Returns the domain conjuncts, then the key sets, then the residual ones in their original
   * order.
   */
  List<Conjunct> getConjuncts() {
    return conjuncts;
  }

  /** Returns the probes, fewest keys first. */
  List<IndexProbe> getIndexProbes() {
    return indexProbes;
  }

  boolean readsColumn(int columnIndex) {
    return conjuncts.stream()
        .flatMapToInt(conjunct -> Arrays.stream(conjunct.columnIndexes()))
        .anyMatch(index -> index == columnIndex);
  }

  List<Restriction> getRestrictions() {
    return restrictions;
  }

  /**
   * Returns false only if no row of {@code file} is output. A field without statistics is unknown.
   */
  boolean mayMatch(DataFile file) {
    return mayMatch(field -> PackedStatistics.findAndRetain(file, field), file.rowCount());
  }

  /** Returns false only if none of the {@code rowCount} rows of {@code source} is output. */
  public boolean mayMatch(StatisticsSource source, long rowCount) {
    for (Restriction restriction : restrictions) {
      ColumnStatistics statistics = source.findStatistics(fields.get(restriction.columnIndex()));
      if (statistics != null && !restriction.mayMatch(statistics, rowCount)) {
        return false;
      }
    }
    return true;
  }

  List<Expression> listUnprovenConjuncts(DataFile file) {
    return listUnprovenConjuncts(
        field -> PackedStatistics.findAndRetain(file, field), file.rowCount());
  }

  /** Returns the conjuncts that may fail for one of the {@code rowCount} rows of {@code source}. */
  public List<Expression> listUnprovenConjuncts(StatisticsSource source, long rowCount) {
    List<Expression> predicates = new ArrayList<>();
    for (Conjunct conjunct : conjuncts) {
      if (conjunct instanceof ResidualConjunct residual) {
        predicates.add(residual.predicate());
      } else if (conjunct instanceof DomainConjunct exact && !exact.isImplied()) {
        ColumnStatistics statistics = source.findStatistics(fields.get(exact.columnIndexes()[0]));
        if (statistics == null || !covers(exact.domain(), statistics, rowCount)) {
          predicates.add(exact.predicate());
        }
      }
    }
    return predicates;
  }

  private static int estimateScanCost(Field field) {
    return field.type().kind() == TypeKind.UUID ? UUID_SCAN_COST : 1;
  }

  /** Returns null if scanning {@code file} is cheaper than any probe of its key index. */
  @Nullable IndexProbe findIndexProbe(DataFile file) {
    for (IndexProbe probe : indexProbes) {
      if (FastPath.KEY_INDEX_PROBE.admits(
              (double) file.rowCount() * estimateScanCost(probe.field()) / probe.keys().length)
          && file.indexedFieldIds().contains(probe.fieldId())) {
        FastPath.KEY_INDEX_PROBE.recordUse();
        return probe;
      }
    }
    return null;
  }

  /**
   * Returns true only if all {@code rowCount} rows that {@code statistics} describes are in {@code
   * domain}.
   */
  static boolean covers(Domain domain, ColumnStatistics statistics, long rowCount) {
    if (statistics.nullCount() != 0 && !domain.nullAllowed()) {
      return false;
    }
    if (statistics.nullCount() == rowCount) {
      return true;
    }
    boolean mayHaveNan =
        domain.type().getPhysicalType() == PhysicalType.DOUBLE && statistics.nanCount() != 0;
    Value maximum = mayHaveNan ? new Value.DoubleValue(Double.NaN) : statistics.maximum();
    for (Domain.Range range : domain.ranges()) {
      if ((range.low().isNull()
              || isOrdered(domain.type(), range.low(), statistics.minimum(), range.lowInclusive()))
          && (range.high().isNull()
              || isOrdered(domain.type(), maximum, range.high(), range.highInclusive()))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isOrdered(Type type, Value lower, Value upper, boolean equalAllowed) {
    return !lower.isNull()
        && !upper.isNull()
        && Ordering.compare(type, lower, upper) < (equalAllowed ? 1 : 0);
  }

  /**
   * Returns whether a predicate on one column accepts exactly the domain that is extracted from it.
   */
  private static boolean equalsItsDomain(Expression predicate) {
    return switch (predicate) {
      case Variable _,
          Expression.Not(Variable _),
          Expression.IsNull(Variable _),
          Expression.Not(Expression.IsNull(Variable _)) ->
          true;
      case Expression.Comparison(var _, Variable _, Expression.Constant _),
          Expression.Comparison(var _, Expression.Constant _, Variable _) ->
          true;
      case Expression.InList(Variable _, var elements) ->
          elements.stream().allMatch(Expression.Constant.class::isInstance);
      case Expression.Not(Expression.InList(Variable _, var elements)) ->
          elements.stream()
              .allMatch(
                  element ->
                      element instanceof Expression.Constant constant
                          && !constant.value().isNull());
      case Expression.And(var operands) -> operands.stream().allMatch(ScanFilter::equalsItsDomain);
      case Expression.Or(var operands) -> operands.stream().allMatch(ScanFilter::equalsItsDomain);
      case Expression.Constant _,
          Expression.Parameter _,
          Expression.Call _,
          Expression.Cast _,
          Expression.Condition _,
          Expression.Case _,
          Expression.Coalesce _,
          Expression.Fail _,
          Expression.Subquery _ ->
          false;
    };
  }

  boolean isTableColumn(int columnIndex) {
    return !fields.get(columnIndex).isSystemField();
  }

  /**
   * Tests the values that a condition such as {@code (a, b) IN (...)} allows in one column by
   * themselves, which needs no other column and lets the scan build block filters.
   */
  private void addImpliedValueList(Variable variable, Domain domain) {
    if (isTableColumn(variables.indexOf(variable))
        && !domain.ranges().isEmpty()
        && isShortValueList(domain)
        && FastPath.IMPLIED_VALUE_LIST.tryUse()) {
      List<Expression> values =
          Lists.mapAll(
              domain.ranges(), range -> new Expression.Constant(variable.type(), range.low()));
      addDomainConjunct(variable, List.of(new Expression.InList(variable, values)), true);
    }
  }

  private static boolean isShortValueList(Domain domain) {
    return !domain.nullAllowed()
        && domain.ranges().size() <= MAX_INDEX_KEYS
        && domain.ranges().stream()
            .allMatch(range -> !range.low().isNull() && range.low().equals(range.high()));
  }

  private void addDomainConjunct(
      Variable variable, List<Expression> predicates, boolean isImplied) {
    Expression predicate = Expressions.combineConjuncts(predicates);
    Domain domain = requireNonNull(DomainExtractor.extract(predicate).get(variable));
    PhysicalType physicalType = variable.type().getPhysicalType();
    boolean hasKernel =
        (physicalType == PhysicalType.LONG || physicalType == PhysicalType.DOUBLE)
            && domain.ranges().size() <= PackedIntegers.MAX_RANGE_COUNT;
    conjuncts.add(
        new DomainConjunct(
            new int[] {variables.indexOf(variable)},
            predicate,
            domain,
            hasKernel ? OrderedKeys.toRanges(domain) : null,
            isImplied));
  }

  private void addDomainRestriction(Variable variable, Domain domain) {
    int columnIndex = variables.indexOf(variable);
    if (!isTableColumn(columnIndex)) {
      return;
    }
    boolean hasKernel = false;
    for (Conjunct conjunct : conjuncts) {
      hasKernel |=
          conjunct instanceof DomainConjunct exact
              && exact.columnIndexes()[0] == columnIndex
              && exact.ranges() != null;
    }
    restrictions.add(new DomainRestriction(columnIndex, domain, hasKernel));
    if (isShortValueList(domain)) {
      long[] keys =
          domain.ranges().stream()
              .mapToLong(range -> KeyIndex.toKey(variable.type(), range.low()))
              .toArray();
      indexProbes.add(IndexProbe.of(fields.get(columnIndex), keys));
    }
  }

  private void addKeyConjunct(
      int[] columnIndexes, KeySet keys, boolean exact, boolean allowsSampling) {
    conjuncts.add(new KeyConjunct(columnIndexes, keys, exact, allowsSampling && !exact));
    for (int i = 0; i < columnIndexes.length; i++) {
      if (isTableColumn(columnIndexes[i])) {
        restrictions.add(new KeyRestriction(columnIndexes[i], keys, i));
      }
    }
    if (columnIndexes.length == 1
        && keys.getSize()
            <= (long) MAX_INDEX_KEYS
                * (keys.isStored() ? 1 : estimateScanCost(fields.get(columnIndexes[0])))) {
      indexProbes.add(IndexProbe.of(fields.get(columnIndexes[0]), keys.getIndexKeys()));
    }
  }
}
