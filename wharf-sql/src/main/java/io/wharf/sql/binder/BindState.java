package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.Query;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.PlanningCancellation;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.VariableAllocator;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.text.TextCodec;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** What the binders of one statement share. Not thread-safe. */
final class BindState {
  private static final int MAX_DEPTH = 1000;
  private static final int MAX_RELATION_COUNT = 10_000;

  /** Planning takes as much memory for a variable as for this many characters of a view. */
  private static final int CHARACTERS_PER_VARIABLE = 6;

  private static final int CHARACTERS_PER_EXPRESSION = 2;

  /** The optimizer evaluates a larger WITH query once, however often it is used. */
  private static final int MAX_INLINED_NODE_COUNT = 16;

  private final BindContext context;
  private final ParameterTypes parameters;
  private final RelationResolver relations;
  private final AccessChecker access;
  private final boolean executes;
  private final VariableAllocator variables = new VariableAllocator(0);
  private final SharedOperands sharedOperands =
      new SharedOperands(variables, this::allocateCteId, this::addExpressions);
  private final CatalogColumns catalogColumns = new CatalogColumns();
  private final Map<AggregateCall, Query.SetOperation> setOperationsByCount = new HashMap<>();
  private int nextScanId;
  private int nextCteId;
  private int depth;
  private int relationCount;
  private int viewTextLength;
  private IntConsumer viewMemoryCheck;
  private boolean reusable = true;
  private boolean explained;
  private boolean allowsUnsetSettings;
  private boolean hasInlinedFunction;
  private boolean needsRowPresence;
  private final Int96Columns int96Columns = new Int96Columns();
  private Map<Expr.Literal, String> literalTexts = Map.of();

  /**
   * Null unless the text being bound is about to be stored, or its literals are being evaluated.
   */
  private @Nullable StoredText storedText;

  BindState(BindContext context, ParameterTypes parameters) {
    this(context, parameters, /* executes= */ true);
  }

  private BindState(BindContext context, ParameterTypes parameters, boolean executes) {
    this.executes = executes;
    this.access =
        new AccessChecker(executes ? context.getAccessPolicy() : AccessPolicy.UNRESTRICTED);
    this.context = context;
    this.parameters = parameters;
    this.relations = new RelationResolver(context);
    this.viewMemoryCheck = context::requireViewMemory;
  }

  /** Returns a state for describing or storing a definition, which needs no privilege. */
  static BindState createForDefinition(BindContext context) {
    return new BindState(context, new ParameterTypes(List.of()), /* executes= */ false);
  }

  /** Returns false if only the names and types of the bound text matter. */
  boolean executes() {
    return executes;
  }

  /**
   * Makes each later outer join add a column that distinguishes an absent row from a row of NULLs.
   * The joins that are already bound lack it, so {@link Binder} binds the statement again.
   */
  void requireRowPresence() {
    needsRowPresence = true;
  }

  boolean needsRowPresence() {
    return needsRowPresence;
  }

  Int96Columns getInt96Columns() {
    return int96Columns;
  }

  /** Replaces {@link BindContext#requireViewMemory}. */
  void setViewMemoryCheck(IntConsumer check) {
    viewMemoryCheck = check;
  }

  /** Accounts for one more expansion of a view, before its {@code text} is parsed. */
  void addViewText(String text) {
    addExpandedLength(text.length());
  }

  /** Accounts for the columns that a FROM entry or a join lists, each as one character. */
  void addColumns(Namespace namespace) {
    addExpandedLength(namespace.columns().size());
  }

  /** Accounts for {@code count} expressions that the text does not spell out. */
  void addExpressions(int count) {
    addExpandedLength((long) CHARACTERS_PER_EXPRESSION * count);
  }

  /** Accounts for the copy of a WITH query's {@code plan}, if it is small enough to be inlined. */
  void addInlinedPlan(PlanNode plan) {
    List<PlanNode> nodes = new ArrayList<>(List.of(plan));
    long columnCount = 0;
    for (int index = 0; index < nodes.size() && nodes.size() <= MAX_INLINED_NODE_COUNT; index++) {
      PlanNode node = nodes.get(index);
      columnCount += node.outputs().size();
      nodes.addAll(
          node instanceof PlanNode.CteReference reference
              ? List.of(reference.plan())
              : PlanNodes.getChildren(node));
    }
    addExpandedLength(
        nodes.size() <= MAX_INLINED_NODE_COUNT ? CHARACTERS_PER_VARIABLE * columnCount : 0);
  }

  /** A short name can stand for a long view or a wide table, so the text alone bounds no plan. */
  private void addExpandedLength(long length) {
    viewTextLength = Math.clamp(viewTextLength + length, 0, Integer.MAX_VALUE);
    viewMemoryCheck.accept(viewTextLength);
  }

