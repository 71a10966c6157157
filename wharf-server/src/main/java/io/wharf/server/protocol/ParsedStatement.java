package io.wharf.server.protocol;

import io.wharf.coordinator.client.ClientSession.Prepared;
import io.wharf.sql.binder.ResultColumn;
import io.wharf.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a Parse message.
 *
 * @param prepared null if the text holds no statement
 * @param parameterOids as the client declared them, or else as inferred
 */
record ParsedStatement(@Nullable Prepared prepared, int[] parameterOids) {
  List<Type> getParameterTypes() {
    return prepared == null ? List.of() : prepared.parameterTypes();
  }

  /** Returns null if the statement returns no rows. */
  @Nullable List<ResultColumn> getResultColumns() {
    return prepared == null ? null : prepared.resultColumns();
  }
}
