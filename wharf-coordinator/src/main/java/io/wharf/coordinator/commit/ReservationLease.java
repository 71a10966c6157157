package io.wharf.coordinator.commit;

import java.time.Duration;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/** Keeps a transaction's reservation from expiring. Its commit or {@link #close} ends it. */
public final class ReservationLease implements AutoCloseable {
  private final PredicateLockManager keeper;
  private final UUID ownerId;

  ReservationLease(PredicateLockManager keeper, UUID ownerId) {
    this.keeper = keeper;
    this.ownerId = ownerId;
  }

  /** An idle owner's reservation is not renewed, so it expires after a few seconds. */
  public void setIdle(boolean idle) {
    keeper.setRenewed(ownerId, !idle);
  }

  /** Renews the reservation until its owner has been idle for {@code timeout} in total. */
  public void setIdleTimeout(Duration timeout) {
    keeper.setIdleTimeout(ownerId, timeout);
  }

  /** Treats the owner as idle while {@code isStalled}, which any thread may call, is true. */
  public void pauseRenewalWhile(BooleanSupplier isStalled) {
    keeper.setStallCheck(ownerId, isStalled);
  }

  /** Releases the reservation in the background, if it is still live. */
  @Override
  public void close() {
    keeper.setStallCheck(ownerId, null);
    keeper.release(ownerId);
  }
}
