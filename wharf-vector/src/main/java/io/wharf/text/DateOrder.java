package io.wharf.text;

/** How to read a date whose day and month are both numbers and precede the year. */
public enum DateOrder {
  /** Accepts 31/01/2026 and 01/31/2026, and refuses 01/02/2026. */
  UNSPECIFIED,
  MDY,
  DMY
}
