package io.wharf.coordinator.commit;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.format.ChangeCodec;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.EntryBuilder;
import io.wharf.table.log.WarehouseIds;
import io.wharf.table.model.Change;
import io.wharf.table.model.Coordinators;
import io.wharf.table.model.Incarnation;
import java.io.IOException;
import java.util.UUID;

/** Logs, without a node, an administrator's declaration that an incarnation has exited. */
public final class StopDeclaration {
  private StopDeclaration() {}

  /** Returns the address of the incarnation, or throws 42704 if the log does not list it. */
  public static String declareStopped(Environment environment, UUID incarnationId)
      throws IOException {
    if (WarehouseIds.findId(environment.store()) == null) {
      throw new WharfException(SqlState.CONFIG_FILE_ERROR, "--store holds no warehouse");
    }
    CommitLog log = CommitLog.open(environment, CommitLog.DEFAULT_HISTORY_BYTES);
    while (true) {
      Snapshot tail = log.readToTail();
      Coordinators view = tail.getCoordinators();
      Incarnation unstopped = view.findUnstopped(incarnationId);
      Incarnation listed = unstopped != null ? unstopped : view.findIncarnation(incarnationId);
      if (listed == null) {
        throw WharfException.format(
            SqlState.UNDEFINED_OBJECT, "the log does not list incarnation %s", incarnationId);
      }
      if (listed.state() == Incarnation.State.STOPPED || tryAppendStop(log, tail, listed)) {
        return listed.address();
      }
    }
  }

  private static boolean tryAppendStop(CommitLog log, Snapshot tail, Incarnation listed)
      throws IOException {
    CommitRequest request =
        CommitRequest.of(
            tail.getSequence(),
            "DECLARE STOPPED",
            new Change.SetCoordinators(tail.getCoordinators().recordStop(listed)));
    EntryBuilder entry = new EntryBuilder(log, tail, tail.getCommitter());
    entry.addStatement(request.summary(), request.changes(), ChangeCodec::encode);
    return log.append(entry.build());
  }
}
