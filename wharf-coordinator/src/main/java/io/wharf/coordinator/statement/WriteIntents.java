package io.wharf.coordinator.statement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.catalog.CatalogLookups;
import io.wharf.coordinator.transaction.TransactionController;
import io.wharf.coordinator.transaction.WriteIntent;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.plan.Expression;
import io.wharf.table.Snapshot;
import io.wharf.table.model.DigestBuilder;
import io.wharf.text.TextCodec;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Describes the statements that write, for idempotency keys. The log stores the digests, so a
 * change to their input refuses the retries of transactions that were committed before it.
 */
final class WriteIntents {
  private static final int HEX_CHUNK_BYTES = 8192;

  private WriteIntents() {}

  /** Returns null if {@code statement} records no changes in its transaction. */
  static @Nullable WriteIntent describeWrite(
      BindScope scope, BoundStatement statement, List<Expression.Constant> parameters) {
    BoundStatement executed = findExecutedStatement(statement);
    List<TableDefinition> targets = listTargets(executed);
    if (targets == null) {
      return null;
    }
    List<TableDefinition> durableTargets =
        targets.stream()
            .filter(table -> !TableDefinition.isTemporarySchema(table.schemaName()))
            .toList();
    boolean hasOnlyTemporaryTargets = !targets.isEmpty() && durableTargets.isEmpty();
    Function<@Nullable String, WriteIntent> describe =
        identity ->
            createIntent(
                scope, executed, parameters, durableTargets, identity, hasOnlyTemporaryTargets);
    if (durableTargets.isEmpty() || !changesExistingTableRows(executed)) {
      return describe.apply(null);
    }
    // A table that replaced its namesake lacks the first run's rows. One that the transaction
    // itself may have created has another id in each run.
    TableDefinition target = durableTargets.getFirst();
    TransactionController transactions = scope.session().transactions();
    return transactions.hasWritten()
        ? describe.apply(target.schemaName())
        : transactions.describeFirstWrite(target.id(), id -> describe.apply(Long.toString(id)));
  }

  /** {@code targetIdentity} is null unless the statement changes the rows of a permanent table. */
  private static WriteIntent createIntent(
      BindScope scope,
      BoundStatement executed,
      List<Expression.Constant> parameters,
      List<TableDefinition> durableTargets,
      @Nullable String targetIdentity,
      boolean hasOnlyTemporaryTargets) {
    DigestBuilder arguments = new DigestBuilder();
    if (targetIdentity != null) {
      arguments.addText(targetIdentity);
    }
    parameters.forEach(parameter -> addParameter(parameter, arguments));
    Snapshot snapshot = scope.getSnapshot();
    Map<Boolean, Set<Long>> targetIdsByExistence =
        durableTargets.stream()
            .map(TableDefinition::id)
            .collect(
                Collectors.partitioningBy(
                    id -> snapshot.findTable(id) != null, Collectors.toSet()));
    return new WriteIntent(
        computeTextDigest(scope),
        arguments.build(),
        computeContextDigest(scope, executed),
        requireNonNull(targetIdsByExistence.get(true)),
        requireNonNull(targetIdsByExistence.get(false)),
        listReadTableIds(scope),
        getEffect(executed, hasOnlyTemporaryTargets),
        executed instanceof BoundStatement.CopyFrom copy && copy.location() == null,
        executed instanceof BoundStatement.Modify && !executed.resultColumns().isEmpty());
  }

  /** Returns the tables that the statement which was bound in {@code scope} may read. */
  static Set<Long> listReadTableIds(BindScope scope) {
    Snapshot snapshot = scope.getSnapshot();
    CatalogLookups lookups = scope.catalog().getLookups();
    return (lookups.countsRows()
            ? snapshot.getTables().stream()
            : lookups.listRelationNames().stream()
                .map(name -> snapshot.findTable(name.schemaName(), name.name()))
                .filter(Objects::nonNull))
        .map(table -> table.getDefinition().id())
        .collect(Collectors.toSet());
  }

  private static WriteIntent.Effect getEffect(
      BoundStatement statement, boolean hasOnlyTemporaryTargets) {
    if (statement instanceof BoundStatement.NoOperation) {
      return WriteIntent.Effect.NONE;
    }
    return hasOnlyTemporaryTargets || changesOnlyTemporaryMetadata(statement)
        ? WriteIntent.Effect.TEMPORARY
        : WriteIntent.Effect.DURABLE;
  }

  /** Adds the text form of {@code parameter}, without a copy of a wide value. */
  private static void addParameter(Expression.Constant parameter, DigestBuilder digest) {
    TypeKind kind = parameter.type().kind();
    if (parameter.value() instanceof Value.BytesValue(byte[] bytes)
        && kind != TypeKind.TIMESTAMPTZ_ARRAY) {
      digest.addTextPart((kind == TypeKind.BYTEA ? "=\\x" : "=").getBytes(UTF_8));
      if (kind == TypeKind.BYTEA) {
        for (int start = 0; start < bytes.length; start += HEX_CHUNK_BYTES) {
          int end = Math.min(bytes.length, start + HEX_CHUNK_BYTES);
          digest.addTextPart(HexFormat.of().formatHex(bytes, start, end).getBytes(UTF_8));
        }
      } else {
        digest.addTextPart(bytes);
      }
      digest.addText("");
    } else {
      digest.addText(
          parameter.value().isNull()
              ? ""
              : "=" + new TextCodec(ZoneOffset.UTC).format(parameter.type(), parameter.value()));
    }
  }

