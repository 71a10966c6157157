package io.wharf.sql.binder;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.EraseDomains;
import io.wharf.schema.ErasureRequests;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableKind;
import io.wharf.schema.TombstoneSet;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Builds the DELETE and INSERT statements of which an ERASE consists. */
public final class EraseSteps {
  private EraseSteps() {}

  /**
   * Returns the DELETE of the rows with {@code keys}. If {@code returnsRowIds}, it returns each
   * row's id and update sequence.
   */
  public static BoundStatement bindDeletion(
      TableDefinition table, List<Value> keys, boolean returnsRowIds, BindContext context) {
    return bindDeletion(
        table,
        PlanNode.Scan.CURRENT_VERSION,
        returnsRowIds,
        createState(context),
        (scan, key) -> {
          List<Expression> constants =
              keys.stream()
                  .filter(value -> isInRange(value, key.type()))
                  .<Expression>map(value -> new Expression.Constant(key.type(), value))
                  .toList();
          return new PlanNode.Filter(
              scan, constants.isEmpty() ? Expression.FALSE : new Expression.InList(key, constants));
        });
  }

  /**
   * Returns {@code ERASE FROM table LIKE source}. The table takes the source's secret, because a
   * tombstone cannot be hashed again. If it has no erase key, its column of that name becomes one.
   * If the source is a member of a domain, the table joins that and shares its sets.
   */
  public static BoundStatement.CopyErasures bindRepetition(
      TableDefinition table, TableDefinition source, Catalog catalog) {
    TableDefinitionBuilder builder = new TableDefinitionBuilder(table);
    String keyName = EraseBinder.requireEraseKey(source).name();
    if (TableKeys.findEraseKey(table) == null) {
      builder.setEraseKey(List.of(requireNonNull(table.findField(keyName)).id()));
    }
    if (EraseDomains.isMember(source) || EraseDomains.isMember(table)) {
      new MembershipBinder(catalog)
          .joinDomain(builder, EraseDomains.isMember(source) ? source : table, false);
    } else {
      builder.copyEraseSecret(source);
    }
    TableDefinition altered = builder.build();
    return new BoundStatement.CopyErasures(
        altered.properties().equals(table.properties()) ? table : altered, source, false);
  }

  /**
   * Like {@link #bindDeletion}, for the keys of {@code set}. Both tables are read in {@code
   * version}.
   */
  public static BoundStatement bindCopiedDeletion(
      TableDefinition table,
      TombstoneSet set,
      ScanVersion version,
      boolean returnsRowIds,
      BindContext context) {
    BindState state = createState(context);
    PlanNode hashes = KeyLookups.scanTombstones(set, version, state);
    return bindDeletion(
        table,
        version,
        returnsRowIds,
        state,
        (scan, key) ->
            KeyLookups.filterByMatch(
                PlanNode.JoinKind.SEMI,
                scan,
                hashes,
                KeyLookups.equate(KeyLookups.hashKey(set, key), hashes.outputs().getFirst())));
  }

  /**
   * Returns the INSERT of the tombstones that {@code source} has in {@code version} into {@code
   * target}.
   */
  public static BoundStatement bindSetCopy(
      TombstoneSet source, ScanVersion version, TombstoneSet target, BindContext context) {
    BindState state = createState(context);
    PlanNode hashes = KeyLookups.scanTombstones(source, version, state);
    return bindInsertion(
        target.describeTable(), hashes, List.of(hashes.outputs().getFirst()), state);
  }

  /**
   * Returns the INSERT of {@code rows}, which have the columns of {@link ErasureRequests#TABLE}.
   */
  public static BoundStatement bindRequestRows(List<List<Value>> rows, BindContext context) {
    BindState state = createState(context);
    List<Field> fields = ErasureRequests.TABLE.fields();
    PlanNode values =
        new PlanNode.Values(
            Lists.mapAll(
                rows,
                row ->
                    IntStream.range(0, fields.size())
                        .<Expression>mapToObj(
                            index ->
                                new Expression.Constant(fields.get(index).type(), row.get(index)))
                        .toList()),
            Lists.mapAll(fields, field -> state.allocateVariable(field.name(), field.type())));
    return bindInsertion(ErasureRequests.TABLE, values, List.copyOf(values.outputs()), state);
  }

  /**
   * Returns the INSERT of the tombstones of {@code keys}. It reads nothing, so it never conflicts.
   */
  public static BoundStatement bindKeyTombstones(
      TableDefinition table, List<Value> keys, BindContext context) {
    BindState state = createState(context);
    PlanNode rows =
        listValues(EraseBinder.getKeyType(EraseBinder.requireEraseKey(table)), keys, state);
    return bindInsertion(
        TableKeys.describeTombstones(table),
        rows,
        List.of(KeyLookups.hashKey(TableKeys.getOwnSet(table), rows.outputs().getFirst())),
        state);
  }

  /** Returns the INSERT of the tombstones of {@code rowIds}. */
  public static BoundStatement bindRowTombstones(
      TableDefinition table, List<Value> rowIds, BindContext context) {
    BindState state = createState(context);
    PlanNode rows = listValues(Type.BIGINT, rowIds, state);
    return bindInsertion(
        TableKind.ROW_TOMBSTONES.describeTable(table.id()),
        rows,
        List.of(rows.outputs().getFirst()),
        state);
  }

