package io.wharf.table.model;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What an idempotency key stores of its transaction. Tables are listed instead of hashed with the
 * statements, because a retry finds the tables that its first run created, and not those that it
 * dropped.
 *
 * @param statements the digests of the texts, parameters and client rows
 * @param context the digest of the role, names and settings; empty in a key of log format 2, which
 *     has only {@code statements}
 * @param existingTables identifies the tables that the transaction changed, but did not create
 * @param createdTables identifies the tables that it created
 */
public record TransactionDigest(
    String statements, String context, List<String> existingTables, List<String> createdTables) {
  /**
   * Bounds a key's size. A longer list is replaced by its digest, and so matches only an equal one.
   */
  private static final int MAX_TABLE_COUNT = 32;

  private static final Pattern TABLE_SEPARATOR = Pattern.compile(",");
  private static final Pattern TABLE_ID = Pattern.compile("[0-9a-f]{1,16}");

  public static TransactionDigest of(
      String statements, String context, Set<Long> existingTableIds, Set<Long> createdTableIds) {
    return new TransactionDigest(
        statements, context, formatTables(existingTableIds), formatTables(createdTableIds));
  }

  static TransactionDigest decode(String text) {
    String[] parts = text.split(";", -1);
    return parts.length == 1
        ? new TransactionDigest(text, "", List.of(), List.of())
        : new TransactionDigest(parts[0], parts[1], parseTables(parts[2]), parseTables(parts[3]));
  }

  public String encode() {
    return String.join(
        ";",
        statements,
        context,
        String.join(",", existingTables),
        String.join(",", createdTables));
  }

  /** Returns whether this committed transaction has applied all that {@code retry} would. */
  boolean isRepeatedBy(TransactionDigest retry) {
    return statements.equals(retry.statements)
        && (context.isEmpty()
            || (context.equals(retry.context)
                && retry.existingTables.stream().allMatch(this::hasTable)));
  }

  /** Returns the existing tables that it changed, if it created {@code tableId}. */
  List<Long> listPossiblePredecessors(long tableId) {
    return createdTables.contains(Long.toHexString(tableId))
        ? existingTables.stream()
            .filter(TABLE_ID.asMatchPredicate())
            .map(table -> Long.parseUnsignedLong(table, 16))
            .toList()
        : List.of();
  }

  private boolean hasTable(String table) {
    return existingTables.contains(table) || createdTables.contains(table);
  }

  private static List<String> formatTables(Set<Long> tableIds) {
    List<String> tables = tableIds.stream().sorted().map(Long::toHexString).toList();
    return tables.size() <= MAX_TABLE_COUNT
        ? tables
        : List.of(DigestBuilder.computeDigest(tables.toArray(String[]::new)));
  }

  private static List<String> parseTables(String text) {
    return text.isEmpty() ? List.of() : TABLE_SEPARATOR.splitAsStream(text).toList();
  }
}
