package io.wharf.sql.parser;

import io.wharf.schema.Privilege;
import io.wharf.sql.ast.AccessCommand;
import io.wharf.sql.ast.Expr;
import java.util.List;
import java.util.Locale;

/** Parses CREATE, ALTER and DROP POLICY, and the ROW LEVEL SECURITY actions of ALTER TABLE. */
final class PolicyParser {
  private static final List<Privilege> COMMANDS =
      List.of(Privilege.SELECT, Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE);

  private final TokenStream tokens;
  private final ExpressionParser expressions;

  PolicyParser(TokenStream tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  static boolean startsCommand(TokenStream tokens) {
    return tokens.isAt("create", "policy")
        || tokens.isAt("alter", "policy")
        || tokens.isAt("drop", "policy");
  }

  static boolean startsTableAction(TokenStream tokens) {
    return tokens.isAt("enable", "row")
        || tokens.isAt("disable", "row")
        || tokens.isAt("force", "row")
        || tokens.isAt("no", "force");
  }

  AccessCommand parseCommand() {
    Token verb = tokens.next();
    tokens.expect("policy");
    boolean ifExists = verb.is("drop") && tokens.accept("if", "exists");
    String name = tokens.expectIdentifier();
    tokens.expect("on");
    AccessCommand.Relations table =
        new AccessCommand.Relations(List.of(tokens.parseQualifiedName()), ifExists);
    if (verb.is("drop")) {
      tokens.acceptEither("cascade", "restrict");
      return new AccessCommand.DropPolicy(name, table);
    }
    if (verb.is("alter")) {
      return tokens.accept("rename", "to")
          ? new AccessCommand.AlterPolicy(
              name,
              table,
              tokens.expectIdentifier(),
              new AccessCommand.PolicyClauses(null, null, null))
          : new AccessCommand.AlterPolicy(name, table, null, parseClauses());
    }

    boolean isPermissive = true;
    if (tokens.accept("as")) {
      isPermissive = tokens.isAt("permissive");
      tokens.require(tokens.acceptEither("permissive", "restrictive"));
    }
    Privilege command = tokens.accept("for") && !tokens.accept("all") ? parsePolicyCommand() : null;
    return new AccessCommand.CreatePolicy(name, table, isPermissive, command, parseClauses());
  }

  AccessCommand parseTableActions(AccessCommand.Relations table) {
    Boolean isEnabled = null;
    Boolean isForced = null;
    do {
      if (!startsTableAction(tokens)) {
        throw tokens.createUnsupportedError(
            "ROW LEVEL SECURITY with other actions in one ALTER TABLE");
      }
      if (tokens.isAt("enable") || tokens.isAt("disable")) {
        isEnabled = tokens.next().is("enable");
      } else {
        isForced = !tokens.accept("no");
        tokens.expect("force");
      }
      tokens.expect("row", "level", "security");
    } while (tokens.accept(","));
    return new AccessCommand.SetRowSecurity(table, isEnabled, isForced);
  }

  private Privilege parsePolicyCommand() {
    for (Privilege command : COMMANDS) {
      if (tokens.accept(command.name().toLowerCase(Locale.ROOT))) {
        return command;
      }
    }
    throw tokens.createSyntaxError();
  }

  private AccessCommand.PolicyClauses parseClauses() {
    return new AccessCommand.PolicyClauses(
        tokens.accept("to") ? tokens.parseList(new AccessParser(tokens)::parseRoleName) : null,
        tokens.accept("using") ? parseConditionText() : null,
        tokens.accept("with", "check") ? parseConditionText() : null);
  }

  private String parseConditionText() {
    tokens.expect("(");
    Token first = tokens.peek();
    Expr _ = expressions.parseExpression();
    String text = tokens.getTextFrom(first);
    tokens.expect(")");
    return text;
  }
}
