package io.wharf.coordinator.statement;

import io.wharf.coordinator.catalog.TemporarySchemas;
import io.wharf.coordinator.client.ClientChannel;
import io.wharf.coordinator.client.ClientChannel.MemoryCharge;
import io.wharf.coordinator.client.MemoryAccount;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.copy.RejectedRow;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.parser.SourceStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a session owns outside its transactions: temporary tables, prepared statements and rejected
 * rows.
 */
public final class SessionObjects implements AutoCloseable {
  /** The result of PREPARE. */
  record Prepared(BoundStatement.Prepare statement, SourceStatement source, MemoryCharge charge) {}

  private static final int COLUMN_BYTES = 64;

  private final TemporarySchemas temporarySchemas;
  private final String userName;
  private final ClientChannel channel;
  private final Map<String, Prepared> preparedByName = new HashMap<>();
  private final MemoryAccount statementMemory;
  private final MemoryAccount rejectedRowMemory;
  private final ViewMemory viewMemory;
  private TemporaryRelations temporaryRelations;
  private List<RejectedRow> rejectedRows = List.of();

  public SessionObjects(TemporarySchemas temporarySchemas, String userName, ClientChannel channel) {
    this.userName = userName;
    this.channel = channel;
    this.statementMemory = new MemoryAccount(channel);
    this.rejectedRowMemory = new MemoryAccount(channel);
    this.viewMemory = new ViewMemory(channel);
    this.temporarySchemas = temporarySchemas;
    this.temporaryRelations = new TemporaryRelations(temporarySchemas.allocateSchemaName(userName));
  }

  /** Returns the memory that is released when the current statement has its first rows. */
  MemoryAccount getStatementMemory() {
    return statementMemory;
  }

  ViewMemory getViewMemory() {
    return viewMemory;
  }

  String getTemporarySchemaName() {
    return temporaryRelations.getSchemaName();
  }

  TemporaryRelations getTemporaryRelations() {
    return temporaryRelations;
  }

  /** Returns the rows that the last COPY FROM skipped. */
  List<RejectedRow> getRejectedRows() {
    return rejectedRows;
  }

  /** Throws 53200, and keeps no rows, if the connection cannot get the memory. */
  void setRejectedRows(List<RejectedRow> rows) {
    rejectedRows = List.of();
    rejectedRowMemory.close();
    rejectedRowMemory.addBytes(RejectedRow.estimateHeapBytes(rows));
    rejectedRows = rows;
  }

  /** Returns null if no statement was prepared under {@code name}. */
  @Nullable Prepared findPrepared(String name) {
    return preparedByName.get(name);
  }

  /** Calls {@code action} while {@code prepared} has its name, even if it has been deallocated. */
  <T> T callWithPrepared(Prepared prepared, Supplier<T> action) {
    String name = prepared.statement().name();
    Prepared current = preparedByName.put(name, prepared);
    try {
      return action.get();
    } finally {
      preparedByName.compute(name, (_, _) -> current);
    }
  }

  /** Returns 0 if no statement was prepared under {@code name}. */
  public int getPreparedTextLength(String name) {
    Prepared prepared = preparedByName.get(name);
    return prepared == null ? 0 : prepared.source().text().length();
  }

  void addPrepared(BoundStatement.Prepare statement, SourceStatement source) {
    if (preparedByName.containsKey(statement.name())) {
      throw WharfException.format(
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          "prepared statement \"%s\" already exists",
          statement.name());
    }
    long columnCount =
        statement.statementColumns().size() + (long) statement.statementParameterTypes().size();
    MemoryCharge charge =
        channel.reserveMemory(source.estimateHeapBytes() + COLUMN_BYTES * columnCount);
    preparedByName.put(statement.name(), new Prepared(statement, source, charge));
  }

  /**
   * Removes the prepared statement with this name, or all if it is null. Returns whether one
   * existed.
   */
  public boolean removePrepared(@Nullable String name) {
    boolean existed = false;
    for (String key : name == null ? List.copyOf(preparedByName.keySet()) : List.of(name)) {
      Prepared prepared = preparedByName.remove(key);
      if (prepared != null) {
        prepared.charge().release();
        existed = true;
      }
    }
    return existed;
  }

  /** Drops the temporary tables and the rejected rows. */
  public void discardTemporaryData() {
    setRejectedRows(List.of());
    temporarySchemas.releaseSchemaName(getTemporarySchemaName());
    temporaryRelations = new TemporaryRelations(temporarySchemas.allocateSchemaName(userName));
  }

  @Override
  public void close() {
    temporarySchemas.releaseSchemaName(getTemporarySchemaName());
  }
}
