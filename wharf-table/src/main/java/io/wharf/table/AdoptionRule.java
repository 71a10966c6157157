package io.wharf.table;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.table.model.Change;
import io.wharf.table.model.LoadedFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which files one ADD FILES adds.
 *
 * <p>Invariant: a file is skipped only if its path is in the table's set, and added only if the
 * {@link FileLedger} shows no way in which its rows can have reached the table. For any other file,
 * the option {@code copied_files} decides.
 */
public final class AdoptionRule {
  /** The values of the option {@code copied_files}. */
  public enum CopiedFiles {
    REFUSE,
    SKIP,
    ADD,
    /** Counts every named file as adopted, whether or not it is suspect. */
    EXCLUDE;

    public boolean allowsSkipping() {
      return this == SKIP || this == EXCLUDE;
    }

    /** Returns the value among the {@code options} of ADD FILES, or else that of {@code table}. */
    public static CopiedFiles resolveOption(TableDefinition table, Map<String, String> options) {
      String name = TableProperty.COPIED_FILES.name();
      for (String option : options.keySet()) {
        if (!option.equals(name)) {
          throw WharfException.format(
              SqlState.INVALID_PARAMETER_VALUE,
              "unrecognized option \"%s\" of ADD FILES: expected %s",
              option,
              name);
        }
      }
      String text =
          options.getOrDefault(name, "add".equals(table.properties().get(name)) ? "add" : "refuse");
      return Arrays.stream(values())
          .filter(value -> value.name().equalsIgnoreCase(text))
          .findFirst()
          .orElseThrow(
              () ->
                  WharfException.format(
                      SqlState.INVALID_PARAMETER_VALUE,
                      "invalid value \"%s\" for option \"%s\": expected refuse, skip, add or exclude",
                      text,
                      name));
    }
  }

  /** The {@code changes} must precede the one that adds the rows of {@code addedFiles}. */
  public record Decision(List<LoadedFile> addedFiles, List<Change> changes) {}

  private final FileLedger ledger;
  private final DigestSet tableDigests;
  private final Set<UUID> addedFingerprints = new HashSet<>();
  private boolean hasWrittenRows;
  private boolean hasHadRows;

  private AdoptionRule(FileLedger ledger, long tableId) {
    this.ledger = ledger;
    tableDigests = ledger.getLoads(tableId).digests();
    hasWrittenRows = ledger.getLoads(tableId).hasWrittenRows();
    hasHadRows = hasWrittenRows || tableDigests.getSize() > 0;
  }

  /**
   * Decides on each of {@code files} as if the ones before it were added. Exports come first, since
   * they can hold the rows of any other file.
   *
   * @param locator returns a file's location for the error message
   * @param variantLister returns the digests that a file would have left under another path
   * @throws WharfException 55000 if the table may have a file's rows and {@code option} is REFUSE
   */
  public static Decision decideFiles(
      FileLedger ledger,
      TableDefinition table,
      Collection<LoadedFile> files,
      CopiedFiles option,
      Function<LoadedFile, String> locator,
      Function<LoadedFile, List<UUID>> variantLister) {
    AdoptionRule rule = new AdoptionRule(ledger, table.id());
    List<LoadedFile> added = new ArrayList<>();
    List<LoadedFile> skippedCopies = new ArrayList<>();
    for (LoadedFile file :
        files.stream().sorted(Comparator.comparing(LoadedFile::isExport).reversed()).toList()) {
      if (rule.tableDigests.contains(file.pathDigest())) {
        continue;
      }
      String reason = rule.findRefusalReason(file, variantLister.apply(file));
      if (option == CopiedFiles.ADD || (reason == null && option != CopiedFiles.EXCLUDE)) {
        rule.addFile(file);
        added.add(file);
      } else if (reason == null || option.allowsSkipping()) {
        skippedCopies.add(file);
      } else {
        throw createSuspicionError(table, locator.apply(file), reason);
      }
    }
    List<Change> changes = new ArrayList<>();
    // Also without files: a path was skipped by the set, so replacing that must cause a conflict.
    changes.add(new Change.RecordAdoption(table.id(), added, option == CopiedFiles.ADD));
    changes.addAll(
        Change.EditAdoptions.planAddition(table.id(), LoadedFile.listDigests(skippedCopies)));
    return new Decision(added, changes);
  }

