package io.wharf.coordinator.workload;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.table.model.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * One session's tickets in the admission queue. Confined to its thread, except for {@link
 * #isQueued}.
 *
 * <p>Invariant: a session waits for a slot only while it holds no slot and no reservation, for
 * which a running statement might be waiting. So admission cannot deadlock.
 */
public final class SessionAdmission {
  private final AdmissionQueue queue;
  private final Supplier<LoadShedder> loadShedder;
  private final BooleanSupplier holdsReservation;
  private final List<AdmissionQueue.Ticket> tickets = new ArrayList<>();
  private volatile boolean isQueued;

  public SessionAdmission(
      AdmissionQueue queue, Supplier<LoadShedder> loadShedder, BooleanSupplier holdsReservation) {
    this.queue = queue;
    this.loadShedder = loadShedder;
    this.holdsReservation = holdsReservation;
  }

  /** Runs {@code query}, unless the user's {@link LoadShedder} refuses it with 53000. */
  public <T> T runSheddableQuery(long fingerprint, Cancellation cancellation, Supplier<T> query) {
    try (LoadShedder.Permit permit = loadShedder.get().requestPermit(fingerprint, cancellation)) {
      permit.awaitGrant();
      T result = query.get();
      permit.recordSuccess();
      return result;
    }
  }

  /** See {@link AdmissionQueue#createTicket}. */
  public AdmissionQueue.Ticket createTicket(Role role, boolean isQuery, Cancellation cancellation) {
    tickets.removeIf(AdmissionQueue.Ticket::isClosed);
    tickets.add(queue.createTicket(role, isQuery, cancellation));
    return tickets.getLast();
  }

  /**
   * Gives {@code ticket} a slot, and returns whether it waited. {@code isExempt} is asked only at a
   * limit.
   */
  @CanIgnoreReturnValue
  public boolean acquireSlot(AdmissionQueue.Ticket ticket, BooleanSupplier isExempt) {
    if (!ticket.hasSlot()) {
      ticket.requestSlot();
    }
    if (ticket.hasSlot()) {
      return false;
    }
    if (tickets.stream().anyMatch(other -> !other.equals(ticket) && other.hasSlot())
        || holdsReservation.getAsBoolean()
        || isExempt.getAsBoolean()) {
      ticket.takeSlotAboveLimit();
      return false;
    }
    isQueued = true;
    StatementProgress.publishQueued(true);
    try {
      ticket.awaitSlot();
      return true;
    } finally {
      isQueued = false;
      StatementProgress.publishQueued(false);
    }
  }

  public boolean isQueued() {
    return isQueued;
  }
}
