package io.wharf.protocol.commit;

import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Request;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.CommitOutcome;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The messages between coordinators. */
public final class CommitMessages {
  private CommitMessages() {}

  /**
   * A durable log entry, from its writer. It is empty if the receiver must read it from the store.
   */
  public record PushLogEntry(long sequence, byte[] entry) implements Request<Acknowledgement> {}

  /** Loads a change manifest before the entry that names it arrives. */
  public record PrefetchManifest(String objectName) implements Request<Acknowledgement> {}

  /** Asks for the peer's highest sequence. */
  public record GetLogSequence() implements Request<LogReport> {}

  /** An incarnation's highest sequence. A stopped or probe-only incarnation gives no report. */
  public record LogReport(UUID incarnationId, long sequence) {}

  /**
   * Asks for the peer's highest sequence, and for its entries.
   *
   * @param probesStore whether the peer must first find the next slot absent
   */
  public record FetchLogTail(long afterSequence, boolean probesStore) implements Request<LogTail> {}

  /**
   * A peer's highest sequence.
   *
   * @param entries the first entries after the requested sequence; possibly not all of them. An
   *     empty one must be read from the store
   */
  public record LogTail(UUID incarnationId, long sequence, List<byte[]> entries, Health health) {}

  /** Whether a coordinator can take over the leadership and the new clients of another. */
  public enum Health {
    HEALTHY,
    /** Its process is suspended for most of the time. */
    SLOW,
    DRAINING
  }

  /** Keeps reservations from expiring. */
  public record RenewReservations(List<UUID> ownerIds) implements Request<Acknowledgement> {}

  /**
   * One submission of a statement.
   *
   * @param leaderSequence the sequence at which the sender chose the receiver
   * @param takesLeadership whether the receiver commits although another node wrote the last entry
   * @param abortRequest null to commit; otherwise the refusal to log unless the request has
   *     committed
   */
  public record SubmitCommit(
      CommitRequest request,
      long leaderSequence,
      boolean resubmitted,
      boolean takesLeadership,
      CommitOutcome.@Nullable Aborted abortRequest)
      implements Request<SubmitReply> {}

  /**
   * The result of a submission.
   *
   * @param outcome null if the receiver is not the leader; this copy was not logged then
   * @param sequence the receiver's highest sequence
   */
  public record SubmitReply(@Nullable CommitOutcome outcome, long sequence) {}

  /** Ends the validation of a statement's submissions, unless they are being logged. */
  public record CancelCommit(UUID statementId, CommitOutcome.Aborted cause)
      implements Request<Acknowledgement> {}

  /** Asks a peer to become the committer, once it has read the log up to {@code sequence}. */
  public record TakeLeadership(long sequence) implements Request<Long> {}
}
