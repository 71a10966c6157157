package io.wharf.bench.history;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Tables, the clients that use them, and the check of what those clients saw. */
interface Workload {
  /**
   * A client that repeats {@code step} on its own connection, with a mean pause of {@code
   * pauseMillis}. One runs per coordinator.
   */
  record Actor(int pauseMillis, Map<String, String> settings, Consumer<RecordingSession> step) {
    static Actor of(int pauseMillis, Consumer<RecordingSession> step) {
      return new Actor(pauseMillis, Map.of(), step);
    }

    static Actor ofLastKnown(int pauseMillis, Consumer<RecordingSession> step) {
      return new Actor(pauseMillis, Map.of("wharf.read_mode", "last_known"), step);
    }
  }

  void createTables(RecordingSession session) throws IOException, SQLException;

  List<Actor> getActors();

  /**
   * Reads the final state and checks the history. The faults have ended and the actors have
   * stopped.
   */
  List<Violation> check(RecordingSession session)
      throws IOException, InterruptedException, SQLException;
}
