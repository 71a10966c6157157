package io.wharf.table.backup;

import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKind;
import io.wharf.table.Snapshot;
import io.wharf.table.TableLineage;
import io.wharf.table.TableLineage.Event;
import io.wharf.table.TableLineage.Kind;
import io.wharf.table.TableState;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Follows rows through the {@link TableLineage} of {@code newer}, from a backup's names on. */
final class LineageGraph {
  /** dbt fills each version of a model from its query, under the model's name with this suffix. */
  private static final String DBT_BUILD_SUFFIX = "__dbt_tmp";

  /** The events after the backup, and all copies: a backup may interrupt a rebuild. */
  private final Map<Name, List<Event>> eventsByName = new HashMap<>();

  /** By target, the names that were renamed or copied to it. */
  private final Map<Name, List<Name>> sourcesByName = new HashMap<>();

  /** By target, the last sequence at which each name was renamed to it, also before the backup. */
  private final Map<Name, Map<Name, Long>> renamesByTarget = new HashMap<>();

  /** By source, the targets of those renames. */
  private final Map<Name, List<Name>> renamesBySource = new HashMap<>();

  private final Map<Name, Long> copySequencesByTarget = new HashMap<>();
  private final boolean isComplete;
  private final Set<Name> liveNames;

  /** The backup's names, and those that their tables were renamed to. */
  private final Set<Name> savedNames;

  /** Those of {@link #savedNames} whose tables had rows in the backup, and still exist. */
  private final Set<Name> persistentNames;

  /** The new names with rows of no recorded source. A client may have copied any table to them. */
  private final Set<Name> untracedNames;

  /** All names that may have got such rows since the backup, including those of the backup. */
  private final Set<Name> loadTargetNames;

  LineageGraph(Snapshot saved, Snapshot newer) {
    TableLineage lineage = newer.getLineage();
    isComplete = lineage.startSequence() <= saved.getSequence();
    liveNames = collectNames(newer);
    lineage
        .sequencesByEvent()
        .forEach(
            (event, sequence) -> {
              if (event.kind() == Kind.COPY) {
                copySequencesByTarget.merge(event.target(), sequence, Math::max);
              } else if (event.kind() == Kind.RENAME) {
                renamesByTarget
                    .computeIfAbsent(event.target(), _ -> new HashMap<>())
                    .put(event.name(), sequence);
                renamesBySource
                    .computeIfAbsent(event.name(), _ -> new ArrayList<>())
                    .add(event.target());
              }
              if (event.kind() == Kind.COPY || sequence > saved.getSequence()) {
                eventsByName.computeIfAbsent(event.name(), _ -> new ArrayList<>()).add(event);
                if (!event.target().equals(event.name())) {
                  sourcesByName
                      .computeIfAbsent(event.target(), _ -> new ArrayList<>())
                      .add(event.name());
                }
              }
            });
    savedNames = findReachableNames(collectNames(saved), name -> streamTargets(name, Kind.RENAME));
    persistentNames =
        findReachableNames(
            saved.getTables().stream()
                .filter(table -> table.getLiveRowCount() > 0)
                .map(TableState::getDefinition)
                .filter(table -> newer.findTable(table.id()) != null)
                .map(Name::of)
                .filter(savedNames::contains)
                .toList(),
            name -> streamTargets(name, Kind.RENAME));
    List<Name> loadedNames =
        Stream.concat(liveNames.stream(), eventsByName.keySet().stream())
            .filter(
                name ->
                    liveNames.contains(name)
                        || isTemporary(name)
                        || hasLaterEvent(name, Kind.REMOVAL))
            .filter(name -> !savedNames.contains(name))
            .filter(
                name ->
                    !isComplete
                        || !sourcesByName.containsKey(name)
                        || hasLaterEvent(name, Kind.LOAD))
            .filter(name -> !replacesSavedTable(name))
            .toList();
    untracedNames =
        findReachableNames(
            loadedNames,
            name ->
                streamAllTargets(name)
                    .filter(target -> !savedNames.contains(target) && !replacesSavedTable(target)));
    untracedNames.removeIf(LineageGraph::isTemporary);
    loadTargetNames =
        findReachableNames(
            eventsByName.keySet().stream().filter(name -> hasLaterEvent(name, Kind.LOAD)).toList(),
            this::streamAllTargets);
  }

  /** Returns whether every event since the backup is recorded. */
  boolean isComplete() {
    return isComplete;
  }

  Set<Name> getLiveNames() {
    return liveNames;
  }

  /**
   * Returns {@code start}, and the names that have continued it: those that its tables were renamed
   * to and, if it was left without a filled table, those that may have got its rows.
   *
   * @param followsCopy accepts the targets of the copies that count
   */
  Set<Name> findSuccessorNames(Name start, Predicate<Name> followsCopy) {
    Set<Name> names = findTracedSuccessorNames(start, followsCopy);
    if (hasLaterEvent(start, Kind.REMOVAL)) {
      names.addAll(findReachableNames(untracedNames, name -> streamTargets(name, Kind.RENAME)));
    }
    return names;
  }

  /** Returns the names to which a client may have moved the rows of {@code start}. */
  Set<Name> findReloadNames(Name start) {
    return hasLaterEvent(start, Kind.REMOVAL) ? loadTargetNames : Set.of();
  }