  /** Returns the INSERT of the source's key tombstones that the table lacks. */
  public static BoundStatement bindCopiedTombstones(
      BoundStatement.CopyErasures copy, BindContext context) {
    BindState state = createState(context);
    // A transaction that creates a staging table must not conflict with every later ERASE.
    ScanVersion version =
        copy.createsTable() ? new ScanVersion.Unvalidated() : PlanNode.Scan.CURRENT_VERSION;
    PlanNode hashes = KeyLookups.scanTombstones(TableKeys.getOwnSet(copy.source()), version, state);
    return bindInsertion(
        TableKeys.describeTombstones(copy.table()),
        removeExistingTombstones(hashes, copy, state),
        List.of(hashes.outputs().getFirst()),
        state);
  }

  /** Returns the INSERT of each key tombstone of the source, even if the table has it. */
  public static BoundStatement bindRepeatedTombstones(
      BoundStatement.CopyErasures copy, BindContext context) {
    BindState state = createState(context);
    PlanNode hashes =
        PlanBuilders.removeDuplicates(
            KeyLookups.scanTombstones(
                TableKeys.getOwnSet(copy.source()), new ScanVersion.Unvalidated(), state));
    return bindInsertion(
        TableKeys.describeTombstones(copy.table()),
        hashes,
        List.of(hashes.outputs().getFirst()),
        state);
  }

  /** Returns the query of the versions that wrote what {@link #bindCopiedTombstones} copies. */
  public static LogicalStatement.Query bindCopiedSequences(
      BoundStatement.CopyErasures copy, BindContext context) {
    BindState state = createState(context);
    Field field = Field.LAST_UPDATED_SEQUENCE;
    PlanNode.Scan hashes =
        RelationBinder.createScan(
            TableKeys.describeTombstones(copy.source()),
            new ScanVersion.Unvalidated(),
            List.of(field),
            state);
    Projection projection = new Projection(removeExistingTombstones(hashes, copy, state), state);
    projection.append(field.name(), KeyLookups.getColumn(hashes, field));
    return new LogicalStatement.Query(
        PlanBuilders.removeDuplicates(projection.build()),
        List.of(field.name()),
        state.getNextVariableId());
  }

  private static PlanNode removeExistingTombstones(
      PlanNode hashes, BoundStatement.CopyErasures copy, BindState state) {
    PlanNode missing = hashes;
    for (TombstoneSet set : TableKeys.listTombstoneSets(copy.table())) {
      if (set.secret().equals(TableKeys.getOwnSet(copy.source()).secret())) {
        PlanNode existing = KeyLookups.scanTombstones(set, new ScanVersion.Unvalidated(), state);
        missing =
            KeyLookups.filterByMatch(
                PlanNode.JoinKind.ANTI,
                missing,
                existing,
                KeyLookups.equate(hashes.outputs().getFirst(), existing.outputs().getFirst()));
      }
    }
    return missing;
  }

  /** {@code selectRows} gets the table's scan and its erase key. */
  private static BoundStatement bindDeletion(
      TableDefinition table,
      ScanVersion version,
      boolean returnsRowIds,
      BindState state,
      BiFunction<PlanNode, Variable, PlanNode> selectRows) {
    PlanNode.Scan scan =
        RelationBinder.createScan(table, version, VersionComparison.LINEAGE_FIELDS, state);
    TargetScan target =
        new TargetScan(
            scan,
            List.copyOf(scan.outputs().subList(0, table.fields().size())),
            KeyLookups.getColumn(scan, Field.FILE_ID),
            KeyLookups.getColumn(scan, Field.POSITION),
            KeyLookups.getColumn(scan, Field.ROW_ID));
    PlanNode rows =
        selectRows.apply(scan, KeyLookups.getColumn(scan, EraseBinder.requireEraseKey(table)));
    List<NamedValue> returning =
        Lists.mapAll(
            returnsRowIds ? List.of(Field.ROW_ID, Field.LAST_UPDATED_SEQUENCE) : List.<Field>of(),
            field -> new NamedValue(field.name(), KeyLookups.getColumn(scan, field)));
    Modification deletion =
        new ModificationBuilder(table, rows, RowOperation.DELETE, target.row(), state)
            .build(target, returning);
    return new BoundStatement.Modify(
        BoundStatement.ModifyKind.DELETE, deletion, List.of(), false, false);
  }

  private static BoundStatement bindInsertion(
      TableDefinition table, PlanNode rows, List<Expression> values, BindState state) {
    Modification insertion =
        new ModificationBuilder(table, rows, RowOperation.INSERT, values, state)
            .build(null, List.of());
    return new BoundStatement.Modify(
        BoundStatement.ModifyKind.INSERT, insertion, List.of(), false, false);
  }

  private static PlanNode listValues(Type type, List<Value> values, BindState state) {
    return new PlanNode.Values(
        Lists.mapAll(values, value -> List.of(new Expression.Constant(type, value))),
        List.of(state.allocateVariable("value", type)));
  }

  /** No row has an integer key outside the range of its column. */
  private static boolean isInRange(Value key, Type columnType) {
    return !(key instanceof Value.LongValue(long number))
        || columnType.kind() == TypeKind.BIGINT
        || number == (columnType.kind() == TypeKind.SMALLINT ? (short) number : (int) number);
  }

  private static BindState createState(BindContext context) {
    return new BindState(context, new ParameterTypes(List.of()));
  }
}
