package io.wharf.coordinator.validation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedPassesTest {
  @Test
  void answersWaitingQuestionsOfOneKeyInFewPasses() {
    Queue<Runnable> jobs = new ArrayDeque<>();
    List<String> passedKeys = new ArrayList<>();
    SharedPasses<String, Integer> passes =
        new SharedPasses<>(
            (key, questions) -> {
              passedKeys.add(key);
              BitSet answers = new BitSet();
              IntStream.range(0, questions.size())
                  .filter(index -> questions.get(index) % 3 == 0)
                  .forEach(answers::set);
              return answers;
            },
            jobs::add);
    List<CompletableFuture<Boolean>> answers =
        IntStream.range(0, 100).mapToObj(question -> passes.ask("a", question)).toList();
    CompletableFuture<Boolean> other = passes.ask("b", 1);

    jobs.forEach(Runnable::run);

    assertThat(passedKeys).containsExactly("a", "a", "b");
    assertThat(other).isCompletedWithValue(false);
    IntStream.range(0, 100)
        .forEach(
            question -> assertThat(answers.get(question)).isCompletedWithValue(question % 3 == 0));
  }
}
