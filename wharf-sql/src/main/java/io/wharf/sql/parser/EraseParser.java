package io.wharf.sql.parser;

import io.wharf.sql.ast.AccessCommand;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.Statement;

/** Parses ERASE, and CREATE, ALTER and DROP of an erase domain. */
final class EraseParser {
  private final TokenStream tokens;
  private final ExpressionParser expressions;

  EraseParser(TokenStream tokens, QueryParser queries) {
    this.tokens = tokens;
    this.expressions = queries.getExpressionParser();
  }

  static boolean startsCommand(TokenStream tokens) {
    return tokens.isAt("erase")
        || tokens.isAt("create", "erase")
        || tokens.isAt("alter", "erase")
        || tokens.isAt("drop", "erase");
  }

  Statement parseCommand() {
    if (tokens.accept("erase")) {
      return parseErase();
    }
    Token verb = tokens.next();
    tokens.expect("erase", "domain");
    if (verb.is("drop")) {
      boolean ifExists = tokens.accept("if", "exists");
      String name = tokens.expectIdentifier();
      tokens.refuse("cascade", "DROP ERASE DOMAIN with CASCADE");
      tokens.accept("restrict");
      return new Command.DropDomain(name, ifExists);
    }
    if (verb.is("create")) {
      boolean ifNotExists = tokens.accept("if", "not");
      if (ifNotExists) {
        tokens.expect("exists");
      }
      String name = tokens.expectIdentifier();
      tokens.expect("as");
      return new Command.CreateDomain(name, new TypeParser(tokens).parseType(), ifNotExists);
    }
    String name = tokens.expectIdentifier();
    if (tokens.isAt("owner")) {
      return new AccessParser(tokens)
          .parseOwner("ALTER ERASE DOMAIN", new AccessCommand.EraseDomain(name));
    }
    tokens.expect("add", "erasures", "from");
    return new Command.ExtendDomain(name, tokens.parseQualifiedName());
  }

  private Command parseErase() {
    tokens.expect("from");
    // A table can have the name "domain".
    if (tokens.peek(1).isIdentifier() && tokens.accept("domain")) {
      String name = tokens.expectIdentifier();
      tokens.expect("where");
      Expr condition = expressions.parseExpression();
      return new Command.EraseFromDomain(
          name, condition, tokens.accept("request") ? expressions.parseExpression() : null);
    }
    QualifiedName table = tokens.parseQualifiedName();
    if (tokens.accept("like")) {
      return new Command.EraseLike(table, tokens.parseQualifiedName());
    }
    tokens.expect("where");
    return new Command.Erase(table, expressions.parseExpression());
  }
}
