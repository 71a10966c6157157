package io.wharf.protocol.admin;

import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.DataChange;
import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.Statement;

/** The classes of statements that metrics distinguish. */
public enum CommandKind {
  SELECT,
  INSERT,
  UPDATE,
  DELETE,
  MERGE,
  COPY,
  COMMIT,
  OTHER;

  public static CommandKind classify(Statement statement) {
    return switch (statement) {
      case io.wharf.sql.ast.Query _ -> SELECT;
      case DataChange.Insert _ -> INSERT;
      case DataChange.Update _ -> UPDATE;
      case DataChange.Delete _, Command.Erase _, Command.EraseLike _, Command.EraseFromDomain _ ->
          DELETE;
      case DataChange.Merge _ -> MERGE;
      case Command.CopyFrom _, Command.CopyTo _ -> COPY;
      case SessionCommand.Commit _ -> COMMIT;
      default -> OTHER;
    };
  }
}
