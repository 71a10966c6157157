package io.wharf.type;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRulesProvider;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Joda-Time's copy of the IANA database, which replaces an older one of the JDK for recent and
 * future instants. The two differ by design before 1970, where a change would shift the local times
 * of stored values.
 */
final class BundledZoneRules {
  /** Every supported JDK has the rules that were in force before this instant. */
  static final long START_SECOND = Instant.parse("2025-01-01T00:00:00Z").getEpochSecond();

  private static final boolean IS_NEWER_THAN_JDK =
      readVersion().compareTo(ZoneRulesProvider.getVersions("Etc/UTC").lastKey()) > 0;

  private BundledZoneRules() {}

  /** Returns null if the JDK's rules for {@code zone} apply at all times. */
  static @Nullable DateTimeZone findRules(ZoneId zone) {
    return IS_NEWER_THAN_JDK && DateTimeZone.getAvailableIDs().contains(zone.getId())
        ? DateTimeZone.forID(zone.getId())
        : null;
  }

  private static String readVersion() {
    try {
      JarURLConnection jar =
          (JarURLConnection) DateTimeZone.class.getResource("DateTimeZone.class").openConnection();
      return jar.getMainAttributes().getValue("Time-Zone-Database-Version").replace("gtz", "");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the manifest of Joda-Time", e);
    }
  }
}
