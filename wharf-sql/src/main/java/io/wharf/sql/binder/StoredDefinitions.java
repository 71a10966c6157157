package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.text.TextCodec;
import java.time.ZoneOffset;
import java.util.List;

/** Fixes the meaning of views and defaults when they are created. Both are stored as SQL text. */
public final class StoredDefinitions {
  private StoredDefinitions() {}

  /**
   * Returns the current form of {@code view}, which has no sources, or throws if it does not bind.
   */
  public static ViewDefinition migrateView(ViewDefinition view, BindContext context) {
    return rewriteView(view, context, /* migrates= */ true);
  }

  /**
   * Returns {@code view} with the columns that its sources have now, or throws if it does not bind.
   */
  private static ViewDefinition recordSources(ViewDefinition view, BindContext context) {
    ViewSources sources = bindQuery(view, createState(context));
    return new ViewDefinition(
        view.schemaName(),
        view.name(),
        view.columnNames(),
        view.queryText(),
        sources.getSources(),
        view.dialectVersion(),
        view.materializedTimeZone());
  }

  /** Returns the form to store of {@code view}, which has the query as it was written. */
  static ViewDefinition resolveView(ViewDefinition view, BindContext context) {
    return rewriteView(view, context, /* migrates= */ false);
  }

  /**
   * Like {@link #resolveView}, for a function whose body is a string, which PostgreSQL parses at
   * each use.
   */
  static ViewDefinition resolveQuotedFunction(ViewDefinition function, BindContext context) {
    BindState state = createState(context);
    StoredText text = state.startStoredText(null);
    text.keepDateTimeLiterals();
    return rewriteQuery(function, text, state);
  }

  private static ViewDefinition rewriteView(
      ViewDefinition view, BindContext context, boolean migrates) {
    BindState state = createState(context);
    return rewriteQuery(
        view, state.startStoredText(migrates ? new TextCodec(ZoneOffset.UTC) : null), state);
  }

  private static ViewDefinition rewriteQuery(
      ViewDefinition view, StoredText text, BindState state) {
    ViewSources _ = bindQuery(view, state);
    return recordSources(
        new ViewDefinition(
            view.schemaName(),
            view.name(),
            view.columnNames(),
            text.rewrite(view.queryText(), view.isTemporary()),
            null,
            view.dialectVersion(),
            view.materializedTimeZone()),
        state.getContext());
  }

  /** Returns the form to store of {@code defaultText}, the default of {@code field}. */
  static String resolveDefault(String defaultText, Field field, BindContext context) {
    return rewriteDefault(defaultText, field, context, /* migrates= */ false);
  }

  /**
   * Returns the stored {@code defaultText} with the offset of UTC in each literal that has none.
   */
  static String migrateDefault(String defaultText, Field field, BindContext context) {
    return rewriteDefault(defaultText, field, context, /* migrates= */ true);
  }

  private static String rewriteDefault(
      String defaultText, Field field, BindContext context, boolean migrates) {
    BindState state = createState(context);
    StoredText text = state.startStoredText(migrates ? new TextCodec(ZoneOffset.UTC) : null);
    Expression _ =
        TargetColumns.convertValue(
            ExpressionBinder.bindConstant(Parser.parseExpressions(defaultText).getFirst(), state),
            field,
            state);
    return text.rewrite(defaultText, /* allowsTemporaryRelations= */ false);
  }

  /**
   * Throws 42P16 unless {@code columns} start with those of {@code existing}, or that view no
   * longer binds.
   */
  static void checkReplacement(
      ViewDefinition existing, List<NamedValue> columns, BindContext context) {
    // Replacing a broken view is how it is repaired.
    List<ResultColumn> previous = Binder.describeViewIfValid(existing, context);
    if (columns.size() < previous.size()) {
      throw WharfException.format(
          SqlState.INVALID_TABLE_DEFINITION,
          "cannot drop columns from view \"%s\"",
          existing.name());
    }
    for (int index = 0; index < previous.size(); index++) {
      ResultColumn before = previous.get(index);
      NamedValue after = columns.get(index);
      if (!before.name().equals(after.name())
          || before.type().kind() != after.value().type().kind()) {
        throw WharfException.format(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot change view column \"%s\" of type %s to \"%s\" of type %s",
            before.name(),
            before.type(),
            after.name(),
            after.value().type());
      }
    }
  }

  private static ViewSources bindQuery(ViewDefinition view, BindState state) {
    ViewSources sources = new ViewSources(view);
    BoundQuery _ =
        state
            .getRelations()
            .bindViewQuery(
                view.schemaName(),
                sources,
                () ->
                    QueryBinder.bind(Parser.parseQuery(view.queryText()), Scope.createRoot(state))
                        .project(state));
    return sources;
  }

  /** Privileges are checked when a statement's own text is bound, and at each use of a view. */
  private static BindState createState(BindContext context) {
    return BindState.createForDefinition(context);
  }
}
