package io.wharf.coordinator.session;

import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.client.ClientSession.Prepared;
import io.wharf.coordinator.client.MemoryAccount;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.plan.Expression.Constant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Upserts of a transaction block whose row count of 1 the client has been told, but that have not
 * run. pgjdbc waits for replies after about 250 statements, so its batch would otherwise write a
 * file for each partition that often. Confined to the session's thread.
 *
 * <p>Invariant: they run before the session's next statement, or the whole transaction is rolled
 * back. It therefore has no savepoint, to which a client could return after their failure. Only a
 * concurrent change or a lack of resources can make them fail.
 */
final class DeferredUpserts {
  static final String COMMAND_TAG = "INSERT 0 1";

  /** Below the number of source rows from which a statement reserves its read set. */
  private static final int MAX_EXECUTION_COUNT = 8192;

  private static final long MAX_BYTES = 16 << 20;

  /** The {@code executions} are the parameter lists of {@code statement}. */
  record Work(Prepared statement, List<List<Constant>> executions) {}

  private final MemoryAccount memory;
  private long byteCount;

  /** Null if no upsert is deferred. */
  private @Nullable Work work;

  DeferredUpserts(ClientChannel channel) {
    memory = new MemoryAccount(channel);
  }

  /** Returns false if the syntax of {@code prepared} shows that it cannot be deferred. */
  static boolean isCandidate(Prepared prepared) {
    DataChange.OnConflict clause =
        prepared.statement() instanceof DataChange.Insert insert ? insert.onConflict() : null;
    return clause != null && clause.updatesRow() && clause.where() == null;
  }

  /**
   * Returns whether {@code executionCount} executions of {@code prepared} can join the earlier
   * ones.
   */
  boolean canAppend(Prepared prepared, int executionCount) {
    return work == null
        || (work.statement().text().equals(prepared.text())
            && Objects.equals(work.statement().conventions(), prepared.conventions())
            && work.executions().size() + executionCount <= MAX_EXECUTION_COUNT
            && byteCount < MAX_BYTES);
  }

  /** Returns false, and appends nothing, if the session cannot get the memory. */
  boolean tryAppend(Prepared prepared, List<List<Constant>> executions) {
    long addedBytes = MemoryAccount.estimateBytes(executions);
    try {
      memory.addBytes(addedBytes);
    } catch (WharfException _) {
      return false;
    }
    byteCount += addedBytes;
    if (work == null) {
      work = new Work(prepared, new ArrayList<>());
    }
    work.executions().addAll(executions);
    return true;
  }

  /** Passes the upserts, if there are any, to {@code runner}, which may throw. */
  void runAll(Consumer<Work> runner) {
    Work taken = work;
    work = null;
    try {
      if (taken != null) {
        runner.accept(taken);
      }
    } finally {
      discardAll();
    }
  }

  void discardAll() {
    work = null;
    byteCount = 0;
    memory.close();
  }
}