  public static WharfException createSuspicionError(
      TableDefinition table, String location, String reason) {
    return WharfException.format(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "table \"%s\" may already have rows of \"%s\", because %s: repeat ADD FILES with WITH (copied_files = 'skip') to count such files as adopted, or WITH (copied_files = 'add') to add all their rows",
        table.name(),
        location,
        reason);
  }

  /** Throws 55000 unless the table has adopted the content of {@code file}, whose path it knows. */
  public static void requireKnownContent(
      FileLedger ledger,
      TableDefinition table,
      LoadedFile file,
      List<UUID> variants,
      String location) {
    DigestSet digests = ledger.getLoads(table.id()).digests();
    if (!file.hasKnownContent(digests::contains)
        && variants.stream().noneMatch(digests::contains)) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "table \"%s\" has adopted the path \"%s\", but has no record of its present content: give the file a new name to add its rows, or repeat ADD FILES with WITH (copied_files = 'skip') to count it as adopted",
          table.name(),
          location);
    }
  }

  /** Returns why the table may have rows of {@code file}, or null if it cannot. */
  private @Nullable String findRefusalReason(LoadedFile file, List<UUID> variants) {
    Predicate<UUID> isInTable =
        digest -> tableDigests.contains(digest) || addedFingerprints.contains(digest);
    if (file.hasKnownContent(isInTable) || variants.stream().anyMatch(isInTable)) {
      return "another of its files has the same size and footer";
    }
    UUID link = file.linkDigest();
    if (link != null && tableDigests.contains(link)) {
      return "it adopted that path without recording the target of its symbolic link";
    }
    if (hasWrittenRows
        && (ledger.contains(file.pathDigest())
            || file.hasKnownContent(ledger::contains)
            || variants.stream().anyMatch(ledger::contains)
            || (link != null && ledger.contains(link)))) {
      return "the warehouse has loaded that file before, and the table has had rows from other sources than ADD FILES";
    }
    return file.isExport() && hasHadRows
        ? "COPY TO wrote that file, and it is not the table's only source of rows"
        : null;
  }

  private void addFile(LoadedFile file) {
    // Row markers are most of a file's digests, and this rule looks none of them up.
    file.fingerprints().stream()
        .filter(digest -> !LoadedFile.isRowMarker(digest))
        .forEach(addedFingerprints::add);
    hasWrittenRows |= file.isExport();
    hasHadRows = true;
  }

  /**
   * Throws 40001 unless the files that {@code changes} adopt are still added after {@code base}.
   * Their variants are not recorded, so {@code CatalogRead.AbsentDigests} validates those.
   */
  public static void requireSameDecisions(Snapshot base, List<Change> changes) {
    FileLedger ledger = base.fileLedger;
    int appliedCount = 0;
    for (int index = 0; index < changes.size(); index++) {
      if (changes.get(index) instanceof Change.RecordAdoption adoption) {
        while (appliedCount < index) {
          ledger = ledger.applyChange(changes.get(appliedCount++));
        }
        AdoptionRule rule = new AdoptionRule(ledger, adoption.tableId());
        for (LoadedFile file : adoption.files()) {
          if (rule.tableDigests.contains(file.pathDigest())
              || (!adoption.addsCopies() && rule.findRefusalReason(file, List.of()) != null)) {
            throw new WharfException(
                SqlState.SERIALIZATION_FAILURE,
                "could not serialize access: a concurrent statement may have given the table rows of a file that ADD FILES adopts");
          }
          rule.addFile(file);
        }
      }
    }
  }
}
