package io.wharf.bench.driver;

import io.wharf.bench.driver.Session.Endpoints;
import java.sql.SQLException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Consumer;

/** Runs tasks in arrival order, rotating over open sessions. There is one session per thread. */
public final class SessionPool implements AutoCloseable {
  private final Queue<Session> idleSessions = new ConcurrentLinkedQueue<>();
  private final ThreadPoolExecutor executor;

  public SessionPool(Endpoints endpoints, int size) throws SQLException {
    for (int index = 0; index < size; index++) {
      Session session = new Session(endpoints, index);
      session.getConnection();
      idleSessions.add(session);
    }
    executor =
        (ThreadPoolExecutor)
            Executors.newFixedThreadPool(size, Thread.ofPlatform().daemon().factory());
    executor.prestartAllCoreThreads();
  }

  public CompletableFuture<?> submit(Consumer<Session> task) {
    return CompletableFuture.runAsync(
        () -> {
          Session session = idleSessions.remove();
          try {
            task.accept(session);
          } finally {
            idleSessions.add(session);
          }
        },
        executor);
  }

  int getBacklogSize() {
    return executor.getQueue().size();
  }

  @Override
  public void close() throws SQLException {
    executor.close();
    for (Session session : idleSessions) {
      session.close();
    }
  }
}
