package io.wharf.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import org.assertj.core.api.AbstractThrowableAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Assertions on the SQLSTATE of a failure. */
public final class SqlStateAssertions {
  private SqlStateAssertions() {}

  public static AbstractThrowableAssert<?, ?> assertFailsWith(
      SqlState expected, ThrowingCallable action) {
    return assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            WharfException.class,
            failure -> assertThat(failure.getSqlState()).as("%s", failure).isEqualTo(expected));
  }
}
