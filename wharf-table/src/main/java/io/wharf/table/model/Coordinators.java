package io.wharf.table.model;

import io.wharf.table.model.Incarnation.State;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The membership view of the coordinators, and its transitions.
 *
 * <p>Invariant: once a view has a witness, every later view has one.
 *
 * @param version the number of transitions that led to this view
 * @param active the sorted addresses of the coordinator list that is in effect
 * @param removed the incarnations that were once listed, and may still run
 */
public record Coordinators(
    long version, List<String> active, List<Incarnation> incarnations, List<Incarnation> removed) {
  /** The view of a new or restored warehouse, and of one that an earlier release wrote. */
  public static final Coordinators NONE = new Coordinators(0, List.of(), List.of(), List.of());

  /** Returns null if the view does not list {@code id}. */
  public @Nullable Incarnation findIncarnation(UUID id) {
    for (Incarnation incarnation : incarnations) {
      if (incarnation.id().equals(id)) {
        return incarnation;
      }
    }
    return null;
  }

  public boolean hasState(UUID id, State state) {
    Incarnation incarnation = findIncarnation(id);
    return incarnation != null && incarnation.state() == state;
  }

  /** Returns the listed and the removed incarnations that are not known to have stopped. */
  public List<Incarnation> listUnstopped() {
    return Stream.concat(incarnations.stream(), removed.stream())
        .filter(other -> other.state() != State.STOPPED)
        .toList();
  }

  /** Returns null unless {@link #listUnstopped} has {@code id}. */
  public @Nullable Incarnation findUnstopped(UUID id) {
    return listUnstopped().stream().filter(other -> other.id().equals(id)).findAny().orElse(null);
  }

  /** Returns the incarnations that are or were admitted. An admission relies on one of them. */
  public List<Incarnation> listWitnesses() {
    return incarnations.stream().filter(other -> other.state() != State.JOINING).toList();
  }

  /**
   * Returns false if the log itself shows that reports prove neither this view nor an earlier one
   * to be fresh: it has no witness, or one that gives no reports.
   */
  public boolean allowsReports() {
    List<Incarnation> witnesses = listWitnesses();
    return !witnesses.isEmpty()
        && witnesses.stream()
            .noneMatch(witness -> witness.state() == State.STOPPED || witness.isProbeOnly());
  }

  /** Lists {@code joiner} as joining, in place of any other joining incarnation at its address. */
  public Coordinators addJoiner(Incarnation joiner) {
    return putIncarnation(
        active,
        joiner.withState(State.JOINING),
        other -> other.state() != State.JOINING || !other.address().equals(joiner.address()));
  }

  /** Admits {@code joiner}, and removes the others at its address or outside {@code addresses}. */
  public Coordinators admitJoiner(Incarnation joiner, List<String> addresses) {
    return putIncarnation(
        addresses,
        joiner.withState(State.ADMITTED),
        other -> addresses.contains(other.address()) && !other.address().equals(joiner.address()));
  }

  /** Records the exit of {@code exited}. That of a joining or removed one admits nobody. */
  public Coordinators recordStop(Incarnation exited) {
    return hasState(exited.id(), State.ADMITTED)
        ? putIncarnation(active, exited.withState(State.STOPPED), _ -> true)
        : new Coordinators(
                version + 1,
                active,
                incarnations.stream().filter(Predicate.not(exited::equals)).toList(),
                removed)
            .forgetRemoved(exited::equals);
  }

  /** Removes {@code lost}, whose address stays active. Another witness must be listed. */
  public Coordinators removeIncarnation(Incarnation lost) {
    if (listWitnesses().stream().allMatch(lost::equals)) {
      throw new IllegalArgumentException("no witness would remain without " + lost);
    }
    return replaceIncarnations(
        active, incarnations.stream().filter(Predicate.not(lost::equals)).toList());
  }

  /** Amends a transition: drops the removed incarnations that {@code hasExited} accepts. */
  public Coordinators forgetRemoved(Predicate<Incarnation> hasExited) {
    return new Coordinators(
        version, active, incarnations, removed.stream().filter(hasExited.negate()).toList());
  }

  private Coordinators putIncarnation(
      List<String> addresses, Incarnation added, Predicate<Incarnation> isKept) {
    List<Incarnation> listed =
        Stream.concat(
                incarnations.stream()
                    .filter(other -> !other.id().equals(added.id()))
                    .filter(isKept),
                Stream.of(added))
            .toList();
    return replaceIncarnations(addresses, listed);
  }

  private Coordinators replaceIncarnations(List<String> addresses, List<Incarnation> listed) {
    return new Coordinators(
        version + 1,
        addresses,
        listed,
        listUnstopped().stream()
            .filter(other -> listed.stream().map(Incarnation::id).noneMatch(other.id()::equals))
            .toList());
  }
}