  Set<Name> getLoadTargetNames() {
    return loadTargetNames;
  }

  /** Returns the names that were renamed to {@code target} after {@code sequence}. */
  List<Name> listRenamedNames(Name target, long sequence) {
    return renamesByTarget.getOrDefault(target, Map.of()).entrySet().stream()
        .filter(rename -> rename.getValue() > sequence)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Returns whether a statement has filled a table under {@code filled} after {@code sequence}, and
   * none with rows of {@code name}. Those that a table of {@link #persistentNames} has received are
   * its own. Any other table may be the staging table of a rebuild.
   */
  boolean isFilledFromOthers(Name filled, long sequence, Name name) {
    // A query that reads no table records no copy, so only dbt's name tells it from a client's
    // load.
    boolean isDbtBuild = filled.equals(new Name(name.schemaName(), name.name() + DBT_BUILD_SUFFIX));
    return (isDbtBuild || copySequencesByTarget.getOrDefault(filled, 0L) > sequence)
        && !findReachableNames(
                sourcesByName.getOrDefault(filled, List.of()),
                source ->
                    persistentNames.contains(source) && !findLaterNames(name).contains(source)
                        ? Stream.empty()
                        : sourcesByName.getOrDefault(source, List.of()).stream())
            .contains(name);
  }

  /** Returns those of {@link #findSuccessorNames} that recorded renames and copies reach. */
  Set<Name> findTracedSuccessorNames(Name start, Predicate<Name> followsCopy) {
    return findReachableNames(
        List.of(start),
        name ->
            Stream.concat(
                streamTargets(name, Kind.RENAME),
                isTemporary(name) || hasLaterEvent(name, Kind.REMOVAL)
                    ? streamTargets(name, Kind.COPY).filter(followsCopy)
                    : Stream.empty()));
  }

  /** Returns {@code start}, and the names to which any renames and copies lead from it. */
  Set<Name> findDerivedNames(Name start) {
    return findReachableNames(List.of(start), this::streamAllTargets);
  }

  /**
   * Returns {@link #findDerivedNames}, and those that renames before the backup lead to. A copy is
   * recorded under the names that both tables had at its time.
   */
  Set<Name> findRelatedNames(Name start) {
    return findReachableNames(
        findFormerNames(start),
        name ->
            Stream.concat(
                renamesBySource.getOrDefault(name, List.of()).stream(),
                streamTargets(name, Kind.COPY)));
  }

  /** Returns {@code start}, and the names that were ever renamed to it. */
  Set<Name> findFormerNames(Name start) {
    return findReachableNames(List.of(start), name -> listRenamedNames(name, 0).stream());
  }

  /** Returns the names outside the backup that may have got rows of {@code start}. */
  Set<Name> findNewDerivedNames(Name start) {
    Set<Name> names = findDerivedNames(start);
    if (!isComplete) {
      names.addAll(untracedNames);
    }
    names.removeAll(savedNames);
    return names;
  }

  /** Returns {@code start}, and the names that its tables were renamed to. */
  Set<Name> findLaterNames(Name start) {
    return findReachableNames(List.of(start), name -> streamTargets(name, Kind.RENAME));
  }

  /** Returns {@code start}, and the names whose rows may have reached it. */
  Set<Name> findSourceNames(Name start) {
    return findReachableNames(
        List.of(start), name -> sourcesByName.getOrDefault(name, List.of()).stream());
  }

  Stream<Event> streamLaterEvents(Set<Name> names, Kind kind) {
    return names.stream().flatMap(name -> streamEvents(name, kind));
  }

  private boolean replacesSavedTable(Name name) {
    return streamTargets(name, Kind.RENAME).anyMatch(savedNames::contains);
  }

  private boolean hasLaterEvent(Name name, Kind kind) {
    return streamEvents(name, kind).findAny().isPresent();
  }

  private Stream<Name> streamAllTargets(Name name) {
    return Stream.concat(streamTargets(name, Kind.RENAME), streamTargets(name, Kind.COPY));
  }

  private Stream<Name> streamTargets(Name name, Kind kind) {
    return streamEvents(name, kind).map(Event::target);
  }

  private Stream<Event> streamEvents(Name name, Kind kind) {
    return eventsByName.getOrDefault(name, List.of()).stream()
        .filter(event -> event.kind() == kind);
  }

  private static Set<Name> findReachableNames(
      Collection<Name> starts, Function<Name, Stream<Name>> targetFinder) {
    Set<Name> names = new HashSet<>(starts);
    Queue<Name> pending = new ArrayDeque<>(starts);
    while (!pending.isEmpty()) {
      targetFinder.apply(pending.remove()).filter(names::add).forEach(pending::add);
    }
    return names;
  }

  private static Set<Name> collectNames(Snapshot snapshot) {
    return snapshot.getTables().stream()
        .map(TableState::getDefinition)
        .filter(table -> TableKind.of(table) == TableKind.USER)
        .map(Name::of)
        .filter(name -> !isTemporary(name))
        .collect(Collectors.toSet());
  }

  private static boolean isTemporary(Name name) {
    return TableDefinition.isTemporarySchema(name.schemaName());
  }
}
