package io.wharf.sql.binder;

import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.List;

/**
 * Compares two versions of a table by row id. It reads only the rows whose positions differ, unless
 * a column was replaced by another, which can change every row.
 */
final class VersionComparison {
  static final List<Field> LINEAGE_FIELDS =
      List.of(Field.ROW_ID, Field.LAST_UPDATED_SEQUENCE, Field.FILE_ID, Field.POSITION);

  /**
   * The rows of one version that the other one lacks, or has with other content.
   *
   * @param columns the later version's columns, and then {@link #LINEAGE_FIELDS}
   * @param isUnpaired whether the other version has no row with the same id
   */
  record Side(PlanNode rows, PlanNode.Scan scan, List<Variable> columns, Expression isUnpaired) {}

  private record Input(PlanNode rows, PlanNode.Scan scan) {}

  private final TableDefinition table;
  private final ScanVersion.Past earlier;
  private final ScanVersion later;
  private final BindState state;

  private final List<PastColumn> pastColumns;

  /**
   * {@code table} is the definition in {@code later}, which is a past or an unvalidated version.
   */
  VersionComparison(
      TableDefinition table, ScanVersion.Past earlier, ScanVersion later, BindState state) {
    this.table = table;
    this.earlier = earlier;
    this.later = later;
    this.state = state;
    TableDefinition previous =
        state.getContext().getCatalog().getVersion(earlier.sequence()).findDefinition(table.id());
    pastColumns = PastColumn.listAll(table, previous);
  }

  /** Returns the names of the columns whose earlier values are those of a dropped column. */
  List<String> listReplacedColumnNames() {
    return pastColumns.stream()
        .filter(PastColumn::needsConversion)
        .map(column -> column.field().name())
        .toList();
  }

  Side selectRemovedRows() {
    return compare(earlier, later);
  }

  Side selectAddedRows() {
    return compare(later, earlier);
  }

  private Side compare(ScanVersion ownVersion, ScanVersion otherVersion) {
    Input own = scanRows(ownVersion, otherVersion);
    Input other = scanRows(otherVersion, ownVersion);
    Variable otherRowId = KeyLookups.getColumn(other.scan(), Field.ROW_ID);
    PlanNode pairs =
        PlanBuilders.createJoin(
            JoinKind.LEFT,
            own.rows(),
            other.rows(),
            KeyLookups.equate(KeyLookups.getColumn(own.scan(), Field.ROW_ID), otherRowId));
    Expression isUnpaired = new Expression.IsNull(otherRowId);
    List<Expression> differences = new ArrayList<>(List.of(isUnpaired));
    if (later instanceof ScanVersion.Past || !listReplacedColumnNames().isEmpty()) {
      for (int index = 0; index < table.fields().size(); index++) {
        differences.add(
            testDistinct(own.rows().outputs().get(index), other.rows().outputs().get(index)));
      }
    } else {
      // RESTORE may write an equal row again, which is cheaper than a join of all columns.
      differences.add(
          testDistinct(
              KeyLookups.getColumn(own.scan(), Field.LAST_UPDATED_SEQUENCE),
              KeyLookups.getColumn(other.scan(), Field.LAST_UPDATED_SEQUENCE)));
    }
    return new Side(
        new PlanNode.Filter(pairs, new Expression.Or(differences)),
        own.scan(),
        own.rows().outputs(),
        isUnpaired);
  }

  private Input scanRows(ScanVersion version, ScanVersion otherVersion) {
    boolean isEarlier = version.equals(earlier);
    List<PastColumn> sources = isEarlier ? pastColumns : List.of();
    PlanNode.Scan scan =
        PastColumn.addMissingFields(
            RelationBinder.createScan(
                isEarlier ? table.withNullableFields() : table,
                listReplacedColumnNames().isEmpty()
                    ? new ScanVersion.Difference(version, otherVersion)
                    : version,
                LINEAGE_FIELDS,
                state),
            sources.stream().flatMap(column -> column.listFields().stream()).toList(),
            state);
    Projection projection = new Projection(hideErasures(scan, version), state);
    for (Field field : Lists.concatenate(table.fields(), LINEAGE_FIELDS)) {
      projection.append(
          field.name(),
          sources.stream()
              .filter(column -> column.field().equals(field))
              .findFirst()
              .map(
                  column ->
                      // Only RESTORE writes the earlier values.
                      later instanceof ScanVersion.Past
                          ? column.convertValue(scan, state)
                          : column.requireFilled(scan, earlier.sequence(), state))
              .orElseGet(() -> KeyLookups.getColumn(scan, field)));
    }
    return new Input(projection.build(), scan);
  }

  /** RESTORE moves to a newer snapshot after it is bound, and must apply that one's tombstones. */
  private PlanNode hideErasures(PlanNode.Scan scan, ScanVersion version) {
    if (!(version instanceof ScanVersion.Past past)) {
      return scan;
    }
    return later instanceof ScanVersion.Past
        ? PastRows.hideCommittedErasures(scan, past, state)
        : PastRows.hideErasures(scan, table, past, later, true, state);
  }

  /** Also distinguishes equal values that print differently, such as 1 month and 30 days. */
  static Expression testDistinct(Variable left, Variable right) {
    Type type = left.type().hasUnequalEquivalents() ? Type.TEXT : left.type();
    return new Expression.Not(
        new Expression.Comparison(
            ComparisonOperator.NOT_DISTINCT,
            Coercions.coerce(left, type, CastContext.EXPLICIT),
            Coercions.coerce(right, type, CastContext.EXPLICIT)));
  }
}
