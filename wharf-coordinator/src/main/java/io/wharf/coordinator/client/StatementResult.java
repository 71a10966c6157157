package io.wharf.coordinator.client;

import io.wharf.sql.binder.ResultColumn;
import io.wharf.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows and the completion of one statement. It stays readable while later statements run. */
public interface StatementResult extends AutoCloseable {
  /** Returns null if the statement returns no rows. */
  @Nullable List<ResultColumn> getColumns();

  /**
   * Returns the next rows, valid until the next call, or null at the end. It may block, and may
   * throw.
   */
  @Nullable Batch nextBatch();

  /**
   * Tells that the client asks for more rows after a suspension. The statement becomes the target
   * of cancel requests again, and its timeout restarts.
   */
  default void resume() {}

  /** Like {@link #resume}, but as part of the request that started the query: no ERASE applies. */
  default void resumeFirstRequest() {
    resume();
  }

  /**
   * Returns whether {@code row} of {@code batch}, which {@link #nextBatch} has returned, was erased
   * before the last {@link #resume}. A caller that suspends must ask just before it uses a row.
   */
  default boolean isErased(Batch batch, int row) {
    return false;
  }

  /** Tells that the client has the rows that it asked for, and may ask for more later. */
  default void suspend() {}

  /** Tells that an error may have kept rows of {@link #nextBatch} from the client. */
  default void reportLostRows() {}

  /** Returns PostgreSQL's command tag. Called after {@link #nextBatch} has returned null. */
  String getCommandTag();

  /** Stops the statement if rows remain. */
  @Override
  void close();
}
