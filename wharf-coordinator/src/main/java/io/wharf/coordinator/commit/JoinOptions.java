package io.wharf.coordinator.commit;

/**
 * The administrator's declarations for the admission of a coordinator.
 *
 * @param arePreviousStopped that no logged incarnation is running; used only if none answers
 * @param isProbeOnly that this coordinator never reports its sequence. Its successor then needs no
 *     proof of its exit. It is off by default, because reads then fail while the store is down.
 *     Turn it on where all coordinators can lose their hosts and disks at once, and commits must
 *     resume unattended. See journal/incarnations.md.
 */
public record JoinOptions(boolean arePreviousStopped, boolean isProbeOnly) {
  public static final JoinOptions DEFAULT = new JoinOptions(false, false);
}
