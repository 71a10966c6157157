package io.wharf.table.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Parses large log entries. Formats up to 4 have one change for each grantee, which takes over ten
 * times its stored size once parsed. So consecutive grants that differ only in that are merged.
 */
final class LargeEntries {
  static final int MIN_BYTES = 1 << 20;

  private LargeEntries() {}

  static Stored.Entry parseEntry(String objectName, byte[] bytes) {
    Stored.ShallowEntry shallow =
        Envelope.ENTRY.unwrap(objectName, bytes, Stored.ShallowEntry.parser());
    try {
      Stored.Entry.Builder entry =
          Stored.Entry.newBuilder().mergeFrom(shallow.getUnknownFields().toByteString());
      for (Stored.ShallowEntry.Statement statement : shallow.getStatementsList()) {
        entry.addStatements(parseStatement(statement));
      }
      return entry.build();
    } catch (InvalidProtocolBufferException e) {
      throw WharfException.format(
          SqlState.DATA_CORRUPTED,
          "object \"%s\" cannot be parsed: %s",
          objectName,
          e.getMessage());
    }
  }

  private static Stored.Statement parseStatement(Stored.ShallowEntry.Statement shallow)
      throws InvalidProtocolBufferException {
    Stored.Statement.Builder statement =
        Stored.Statement.newBuilder().mergeFrom(shallow.getUnknownFields().toByteString());
    Stored.Change grant = Stored.Change.getDefaultInstance();
    Set<String> granteeNames = new LinkedHashSet<>();
    for (ByteString bytes : shallow.getChangesList()) {
      Stored.Change change = Stored.Change.parseFrom(bytes);
      if (!change.getAccess().hasGrant()) {
        flushGrant(grant, granteeNames, statement);
        statement.addChanges(change);
        continue;
      }
      Stored.Change withoutGrantees = replaceGrantees(change, Set.of());
      if (!withoutGrantees.equals(grant)) {
        flushGrant(grant, granteeNames, statement);
        grant = withoutGrantees;
      }
      granteeNames.addAll(change.getAccess().getGrant().getGranteeNamesList());
    }
    flushGrant(grant, granteeNames, statement);
    return statement.build();
  }

  private static void flushGrant(
      Stored.Change grant, Set<String> granteeNames, Stored.Statement.Builder statement) {
    if (!granteeNames.isEmpty()) {
      statement.addChanges(replaceGrantees(grant, granteeNames));
      granteeNames.clear();
    }
  }

  private static Stored.Change replaceGrantees(Stored.Change grant, Set<String> granteeNames) {
    Stored.Change.Builder change = grant.toBuilder();
    change
        .getAccessBuilder()
        .getGrantBuilder()
        .clearGranteeNames()
        .addAllGranteeNames(granteeNames);
    return change.build();
  }
}
