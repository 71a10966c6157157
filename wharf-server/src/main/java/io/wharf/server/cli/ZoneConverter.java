package io.wharf.server.cli;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Checks the name of a zone. */
final class ZoneConverter implements ITypeConverter<String> {
  @Override
  public String convert(String name) {
    if (!name.matches("[\\w./-]{1,63}")) {
      throw new TypeConversionException(
          "invalid zone \"%s\": expected 1 to 63 letters, digits or characters of \"._/-\""
              .formatted(name));
    }
    return name;
  }
}
