package io.wharf.worker;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import com.github.benmanes.caffeine.cache.Ticker;
import io.wharf.exec.morsel.CpuAccount;
import io.wharf.protocol.task.StatementContext;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * The accounts of the statements that have had tasks on this node. A node does not learn of a
 * statement's end, so they expire. Thread-safe.
 */
final class CpuAccounts {
  private static final Duration SHORT_RETENTION = Duration.ofSeconds(30);

  /** With a new account, the later tasks of a long statement would compete with short ones. */
  private static final Duration LONG_RETENTION = Duration.ofMinutes(10);

  /** The retention starts again whenever a statement has used this much more CPU time. */
  private static final long RENEWAL_NANOS = 100_000_000;

  /** Bounds the advantage that a coordinator with a late clock gives its statements. */
  private static final long MAX_AGE_MILLIS = 2000;

  private final Function<StatementContext, LongConsumer> recorderFactory;
  private final Cache<UUID, CpuAccount> accounts;

  /** {@code recorderFactory} gives the consumer of a statement's CPU nanoseconds. */
  CpuAccounts(Function<StatementContext, LongConsumer> recorderFactory, Ticker ticker) {
    this.recorderFactory = recorderFactory;
    this.accounts =
        Caffeine.newBuilder()
            .ticker(ticker)
            .expireAfter(
                Expiry.<UUID, CpuAccount>accessing(
                    (_, account) -> account.isLong() ? LONG_RETENTION : SHORT_RETENTION))
            .executor(Runnable::run)
            .build();
  }

  CpuAccount getAccount(StatementContext statement) {
    return accounts.get(statement.statementId(), _ -> createAccount(statement));
  }

  private CpuAccount createAccount(StatementContext statement) {
    UUID id = statement.statementId();
    AtomicLong usedNanos = new AtomicLong();
    LongConsumer renewal =
        nanos -> {
          if (usedNanos.getAndAdd(nanos) % RENEWAL_NANOS + nanos >= RENEWAL_NANOS) {
            CpuAccount _ = accounts.getIfPresent(id);
          }
        };
    return new CpuAccount(
        statement.userName(),
        statement.priority(),
        estimateStartNanos(statement),
        recorderFactory.apply(statement).andThen(renewal));
  }

  /** If the clocks differ by much, all statements get the same age, and run in order of arrival. */
  private static long estimateStartNanos(StatementContext statement) {
    long ageMillis =
        Math.clamp(System.currentTimeMillis() - statement.startEpochMillis(), 0, MAX_AGE_MILLIS);
    return System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
  }
}
