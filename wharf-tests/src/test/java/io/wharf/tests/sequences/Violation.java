package io.wharf.tests.sequences;

/** A result of Wharf that the model forbids. */
final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  enum Kind {
    ERASED_KEY,
    PURGED_KEY,
    DOUBLED_ROW,
    UNEXPECTED_ROW,
    MISSING_ROW,
    REFUSAL,
    UNEXPECTED_ERROR,
    UNEXPECTED_SUCCESS
  }

  final Kind kind;

  Violation(Kind kind, String message) {
    super(kind + ": " + message);
    this.kind = kind;
  }
}
