package io.wharf.sql.parser;

import io.wharf.sql.ast.SessionCommand;
import io.wharf.sql.ast.SessionCommand.IsolationLevel;
import io.wharf.sql.ast.SessionCommand.TransactionModes;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;

/** Parses transaction control and the statements that change or show session state. */
final class SessionCommandParser {
  static final Set<String> KEYWORDS =
      Keywords.splitWords(
          """
          begin start commit end rollback abort savepoint release set reset show discard deallocate
          resolve close unlisten""");

  private final TokenStream tokens;

  SessionCommandParser(TokenStream tokens) {
    this.tokens = tokens;
  }

  /** Parses the statement that starts with one of {@link #KEYWORDS}. */
  SessionCommand parseSessionCommand() {
    return switch (tokens.next().text()) {
      case "begin" -> {
        tokens.acceptEither("work", "transaction");
        yield new SessionCommand.Begin(parseTransactionModes(), "BEGIN");
      }
      case "start" -> {
        tokens.expect("transaction");
        yield new SessionCommand.Begin(parseTransactionModes(), "START TRANSACTION");
      }
      case "commit", "end" -> {
        skipTransactionEndWords();
        yield new SessionCommand.Commit();
      }
      case "rollback", "abort" -> {
        skipTransactionEndWords();
        yield tokens.accept("to")
            ? new SessionCommand.RollbackToSavepoint(parseSavepointName())
            : new SessionCommand.Rollback();
      }
      case "savepoint" -> new SessionCommand.Savepoint(tokens.expectIdentifier());
      case "release" -> new SessionCommand.ReleaseSavepoint(parseSavepointName());
      case "set" -> parseSet();
      case "close" ->
          new SessionCommand.Close(tokens.accept("all") ? null : tokens.expectIdentifier());
      case "unlisten" -> {
        if (!tokens.accept("*")) {
          String _ = tokens.expectIdentifier();
        }
        yield new SessionCommand.NoOperation("UNLISTEN");
      }
      case "resolve" -> {
        tokens.expect("idempotency", "key");
        yield new SessionCommand.ResolveIdempotencyKey(tokens.expectString());
      }
      case "reset" ->
          new SessionCommand.ResetVariable(tokens.accept("all") ? null : parseSettingName());
      case "show" ->
          new SessionCommand.ShowVariable(tokens.accept("all") ? null : parseSettingName());
      case "discard" -> {
        if (tokens.acceptEither("temp", "temporary")) {
          yield new SessionCommand.DiscardTemporary();
        }
        if (tokens.isAt("plans") || tokens.isAt("sequences")) {
          yield new SessionCommand.NoOperation(
              "DISCARD " + tokens.next().text().toUpperCase(Locale.ROOT));
        }
        tokens.expect("all");
        yield new SessionCommand.DiscardAll();
      }
      default -> {
        tokens.accept("prepare");
        yield new SessionCommand.Deallocate(
            tokens.accept("all") ? null : tokens.expectIdentifier());
      }
    };
  }

  private void skipTransactionEndWords() {
    tokens.refuse("prepared", "two-phase commit");
    tokens.acceptEither("work", "transaction");
    if (tokens.accept("and")) {
      tokens.refuse("chain", "AND CHAIN");
      tokens.expect("no", "chain");
    }
  }

  private String parseSavepointName() {
    tokens.accept("savepoint");
    return tokens.expectIdentifier();
  }

  private TransactionModes parseTransactionModes() {
    IsolationLevel isolationLevel = null;
    Boolean readOnly = null;
    while (!tokens.isAtStatementEnd()) {
      if (tokens.accept("isolation", "level")) {
        isolationLevel = parseIsolationLevel();
      } else if (tokens.accept("read")) {
        readOnly = tokens.isAt("only");
        tokens.require(tokens.acceptEither("only", "write"));
      } else {
        tokens.accept("not");
        tokens.expect("deferrable");
      }
      tokens.accept(",");
    }
    return new TransactionModes(isolationLevel, readOnly);
  }

  private IsolationLevel parseIsolationLevel() {
    if (tokens.accept("read", "committed")) {
      return IsolationLevel.READ_COMMITTED;
    }
    if (tokens.accept("read", "uncommitted")) {
      return IsolationLevel.READ_UNCOMMITTED;
    }
    if (tokens.accept("repeatable", "read")) {
      return IsolationLevel.REPEATABLE_READ;
    }
    tokens.expect("serializable");
    return IsolationLevel.SERIALIZABLE;
  }

  private SessionCommand parseSet() {
    if (tokens.accept("session", "characteristics")) {
      tokens.expect("as", "transaction");
      return new SessionCommand.SetTransaction(parseTransactionModes(), true);
    }
    boolean local = !tokens.accept("session") && tokens.accept("local");
    if (tokens.accept("authorization", "default")) {
      return new SessionCommand.SetVariable("role", List.of(), local);
    }
    tokens.refuse("authorization", "SET SESSION AUTHORIZATION");
    tokens.refuse("constraints", "SET CONSTRAINTS");
    if (tokens.accept("transaction")) {
      tokens.refuse("snapshot", "SET TRANSACTION SNAPSHOT");
      return new SessionCommand.SetTransaction(parseTransactionModes(), false);
    }
    String name;
    if (tokens.accept("time", "zone")) {
      name = "timezone";
      if (tokens.accept("local")) {
        return new SessionCommand.SetVariable(name, List.of(), local);
      }
      tokens.refuse("interval", "a time zone given as an interval");
    } else if (tokens.accept("names")) {
      name = "client_encoding";
    } else if (tokens.accept("role")) {
      name = "role";
      tokens.acceptEither("to", "=");
    } else if (tokens.accept("schema")) {
      name = "search_path";
    } else {
      name = parseSettingName();
      tokens.require(tokens.acceptEither("to", "="));
    }
    List<String> values =
        tokens.accept("default") ? List.of() : tokens.parseList(tokens::expectOptionValue);
    return new SessionCommand.SetVariable(name, values, local);
  }

  private String parseSettingName() {
    if (tokens.accept("time", "zone")) {
      return "timezone";
    }
    if (tokens.accept("transaction", "isolation")) {
      tokens.expect("level");
      return "transaction_isolation";
    }
    if (tokens.accept("session", "authorization")) {
      return "session_authorization";
    }
    StringJoiner name = new StringJoiner(".").add(tokens.expectIdentifier());
    while (tokens.accept(".")) {
      name.add(tokens.expectLabel());
    }
    return name.toString().toLowerCase(Locale.ROOT);
  }
}
