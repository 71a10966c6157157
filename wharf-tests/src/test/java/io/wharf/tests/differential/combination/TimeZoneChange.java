package io.wharf.tests.differential.combination;

/** Changes the time zone of one session. */
final class TimeZoneChange implements Operation {
  @Override
  public void addSteps(ScriptBuilder script) {
    script.add("SET TIME ZONE '" + script.choices.pickTimeZone() + "'");
  }
}