  BindContext getContext() {
    return context;
  }

  ParameterTypes getParameters() {
    return parameters;
  }

  RelationResolver getRelations() {
    return relations;
  }

  /** Returns the observer of everything that is bound from now on. */
  StoredText startStoredText(@Nullable TextCodec originalCodec) {
    storedText = new StoredText(context, relations, originalCodec);
    return storedText;
  }

  void setLiteralTexts(Map<Expr.Literal, String> texts) {
    literalTexts = texts;
  }

  /** Returns {@code literal} with the text that {@link #setLiteralTexts} gave it, if any. */
  Expr.Literal resolveLiteral(Expr.Literal literal) {
    String text =
        literalTexts.isEmpty() || !relations.isInStatementText() ? null : literalTexts.get(literal);
    return text == null ? literal : new Expr.Literal(literal.kind(), text, literal.position());
  }

  /** Returns null before {@link #startStoredText}. */
  @Nullable StoredText findStoredText() {
    return storedText;
  }

  AccessChecker getAccess() {
    return access;
  }

  SharedOperands getSharedOperands() {
    return sharedOperands;
  }

  Variable allocateVariable(String name, Type type) {
    PlanningCancellation.pollCancellation();
    addExpandedLength(CHARACTERS_PER_VARIABLE);
    return variables.allocate(name, type);
  }

  /** Returns a new variable with the name and type of each of {@code originals}. */
  List<Variable> copyVariables(List<Variable> originals) {
    return Lists.mapAll(originals, original -> allocateVariable(original.name(), original.type()));
  }

  /** Records that {@code aggregate} counts the rows of an INTERSECT or an EXCEPT. */
  void recordSetOperation(PlanNode.Aggregate aggregate, Query.SetOperation operation) {
    setOperationsByCount.put(aggregate.calls().getFirst(), operation);
  }

  /** Returns null if {@code aggregate}, which has a call, was not recorded. */
  Query.@Nullable SetOperation findSetOperation(PlanNode.Aggregate aggregate) {
    return setOperationsByCount.get(aggregate.calls().getFirst());
  }

  int getNextVariableId() {
    return variables.getNextId();
  }

  int allocateScanId() {
    return nextScanId++;
  }

  int allocateCteId() {
    return nextCteId++;
  }

  /** Converts {@code expression}, and infers its type if it is a parameter. */
  Expression coerce(Expression expression, Type type, CastContext castContext) {
    Expression coerced = Coercions.coerce(expression, type, castContext);
    parameters.inferFrom(coerced);
    if (storedText != null) {
      storedText.observeConversions(coerced);
    }
    return coerced;
  }

  /** Gives an unknown literal or parameter the type text. */
  Expression resolveUnknown(Expression expression) {
    return expression.type().kind() == TypeKind.UNKNOWN
        ? coerce(expression, Type.TEXT, CastContext.IMPLICIT)
        : expression;
  }

  /** Returns whether the user will see the statement's plan. */
  boolean isExplained() {
    return explained;
  }

  void setExplained(boolean explained) {
    this.explained = explained;
  }

  /** Declares that the statement only stores its query, which other sessions will evaluate. */
  void allowUnsetSettings() {
    allowsUnsetSettings = true;
  }

  /** Returns whether {@code current_setting} must find its name in this session. */
  boolean requiresSettings() {
    return executes && !allowsUnsetSettings;
  }

  void markFunctionInlined() {
    hasInlinedFunction = true;
  }

  /** Returns whether the text that has been bound calls a function of CREATE FUNCTION. */
  boolean hasInlinedFunction() {
    return hasInlinedFunction;
  }

  boolean isReusable() {
    return reusable;
  }

  void markSessionDependent() {
    reusable = false;
  }

  /** Adds {@code levels}, which may be negative, to the depth of the tree being built. */
  void addDepth(int levels) {
    depth += levels;
    if (depth > MAX_DEPTH) {
      throw WharfException.format(
          SqlState.STATEMENT_TOO_COMPLEX,
          "expressions, joins, subqueries and views are nested more than %d levels deep",
          MAX_DEPTH);
    }
  }

  int getRelationCount() {
    return relationCount;
  }

  /** Counts FROM entries, including those that views and common tables expand to. */
  void addRelations(int count) {
    PlanningCancellation.checkCancellation();
    relationCount += count;
    if (relationCount > MAX_RELATION_COUNT) {
      throw WharfException.format(
          SqlState.STATEMENT_TOO_COMPLEX,
          "statement has more than %d FROM entries, counting those of views and WITH queries",
          MAX_RELATION_COUNT);
    }
  }

  CatalogColumns getCatalogColumns() {
    return catalogColumns;
  }
}
