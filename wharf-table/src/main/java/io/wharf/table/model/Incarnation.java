package io.wharf.table.model;

import java.util.UUID;

/**
 * One run of a coordinator, from its start to its exit.
 *
 * @param id random; two processes at one address have different ids
 * @param isProbeOnly whether it never reports its sequence, so that every read needs the store
 */
public record Incarnation(
    UUID id, String address, State state, boolean isProbeOnly, ProcessIdentity process) {

  /** The names are stored in the log. */
  public enum State {
    /** Readers that have not applied its join may not know it, so it acknowledges no commit. */
    JOINING,
    /** It may acknowledge commits. */
    ADMITTED,
    /** It was admitted, and has logged its stop or was declared stopped. */
    STOPPED
  }

  public Incarnation withState(State newState) {
    return new Incarnation(id, address, newState, isProbeOnly, process);
  }
}
