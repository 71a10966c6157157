package io.wharf.coordinator.adopt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.text.TextCodec;
import io.wharf.type.Value;
import java.net.URLDecoder;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The column values in directory names of the form {@code column=value}, as Hive writes them. */
final class DirectoryValues {
  private static final Pattern ASSIGNMENT = Pattern.compile("/([^/=]+)=([^/]*)(?=/)");
  private static final String NULL_TEXT = "__HIVE_DEFAULT_PARTITION__";

  private DirectoryValues() {}

  /** Returns the values by field id. */
  static Map<Integer, Value> parseValues(TableDefinition table, String location) {
    Map<Integer, Value> values = new HashMap<>();
    for (Matcher assignment = ASSIGNMENT.matcher(location); assignment.find(); ) {
      for (Field field : table.fields()) {
        if (field.name().equalsIgnoreCase(assignment.group(1))) {
          values.put(field.id(), parseValue(field, assignment.group(2), location));
        }
      }
    }
    return values;
  }

  private static Value parseValue(Field field, String text, String location) {
    try {
      return text.equals(NULL_TEXT)
          ? Value.NULL
          : new TextCodec(ZoneOffset.UTC)
              .parse(field.type(), URLDecoder.decode(text.replace("+", "%2B"), UTF_8));
    } catch (IllegalArgumentException | WharfException e) {
      throw new WharfException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "cannot adopt file \"%s\": its directory has an invalid value for column \"%s\": %s"
              .formatted(location, field.name(), e.getMessage()),
          e);
    }
  }
}
