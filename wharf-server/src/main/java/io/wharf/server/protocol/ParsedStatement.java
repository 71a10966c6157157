package io.wharf.server.protocol;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.coordinator.client.ClientChannel.MemoryCharge;
import io.wharf.coordinator.client.ClientSession;
import io.wharf.coordinator.client.ClientSession.Prepared;
import io.wharf.memory.HeapGuard;
import io.wharf.memory.HeapShare;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.binder.BatchBinder;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.parser.SourceStatement;
import io.wharf.sql.plan.EvaluationContext.Conventions;
import io.wharf.type.Type;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a Parse message. It retains the text but not the much larger syntax tree, which is
 * parsed again once it has left a bounded cache.
 */
final class ParsedStatement implements AutoCloseable {
  private static final int OVERHEAD_BYTES = 256;
  private static final int COLUMN_BYTES = 64;
  private static final int PARAMETER_BYTES = 16;

  private static final Cache<ParsedStatement, SourceStatement> SYNTAX_TREES =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(HeapShare.SYNTAX_TREES.getBytes())
          .<ParsedStatement, SourceStatement>weigher(
              (_, source) -> Math.clamp(source.estimateHeapBytes(), 0, Integer.MAX_VALUE))
          .build();

  static {
    HeapGuard.addCache(SYNTAX_TREES, Cache::invalidateAll);
  }

  private final @Nullable String text; // Null if the text holds no statement.
  private final List<Type> parameterTypes;
  private final int[] parameterOids;
  private final @Nullable List<ResultColumn> resultColumns;
  private final boolean isQuery;
  private final boolean isBatchCandidate;
  private final boolean endsTransaction;
  private final @Nullable Conventions conventions;
  private final String executedName;
  private final long retainedBytes;
  private final MemoryCharge charge;

  /**
   * Retains a statement, or throws the error of {@code memory}.
   *
   * @param prepared null if the text holds no statement
   * @param parameterOids as the client declared them, or else as inferred
   */
  ParsedStatement(
      @Nullable Prepared prepared, int[] parameterOids, LongFunction<MemoryCharge> memory) {
    this.parameterOids = parameterOids;
    text = prepared == null ? null : prepared.text();
    parameterTypes = prepared == null ? List.of() : prepared.parameterTypes();
    resultColumns = prepared == null ? null : prepared.resultColumns();
    isQuery = prepared != null && prepared.isQuery();
    isBatchCandidate = prepared != null && BatchBinder.isCandidate(prepared.statement());
    endsTransaction = prepared != null && endsTransaction(prepared.statement());
    conventions = prepared == null ? null : prepared.conventions();
    executedName = prepared == null ? "" : getExecutedName(prepared.statement());
    retainedBytes =
        OVERHEAD_BYTES
            + (text == null ? 0 : text.length())
            + (long) PARAMETER_BYTES * parameterOids.length
            + (resultColumns == null ? 0 : (long) COLUMN_BYTES * resultColumns.size());
    charge = memory.apply(retainedBytes);
    if (prepared != null) {
      SYNTAX_TREES.put(this, new SourceStatement(prepared.statement(), prepared.text(), null));
    }
  }

  boolean isEmpty() {
    return text == null;
  }

  boolean isQuery() {
    return isQuery;
  }

  boolean isBatchCandidate() {
    return isBatchCandidate;
  }

  boolean endsTransaction() {
    return endsTransaction;
  }

  /** Returns whether {@code statement} ends the current transaction, explicit or implicit. */
  static boolean endsTransaction(Statement statement) {
    return statement instanceof SessionCommand.Commit
        || statement instanceof SessionCommand.Rollback;
  }

  boolean hasText(String expected) {
    return expected.equals(text);
  }

  /** Returns whether {@code other} differs at most in the types of its parameters. */
  boolean isSameStatement(ParsedStatement other) {
    return Objects.equals(text, other.text) && Objects.equals(conventions, other.conventions);
  }

  /** Returns the name that {@code statement} passes to EXECUTE, or the empty string. */
  static String getExecutedName(Statement statement) {
    return switch (statement) {
      case Command.Execute execute -> execute.name();
      case Command.Explain explain -> getExecutedName(explain.statement());
      default -> "";
    };
  }

  /** Includes the text of the statement that an EXECUTE names. */
  int getTextLength(ClientSession session) {
    return text == null ? 0 : text.length() + session.getPreparedTextLength(executedName);
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns null if the text holds no statement. The caller must hold {@link PlanMemory}. */
  @Nullable Prepared loadPrepared() {
    if (text == null) {
      return null;
    }
    SourceStatement cached = SYNTAX_TREES.getIfPresent(this);
    Statement statement = cached != null ? cached.statement() : Parser.parse(text).getFirst();
    return new Prepared(statement, text, parameterTypes, resultColumns, isQuery, conventions);
  }

  int[] parameterOids() {
    return parameterOids;
  }

  List<Type> getParameterTypes() {
    return parameterTypes;
  }

  /** Returns null if the statement returns no rows. */
  @Nullable List<ResultColumn> getResultColumns() {
    return resultColumns;
  }

  /** Portals of the statement remain usable. */
  @Override
  public void close() {
    SYNTAX_TREES.invalidate(this);
    charge.release();
  }
}
