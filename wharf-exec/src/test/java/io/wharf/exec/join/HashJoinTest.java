package io.wharf.exec.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.OperatorTestBase;
import io.wharf.exec.pipeline.PlanFixture;
import io.wharf.exec.pipeline.RandomRows;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSource;
import io.wharf.vector.Hashing;
import io.wharf.vector.Ordering;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HashJoinTest extends OperatorTestBase {
  private static final List<Type> PAYLOAD_TYPES = List.of(Type.INTEGER, Type.TEXT, Type.DOUBLE);

  private final Random random = new Random(2);

  @ParameterizedTest
  @EnumSource
  void matchesReferenceWhenTheProbeSideTurnsOutSmaller(JoinKind kind) {
    long useCount = FastPath.SWAPPED_JOIN.getUseCount();
    fixture.setBytesPerRow(1000);
    for (int round = 0; round < 16; round++) {
      checkRandomJoin(kind, 1 + round % 2, round * 20, 4500, PlanFixture.AMPLE_BYTES);
    }
    assertThat(FastPath.SWAPPED_JOIN.getUseCount() > useCount)
        .isEqualTo(kind != JoinKind.SINGLE && kind != JoinKind.MARK);
  }

  @ParameterizedTest
  @EnumSource
  void matchesReferenceInMemory(JoinKind kind) {
    for (int round = 0; round < 24; round++) {
      int keyCount = round % 6 == 5 ? 0 : 1 + round % 2;
      int buildRowCount =
          round % 8 == 7 ? round / 8 : keyCount == 0 ? 60 : round % 3 == 0 ? 300 : 4500;
      int probeRowCount = round == 4 ? 0 : keyCount == 0 ? 100 : 2500;
      checkRandomJoin(kind, keyCount, probeRowCount, buildRowCount, PlanFixture.AMPLE_BYTES);
      assertThat(fixture.getSpillFileCount()).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void matchesReferenceWhenPartitionsSpillRecursively(JoinKind kind) {
    checkRandomJoin(kind, 1, 3000, 40_000, 128 << 10);
    assertThat(fixture.getSpillFileCount()).isGreaterThan(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"INNER", "LEFT", "SEMI", "ANTI"})
  void readsNoBuildRowsIfTheProbeSideIsEmpty(JoinKind kind) {
    Supplier<BatchSource.Reader> failingReaders =
        () -> {
          throw new AssertionError("an input was read");
        };
    PlanNode left = fixture.createInput(List.of(Type.INTEGER), new MorselSource(0, failingReaders));
    PlanNode right =
        fixture.createInput(List.of(Type.INTEGER), new MorselSource(1, failingReaders));
    assertThat(
            fixture.execute(
                joinOnFirstColumn(left, right).withKind(kind).withOutputs(left.outputs())))
        .isEmpty();
  }

  @Test
  void joinsOneKeyThatExceedsMemoryInSlices() {
    List<List<Value>> rows = Collections.nCopies(20_000, List.of(Value.of(1)));
    PlanNode left = fixture.createInput(List.of(Type.INTEGER), rows.subList(0, 2), random);
    PlanNode right = fixture.createInput(List.of(Type.INTEGER), rows, random);
    for (List<PlanNode.JoinKey> keys :
        List.of(joinOnFirstColumn(left, right).keys(), List.<PlanNode.JoinKey>of())) {
      Function<JoinKind, PlanNode> createJoin =
          kind ->
              new PlanNode.Join(
                  kind,
                  left,
                  right,
                  keys,
                  Expression.TRUE,
                  null,
                  right.outputs(),
                  /* unmatchedOnlyOutputs= */ List.of());
      assertThat(fixture.execute(createJoin.apply(JoinKind.RIGHT), 256 << 10)).hasSize(40_000);
      assertThat(fixture.execute(createJoin.apply(JoinKind.LEFT), 256 << 10)).hasSize(40_000);
    }
  }

  /** Only one slice of the skewed key has the row that satisfies the condition. */
  @ParameterizedTest
  @EnumSource(names = {"LEFT", "FULL", "SEMI", "ANTI", "SINGLE"})
  void remembersProbeMatchesBetweenSlices(JoinKind kind) {
    checkSlicedJoin(kind, "");
  }

  /** A spilled probe batch that exceeds the byte limit reaches the join in several parts. */
  @ParameterizedTest
  @EnumSource(names = {"LEFT", "FULL", "SEMI", "ANTI", "SINGLE"})
  void remembersMatchesOfWideProbeRowsBetweenSlices(JoinKind kind) {
    checkSlicedJoin(kind, "x".repeat(Batch.MAX_STRING_BYTES + 1));
  }

  private void checkSlicedJoin(JoinKind kind, String probePayload) {
    List<Type> types = List.of(Type.INTEGER, Type.INTEGER, Type.TEXT);
    List<List<Value>> buildRows =
        IntStream.range(0, 20_000)
            .mapToObj(row -> List.of(Value.of(1), Value.of(row == 9000 ? 5 : 0), Value.NULL))
            .toList();
    List<List<Value>> probeRows =
        IntStream.range(0, 30)
            .mapToObj(
                row ->
                    List.of(
                        Value.of(row % 3),
                        Value.of(row % 10),
                        Value.of(row % 9 == 7 ? probePayload : "")))
            .toList();
    PlanNode left = fixture.createInput(types, probeRows, random);
    PlanNode right = fixture.createInput(types, buildRows, random);
    PlanNode.Join join =
        new PlanNode.Join(
            kind,
            left,
            right,
            joinOnFirstColumn(left, right).keys(),
            new Expression.Comparison(
                ComparisonOperator.LESS, left.outputs().get(1), right.outputs().get(1)),
            null,
            kind == JoinKind.SEMI || kind == JoinKind.ANTI
                ? left.outputs()
                : Lists.concatenate(left.outputs(), right.outputs()),
            /* unmatchedOnlyOutputs= */ List.of());
    PlanFixture.assertSameRows(
        fixture.execute(join, 256 << 10), computeReference(join, probeRows, buildRows));
    assertThat(fixture.getSpillFileCount()).isPositive();
  }

  /** The chains are long enough that the range index replaces them during the probe. */
  @ParameterizedTest
  @EnumSource(names = "SINGLE", mode = EnumSource.Mode.EXCLUDE)
  void matchesReferenceForInequalities(JoinKind kind) {
    List<ComparisonOperator> operators =
        List.of(
            ComparisonOperator.LESS,
            ComparisonOperator.LESS_OR_EQUAL,
            ComparisonOperator.GREATER,
            ComparisonOperator.GREATER_OR_EQUAL);
    for (int round = 0; round < 8; round++) {
      Type type = RandomRows.pickKeyTypes(1, random).getFirst();
      List<Type> types = List.of(Type.INTEGER, type, type);
      List<List<Value>> probeRows = RandomRows.generate(types, 400, 12, random);
      List<List<Value>> buildRows =
          RandomRows.generate(types, round % 2 == 0 ? 100 : 700, 12, random);
      PlanNode left = fixture.createInput(types, probeRows, random);
      PlanNode right = fixture.createInput(types, buildRows, random);
      List<Expression> inequalities = new ArrayList<>();
      for (int count = 1 + round % 3; count > 0; count--) {
        inequalities.add(
            new Expression.Comparison(
                operators.get(random.nextInt(operators.size())),
                left.outputs().get(1 + random.nextInt(2)),
                right.outputs().get(1 + random.nextInt(2))));
      }
      PlanNode.Join join =
          createJoin(
              kind,
              left,
              right,
              round % 2 == 0 ? List.of() : joinOnFirstColumn(left, right).keys(),
              Expressions.combineConjuncts(inequalities));
      PlanFixture.assertSameRows(
          fixture.execute(join), computeReference(join, probeRows, buildRows));
    }
  }

  @Test
  void separatesKeysWhoseHashTagsAndSlotsCollide() {
    Map<Long, Long> keysByTag = new HashMap<>();
    long key = 0;
    Long other = null;
    while (other == null) {
      key += 1L << 30;
      other = keysByTag.put(Hashing.mix(key) & 0xFFFF_FFFF_0000_0003L, key);
    }
    List<List<Value>> both = List.of(List.of(Value.of(key)), List.of(Value.of(other)));
    for (List<List<Value>> build : List.of(both, List.of(both.getFirst(), List.of(Value.of(-1))))) {
      PlanNode left = fixture.createInput(List.of(Type.BIGINT), both, random);
      PlanNode right = fixture.createInput(List.of(Type.BIGINT), build, random);
      PlanFixture.assertSameRows(
          fixture.execute(joinOnFirstColumn(left, right)),
          build.stream().filter(both::contains).toList());
    }
  }

  /**
   * The strides select the array, the bitmap and the hash table; the repeats make the strings worth
   * encoding.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 100, 10_000})
  void matchesReferenceForIntegerKeysOfAnyDensity(long stride) {
    List<Type> types = List.of(Type.BIGINT, Type.TEXT);
    List<List<Value>> buildRows = generateStridedRows(40_000, stride, 8000);
    List<List<Value>> probeRows = generateStridedRows(45_000, stride, 8100);
    PlanNode left = fixture.createInput(types, probeRows, random);
    PlanNode right = fixture.createInput(types, buildRows, random);
    PlanNode.Join join =
        new PlanNode.Join(
            JoinKind.INNER,
            left,
            right,
            joinOnFirstColumn(left, right).keys(),
            Expression.TRUE,
            null,
            Lists.concatenate(left.outputs(), right.outputs()),
            /* unmatchedOnlyOutputs= */ List.of());
    PlanFixture.assertSameRows(fixture.execute(join), computeReference(join, probeRows, buildRows));
  }

  private List<List<Value>> generateStridedRows(int rowCount, long stride, int keyLimit) {
    return Stream.generate(
            () ->
                List.of(
                    random.nextInt(50) == 0
                        ? Value.NULL
                        : Value.of(stride * random.nextInt(-keyLimit / 2, keyLimit / 2)),
                    random.nextInt(50) == 0 ? Value.NULL : Value.of("x".repeat(random.nextInt(9)))))
        .limit(rowCount)
        .toList();
  }

  private static PlanNode.Join joinOnFirstColumn(PlanNode left, PlanNode right) {
    PlanNode.JoinKey key =
        new PlanNode.JoinKey(left.outputs().getFirst(), right.outputs().getFirst(), false);
    return new PlanNode.Join(
        JoinKind.INNER,
        left,
        right,
        List.of(key),
        Expression.TRUE,
        null,
        right.outputs(),
        /* unmatchedOnlyOutputs= */ List.of());
  }

  private void checkRandomJoin(
      JoinKind kind, int keyCount, int probeRowCount, int buildRowCount, long memoryBytes) {
    List<Type> types = Lists.concatenate(RandomRows.pickKeyTypes(keyCount, random), PAYLOAD_TYPES);
    boolean spills = memoryBytes < PlanFixture.AMPLE_BYTES;
    int cardinality = keyCount == 2 ? 60 : 5 + buildRowCount / (1 + random.nextInt(4));
    List<List<Value>> probeRows = RandomRows.generate(types, probeRowCount, cardinality, random);
    List<List<Value>> buildRows = RandomRows.generate(types, buildRowCount, cardinality, random);
    if (spills ? kind == JoinKind.SINGLE : random.nextBoolean()) {
      Set<List<Value>> seen = new HashSet<>();
      buildRows.removeIf(row -> !seen.add(RandomRows.normalize(row.subList(0, keyCount))));
    }
    PlanNode left = fixture.createInput(types, probeRows, random);
    PlanNode right = fixture.createInput(types, buildRows, random);
    boolean nullsEqual = !spills && random.nextInt(3) == 0;
    List<PlanNode.JoinKey> keys =
        IntStream.range(0, keyCount)
            .mapToObj(
                i ->
                    new PlanNode.JoinKey(left.outputs().get(i), right.outputs().get(i), nullsEqual))
            .toList();
    Expression condition =
        random.nextBoolean()
            ? Expression.TRUE
            : new Expression.Comparison(
                ComparisonOperator.LESS,
                left.outputs().get(keyCount),
                right.outputs().get(keyCount));
    PlanNode.Join join = createJoin(kind, left, right, keys, condition);
    List<List<Value>> expected = computeReference(join, probeRows, buildRows);
    if (kind == JoinKind.SINGLE && expected.size() > probeRows.size()) {
      fixture.assertFails(join, memoryBytes, SqlState.CARDINALITY_VIOLATION);
    } else {
      PlanFixture.assertSameRows(fixture.execute(join, memoryBytes), expected);
    }
  }

  private PlanNode.Join createJoin(
      JoinKind kind,
      PlanNode left,
      PlanNode right,
      List<PlanNode.JoinKey> keys,
      Expression condition) {
    Variable mark = kind == JoinKind.MARK ? fixture.allocate(Type.BOOLEAN) : null;
    List<Variable> outputs =
        switch (kind) {
          case SEMI, ANTI -> left.outputs();
          case MARK -> Lists.concatenate(left.outputs(), List.of(mark));
          case RIGHT_SEMI, RIGHT_ANTI -> right.outputs();
          default -> Lists.concatenate(left.outputs(), right.outputs());
        };
    return new PlanNode.Join(
        kind, left, right, keys, condition, mark, outputs, /* unmatchedOnlyOutputs= */ List.of());
  }

  private static List<List<Value>> computeReference(
      PlanNode.Join join, List<List<Value>> probeRows, List<List<Value>> buildRows) {
    JoinKind kind = join.kind();
    int keyCount = join.keys().size();
    List<Value> nulls = Collections.nCopies(join.left().outputs().size(), Value.NULL);
    Map<List<Value>, List<List<Value>>> buildRowsByKey =
        buildRows.stream()
            .collect(Collectors.groupingBy(row -> RandomRows.normalize(row.subList(0, keyCount))));
    Set<List<Value>> matchedBuildRows = Collections.newSetFromMap(new IdentityHashMap<>());
    List<List<Value>> result = new ArrayList<>();
    for (List<Value> probe : probeRows) {
      List<Value> key = RandomRows.normalize(probe.subList(0, keyCount));
      List<List<Value>> matches =
          buildRowsByKey.getOrDefault(key, List.of()).stream()
              .filter(_ -> !key.contains(Value.NULL) || join.keys().getFirst().nullsEqual())
              .filter(build -> satisfiesCondition(join, probe, build))
              .toList();
      matchedBuildRows.addAll(matches);
      switch (kind) {
        case SEMI, ANTI -> {
          if (matches.isEmpty() == (kind == JoinKind.ANTI)) {
            result.add(probe);
          }
        }
        case MARK -> result.add(Lists.concatenate(probe, List.of(Value.of(!matches.isEmpty()))));
        case RIGHT_SEMI, RIGHT_ANTI -> {}
        default -> {
          matches.forEach(build -> result.add(Lists.concatenate(probe, build)));
          if (matches.isEmpty() && kind != JoinKind.INNER && kind != JoinKind.RIGHT) {
            result.add(Lists.concatenate(probe, nulls));
          }
        }
      }
    }
    for (List<Value> build : buildRows) {
      boolean matched = matchedBuildRows.contains(build);
      if (kind == (matched ? JoinKind.RIGHT_SEMI : JoinKind.RIGHT_ANTI)) {
        result.add(build);
      } else if (!matched && (kind == JoinKind.RIGHT || kind == JoinKind.FULL)) {
        result.add(Lists.concatenate(nulls, build));
      }
    }
    return result;
  }

  /** The condition is a conjunction of inequalities between a probe column and a build column. */
  private static boolean satisfiesCondition(
      PlanNode.Join join, List<Value> probe, List<Value> build) {
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      Expression.Comparison inequality = (Expression.Comparison) conjunct;
      Value left = probe.get(join.left().outputs().indexOf(inequality.left()));
      Value right = build.get(join.right().outputs().indexOf(inequality.right()));
      if (left.isNull() || right.isNull()) {
        return false;
      }
      int order = Ordering.compare(inequality.left().type(), left, right);
      if (!inequality.operator().getSymbol().contains(order < 0 ? "<" : order > 0 ? ">" : "=")) {
        return false;
      }
    }
    return true;
  }
}
