package io.wharf.sql.binder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.wharf.schema.ViewDefinition;
import io.wharf.sql.ast.Definition;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.parser.Parser;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The relations and functions of {@code pg_catalog} and {@code information_schema}. They are
 * defined in SQL, in this package's resources, over the tables of the schema {@code system}.
 */
public final class BuiltinCatalog {
  /** A function whose calls are replaced by {@code body}, in which the parameters are columns. */
  record SqlFunction(List<Definition.ColumnDefinition> parameters, Expr body) {}

  private static final Pattern FUNCTION =
      Pattern.compile(
          "^CREATE FUNCTION (\\w+)\\((.*?)\\)\\s+RETURN\\s(.*?);$",
          Pattern.MULTILINE | Pattern.DOTALL);

  private static final Map<String, Map<String, Catalog.Relation>> RELATIONS_BY_SCHEMA =
      Map.of(
          RelationResolver.CATALOG_SCHEMA,
          parseRelations(RelationResolver.CATALOG_SCHEMA),
          "information_schema",
          parseRelations("information_schema"));

  /** By name, a slash and the parameter count. */
  private static final Map<String, SqlFunction> FUNCTIONS = parseFunctions();

  private BuiltinCatalog() {}

  /** Returns the relations by schema name and name. */
  public static Map<String, Map<String, Catalog.Relation>> getRelations() {
    return RELATIONS_BY_SCHEMA;
  }

  /** Returns null if there is no such function. */
  static @Nullable SqlFunction findFunction(String name, int parameterCount) {
    return FUNCTIONS.get(name + "/" + parameterCount);
  }

  private static Map<String, Catalog.Relation> parseRelations(String schemaName) {
    Map<String, Catalog.Relation> relations = new HashMap<>();
    for (Statement statement : Parser.parse(readResource(schemaName + ".sql"))) {
      if (statement instanceof Definition.CreateView view) {
        String name = view.name().name();
        relations.put(
            name,
            new Catalog.View(
                new ViewDefinition(
                    schemaName,
                    name,
                    view.columnNames(),
                    view.queryText(),
                    null,
                    ViewDefinition.CURRENT_DIALECT_VERSION,
                    null)));
      } else {
        Definition.CreateTable table = (Definition.CreateTable) statement;
        relations.put(
            table.header().name().name(),
            new Catalog.Empty(
                Lists.mapAll(
                    table.columns(),
                    column ->
                        new ResultColumn(column.name(), TypeResolver.resolveType(column.type())))));
      }
    }
    return Map.copyOf(relations);
  }

  private static Map<String, SqlFunction> parseFunctions() {
    Map<String, SqlFunction> functions = new HashMap<>();
    Matcher matcher = FUNCTION.matcher(readResource("functions.sql"));
    while (matcher.find()) {
      // A parameter list has the syntax of a column list.
      List<Definition.ColumnDefinition> parameters =
          matcher.group(2).isEmpty()
              ? List.of()
              : ((Definition.CreateTable)
                      Parser.parse("CREATE TABLE t (" + matcher.group(2) + ")").getFirst())
                  .columns();
      functions.put(
          matcher.group(1) + "/" + parameters.size(),
          new SqlFunction(parameters, Parser.parseExpressions(matcher.group(3)).getFirst()));
    }
    return Map.copyOf(functions);
  }

  private static String readResource(String name) {
    try (InputStream input = requireNonNull(BuiltinCatalog.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
