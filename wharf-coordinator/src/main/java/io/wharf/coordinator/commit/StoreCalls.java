package io.wharf.coordinator.commit;

import io.wharf.error.WharfException;
import java.io.IOException;
import java.util.concurrent.CompletionException;

/** Turns the failure of a call that uses the store into a {@link WharfException}. */
final class StoreCalls {
  interface Call<T> {
    T call() throws IOException;
  }

  interface Action {
    void run() throws IOException;
  }

  private StoreCalls() {}

  static <T> T call(Call<T> call) {
    try {
      return call.call();
    } catch (IOException | CompletionException e) {
      throw WharfException.from(e);
    }
  }

  static void run(Action action) {
    try {
      action.run();
    } catch (IOException e) {
      throw WharfException.from(e);
    }
  }
}