  /**
   * DDL finds other relations in a retry than in its first run, as with IF NOT EXISTS, so the
   * search path stands for its names.
   */
  private static String computeContextDigest(BindScope scope, BoundStatement statement) {
    DigestBuilder digest = new DigestBuilder();
    digest.addText(scope.getUserName());
    CatalogLookups lookups = scope.catalog().getLookups();
    if (changesExistingTableRows(statement)) {
      Snapshot snapshot = scope.getSnapshot();
      lookups.listRelationNames().stream()
          .filter(
              name ->
                  snapshot.findTable(name.schemaName(), name.name()) != null
                      || snapshot.findView(name.schemaName(), name.name()) != null)
          .map(
              name ->
                  (TableDefinition.isTemporarySchema(name.schemaName()) ? "" : name.schemaName())
                      + "."
                      + name.name())
          .sorted()
          .forEach(digest::addText);
    } else {
      scope.getSearchPath().forEach(digest::addText);
    }
    lookups
        .listSettingNames()
        .forEach(
            name -> digest.addText(name + "=" + Objects.toString(scope.findSetting(name), "")));
    return digest.build();
  }

  /** The text of EXECUTE includes that of its PREPARE. */
  private static String computeTextDigest(BindScope scope) {
    DigestBuilder digest = new DigestBuilder();
    scope.source().visitTokens(digest::addText);
    Statement outer = scope.source().statement();
    Statement inner = outer instanceof Command.Explain explain ? explain.statement() : outer;
    if (inner instanceof Command.Execute execute) {
      requireNonNull(scope.session().objects().findPrepared(execute.name()))
          .source()
          .visitTokens(digest::addText);
    }
    return digest.build();
  }

  private static BoundStatement findExecutedStatement(BoundStatement statement) {
    if (statement instanceof BoundStatement.Explain explain && explain.analyze()) {
      return findExecutedStatement(explain.statement());
    }
    return statement instanceof BoundStatement.Execute execute ? execute.statement() : statement;
  }

  private static boolean changesOnlyTemporaryMetadata(BoundStatement statement) {
    if (statement instanceof BoundStatement.DropViews(List<ViewDefinition> views)) {
      return !views.isEmpty() && views.stream().allMatch(ViewDefinition::isTemporary);
    }
    return (statement instanceof BoundStatement.CreateView create && create.view().isTemporary())
        || (statement instanceof BoundStatement.RenameView rename && rename.view().isTemporary())
        || (statement instanceof BoundStatement.Comment comment
            && comment.schemaName() != null
            && TableDefinition.isTemporarySchema(comment.schemaName()));
  }

  private static boolean changesExistingTableRows(BoundStatement statement) {
    return statement instanceof BoundStatement.Modify
        || statement instanceof BoundStatement.CopyFrom
        || statement instanceof BoundStatement.Erase;
  }

  /** Returns the tables that {@code statement} changes, or null if it is no write. */
  private static @Nullable List<TableDefinition> listTargets(BoundStatement statement) {
    return switch (statement) {
      case BoundStatement.Modify modify -> List.of(modify.modification().table());
      case BoundStatement.CreateTableAs create -> List.of(create.modification().table());
      case BoundStatement.CopyFrom copy -> List.of(copy.modification().table());
      case BoundStatement.RestoreDropped restore -> List.of(restore.getTable());
      case BoundStatement.CopyErasures copy -> List.of(copy.table());
      case BoundStatement.Erase erase -> List.of(erase.table());
      case BoundStatement.CreateTable create -> List.of(create.table());
      case BoundStatement.AlterTable alter -> List.of(alter.table());
      case BoundStatement.AddFiles add -> List.of(add.table());
      case BoundStatement.ImportTable create -> List.of(create.target());
      case BoundStatement.DropTables drop -> drop.tables();
      case BoundStatement.Truncate truncate -> truncate.tables();
      case BoundStatement.DropIndexes drop -> drop.tables();
      case BoundStatement.ChangeAccess _,
          BoundStatement.Comment _,
          BoundStatement.CreateSchema _,
          BoundStatement.DropSchemas _,
          BoundStatement.CreateView _,
          BoundStatement.RenameView _,
          BoundStatement.DropViews _,
          BoundStatement.NoOperation _ ->
          List.of();
      case BoundStatement.Select _,
          BoundStatement.SetConfig _,
          BoundStatement.SignalSessions _,
          BoundStatement.CopyTo _,
          BoundStatement.Explain _,
          BoundStatement.Prepare _,
          BoundStatement.Execute _,
          BoundStatement.Optimize _,
          BoundStatement.Vacuum _,
          BoundStatement.ForgetFiles _,
          BoundStatement.Session _ ->
          null;
    };
  }
}
